package org.gareplay.protocol.phone.access;

import java.util.SplittableRandom;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.access.KeyRing;
import org.gareplay.protocol.access.KeySchedule;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * A phone's content keys, and the time from which it asks for a grant. The answer to a regular
 * status brings each new key before that time, so only phones without a tower link ask.
 */
public final class ContentKeys {
  /** Requests start after one regular status, and leave a fifth of the delay for retries. */
  private static final long SPREAD_US = 1000 * KeySchedule.ACTIVATION_DELAY_MS * 2 / 5;

  /** With a release 25 s after it, a revocation stops saved video within the promised 60 s. */
  private static final long GRANT_TIMEOUT_US = 1000 * KeySchedule.ACTIVATION_DELAY_MS + 5_000_000;

  /** A valid phone that returns from an absence gets the key sooner. */
  private static final long EXPIRY_REPORT_DELAY_US = 3_000_000;

  private static final long FIRST_RETRY_US = RoundTripEstimator.INITIAL_TIMEOUT_US / 2;

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final KeyRing ring = new KeyRing();
  private long matchId;

  /** The newest epoch that a verified record has named. */
  private int requiredEpoch;

  /** Whether records have suggested another match, and none of this match has followed. */
  private boolean matchUncertain;

  /** A phone that has not got the announced key by then may be revoked, and uses no older one. */
  private long expiryUs = Times.FOREVER_US;

  private long reportedExpiryUs = Times.FOREVER_US;
  private long dueUs = Times.FOREVER_US;
  private long statusDueUs = Times.FOREVER_US;
  private long retryUs = FIRST_RETRY_US;
  private long suggestedAtUs = Times.NEVER_US;

  public ContentKeys(LocalTimer timer, long randomSeed) {
    this.timer = timer;
    random = new SplittableRandom(randomSeed).split();
  }

  /** Returns the key that decrypts {@code manifest}, or null if the phone lacks it. */
  public @Nullable ContentKey findKey(Manifest manifest) {
    int epoch = manifest.encryption().keyEpoch();
    return epoch > 0 && timer.getNowUs() >= expiryUs ? null : ring.deriveKey(epoch);
  }

  /** Returns the newest epoch held of match {@code expectedMatchId}, or 0. */
  public int getEpoch(long expectedMatchId) {
    return matchId == expectedMatchId ? ring.getNewestEpoch() : 0;
  }

  /** Forgets the keys of any other match. */
  public void selectMatch(long newMatchId) {
    if (newMatchId != matchId) {
      matchId = newMatchId;
      clearRequiredEpoch();
      expiryUs = Times.FOREVER_US;
      ring.clear();
    }
  }

  /**
   * Forgets the epochs that records have named, because a leaked key may have signed those. The
   * expiry stays until a timeline or a grant shows that the phone has the newest key.
   */
  public void clearRequiredEpoch() {
    requiredEpoch = 0;
  }

  /** Stops playback at once, before the key changes. */
  public void discardKeys() {
    ring.clear();
  }

  public void addGrant(KeyGrant grant) {
    selectMatch(grant.matchId());
    if (grant.key().epoch() > ring.getNewestEpoch()) {
      // The key may still be one epoch behind, if its edge is cut from the origin.
      expiryUs =
          grant.key().epoch() >= requiredEpoch
              ? Times.FOREVER_US
              : timer.getNowUs() + GRANT_TIMEOUT_US;
    }
    ring.addKey(grant.key());
    if (ring.getNewestEpoch() >= requiredEpoch) {
      dueUs = Times.FOREVER_US;
      statusDueUs = Times.FOREVER_US;
      retryUs = FIRST_RETRY_US;
    }
  }

  /** Notes the key that a verified record of the current match announces or uses. */
  public void onRecord(SignedRecord record) {
    matchUncertain = false;
    if (record.getBody() instanceof Timeline timeline) {
      int epoch = timeline.keyEpoch();
      if (Math.max(epoch, requiredEpoch) <= ring.getNewestEpoch()) {
        expiryUs = Times.FOREVER_US;
      }
      // The key before the announced one is in use already.
      requireEpoch(epoch, ring.getNewestEpoch() >= Math.max(1, epoch - 1));
    } else if (record.getBody() instanceof Manifest manifest) {
      requireEpoch(manifest.encryption().keyEpoch(), false);
    }
  }

  private void requireEpoch(int epoch, boolean ahead) {
    if (epoch > ring.getNewestEpoch() && (epoch > requiredEpoch || !ahead)) {
      requiredEpoch = Math.max(requiredEpoch, epoch);
      expiryUs = Math.min(expiryUs, timer.getNowUs() + (ahead ? GRANT_TIMEOUT_US : 0));
      scheduleRequest(ahead ? SPREAD_US + Times.drawDelayUs(random, SPREAD_US) : 0);
    }
  }

  /**
   * Asks an edge which match is running, after a record that may be of another one. Anybody can
   * forge that, so it is rate-limited.
   */
  public void requestGrant() {
    if (timer.getNowUs() - suggestedAtUs >= SPREAD_US) {
      suggestedAtUs = timer.getNowUs();
      matchUncertain = matchId != 0;
      scheduleRequest(0);
    }
  }

  private void scheduleRequest(long delayUs) {
    long timeUs = timer.getNowUs() + delayUs;
    if (timeUs < dueUs) {
      dueUs = timeUs;
      // A status that is under way brings the key.
      statusDueUs = timeUs + FIRST_RETRY_US + Times.drawDelayUs(random, FIRST_RETRY_US);
      timer.scheduleTimer(timeUs);
    }
  }

  /** Returns true once for each expiry that a grant has not ended in time. */
  public boolean pollExpiry() {
    if (ring.getNewestEpoch() == 0
        || expiryUs == reportedExpiryUs
        || timer.getNowUs() - expiryUs < EXPIRY_REPORT_DELAY_US) {
      return false;
    }
    reportedExpiryUs = expiryUs;
    return true;
  }

  /** Returns whether a phone without a tower link should ask through a neighbour. */
  public boolean isGrantDue() {
    return timer.getNowUs() >= dueUs;
  }

  /** Returns whether a phone with a tower link should send a status now, to get a key. */
  public boolean pollStatusRequest() {
    if (statusDueUs == Times.FOREVER_US
        || (requiredEpoch <= ring.getNewestEpoch() && !matchUncertain)
        || !timer.pollDeadline(statusDueUs)) {
      return false;
    }
    retryUs = Math.min(2 * retryUs, SPREAD_US);
    statusDueUs = timer.getNowUs() + retryUs;
    return true;
  }
}

package org.gareplay.protocol.phone.acquire;

import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.access.ContentKeys;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.Counters;

/** Checks signatures against the keys of the current match, and fetches missing rotations. */
final class RecordVerifier {
  /** Radio records are ignored for the rest of a second after this many bad signatures in it. */
  private static final int MAX_FAILURES_PER_SECOND = 200;

  /** Leaves a third of a feedback frame for other records. */
  private static final int ROTATION_BATCH_SIZE = 8;

  /** Rejected records suggest another match once two timelines of this one have been missed. */
  private static final long MATCH_SILENCE_US = 2_000_000;

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final Counters counters;
  private final RecordRequests requests;
  private final ContentKeys contentKeys;
  private KeyChain keys;
  private long acceptedAtUs = Times.NEVER_US;
  private long failureSecond;
  private int failureCount;

  /** The key of the latest record that needed further rotations. */
  private int claimedKeyIndex;

  private boolean wrongKeyReported;

  RecordVerifier(
      KeyChain keys,
      PhoneListener listener,
      LocalTimer timer,
      Counters counters,
      RecordRequests requests,
      ContentKeys contentKeys) {
    this.keys = keys;
    this.listener = listener;
    this.timer = timer;
    this.counters = counters;
    this.requests = requests;
    this.contentKeys = contentKeys;
  }

  KeyChain getKeys() {
    return keys;
  }

  /** Keeps only the pinned key. */
  void selectMatch(long matchId) {
    keys = keys.createChainFor(matchId);
  }

  /** Returns whether the pinned key signed {@code record} for the match that it names. */
  boolean isSignedByPinnedKey(SignedRecord record, boolean fromEdge) {
    return record.getKeyIndex() == 0
        && canVerify(fromEdge)
        && keys.createChainFor(record.getMatchId()).acceptRecord(record);
  }

  /** Asks neighbours for further rotations, if a rejected record needed them. */
  void requestClaimedRotations() {
    if (claimedKeyIndex > keys.getRotations().size()) {
      requestNextRotation(false);
    }
  }

  /** Returns whether the origin signed {@code record}; requests the keys that the phone lacks. */
  boolean verifyRecord(SignedRecord record, boolean fromEdge) {
    int rotationCount = keys.getRotations().size();
    if (record.getKeyIndex() > rotationCount
        || (keys.isIncomplete() && !(record.getBody() instanceof KeyRotation))) {
      claimedKeyIndex =
          record.getBody() instanceof KeyRotation ? claimedKeyIndex : record.getKeyIndex();
      requestNextRotation(fromEdge);
    } else if ((keys.getMatchId() != 0 || record.namesMatch())
        && verifySignature(record, fromEdge)) {
      acceptedAtUs = timer.getNowUs();
      return true;
    }
    if (timer.getNowUs() - acceptedAtUs > MATCH_SILENCE_US) {
      contentKeys.requestGrant();
    }
    return false;
  }

  private void requestNextRotation(boolean fromEdge) {
    requests.requestRecord(
        new RecordKey(RecordKey.Kind.ROTATION, keys.getRotations().size()),
        fromEdge ? RecordRequests.Route.TOWER_FIRST : RecordRequests.Route.RADIO_FIRST);
    int endIndex = Math.min(claimedKeyIndex, keys.getRotations().size() + ROTATION_BATCH_SIZE);
    for (int index = keys.getRotations().size() + 1; !fromEdge && index < endIndex; index++) {
      requests.requestRecord(
          new RecordKey(RecordKey.Kind.ROTATION, index), RecordRequests.Route.RADIO_ONLY);
    }
  }

  private boolean canVerify(boolean fromEdge) {
    return fromEdge || getFailureCount() < MAX_FAILURES_PER_SECOND;
  }

  int getFailureCount() {
    return timer.getNowUs() / 1_000_000 == failureSecond ? failureCount : 0;
  }

  private boolean verifySignature(SignedRecord record, boolean fromEdge) {
    if (canVerify(fromEdge) && keys.acceptRecord(record)) {
      return true;
    }
    failureCount = getFailureCount() + 1;
    failureSecond = timer.getNowUs() / 1_000_000;
    counters.increment("records_rejected");
    if (fromEdge && acceptedAtUs == Times.NEVER_US && record.namesMatch() && !wrongKeyReported) {
      wrongKeyReported = true;
      listener.onFailure(PhoneListener.Failure.WRONG_ORIGIN_KEY);
    }
    return false;
  }
}

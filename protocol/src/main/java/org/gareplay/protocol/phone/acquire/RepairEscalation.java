package org.gareplay.protocol.phone.acquire;

import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.ContentionBudget;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.Need;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;

/**
 * Times the steps by which a {@link Need} escalates: the nearest heads, more heads, members, the
 * edge. See journal/acquisition-ladder.md.
 */
public final class RepairEscalation {
  /** A request has stalled if it leaves more than this share of the deficit. */
  private static final double STALL_SHARE = 0.7;

  /** One stall may be a lost request; after this many, the phones asked cannot help. */
  public static final int ESCALATION_STALL_COUNT = 2;

  /** Answers get more frames and a slower rate with each stall, up to this many. */
  public static final int MAX_ESCALATED_STALL_COUNT = 4;

  /** Requests to the edge are spread over this share of the playout delay, to share its permits. */
  private static final double STAGGER_SHARE = 0.3;

  /** Four deviations of the round trip on the most variable towers, without their stalls. */
  private static final long MAX_TOWER_MARGIN_US = 330_000;

  /** The logarithm of the largest total weight of contending phones. */
  private static final double LOG_MAX_WEIGHT = 11;

  /** Members send outside the turns, which takes about this much spare airtime to do no harm. */
  public static final double MIN_MEMBER_SHARE = 0.3;

  /** Three times the longest send jitter, so that one retry still suppresses the others. */
  private static final long MAX_RETRY_BACKOFF_US = 30_000;

  /**
   * A request to the edge can wait for a permit during this share of the playout delay. Feedback
   * has long finished by then.
   */
  private static final double PERMIT_WAIT_SHARE = 0.1;

  /** The same where windows repair until the request: 200 ms more halve the top-ups. */
  private static final double WINDOW_PERMIT_WAIT_SHARE = 0.025;

  private final LocalTimer timer;

  private final Locality locality;
  private final HeadActivity heads;
  private final RoundTripEstimator towerRoundTrip;
  private final LongSupplier playoutDelayUs;
  private final ContentionBudget budget;
  private final SplittableRandom random;

  /** This phone's position, between 0 and 1, among those that ask the edge. */
  private final double stagger;

  public RepairEscalation(
      LocalTimer timer,
      SplittableRandom random,
      Locality locality,
      HeadActivity heads,
      ContentionBudget budget,
      RoundTripEstimator towerRoundTrip,
      LongSupplier playoutDelayUs) {
    this.timer = timer;

    this.locality = locality;
    this.heads = heads;
    this.towerRoundTrip = towerRoundTrip;
    this.playoutDelayUs = playoutDelayUs;
    this.budget = budget;
    this.random = random;
    stagger = random.nextDouble();
  }

  public ContentionBudget getBudget() {
    return budget;
  }

  /**
   * Returns a random delay after which few of many phones send. Its density rises exponentially, as
   * in RFC 5401, and the chance to be first is proportional to {@code weight}, which is at least 1.
   */
  public long drawBackoffUs(double weight) {
    return (long)
        (locality.getSymbolGapUs()
            * Math.max(0, 1 + StrictMath.log(random.nextDouble() / weight) / LOG_MAX_WEIGHT));
  }

  /** Returns the longest wait for any one step, which leaves three more before a deadline. */
  long getMaxWaitUs() {
    return playoutDelayUs.getAsLong() / 4;
  }

  /** Returns by how much the tower may delay one head's symbols more than another's. */
  long getTowerJitterUs() {
    return Math.min(getMaxWaitUs(), towerRoundTrip.getMarginUs() / 2);
  }

  /**
   * Returns when the heads' frames of {@code generation} count as ended, unless another arrives.
   */
  long getSilentAtUs(GenerationState generation) {
    return generation.proactiveAtUs + locality.getSymbolGapUs();
  }

  /** Returns when the last radio request times out. The timeout grows while requests stall. */
  long getRetryAtUs(Need need) {
    long timeoutUs =
        locality.getRepairTimeoutUs()
            << Math.min(
                Byte.SIZE,
                need.stallCount / ((isChannelLightlyLoaded() ? 2 : 1) * ESCALATION_STALL_COUNT));
    return need.requestedAtUs
        + Math.min(timeoutUs, Math.max(getMaxWaitUs(), locality.getRepairTimeoutUs()));
  }

  /**
   * Starts the backoff of {@code need} at {@code readyAtUs}, or cancels it if that lies ahead.
   * Returns when to call again; a time that has been reached means that the request is due.
   */
  long scheduleRadioRequest(Need need, long readyAtUs, double weight) {
    long startUs = Math.max(readyAtUs, getRetryAtUs(need));
    if (startUs > timer.getNowUs()) {
      need.radioDueUs = Times.FOREVER_US;
      return startUs;
    }
    if (need.radioDueUs == Times.FOREVER_US) {
      long backoffUs = drawBackoffUs(weight);
      // Few phones contend for a retry, and a weak transmitter needs many before its deadline.
      if (need.requestedAtUs != Times.NEVER_US
          && need.requestedDeficit > 0
          && isChannelLightlyLoaded()) {
        backoffUs =
            Math.min(backoffUs, backoffUs * MAX_RETRY_BACKOFF_US / locality.getSymbolGapUs());
      }
      need.radioDueUs = timer.getNowUs() + backoffUs;
    }
    return need.radioDueUs;
  }

  /** Returns {@code readyAtUs}, or a later time while the budget has no room for a request. */
  long admitRequest(long readyAtUs) {
    return budget.hasRoom()
        ? readyAtUs
        : Math.max(readyAtUs, timer.getNowUs() + locality.getSymbolGapUs());
  }

  /** Returns the stall count that a request for {@code deficit} would have now. */
  static int countStalls(Need need, int deficit) {
    return deficit > STALL_SHARE * need.requestedDeficit ? need.stallCount + 1 : 0;
  }

  /** Notes a radio request that covers {@code deficit}, from this phone or from a neighbour. */
  void recordRadioRequest(Need need, int deficit) {
    if (timer.getNowUs() >= getRetryAtUs(need)) {
      need.stallCount = countStalls(need, deficit);
      need.requestedDeficit = deficit;
      need.requestedAtUs = timer.getNowUs();
      need.radioDueUs = Times.FOREVER_US;
    }
  }

  /**
   * Members are asked if heads do not reach this phone, or have had their chance and the channel is
   * lightly loaded.
   */
  boolean needsMembers(Need need) {
    return !heads.isCovering()
        || (need.stallCount >= ESCALATION_STALL_COUNT && isChannelLightlyLoaded());
  }

  /** Returns whether video that no neighbour has requested would leave the heads' turns intact. */
  public boolean allowsMemberBroadcast() {
    return !heads.isReaching() || budget.getSpareShare() >= MIN_MEMBER_SHARE;
  }

  /** The granted share counts only live video, and heads may fill all of it with replays. */
  public boolean isChannelLightlyLoaded() {
    return budget.getSpareShare() >= MIN_MEMBER_SHARE
        && !heads.isSaturatedByReplays(getMaxWaitUs());
  }

  /**
   * Returns when to ask the edge so that an answer that takes {@code transferUs} arrives by {@code
   * deadlineUs}. The radio keeps all the time that it can have, unless it has {@code stalled}.
   */
  long getTowerStepUs(long deadlineUs, long transferUs, boolean stalled) {
    // Video that arrives in whole segments leaves a silence of up to one playout delay.
    if (timer.getNowUs() - heads.getSourceHeardAtUs() > 2 * playoutDelayUs.getAsLong()) {
      return Times.NEVER_US;
    }

    double waitShare =
        stalled
            ? PERMIT_WAIT_SHARE + stagger * STAGGER_SHARE
            : areWindowsRepairing() ? WINDOW_PERMIT_WAIT_SHARE : PERMIT_WAIT_SHARE;
    return deadlineUs
        - getTowerTimeoutUs()
        - transferUs
        - (long) (waitShare * playoutDelayUs.getAsLong());
  }

  /** Returns whether heads keep sending live video on a channel without feedback. */
  boolean areWindowsRepairing() {
    return budget.isClosed() && heads.hasSentVideoAfter(timer.getNowUs() - getMaxWaitUs());
  }

  /**
   * Returns how long an answer of the edge may take. A member samples its round trip rarely, so one
   * stall would raise the estimator's margin for many seconds.
   */
  long getTowerTimeoutUs() {
    return towerRoundTrip.getSmoothedUs()
        + Math.min(towerRoundTrip.getMarginUs(), MAX_TOWER_MARGIN_US);
  }

  /**
   * Returns whether no request to the edge is pending, and counts one that does not lengthen later
   * timeouts.
   */
  boolean pollUntimedRequest(Need need) {
    boolean idle = need.towerDueUs <= timer.getNowUs();
    need.towerDueUs = idle ? timer.getNowUs() + getTowerTimeoutUs() : need.towerDueUs;
    return idle;
  }

  /**
   * Returns whether a request to the edge is due, and counts it as sent. A refusal is silent, so
   * the interval doubles up to half the playout delay.
   */
  boolean pollTowerRequest(Need need, long startUs, long deadlineUs, long transferUs) {
    if (!timer.pollDeadline(Math.max(startUs, need.towerDueUs))
        || timer.getNowUs() + towerRoundTrip.getMinimumUs() + transferUs > deadlineUs) {
      return false;
    }
    long timeoutUs = getTowerTimeoutUs();
    long retryUs =
        Math.max(
            timeoutUs,
            Math.min(
                2 * getMaxWaitUs(), timeoutUs << Math.min(Byte.SIZE, need.towerRequestCount++)));
    need.towerDueUs = timer.getNowUs() + transferUs + retryUs + (long) (stagger * retryUs / 2);
    timer.scheduleTimer(need.towerDueUs);
    return true;
  }

  /** Returns when a segment that is due at {@code deadlineUs} was published. */
  long getPublishedAtUs(long deadlineUs) {
    return deadlineUs - playoutDelayUs.getAsLong();
  }

  /**
   * Returns when to ask the edge for another rendition: its manifest takes a round trip before the
   * step for its symbols. The radio gets at least one step, and at most two.
   */
  long getFallbackStepUs(long deadlineUs) {
    return Math.max(
        getPublishedAtUs(deadlineUs) + getMaxWaitUs(),
        Math.min(
            deadlineUs - 2 * getMaxWaitUs(),
            deadlineUs - getMaxWaitUs() - 2 * towerRoundTrip.getTimeoutUs()));
  }
}

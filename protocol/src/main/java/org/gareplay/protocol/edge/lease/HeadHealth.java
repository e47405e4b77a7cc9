package org.gareplay.protocol.edge.lease;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges heads by their output: heartbeats, downlink progress, and what other heads hear. */
final class HeadHealth {
  static final String NOT_TRANSMITTING = "not_transmitting";
  static final String NOT_RECEIVING = "not_receiving";
  static final String SLOW = "slow";
  static final String POLLUTING = "polluting";

  static final long MAX_DOWNLINK_LAG_US = 600_000;
  private static final long MIN_LAG_SAMPLE_US = 2_000_000;
  static final long MIN_SUSPICION_US = 220_000;
  private static final long MAX_SUSPICION_US = 440_000;

  /** A suspected head is asked for a beacon at each tick for this long before it is replaced. */
  private static final long PROBE_US = 300_000;

  private static final long REPORT_DELAY_US = 100_000;

  private HeadHealth() {}

  static boolean isRadioFault(String fault) {
    return fault.equals(NOT_TRANSMITTING) || fault.equals(NOT_RECEIVING);
  }

  /** Returns how long a head may go unheard before the edge probes it. */
  static long getSuspicionUs(int cycleUs) {
    return Math.max(MIN_SUSPICION_US, Math.min(MAX_SUSPICION_US, cycleUs + REPORT_DELAY_US));
  }

  /**
   * Returns whether {@code head} is alive, but has been unheard or deaf for {@code suspicionUs}.
   */
  static boolean isRadioSuspected(long nowUs, Head head, int headCount, long suspicionUs) {
    return nowUs - head.session.heardAtUs < REPORT_DELAY_US
        && (nowUs - head.witnessedAtUs > suspicionUs
            || (headCount > 1 && nowUs - head.heardPeerAtUs > suspicionUs));
  }

  /** Returns the name of the fault that {@code head} shows, or null if it is healthy. */
  static @Nullable String findFault(
      long nowUs, Head head, List<Head> heads, int cycleUs, boolean standbyListening) {
    if (head.isSilent(nowUs)) {
      return "silent";
    }
    long radioTimeoutUs =
        getSuspicionUs(cycleUs) + Math.max(PROBE_US, head.session.roundTrip.getTimeoutUs());
    long lowestLagUs = Long.MAX_VALUE / 4;
    int witnessCount = 0;
    int audiblePeerCount = 0;
    int accuserCount = 0;
    for (Head other : heads) {
      if (other != head) {
        // A new head has no queue yet, and would make all others look slow on a congested tower.
        if (other.supplied && nowUs - other.appointedAtUs > MIN_LAG_SAMPLE_US) {
          lowestLagUs = Math.min(lowestLagUs, nowUs - other.receivedUpToUs);
        }
        accuserCount += other.accusedPhoneId == head.session.phoneId ? 1 : 0;
        boolean established = nowUs - other.appointedAtUs > PROBE_US;
        audiblePeerCount += established && nowUs - other.witnessedAtUs < PROBE_US ? 1 : 0;
        // Replacing the peers that failed with it must not restart the timeout of an overdue head.
        boolean appointedLate =
            other.appointedAtUs - head.witnessedAtUs > radioTimeoutUs - REPORT_DELAY_US;
        witnessCount +=
            (established || appointedLate) && nowUs - other.session.heardAtUs < REPORT_DELAY_US
                ? 1
                : 0;
      }
    }
    long lagUs = nowUs - head.receivedUpToUs;
    if (lagUs > MAX_DOWNLINK_LAG_US && lagUs > 3 * lowestLagUs) {
      return SLOW;
    }
    if ((witnessCount > 0 || (heads.size() == 1 && standbyListening))
        && nowUs - head.witnessedAtUs > radioTimeoutUs) {
      return NOT_TRANSMITTING;
    }
    if (audiblePeerCount > 0 && nowUs - head.heardPeerAtUs > radioTimeoutUs) {
      return NOT_RECEIVING;
    }
    return accuserCount >= Math.max(1, Math.min(2, heads.size() - 1)) ? POLLUTING : null;
  }
}

package org.gareplay.protocol.edge;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges heads by their output: heartbeats, downlink progress, and what other heads hear. */
final class HeadHealth {
  private static final long MAX_DOWNLINK_LAG_US = 600_000;
  private static final long MIN_RADIO_TIMEOUT_US = 400_000;
  private static final long REPORT_DELAY_US = 100_000;

  private HeadHealth() {}

  /** Returns the name of the fault that {@code head} shows, or null if it is healthy. */
  static @Nullable String findFault(long nowUs, Head head, List<Head> heads, int cycleUs) {
    if (head.isSilent(nowUs)) {
      return "silent";
    }
    long radioTimeoutUs = Math.max(MIN_RADIO_TIMEOUT_US, 5L * cycleUs / 2) + REPORT_DELAY_US;
    long lowestLagUs = Long.MAX_VALUE / 4;
    int witnessCount = 0;
    int accuserCount = 0;
    for (Head other : heads) {
      if (other != head) {
        lowestLagUs = Math.min(lowestLagUs, nowUs - other.receivedUpToUs);
        accuserCount += other.accusedPhoneId == head.session.phoneId ? 1 : 0;
        boolean established = nowUs - other.appointedAtUs > radioTimeoutUs;
        witnessCount += established && nowUs - other.session.heardAtUs < REPORT_DELAY_US ? 1 : 0;
      }
    }
    long lagUs = nowUs - head.receivedUpToUs;
    if (lagUs > MAX_DOWNLINK_LAG_US && lagUs > 3 * lowestLagUs) {
      return "slow";
    }
    if (accuserCount >= Math.max(1, Math.min(2, heads.size() - 1))) {
      return "polluting";
    }
    // Few witnesses miss all frames of a healthy head more often, so they must miss more of them.
    long timeoutUs = witnessCount >= 3 ? radioTimeoutUs : radioTimeoutUs + 3L * cycleUs;
    if (witnessCount > 0 && nowUs - head.witnessedAtUs > timeoutUs) {
      return "not_transmitting";
    }
    if (witnessCount > 0 && nowUs - head.heardPeerAtUs > timeoutUs) {
      return "not_receiving";
    }
    return null;
  }
}

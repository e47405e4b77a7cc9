package org.gareplay.protocol.edge.lease;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/**
 * Finds the heads that few standbys hear, while those hear another or most of the block is remote.
 * Heads that have left their block together still witness each other.
 */
final class AudienceMonitor {
  /** The mean covers four reports of each standby. */
  private static final int REPORT_COUNT = 4 * HeadAssignment.MAX_STANDBY_COUNT;

  /** A head at the rim of a wide block has more than this share of the best head's audience. */
  private static final double MIN_AUDIENCE_SHARE = 0.2;

  /** For each head, the share of the standbys' recent reports that name it. */
  private final Map<Head, Double> audiences = new IdentityHashMap<>();

  /** Adds the report of a standby whose receiver works. */
  void addReport(long nowUs, Heartbeat heartbeat, List<Head> heads, List<Session> sessions) {
    audiences.keySet().retainAll(heads);
    for (Head head : heads) {
      boolean heard =
          heartbeat.peers().stream().anyMatch(peer -> peer.phoneId() == head.session.phoneId);
      double audience = audiences.getOrDefault(head, 1.0);
      // A head that nobody hears has a fault, which its lease handles.
      if (nowUs - head.candidate.getWitnessedAtUs() < FailoverBudget.LIMIT_US) {
        audiences.put(head, audience + ((heard ? 1 : 0) - audience) / REPORT_COUNT);
      }
    }
    double bestAudience = audiences.values().stream().max(Double::compare).orElse(0.0);
    audiences.forEach(
        (head, audience) -> {
          if (audience < MIN_AUDIENCE_SHARE * bestAudience
              || (audience < MIN_AUDIENCE_SHARE && isMostlyRemote(sessions))) {
            head.session.markIsolated(nowUs);
          }
        });
  }

  private static boolean isMostlyRemote(List<Session> sessions) {
    return 2 * sessions.stream().filter(Session::isRemote).count() > sessions.size();
  }
}

package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/**
 * Finds the heads that reach the standbys neither directly nor through another head. Heads that
 * have left their block together still witness each other, so their leases do not expire.
 */
final class AudienceMonitor {
  /** The mean covers four reports of each standby. */
  private static final int REPORT_COUNT = 4 * HeadAssignment.MAX_STANDBY_COUNT;

  /** A head at the rim of a wide block has more than this part of the best head's audience. */
  private static final double MIN_RELATIVE_SHARE = 0.2;

  private static final class Audience {
    /** The share of the standbys' recent reports that name the head. */
    double share = 1;

    /** When the head, or one that heard it, last had a sufficient share. */
    long connectedAtUs;
  }

  private final Map<Head, Audience> audiences = new HashMap<>();
  private final List<Head> heads;
  private final List<Session> sessions;

  /** Creates a monitor for the live lists of a cluster's heads and sessions. */
  AudienceMonitor(List<Head> heads, List<Session> sessions) {
    this.heads = heads;
    this.sessions = sessions;
  }

  void onHeartbeat(long nowUs, Candidate reporter, Heartbeat heartbeat) {
    if (reporter.getDuty() == Duty.STANDBY && reporter.isReceiving()) {
      addStandbyReport(nowUs, heartbeat);
    }
    if (heads.stream().anyMatch(head -> head.candidate == reporter && isHeard(head))) {
      for (Head head : heads) {
        if (head.candidate == reporter || isNamed(head, heartbeat)) {
          getAudience(head).connectedAtUs = nowUs;
        }
      }
    }
  }

  private void addStandbyReport(long nowUs, Heartbeat heartbeat) {
    audiences.keySet().retainAll(heads);
    for (Head head : heads) {
      Audience audience = getAudience(head);
      // A head that nobody hears has a fault, which its lease handles.
      if (nowUs - head.candidate.getWitnessedAtUs() < LIMIT_US) {
        audience.share += ((isNamed(head, heartbeat) ? 1 : 0) - audience.share) / REPORT_COUNT;
        if (nowUs - audience.connectedAtUs > LIMIT_US && !isHeard(head)) {
          head.session.markIsolated(nowUs);
        }
      }
    }
  }

  private Audience getAudience(Head head) {
    return audiences.computeIfAbsent(head, unused -> new Audience());
  }

  /** If most of the block is remote, even the best head is no reference. */
  private boolean isHeard(Head head) {
    double share = getAudience(head).share;
    return share >= MIN_RELATIVE_SHARE
        || (heads.stream().allMatch(other -> share >= MIN_RELATIVE_SHARE * getAudience(other).share)
            && 2 * sessions.stream().filter(Session::isRemote).count() <= sessions.size());
  }

  private static boolean isNamed(Head head, Heartbeat heartbeat) {
    return heartbeat.peers().stream().anyMatch(peer -> peer.phoneId() == head.session.phoneId);
  }
}

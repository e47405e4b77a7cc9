package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;

import java.util.List;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;

/**
 * Finds the heads that reach the standbys neither directly nor through another head. Heads that
 * have left their block together still witness each other, so their leases do not expire.
 */
final class AudienceMonitor {
  /** The mean covers four reports of each standby. */
  private static final int REPORT_COUNT = 4 * HeadAssignment.MAX_STANDBY_COUNT;

  /** A head at the rim of a wide block has more than this part of the best head's audience. */
  private static final double MIN_RELATIVE_SHARE = 0.2;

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
    for (Head head : heads) {
      if (head.candidate == reporter && isHeard(head)) {
        markConnected(nowUs, head, heartbeat);
      }
    }
  }

  private void markConnected(long nowUs, Head reporter, Heartbeat heartbeat) {
    for (Head head : heads) {
      if (head == reporter || isNamed(head, heartbeat)) {
        head.connectedAtUs = nowUs;
      }
    }
  }

  private void addStandbyReport(long nowUs, Heartbeat heartbeat) {
    for (Head head : heads) {
      // A head that nobody hears has a fault, which its lease handles.
      if (nowUs - head.candidate.getWitnessedAtUs() < LIMIT_US) {
        head.audienceShare +=
            ((isNamed(head, heartbeat) ? 1 : 0) - head.audienceShare) / REPORT_COUNT;
        if (nowUs - head.connectedAtUs > LIMIT_US && !isHeard(head)) {
          head.session.markIsolated(nowUs);
        }
      }
    }
  }

  /** If most of the block is remote, even the best head is no reference. */
  private boolean isHeard(Head head) {
    double share = head.audienceShare;
    return share >= MIN_RELATIVE_SHARE
        || (heads.stream().allMatch(other -> share >= MIN_RELATIVE_SHARE * other.audienceShare)
            && 2 * sessions.stream().filter(Session::isRemote).count() <= sessions.size());
  }

  private static boolean isNamed(Head head, Heartbeat heartbeat) {
    for (PeerReport peer : heartbeat.peers()) {
      if (peer.phoneId() == head.session.phoneId) {
        return true;
      }
    }
    return false;
  }
}

package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;

import java.util.List;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;

/**
 * Finds the heads whose video the standbys no longer receive, and those that reach them neither
 * directly nor through another head. Beacons reach further than video, and heads that have left
 * their block together still witness each other, so they do not expire.
 */
final class AudienceMonitor {
  /** The mean covers four reports of each standby. */
  private static final int REPORT_COUNT = 4 * HeadAssignment.MAX_STANDBY_COUNT;

  /** A head at the rim of a wide block has more than this part of the best head's audience. */
  private static final double MIN_RELATIVE_SHARE = 0.2;

  /** A head whose delivery has fallen to this part of its earlier value is moving out of range. */
  private static final double MIN_RETAINED_SHARE = 0.7;

  /**
   * A head that stays below this part of the best head's delivery withholds video or has a weak
   * radio. Only a successor shows whether the block has a better one, so such attempts are rare.
   */
  private static final double MIN_LASTING_SHARE = 0.65;

  private static final double ATTEMPTS_PER_SECOND = 1.0 / 30;

  /** The time constant of {@link #peakShare}; a fan walks out of range in less. */
  private static final double PEAK_DECAY_US = 120e6;

  private final TokenBucket attempts = new TokenBucket();
  private final List<Head> heads;
  private final List<Session> sessions;

  /** The recent maximum of the best head's delivery. */
  private double peakShare;

  private long peakUpdatedAtUs;

  /** Creates a monitor for the live lists of a cluster's heads and sessions. */
  AudienceMonitor(List<Head> heads, List<Session> sessions) {
    this.heads = heads;
    this.sessions = sessions;
  }

  void onHeartbeat(long nowUs, Candidate reporter, Heartbeat heartbeat) {
    // A standby that has left the block would make the heads that have stayed seem isolated.
    if (reporter.getDuty() == Duty.STANDBY
        && reporter.isReceiving()
        && !reporter.session.isDisplaced()) {
      addStandbyReport(nowUs, reporter.session.phoneId, heartbeat);
    }
    for (Head head : heads) {
      if (head.candidate == reporter) {
        head.audience.addSentFrames(heartbeat.getFrameCount(head.session.phoneId));
        if (head.audience.takeSample(nowUs)) {
          checkDelivery(nowUs, head);
        }
        if (isHeard(head)) {
          markConnected(nowUs, head, heartbeat);
        }
      }
    }
  }

  /**
   * Compares a head's delivery with the best head's. If all have fallen, they have left together or
   * the channel has changed. One is then replaced, and its successor's delivery shows which.
   */
  private void checkDelivery(long nowUs, Head head) {
    double bestLowerShare = 0;
    double bestUpperShare = 0;
    for (Head other : heads) {
      if (other.audience.isMeasured()) {
        bestLowerShare = Math.max(bestLowerShare, other.audience.getLowerShare());
        bestUpperShare = Math.max(bestUpperShare, other.audience.getUpperShare());
      }
    }
    // A head that nobody hears has a fault, which {@code FailureDetector} handles.
    if (bestUpperShare == 0 || nowUs - head.candidate.getWitnessedAtUs() >= LIMIT_US) {
      return;
    }
    AudienceMeter meter = head.audience;
    meter.peakRelativeShare =
        Math.max(meter.peakRelativeShare, meter.getLowerShare() / bestUpperShare);
    peakShare =
        Math.max(
            bestLowerShare, peakShare * StrictMath.exp((peakUpdatedAtUs - nowUs) / PEAK_DECAY_US));
    peakUpdatedAtUs = nowUs;
    double minRelativeShare =
        Math.max(MIN_RELATIVE_SHARE, MIN_RETAINED_SHARE * meter.peakRelativeShare);
    if (meter.getUpperShare() < minRelativeShare * bestLowerShare
        || (meter.getMeanShare() < MIN_LASTING_SHARE * bestLowerShare
            && !head.session.isDisplaced()
            && attempts.tryTake(nowUs, 1, ATTEMPTS_PER_SECOND, 2))) {
      head.session.markIsolated(nowUs);
    } else if (bestUpperShare < MIN_RETAINED_SHARE * peakShare) {
      peakShare = bestUpperShare;
      head.session.markIsolated(nowUs);
    }
  }

  private void markConnected(long nowUs, Head reporter, Heartbeat heartbeat) {
    for (Head head : heads) {
      if (head == reporter || isNamed(head, heartbeat)) {
        head.connectedAtUs = nowUs;
      }
    }
  }

  private void addStandbyReport(long nowUs, int reporterId, Heartbeat heartbeat) {
    for (Head head : heads) {
      // A head that nobody hears has a fault, which {@code FailureDetector} handles.
      if (nowUs - head.candidate.getWitnessedAtUs() < LIMIT_US) {
        head.audience.addReport(nowUs, reporterId, heartbeat.getFrameCount(head.session.phoneId));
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

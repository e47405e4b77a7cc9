package org.gareplay.protocol.edge.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** The phones of one cluster, and which of them hold head duty. */
public final class HeadLeases {
  private static final long HALVED_SHARE_US = 2_000_000;

  /** With more slots under spatial reuse, a radio check would exceed the cluster's whole turn. */
  private static final int MAX_CHECKED_SLOT_COUNT = 16;

  private final Downlink downlink;
  private final CandidatePool pool;
  private final HeadSelector selector;

  /** Appointments wait until this time for the other heads of a new cluster to enrol. */
  private final long readyAtUs;

  private long shareHalvedAtUs = Times.NEVER_US;
  private long handedOverAtUs = Times.NEVER_US;

  public HeadLeases(
      EdgeHost host,
      Downlink downlink,
      DownloaderBudget downloaders,
      Counters counters,
      long nowUs) {
    this.downlink = downlink;
    pool = new CandidatePool(downlink, downloaders);
    selector = new HeadSelector(host, downlink, downloaders, counters, pool);
    readyAtUs = nowUs + 80_000;
  }

  public List<Head> getHeads() {
    return selector.getHeads();
  }

  public @Nullable Head findHead(int phoneId) {
    return selector.findHead(phoneId);
  }

  public boolean isReady(long nowUs) {
    return nowUs >= readyAtUs;
  }

  /** Returns the time up to which live generations reached the heads from another edge. */
  public long getHandedOverAtUs() {
    return handedOverAtUs;
  }

  /** Removes a phone from the cluster, and passes its lease, if any, to {@code lossListener}. */
  public void removeSession(
      long nowUs, Session session, boolean planned, Consumer<Head> lossListener) {
    Head head = selector.findHead(session.phoneId);
    if (head != null) {
      selector.removeHead(nowUs, head, planned);
      lossListener.accept(head);
    }
    getSessions().remove(session);
  }

  /** Handles a status, and returns the claim of a head that this edge adopts from another one. */
  public UplinkMessage.@Nullable HeadClaim onStatus(long nowUs, Session session) {
    UplinkMessage.HeadClaim claim = session.status.claim();
    Head head = selector.findHead(session.phoneId);
    if (claim == null) {
      if (head != null && nowUs - head.appointedAtUs > 200_000) {
        head.assignment = null; // The phone restarted or stepped down: repeat the assignment.
      }
    } else if (head == null
        && nowUs < readyAtUs + 500_000
        && selector.getHeads().size() < DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT
        && nowUs >= session.penalisedUntilUs
        && selector.canAddHead(session)) {
      selector.addHead(nowUs, session).advanceRadioProbe();
      shareHalvedAtUs = nowUs;
      // Each head ignores the other edge once it has moved, so the earliest claim counts.
      long claimedAtUs = Math.min(nowUs, claim.stripedAtUs()) - 50_000;
      handedOverAtUs =
          handedOverAtUs == Times.NEVER_US ? claimedAtUs : Math.min(handedOverAtUs, claimedAtUs);
      return claim;
    } else if (head == null) {
      downlink.sendMessage(
          session.connectionId,
          new DownlinkMessage.MemberAssignment(session.standbySinceUs != Times.NEVER_US));
    }
    return null;
  }

  public void onHeartbeat(long nowUs, Session session, UplinkMessage.Heartbeat heartbeat) {
    Head head = selector.findHead(session.phoneId);
    if (head == null) {
      selector.onMemberHeartbeat(nowUs, session);
      return;
    }
    head.recordHeartbeat(nowUs, heartbeat);
    session.headDutyUs += UplinkMessage.Heartbeat.INTERVAL_US;
    for (UplinkMessage.PeerReport report : heartbeat.peers()) {
      long heardAtUs = nowUs - 1000L * report.ageMs();
      Head peer = selector.findHead(report.phoneId());
      if (peer != null && peer != head) {
        peer.witnessedAtUs = Math.max(peer.witnessedAtUs, heardAtUs);
      }
    }
  }

  /** Sends each head its assignment if that has changed. */
  public void sendAssignments(ClusterSchedule schedule) {
    DownlinkMessage.HeadAssignment assignment =
        new DownlinkMessage.HeadAssignment(schedule, listHeadIds());
    for (Head head : getHeads()) {
      if (!assignment.equals(head.assignment)) {
        downlink.sendMessage(head.session.connectionId, assignment);

        head.assignment = assignment;
      }
    }
  }

  /** Replaces faulty heads, passing each to {@code lossListener}, and fills the vacancies. */
  public void updateHeads(
      long nowUs, int headCount, ClusterSchedule schedule, Consumer<Head> lossListener) {
    if (Head.areMostLagging(nowUs, selector.getHeads(), HeadHealth.MAX_DOWNLINK_LAG_US)) {
      shareHalvedAtUs = nowUs;
    }
    if (isReady(nowUs)) {
      selector.updateHeads(nowUs, headCount, schedule.getCycleUs(), lossListener);
      if (schedule.slotCount() <= MAX_CHECKED_SLOT_COUNT) {
        selector.checkCandidateRadios(nowUs, schedule);
      }
    }
  }

  public List<Session> getSessions() {
    return pool.getSessions();
  }

  public boolean isHead(Session session) {
    return selector.findHead(session.phoneId) != null;
  }

  public void onWitness(long nowUs, UplinkMessage.Witness witness) {
    Head head = selector.findHead(witness.headId());
    if (head != null) {
      head.witnessedAtUs = nowUs;
    }
  }

  public void onRadioCheckReport(
      long nowUs, Session session, UplinkMessage.RadioCheckReport report) {
    selector.onRadioCheckReport(nowUs, session, report.heardIds());
  }

  /**
   * Returns whether half of the cluster's downloader share must stay free: for a previous edge's
   * downloads, or for a next edge's while this one's would remain queued in a congested tower.
   */
  public boolean isShareHalved(long nowUs) {
    return nowUs - shareHalvedAtUs < HALVED_SHARE_US;
  }

  /**
   * Discards evidence against heads after another edge served the cluster, or this one was paused.
   */
  public void onEdgeChanged(long nowUs) {
    shareHalvedAtUs = nowUs;
    resetEvidence(nowUs);
  }

  public void resetEvidence(long nowUs) {
    selector.getHeads().forEach(head -> head.resetEvidence(nowUs));
  }

  public List<Integer> listHeadIds() {
    List<Integer> headIds = new ArrayList<>();
    selector.getHeads().forEach(head -> headIds.add(head.session.phoneId));
    return headIds;
  }
}

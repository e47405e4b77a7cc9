package org.gareplay.benchmarks.crowd;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.radio.FrameTags;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.DownlinkMessage.Stripe;
import org.gareplay.protocol.tower.DownlinkMessage.TimeReply;
import org.gareplay.protocol.tower.UplinkMessage.DeliveryReport;
import org.gareplay.protocol.tower.UplinkMessage.HeadClaim;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;
import org.gareplay.protocol.tower.UplinkMessage.RelayReport;
import org.gareplay.protocol.venue.Ticket;
import org.jspecify.annotations.Nullable;

/** The reports of a healthy head or standby, which transmits each quota as soon as it has it. */
final class HeadDuty {
  private static final long HEARING_INTERVAL_US = 1_500_000;

  private final CrowdWorker worker;
  private final BlockRadio radio;
  private final LocalTimer timer;
  private final EdgeSelector selector;
  private final int phoneId;
  private final FrameTags tags;
  private final Map<Integer, Integer> reportedCountsByPeerId = new HashMap<>();
  private final Map<Integer, Integer> sentCountsByEpoch = new HashMap<>();
  private HeadAssignment assignment;
  private boolean head;
  private int sentFrameCount;
  private int hearingFrameCount;
  private int reportedEpoch;
  private long heartbeatDueUs;
  private long hearingDueUs;
  private long audibleUntilUs;
  private long stripedAtUs;
  private long replyEdgeTimeUs;
  private long replyAtUs;

  HeadDuty(
      CrowdWorker worker,
      BlockRadio radio,
      LocalTimer timer,
      EdgeSelector selector,
      Ticket ticket,
      HeadAssignment assignment) {
    this.worker = worker;
    this.radio = radio;
    this.timer = timer;
    this.selector = selector;
    this.assignment = assignment;
    phoneId = ticket.phoneId();
    tags = new FrameTags(ticket);
  }

  void onAssignment(HeadAssignment update) {
    assignment = update;
    setHead(update.getPosition(phoneId) >= 0);
  }

  void setHead(boolean nextHead) {
    if (nextHead == head) {
      return;
    }
    head = nextHead;
    worker.recordEvent(head ? Event.Kind.TERM_STARTED : Event.Kind.TERM_ENDED, phoneId, 0, 0);
    radio.heads.remove(this);
    if (head) {
      radio.heads.add(this);
      radio.audibleSenders.removeIf(sender -> sender.phoneId == phoneId);
      radio.audibleSenders.add(this);
    }
    audibleUntilUs = head ? Times.FOREVER_US : timer.getNowUs() + FailoverBudget.CLOSING_US;
    heartbeatDueUs = timer.getNowUs();
    hearingDueUs = heartbeatDueUs + HEARING_INTERVAL_US;
    hearingFrameCount = sentFrameCount;
    stripedAtUs = 0;
  }

  @Nullable HeadClaim createClaim() {
    List<Integer> headIds = assignment.headIds();
    int watchedMask = assignment.schedule().watchedMask();
    return head
        ? new HeadClaim(
            stripedAtUs,
            watchedMask,
            assignment.getPosition(phoneId),
            headIds.size(),
            !headIds.contains(phoneId))
        : null;
  }

  void onTimeReply(TimeReply reply) {
    replyEdgeTimeUs = reply.edgeTimeUs();
    replyAtUs = timer.getNowUs();
  }

  void onStripe(Stripe stripe) {
    if (head && stripe.live()) {
      long matchUs = worker.clock.toMatchUs(timer.getNowUs());
      sentFrameCount += stripe.quota();
      sentCountsByEpoch.merge(DeliveryReport.getEpoch(matchUs), stripe.quota(), Integer::sum);
      stripedAtUs = stripe.symbols().isEmpty() ? stripedAtUs : stripe.edgeTimeUs();
      radio.onStripe(matchUs, stripe, assignment.schedule());
    }
  }

  void onTimer() {
    if (!timer.pollDeadline(heartbeatDueUs)) {
      return;
    }
    long nowUs = timer.getNowUs();
    long matchUs = worker.clock.toMatchUs(nowUs);
    heartbeatDueUs = nowUs + (head ? Heartbeat.INTERVAL_US : Heartbeat.STANDBY_INTERVAL_US);
    timer.scheduleTimer(heartbeatDueUs);
    int holdMs = Times.toUint16Ms(nowUs - replyAtUs);
    List<PeerReport> peers = takePeerReports(matchUs);
    selector.sendRequest(
        new Heartbeat(
            nowUs, matchUs, replyEdgeTimeUs, holdMs, 0, -1, 0, peers, List.of(), createClaim()));
    int epoch = DeliveryReport.getEpoch(matchUs) - 1;
    if (head && epoch != reportedEpoch) {
      reportedEpoch = epoch;
      selector.sendMessage(
          new RelayReport(epoch, sentCountsByEpoch.getOrDefault(epoch, 0), 0, 0, 100, 0));
      sentCountsByEpoch.keySet().removeIf(sentEpoch -> sentEpoch <= epoch);
    }
    if (head && nowUs >= hearingDueUs) {
      hearingDueUs = nowUs + HEARING_INTERVAL_US;
      selector.sendMessage(
          radio.createHearingReport(
              1e6 * (sentFrameCount - hearingFrameCount) / HEARING_INTERVAL_US));
      hearingFrameCount = sentFrameCount;
    }
  }

  private List<PeerReport> takePeerReports(long matchUs) {
    List<PeerReport> peers = new ArrayList<>();
    radio.audibleSenders.removeIf(peer -> peer.audibleUntilUs < timer.getNowUs());
    for (HeadDuty peer : radio.audibleSenders) {
      Integer reportedCount = reportedCountsByPeerId.put(peer.phoneId, peer.sentFrameCount);
      int frameCount = reportedCount == null ? 0 : Math.max(0, peer.sentFrameCount - reportedCount);
      int tagSample =
          FrameTags.createSample((int) matchUs, peer.tags.getTag((int) matchUs, matchUs));
      peers.add(new PeerReport(peer.phoneId, 0, frameCount, tagSample));
    }
    return peers.subList(0, Math.min(peers.size(), Heartbeat.MAX_PEER_COUNT));
  }
}

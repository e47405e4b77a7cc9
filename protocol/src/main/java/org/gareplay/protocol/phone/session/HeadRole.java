package org.gareplay.protocol.phone.session;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.relay.HeadRelay;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.HeadClaim;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;
import org.gareplay.protocol.tower.UplinkMessage.Reach;
import org.jspecify.annotations.Nullable;

/** A phone's {@link Duty}: its assignment, heartbeats, takeover and step-down. */
public final class HeadRole {
  /** Lets carrier sense, which takes 4 us, order the frames of heads that share a turn. */
  private static final int MAX_TURN_SHIFT_US = 200;

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SplittableRandom random;
  private final Locality locality;
  private final FrameSender sender;
  private final EdgeSelector edge;
  private final SymbolReceiver receiver;
  private final HeadRelay relay;
  private final SightingLog sightings;
  private final StrengthMeter strengths;
  private final SenderMonitor monitor;
  private final ShareRecoder recoder;
  private final StartBurst startBurst;
  private Duty duty = Duty.MEMBER;

  /** Null exactly for a member. */
  private @Nullable HeadAssignment assignment;

  /** The position at which the phone transmits, or -1. */
  private int position = -1;

  private long heartbeatDueUs;
  private long resumedAtUs = Times.NEVER_US;
  private long replyEdgeTimeUs;
  private long replyAtUs;

  /** When a new sender that still has no stripe starts with recoded video, out of turn. */
  private long burstDueUs = Times.FOREVER_US;

  /** Whether this sender has already reacted to the current loss. */
  private boolean urgent;

  /** The edge time of the newest tower symbols of this term, or 0. */
  private long stripedAtUs;

  public HeadRole(
      PhoneListener listener,
      LocalTimer timer,
      ProtocolClock clock,
      SplittableRandom random,
      Locality locality,
      FrameSender sender,
      EdgeSelector edge,
      SegmentCache cache,
      SymbolReceiver receiver,
      HeadRelay relay,
      SightingLog sightings) {
    this.listener = listener;
    this.timer = timer;
    this.clock = clock;
    this.random = random;
    this.locality = locality;
    this.sender = sender;
    this.edge = edge;
    this.receiver = receiver;
    this.relay = relay;
    this.sightings = sightings;
    strengths = new StrengthMeter(timer, clock, random, sender);
    monitor = new SenderMonitor(timer, random, sender, edge);
    recoder = new ShareRecoder(timer, sender, cache, receiver, relay);
    startBurst = new StartBurst(timer, clock, cache, receiver, relay);
  }

  public boolean isOnlyHead() {
    return isActive() && assignment != null && assignment.headIds().size() == 1;
  }

  /** Returns whether the phone is a head or a standby. */
  public boolean hasAssignment() {
    return assignment != null;
  }

  /** Returns whether the phone answers the next frame of a head with a probe. */
  public boolean isProbeDue() {
    return strengths.isProbePending();
  }

  public boolean isActive() {
    return duty.isTransmitting();
  }

  @Nullable HeadClaim createClaim() {
    return isActive() && assignment != null
        ? new HeadClaim(
            stripedAtUs,
            assignment.schedule().watchedMask(),
            position,
            assignment.headIds().size(),
            duty == Duty.STAND_IN)
        : null;
  }

  private void setDuty(Duty next, int nextPosition) {
    assert next.isTransmitting() == nextPosition >= 0 : next + " at position " + nextPosition;
    boolean starting = next.isTransmitting() && !isActive();
    heartbeatDueUs =
        next.isTransmitting() != isActive() || duty == Duty.MEMBER
            ? timer.getNowUs()
            : heartbeatDueUs;
    duty = next;
    position = nextPosition;
    monitor.setPosition(position);
    if (assignment == null || !isActive()) {
      relay.drainQueue();
    } else if (duty == Duty.HEAD) {
      relay.onAssignment(assignment, 0);
    } else {
      relay.onAssignment(
          assignment.withTerm(position, false),
          MAX_TURN_SHIFT_US - random.nextInt(MAX_TURN_SHIFT_US - 10));
    }
    if (starting) {
      stripedAtUs = 0;
      urgent = false;
      recoder.setRunning(false);
      burstDueUs = timer.getNowUs() + SILENCE_US / 2;
    }
  }

  /** Has a sender that starts for a loss transmit what it holds, without waiting for a turn. */
  private void startUrgently(HeadAssignment current) {

    recoder.onTermStarted();
    burstDueUs = timer.getNowUs();
    startBurst.onTermStarted(current.schedule().getCycleUs());
  }

  public void onAssignment(HeadAssignment update) {
    assignment = update;
    monitor.onAssignment(update);
    int assignedPosition = update.getPosition(sender.getPhoneId());
    if (assignedPosition >= 0) {

      setDuty(update.standInPosition() >= 0 ? Duty.STAND_IN : Duty.HEAD, assignedPosition);
      if (update.urgent() && !urgent) {
        startUrgently(update);
      }
      urgent = update.urgent();
    } else if (isActive() && !update.headIds().isEmpty()) {
      // Only a dismissal ends a term, because an assignment may predate the phone's own start.
      setDuty(duty, Math.min(position, update.headIds().size() - 1));
    } else {
      setDuty(Duty.STANDBY, HeadAssignment.NO_POSITION);
    }
  }

  public void onProbeRequest(DownlinkMessage.ProbeRequest request) {
    strengths.onProbeRequest(request.headId());
  }

  Reach getReach() {
    return strengths.getReach();
  }

  public void onDismissed() {
    // A phone without a receiver senses no carrier, so its frames would collide with others.
    if (monitor.getSilenceUs() > SILENCE_US) {
      relay.discardQueue();
    }
    assignment = null;
    monitor.clear();
    setDuty(Duty.MEMBER, HeadAssignment.NO_POSITION);
  }

  /** Ends the duty without transmitting what is queued. */
  public void stepDown() {
    onDismissed();
    relay.discardQueue();
  }

  public void onEvidence(DownlinkMessage.ServiceEvidence evidence) {
    monitor.onEvidence(evidence, clock.getTimeUs(timer.getNowUs()) - timer.getNowUs());
  }

  public void onStripe(DownlinkMessage.Stripe stripe) {
    if (stripe.live() && stripe.quota() > 0) {

      recoder.setRunning(false);
      burstDueUs = burstDueUs > timer.getNowUs() ? Times.FOREVER_US : burstDueUs;
      stripedAtUs = stripe.symbols().isEmpty() ? stripedAtUs : stripe.edgeTimeUs();
    }
  }

  public void onTimeReply(DownlinkMessage.TimeReply reply) {
    replyEdgeTimeUs = reply.edgeTimeUs();
    replyAtUs = timer.getNowUs();
  }

  public void onFrame(Frame frame, long receivedAtUs, float rssiDbm) {
    if (frame.fromHead()) {
      strengths.onHeadFrame(frame, rssiDbm, isActive());
    }
    monitor.onFrame(frame, receivedAtUs);
    // A delayed or replayed copy says nothing about its sender's health.
    if (frame.block() != locality.getBlock()
        || frame.senderId() == sender.getPhoneId()
        || !clock.checkFrameTime(receivedAtUs, frame.clockUs())) {
      return;
    }
    monitor.onPeerFrame(frame, receivedAtUs);
    if (frame.body() instanceof FrameBody.Probe probe && isActive()) {
      strengths.onProbe(frame, probe, rssiDbm);
    } else if (frame.fromHead()) {
      sightings.onHeadFrame(frame, receivedAtUs);
      strengths.sendDueProbe(frame, rssiDbm);
    }
  }

  public void onTimer() {
    long nowUs = timer.getNowUs();
    // A suspended phone could not hear its edge, whose messages may be waiting.
    resumedAtUs = nowUs - heartbeatDueUs > Heartbeat.STANDBY_INTERVAL_US ? nowUs : resumedAtUs;
    // After more than a stall without any edge, the phone has been replaced.
    if (duty != Duty.MEMBER
        && nowUs - Math.max(resumedAtUs, edge.getHeardAtUs())
            > LIMIT_US + edge.getRoundTrip().getTimeoutUs()) {
      stepDown();
    }
    RosterView.Loss loss = duty == Duty.STANDBY ? monitor.pollTakeover() : null;
    if (loss != null && assignment != null) {
      listener.onHeadReplaced(monitor.hasEnoughStandbys() ? loss.phoneId() : HeadAssignment.VACANT);
      setDuty(Duty.STAND_IN, loss.position());
      startUrgently(assignment);
      urgent = true;
    }
    if (assignment != null) {
      monitor.sendReports();
      if (timer.pollDeadline(heartbeatDueUs)) {
        sendHeartbeat();
      }
    } else {
      monitor.clearIfClosed();
    }
    relay.onTimer();
  }

  private void sendHeartbeat() {
    long nowUs = timer.getNowUs();
    List<PeerReport> reports = sightings.takeReports(nowUs);
    int sentFrameCount = relay.takeSentFrameCount();
    if (sentFrameCount > 0) {
      reports.add(new PeerReport(sender.getPhoneId(), 0, sentFrameCount, 0));
    }
    edge.sendRequest(
        new Heartbeat(
            nowUs,
            clock.getTimeUs(nowUs),
            replyEdgeTimeUs,
            Times.toUint16Ms(nowUs - replyAtUs),
            Times.toUint16Ms(relay.getBacklogUs()),
            receiver.getPolluterId(),
            Times.toUint16Ms(monitor.getSilenceUs()),
            reports,
            strengths.takeComparisons(),
            createClaim()));
    heartbeatDueUs =
        nowUs + (monitor.isWatched() ? Heartbeat.INTERVAL_US : Heartbeat.STANDBY_INTERVAL_US);
    timer.scheduleTimer(heartbeatDueUs);
    HeadAssignment current = relay.getAssignment();
    if (isActive() && current != null) {
      if (nowUs >= burstDueUs) {
        burstDueUs = Times.FOREVER_US;
        relay.startBurst(2);
        recoder.setRunning(true);
      } else if (nowUs - edge.getHeardAtUs() > SILENCE_US) {
        recoder.setRunning(true);
      }
      startBurst.sendDueFrames();
      recoder.queueFrames(current, edge.getRoundTrip().getMinimumUs() / 2);
      relay.onHeartbeatSent(nowUs);
    }
  }
}

package org.gareplay.protocol.phone.session;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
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
  private final PeerMonitor peers;
  private final LeaseWatcher watcher;
  private final ShareRecoder recoder;
  private final StartBurst startBurst;
  private Duty duty = Duty.MEMBER;

  /** Null exactly for a member. */
  private @Nullable HeadAssignment assignment;

  /** The position at which the phone transmits, or -1. */
  private int position = -1;

  /** Whether it is a deputy that renews no lease: an appointed one, or one whose head is heard. */
  private boolean auxiliary;

  private long heartbeatDueUs;
  private long resumedAtUs = Times.NEVER_US;
  private long replyEdgeTimeUs;
  private long replyAtUs;
  private boolean probeRequested;

  /** The video frames heard from a successor. A lone one does not show that it has a share. */
  private int successorFrameCount;

  /** When a new head that still has no stripe starts with recoded video, out of turn. */
  private long burstDueUs = Times.FOREVER_US;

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
      PeerMonitor peers) {
    this.listener = listener;
    this.timer = timer;
    this.clock = clock;
    this.random = random;
    this.locality = locality;
    this.sender = sender;
    this.edge = edge;
    this.receiver = receiver;
    this.relay = relay;
    this.peers = peers;
    watcher = new LeaseWatcher(timer, random, sender, edge);
    recoder = new ShareRecoder(timer, sender, cache, receiver, relay);
    startBurst = new StartBurst(timer, clock, cache, receiver, relay);
  }

  public boolean isOnlyHead() {
    return isActive() && assignment != null && assignment.headIds().size() == 1;
  }

  public boolean isStandby() {
    return duty == Duty.STANDBY;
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
            duty != Duty.HEAD)
        : null;
  }

  /** Changes the duty. An {@code urgent} start replaces a lost head, and waits for no turn. */
  private void setDuty(Duty next, int nextPosition, boolean urgent) {
    assert next == duty || duty.canBecome(next) : duty + " to " + next;
    assert next.isTransmitting() == nextPosition >= 0 : next + " at position " + nextPosition;
    boolean starting = next.isTransmitting() && !isActive();
    heartbeatDueUs =
        next.isTransmitting() != isActive() || duty == Duty.MEMBER
            ? timer.getNowUs()
            : heartbeatDueUs;
    duty = next;
    position = nextPosition;
    auxiliary &= duty == Duty.DEPUTY;
    watcher.setPosition(auxiliary ? -1 : position);
    if (assignment == null || !isActive()) {
      relay.drainQueue();
      return;
    }
    List<Integer> headIds = new ArrayList<>(assignment.headIds());
    headIds.set(position, sender.getPhoneId());
    relay.onAssignment(
        new HeadAssignment(assignment.schedule(), headIds, assignment.standbyIds()),
        duty == Duty.HEAD ? 0 : MAX_TURN_SHIFT_US - random.nextInt(MAX_TURN_SHIFT_US - 10));
    if (starting) {
      stripedAtUs = 0;
      successorFrameCount = 0;
      recoder.setRunning(false);
      burstDueUs = timer.getNowUs() + (urgent ? 0 : SILENCE_US / 2);
      startBurst.onTermStarted(assignment.schedule().getCycleUs());
    }
  }

  public void onAssignment(HeadAssignment update) {
    int assignedPosition = update.headIds().indexOf(sender.getPhoneId());
    int lastPosition = update.headIds().size() - 1;
    // In a planned handover the predecessor stays on duty, and transmits until this phone does.
    boolean planned =
        assignment != null
            && assignedPosition >= 0
            && assignedPosition < assignment.headIds().size()
            && update.standbyIds().contains(assignment.headIds().get(assignedPosition));
    assignment = update;
    watcher.onAssignment(update);
    if (assignedPosition >= 0
        && update.standbyIds().contains(sender.getPhoneId())
        && (duty == Duty.STANDBY || duty == Duty.DEPUTY)) {
      auxiliary |= duty == Duty.STANDBY;
      setDuty(Duty.DEPUTY, assignedPosition, true);
    } else if (assignedPosition >= 0) {
      if (duty == Duty.DEPUTY && !auxiliary && assignedPosition != position) {
        // Its takeover crossed its appointment to another lease.
        listener.onHeadReplaced(watcher.getPredecessorId(assignedPosition));
      }
      setDuty(Duty.HEAD, assignedPosition, !planned);
    } else if (isActive() && lastPosition >= 0) {
      // Only a dismissal ends a takeover, because an assignment may predate it.
      setDuty(duty == Duty.DEPUTY ? duty : Duty.RETIRING, Math.min(position, lastPosition), false);
    } else {
      setDuty(Duty.STANDBY, -1, false);
    }
  }

  public void onProbeRequest() {
    probeRequested = true;
  }

  public void onDismissed() {
    // A deputy's frames would renew the lease. A phone without a receiver senses no carrier, so its
    // frames would collide with its successor's.
    if (duty == Duty.DEPUTY || watcher.getSilenceUs() > SILENCE_US) {
      relay.discardQueue();
    }
    assignment = null;
    watcher.clear();
    setDuty(Duty.MEMBER, -1, false);
  }

  public void onRenewals(DownlinkMessage.LeaseRenewals renewals) {
    watcher.onRenewals(renewals, clock.getTimeUs(timer.getNowUs()) - timer.getNowUs());
  }

  public void onStripe(DownlinkMessage.Stripe stripe) {
    if (stripe.live() && stripe.quota() > 0) {
      if (isStandby()) {
        watcher.onStripeCopy();
      }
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
    int pathLossDb = PeerMonitor.getPathLossDb(frame, rssiDbm);
    peers.onFrame(frame, pathLossDb);
    watcher.onFrame(frame, receivedAtUs);
    // A delayed or replayed copy says nothing about its sender's health.
    if (frame.block() != locality.getBlock()
        || frame.senderId() == sender.getPhoneId()
        || !clock.checkFrameTime(receivedAtUs, frame.clockUs())) {
      return;
    }
    watcher.onPeerFrame(frame, receivedAtUs);
    if (frame.body() instanceof FrameBody.Probe probe && isActive()) {
      peers.onProbe(frame.senderId(), probe, pathLossDb, sender.getPhoneId());
    } else if (frame.fromHead()) {
      int senderPosition = assignment == null ? -1 : assignment.headIds().indexOf(frame.senderId());
      peers.onHeadFrame(frame, receivedAtUs, pathLossDb);
      if (duty == Duty.DEPUTY && senderPosition == position && watcher.wasHolderUnheard()) {
        auxiliary = true;
        watcher.setPosition(-1);
      }
      if (duty == Duty.RETIRING
          && senderPosition == position
          && frame.body() instanceof FrameBody.Data
          && ++successorFrameCount > 1) {
        setDuty(Duty.STANDBY, -1, false);
        timer.scheduleTimer(heartbeatDueUs);
      } else if (probeRequested && assignment != null && senderPosition >= 0 && pathLossDb > 0) {
        probeRequested = false; // It follows a head's frame, and so falls into the cluster's turn.
        sender.sendControlFrame(
            peers.createProbe(assignment.headIds()), sender.getProfile().maxPowerDbm());
      }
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
      onDismissed();
      relay.discardQueue();
    }
    int expiredPosition = duty == Duty.STANDBY ? watcher.pollTakeover() : -1;
    if (expiredPosition >= 0) {
      listener.onHeadReplaced(watcher.getPredecessorId(expiredPosition));
      setDuty(Duty.DEPUTY, expiredPosition, true);
    }
    if (assignment != null) {
      watcher.sendReports();
      if (timer.pollDeadline(heartbeatDueUs)) {
        sendHeartbeat();
      }
    }
    relay.onTimer();
  }

  private void sendHeartbeat() {
    long nowUs = timer.getNowUs();
    List<PeerReport> reports = peers.takeReports(nowUs);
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
            Times.toUint16Ms(watcher.getSilenceUs()),
            reports,
            peers.takeComparisons(),
            createClaim()));
    heartbeatDueUs = nowUs + (isActive() ? Heartbeat.INTERVAL_US : Heartbeat.STANDBY_INTERVAL_US);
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

package org.gareplay.protocol.phone.session;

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
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.HeadClaim;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/** A phone's duty as a head or a standby: its assignment, heartbeats, takeover and step-down. */
public final class HeadRole {
  private final PhoneListener listener;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final Locality locality;
  private final EdgeSelector edge;
  private final SymbolReceiver receiver;
  private final HeadRelay relay;
  private final int phoneId;
  private final LeaseView view = new LeaseView();
  private final LeaseWatcher watcher;
  private final ShareRecoder recoder;

  /** Null for a member. */
  private @Nullable HeadAssignment assignment;

  /** The takeover that the edge has not confirmed yet. */
  private LeaseWatcher.@Nullable Takeover takeover;

  private long headHeardAtUs = Times.NEVER_US;
  private long heartbeatSentAtUs = Times.NEVER_US;
  private long heartbeatDueUs;
  private long resumedAtUs = Times.NEVER_US;
  private long replyEdgeTimeUs;
  private long replyAtUs;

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
      HeadRelay relay) {
    this.listener = listener;
    this.timer = timer;
    this.clock = clock;
    this.locality = locality;
    this.edge = edge;
    this.receiver = receiver;
    this.relay = relay;
    phoneId = sender.getPhoneId();
    watcher = new LeaseWatcher(timer, random, sender, edge, view);
    recoder = new ShareRecoder(timer, sender, cache, receiver, relay);
  }

  public boolean isActive() {
    return relay.isActive();
  }

  @Nullable HeadClaim createClaim() {
    return isActive() && assignment != null
        ? new HeadClaim(
            stripedAtUs,
            assignment.schedule().watchedMask(),
            takeover == null ? HeadAssignment.VACANT : takeover.replacedId(),
            takeover != null && takeover.acknowledged())
        : null;
  }

  public void onAssignment(HeadAssignment update) {
    boolean head = update.headIds().contains(phoneId);
    if (takeover != null && !head) {
      return; // The edge sent this before it knew of the takeover.
    }
    takeover = null;
    heartbeatDueUs = assignment == null ? timer.getNowUs() : heartbeatDueUs;
    watcher.onAssignment(update);
    assignment = update;
    if (head) {
      actAsHead(update);
    } else {
      relay.drainQueue();
    }
  }

  private void actAsHead(HeadAssignment update) {
    if (!isActive()) {
      heartbeatDueUs = timer.getNowUs();
      stripedAtUs = 0;
      recoder.setRunning(false);
      recoder.setRunning(true);
    }
    relay.onAssignment(update);
  }

  public void onDismissed() {
    assignment = null;
    takeover = null;
    view.clear();
    relay.drainQueue();
  }

  public void onStripe(DownlinkMessage.Stripe stripe) {
    if (stripe.live() && stripe.quota() > 0) {
      recoder.setRunning(false);
      stripedAtUs = stripe.symbols().isEmpty() ? stripedAtUs : stripe.edgeTimeUs();
    }
  }

  public void onTimeReply(DownlinkMessage.TimeReply reply) {
    replyEdgeTimeUs = reply.edgeTimeUs();
    replyAtUs = timer.getNowUs();
  }

  public void onFrame(Frame frame, long receivedAtUs) {
    if (assignment != null) {
      headHeardAtUs = frame.fromHead() ? receivedAtUs : headHeardAtUs;
      // A delayed or replayed copy says nothing about its sender's health.
      watcher.onFrame(
          frame,
          receivedAtUs,
          frame.block() == locality.getBlock()
              && frame.senderId() != phoneId
              && clock.checkFrameTime(receivedAtUs, frame.clockUs()));
    }
  }

  public void onTimer() {
    // A suspended phone could not hear its edge, whose messages may be waiting.
    resumedAtUs =
        timer.getNowUs() - heartbeatDueUs > Heartbeat.STANDBY_INTERVAL_US
            ? timer.getNowUs()
            : resumedAtUs;
    // After more than a stall without any edge, the phone has been replaced.
    if (assignment != null
        && timer.getNowUs() - Math.max(resumedAtUs, edge.getHeardAtUs())
            > FailoverBudget.LIMIT_US + edge.getRoundTrip().getTimeoutUs()) {
      onDismissed();
      relay.discardQueue();
    }
    HeadAssignment current = assignment;
    if (current != null) {
      watcher.sendReports();
      if (!isActive()) {
        pollTakeover(current);
      }
      if (timer.pollDeadline(heartbeatDueUs)) {
        sendHeartbeat(current);
      }
    }
    relay.onTimer();
  }

  private void pollTakeover(HeadAssignment current) {
    takeover = watcher.pollTakeover();
    if (takeover != null) {
      List<Integer> headIds = new ArrayList<>(current.headIds());
      headIds.set(takeover.position(), phoneId);
      if (view.leases.get(takeover.position()).heard) {
        listener.onHeadReplaced(takeover.replacedId());
      }
      actAsHead(new HeadAssignment(current.schedule(), headIds, current.standbyIds()));
    }
  }

  private void sendHeartbeat(HeadAssignment current) {
    long nowUs = timer.getNowUs();
    long intervalUs = isActive() ? Heartbeat.INTERVAL_US : Heartbeat.STANDBY_INTERVAL_US;
    edge.sendRequest(
        new Heartbeat(
            nowUs,
            replyEdgeTimeUs,
            Times.toUint16Ms(nowUs - replyAtUs),
            Times.toUint16Ms(relay.getBacklogUs()),
            receiver.getPolluterId(),
            Times.toUint16Ms(watcher.getSilenceUs()),
            view.takeReports(nowUs, heartbeatSentAtUs),
            createClaim()));
    heartbeatSentAtUs = nowUs;
    heartbeatDueUs = nowUs + intervalUs;
    timer.scheduleTimer(heartbeatDueUs);
    if (isActive()) {
      if (nowUs - edge.getHeardAtUs() > FailoverBudget.OVERDUE_US / 2) {
        recoder.setRunning(true);
      }
      recoder.queueFrames(current);
      relay.onHeartbeatSent(headHeardAtUs);
    }
  }
}

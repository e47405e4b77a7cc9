package org.gareplay.protocol.phone.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.acquire.SymbolReceiver;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.relay.HeadRelay;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** A phone's side of its lease as a head: the assignment, heartbeats and stepping down. */
public final class HeadRole {
  /** A head that hears no edge for this long assumes that it has been replaced. */
  private static final long STEP_DOWN_TIMEOUT_US = 1_000_000;

  private static final int PROBE_MARGIN_DB = 3;

  private final LocalTimer timer;
  private final Locality locality;
  private final FrameSender sender;
  private final EdgeSelector edge;
  private final RecordStore records;
  private final SymbolReceiver receiver;
  private final HeadRelay relay;
  private final Map<Integer, Long> peerHeardAtUs = new TreeMap<>();
  private long headHeardAtUs = Times.NEVER_US;
  private long heartbeatDueUs;
  private long receivedUpToUs;

  public HeadRole(
      LocalTimer timer,
      Locality locality,
      FrameSender sender,
      EdgeSelector edge,
      RecordStore records,
      SymbolReceiver receiver,
      HeadRelay relay) {
    this.timer = timer;
    this.locality = locality;
    this.sender = sender;
    this.edge = edge;
    this.records = records;
    this.receiver = receiver;
    this.relay = relay;
  }

  public boolean isActive() {
    return relay.isActive();
  }

  UplinkMessage.@Nullable HeadClaim createClaim() {
    DownlinkMessage.HeadAssignment assignment = relay.getAssignment();
    return isActive() && assignment != null
        ? new UplinkMessage.HeadClaim(receivedUpToUs, assignment.schedule().watchedMask())
        : null;
  }

  public void onAssignment(DownlinkMessage.HeadAssignment update) {
    heartbeatDueUs = isActive() ? heartbeatDueUs : timer.getNowUs();
    peerHeardAtUs.keySet().retainAll(update.headIds());
    relay.onAssignment(update);
  }

  public void onDismissed() {
    relay.drainQueue();
  }

  public void onTimer() {
    if (isActive()
        && timer.getNowUs() - edge.getHeardAtUs()
            > STEP_DOWN_TIMEOUT_US + edge.getRoundTrip().getTimeoutUs()) {
      relay.discardQueue();
    }
    relay.onTimer();
    if (isActive() && timer.pollDeadline(heartbeatDueUs)) {
      sendHeartbeat();
      relay.onHeartbeatSent(headHeardAtUs);
    }
  }

  private void sendHeartbeat() {
    List<UplinkMessage.PeerReport> peers = new ArrayList<>();
    peerHeardAtUs.forEach(
        (phoneId, heardAtUs) ->
            peers.add(
                new UplinkMessage.PeerReport(phoneId, toUint16Ms(timer.getNowUs() - heardAtUs))));

    edge.sendRequest(
        new UplinkMessage.Heartbeat(
            timer.getNowUs(),
            receivedUpToUs,
            toUint16Ms(relay.getBacklogUs()),
            receiver.getPolluterId(),
            toUint16Ms(timer.getNowUs() - headHeardAtUs),
            peers));
    heartbeatDueUs = timer.getNowUs() + UplinkMessage.Heartbeat.INTERVAL_US;
    timer.scheduleTimer(heartbeatDueUs);
  }

  /** Notes the edge's timestamp of a received message. */
  public void onEdgeTime(long edgeTimeUs) {
    receivedUpToUs = edgeTimeUs;
  }

  public void sendProbeBeacon() {
    if (isActive()) {
      sender.sendFrame(
          records.createBeacon(false),
          true,
          sender.getControlRate(),
          sender.getLocalPowerDbm() + PROBE_MARGIN_DB);
    }
  }

  public void onHeadFrame(Frame frame, long receivedAtUs) {
    headHeardAtUs = receivedAtUs;
    DownlinkMessage.HeadAssignment assignment = relay.getAssignment();
    if (assignment != null
        && frame.block() == locality.getBlock()
        && assignment.headIds().contains(frame.senderId())) {
      peerHeardAtUs.put(frame.senderId(), receivedAtUs);
    }
  }

  private static int toUint16Ms(long durationUs) {
    return (int) Math.min(0xffff, durationUs / 1000);
  }
}

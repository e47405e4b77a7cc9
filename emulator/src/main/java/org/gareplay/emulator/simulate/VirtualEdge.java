package org.gareplay.emulator.simulate;

import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.server.feed.OriginFeed;

/** An edge and its origin feed. A phone's connection identifier is its phone number. */
final class VirtualEdge extends VirtualServer<VirtualEdge.EdgeProcess> implements EdgeHost {
  /** The two state machines of an edge server. */
  record EdgeProcess(EdgeNode edge, OriginFeed feed) {}

  private final SimulationContext context;
  private final Backbone backbone;
  private final int serverId;
  private final int edgeId;
  private final Counters earlierCounters = new Counters();

  VirtualEdge(SimulationContext context, Backbone backbone, int serverId, int edgeId) {
    super(serverId);
    this.context = context;
    this.backbone = backbone;
    this.serverId = serverId;
    this.edgeId = edgeId;
  }

  void startEdge(long timeUs, EdgeConfig config) {
    startProcess(
        timeUs,
        serverTimeUs -> {
          EdgeNode edge =
              context.plugin().createEdge(config, this, context.content().getPayloadEngine());
          return new EdgeProcess(
              edge, new OriginFeed(edgeId, backbone.replicas.size(), this::sendToOrigin, edge));
        });
  }

  Map<String, Long> getCounters() {
    Map<String, Long> sums = earlierCounters.toMap();
    getProcessCounters().forEach((name, count) -> sums.merge(name, count, Long::sum));
    return sums;
  }

  @Override
  void crashProcess() {
    getProcessCounters().forEach(earlierCounters::add);
    super.crashProcess();
  }

  @Override
  void onTimer(EdgeProcess process, long serverTimeUs) {
    process.feed().onTimer(serverTimeUs);
    process.edge().onTimer(serverTimeUs);
  }

  @Override
  long getNextTimerUs(EdgeProcess process) {
    return Math.min(process.feed().getNextTimerUs(), process.edge().getNextTimerUs());
  }

  @Override
  public void sendToPhone(int connectionId, byte[] message) {
    boolean isVideo = context.plugin().isTowerVideo(message);
    addEffect(
        timeUs ->
            context
                .harness()
                .getTower()
                .sendDownlink(timeUs, edgeId, connectionId, message, isVideo));
  }

  @Override
  public void sendToEdges(int targetEdgeId, byte[] message) {
    Objects.requireNonNull(getProcess()).feed().sendToEdges(targetEdgeId, message);
  }

  @Override
  public void fetchSegment(SegmentId segment) {
    Objects.requireNonNull(getProcess()).feed().fetchSegment(segment);
  }

  @Override
  public void onHeadAppointed(int phoneId) {
    addEffect(timeUs -> context.harness().onHeadAppointed(phoneId));
  }

  @Override
  public void onHeadReplaced(int phoneId, int replacedPhoneId) {
    addEffect(timeUs -> context.harness().onHeadReplaced(phoneId, replacedPhoneId));
  }

  @Override
  public void onHeadRemoved(int phoneId, boolean planned) {
    addEffect(timeUs -> context.harness().onHeadRemoved(timeUs, phoneId, planned));
  }

  private Map<String, Long> getProcessCounters() {
    EdgeProcess process = getProcess();
    return process == null ? Map.of() : process.edge().getStatus(EPOCH_US + getNowUs()).counters();
  }

  private void sendToOrigin(int replicaId, byte[] message) {
    sendMessage(
        backbone.replicas.get(replicaId),
        (origin, nowUs) -> origin.onEdgeMessage(nowUs, serverId, message));
  }
}

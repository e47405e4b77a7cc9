package org.gareplay.emulator.simulate;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.gareplay.emulator.tower.Tower;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.server.feed.OriginFeed;

/** An edge and its origin feed. A phone's connection identifier is its phone number. */
final class VirtualEdge extends VirtualServer<OriginFeed> implements EdgeHost {
  private final SimulationContext context;
  private final Backbone backbone;
  private final Tower tower;
  private final int serverId;
  private final int edgeId;
  private final Counters earlierCounters = new Counters();

  VirtualEdge(SimulationContext context, Backbone backbone, int serverId, int edgeId) {
    super(serverId);
    this.context = context;
    this.backbone = backbone;
    this.serverId = serverId;
    this.edgeId = edgeId;
    tower = context.harness().getTower();
  }

  void startEdge(long timeUs, EdgeConfig config) {
    startProcess(
        timeUs,
        serverTimeUs ->
            new OriginFeed(
                edgeId,
                backbone.replicas.size(),
                this::sendToOrigin,
                () ->
                    context
                        .plugin()
                        .createEdge(config, this, context.content().getPayloadEngine())));
  }

  Map<String, Long> getCounters() {
    Map<String, Long> sums = earlierCounters.toMap();
    getProcessCounters().forEach((name, count) -> sums.merge(name, count, Long::sum));
    return sums;
  }

  /** Returns nothing while the process is down. */
  Optional<EdgeStatus> findStatus() {
    return Optional.ofNullable(getProcess()).map(feed -> feed.getEdgeStatus(getServerTimeUs()));
  }

  @Override
  void crashProcess() {
    getProcessCounters().forEach(earlierCounters::add);
    super.crashProcess();
  }

  @Override
  void onTimer(OriginFeed feed, long serverTimeUs) {
    feed.onTimer(serverTimeUs);
  }

  @Override
  long getNextTimerUs(OriginFeed feed) {
    return feed.getNextTimerUs();
  }

  @Override
  public void sendToPhone(int connectionId, byte[] message) {
    boolean isVideo = context.plugin().isTowerVideo(message);
    addEffect(timeUs -> tower.sendDownlink(timeUs, edgeId, connectionId, message, isVideo));
  }

  @Override
  public void requestCuts(long batchId, List<FanCut> cuts) {
    Objects.requireNonNull(getProcess()).requestCuts(batchId, cuts);
  }

  @Override
  public void sendToEdges(int targetEdgeId, byte[] message) {
    Objects.requireNonNull(getProcess()).sendToEdges(targetEdgeId, message);
  }

  @Override
  public void fetchSegment(SegmentId segment) {
    Objects.requireNonNull(getProcess()).fetchSegment(segment);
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
    return findStatus().map(EdgeStatus::counters).orElse(Map.of());
  }

  private void sendToOrigin(int replicaId, byte[] message) {
    if (!canReachReplica(replicaId)) {
      return;
    }
    sendMessage(
        backbone.replicas.get(replicaId),
        (origin, nowUs) -> origin.onEdgeMessage(nowUs, serverId, message));
  }
}

package org.gareplay.server.originserver;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.ToDoubleFunction;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.runtime.OriginReplica;

/** Exposes a replica's {@link OriginStatus} as meters. */
final class OriginMetrics {
  private static final String PREFIX = "gareplay.origin.";

  private final MeterRegistry registry;
  private final OriginReplica replica;

  OriginMetrics(MeterRegistry registry, OriginReplica replica) {
    this.registry = registry;
    this.replica = replica;
  }

  void registerMeters() {
    registerGauge(
        "healthy",
        "1 if the replica reports no problem",
        status -> status.problem() == null ? 1 : 0);
    registerGauge(
        "leader",
        "1 if the replica is the leader",
        status -> status.replica().role() == ReplicaStatus.Role.LEADER ? 1 : 0);
    registerGauge("term", "Raft term", status -> status.replica().term());
    registerGauge(
        "applied.index", "Last applied log index", status -> status.replica().appliedIndex());
    registerGauge(
        "reachable.peers",
        "Other replicas that this one hears",
        status -> status.replica().reachablePeerIds().size());
    registerGauge(
        "missing.files",
        "Segment files that await repair",
        status -> status.replica().missingFileCount());
    registerGauge(
        "disk.free.bytes",
        "Free space of the data directory",
        status -> status.replica().freeBytes());
    registerGauge(
        "disk.free.inodes",
        "Free inodes of the data directory",
        status -> status.replica().freeInodeCount());
    registerGauge(
        "disk.remaining.seconds",
        "Time until the last minute's rate of video fills the disk or its inodes",
        status -> status.replica().secondsUntilFull());
    registerGauge(
        "fsync.seconds",
        "Duration of the latest fsync",
        status -> status.replica().lastSyncUs() / 1e6);
    registerGauge("clips", "Clips of the match", OriginStatus::clipCount);
    registerGauge("edges", "Edges that are connected to the replica", OriginStatus::edgeCount);
    registerGauge(
        "withheld.segments",
        "Spooled segments that wait for an operator to publish or discard them",
        status -> status.ingest().countWithheldSegments());
    registerGauge(
        "recently.dropped.video.seconds",
        "Dropped live video that is recent enough for status to list it",
        status -> status.ingest().sumRecentlyDroppedMs() / 1e3);
    registerCounter(
        "dropped.video.seconds",
        "Live video that publishers have dropped",
        status -> status.ingest().sumDroppedMs() / 1e3);
    registerCounter("segments", "Saved segments of the match", OriginStatus::segmentCount);
    registerCounter(
        "malformed.messages",
        "Messages that were dropped as malformed",
        OriginStatus::malformedMessageCount);
  }

  private void registerGauge(
      String name, String description, ToDoubleFunction<OriginStatus> value) {
    Gauge.builder(PREFIX + name, () -> value.applyAsDouble(replica.getStatus()))
        .description(description)
        .register(registry);
  }

  private void registerCounter(
      String name, String description, ToDoubleFunction<OriginStatus> value) {
    FunctionCounter.builder(
            PREFIX + name, replica, source -> value.applyAsDouble(source.getStatus()))
        .description(description)
        .register(registry);
  }
}

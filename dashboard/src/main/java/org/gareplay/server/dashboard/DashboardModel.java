package org.gareplay.server.dashboard;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.Playback;
import org.gareplay.server.edge.RecentActivity;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/** Accumulates one status per second into the state that the dashboard page draws. */
final class DashboardModel {
  private static final int MAX_SAMPLE_COUNT = 180;

  /** One point of the charts. Only an emulated venue has the nullable fields. */
  record Sample(
      long timeMs,
      double towerMbps,
      double unicastMbps,
      double airtimeDemand,
      Playback playback,
      @Nullable Double busyShare,
      @Nullable Double collisionShare) {}

  record EdgeView(int id, boolean serving, int phoneCount, double towerMbps) {}

  /**
   * What the page draws.
   *
   * @param startedAtMs when the dashboard's process read its venue file
   * @param capacity that of the zone with the highest airtime demand, if an edge reports one
   */
  record State(
      long startedAtMs,
      Health health,
      List<DeploymentStatus.Node<OriginStatus>> origins,
      List<EdgeView> edges,
      List<RecentActivity.Block> blocks,
      List<Sample> samples,
      EdgeStatus.@Nullable ZoneCapacity capacity,
      EmulatedVenue.@Nullable Snapshot emulation) {}

  private final long startedAtMs;
  private final VenueFile.Tower tower;
  private final Deque<Sample> samples = new ArrayDeque<>();

  DashboardModel(long startedAtMs, VenueFile.Tower tower) {
    this.startedAtMs = startedAtMs;
    this.tower = tower;
  }

  State updateState(
      long timeMs, DeploymentStatus status, EmulatedVenue.@Nullable Snapshot emulation) {
    Health health = Health.assessDeployment(status, tower);
    List<EdgeReport> reports = status.listEdgeReports();
    List<RecentActivity.Block> blocks = status.listBlocks();
    samples.addLast(
        new Sample(
            timeMs,
            reports.stream().mapToDouble(report -> report.recent().towerMbps()).sum(),
            reports.stream().mapToDouble(report -> report.status().unicastMbps()).sum(),
            blocks.stream().mapToDouble(RecentActivity.Block::airtimeDemand).max().orElse(0),
            health.playback(),
            emulation == null ? null : emulation.busyShare(),
            emulation == null ? null : emulation.collisionShare()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    List<EdgeView> edges = status.edges().stream().map(DashboardModel::describeEdge).toList();
    return new State(
        startedAtMs,
        health,
        status.origins(),
        edges,
        blocks,
        List.copyOf(samples),
        findBusiestCapacity(reports),
        emulation);
  }

  private static EdgeStatus.@Nullable ZoneCapacity findBusiestCapacity(List<EdgeReport> reports) {
    return reports.stream()
        .flatMap(report -> report.status().clusters().stream())
        .max(Comparator.comparingDouble(EdgeStatus.Cluster::airtimeDemand))
        .map(EdgeStatus.Cluster::capacity)
        .orElse(null);
  }

  private static EdgeView describeEdge(DeploymentStatus.Node<EdgeReport> edge) {
    EdgeReport report = edge.report();
    return report == null
        ? new EdgeView(edge.id(), false, 0, 0)
        : new EdgeView(
            edge.id(),
            report.originConnected(),
            report.recent().countPhones(),
            report.recent().towerMbps());
  }
}

package org.gareplay.server.dashboard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.origin.OriginStatus;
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
      OutcomeCounts outcomeCounts,
      @Nullable Double busyShare,
      @Nullable Double collisionShare) {}

  record EdgeView(int id, boolean healthy, int phoneCount, double towerMbps) {}

  record State(
      List<String> problems,
      List<DeploymentStatus.Node<OriginStatus>> origins,
      List<EdgeView> edges,
      List<EdgeWindow.BlockView> blocks,
      List<Sample> samples,
      EmulatedVenue.@Nullable Snapshot emulation) {}

  private final Map<Integer, EdgeWindow> windows = new HashMap<>();
  private final Deque<Sample> samples = new ArrayDeque<>();

  State updateState(
      long timeMs, DeploymentStatus status, EmulatedVenue.@Nullable Snapshot emulation) {
    List<EdgeView> edges = new ArrayList<>();
    List<EdgeWindow.BlockView> blocks = new ArrayList<>();
    for (DeploymentStatus.Node<EdgeReport> edge : status.edges()) {
      EdgeWindow window = windows.computeIfAbsent(edge.id(), id -> new EdgeWindow());
      window.addReport(edge.report());
      List<EdgeWindow.BlockView> edgeBlocks = window.listBlocks();
      blocks.addAll(edgeBlocks);
      edges.add(
          new EdgeView(
              edge.id(),
              edge.report() != null && edge.report().originConnected(),
              edgeBlocks.stream().mapToInt(EdgeWindow.BlockView::phoneCount).sum(),
              window.getTowerMbps()));
    }
    samples.addLast(
        new Sample(
            timeMs,
            edges.stream().mapToDouble(EdgeView::towerMbps).sum(),
            windows.values().stream().mapToDouble(EdgeWindow::getUnicastMbps).sum(),
            blocks.stream().mapToDouble(EdgeWindow.BlockView::airtimeDemand).max().orElse(0),
            emulation == null
                ? blocks.stream()
                    .map(EdgeWindow.BlockView::outcomeCounts)
                    .reduce(OutcomeCounts.ZERO, OutcomeCounts::addCounts)
                : countOutcomes(emulation.seats()),
            emulation == null ? null : emulation.busyShare(),
            emulation == null ? null : emulation.collisionShare()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    return new State(
        status.listProblems(), status.origins(), edges, blocks, List.copyOf(samples), emulation);
  }

  private static OutcomeCounts countOutcomes(List<EmulatedVenue.Seat> seats) {
    Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);
    for (EmulatedVenue.Seat seat : seats) {
      if (seat.online() && seat.outcome() != null) {
        counts.merge(seat.outcome(), 1L, Long::sum);
      }
    }
    return OutcomeCounts.fromMap(counts);
  }
}

package org.gareplay.server.dashboard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.Playback;
import org.gareplay.server.edge.RecentActivity;
import org.gareplay.server.edge.StreamHealth;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/**
 * The one assessment of a deployment that the dashboard, {@code status} and the metrics present.
 *
 * @param problems what needs an operator's attention, fans' symptoms first
 * @param playback what the viewers of all streams receive
 * @param towerLoadShare the busiest sector's load over its capacity
 */
public record Health(
    State state,
    List<String> problems,
    List<StreamHealth> streams,
    Playback playback,
    double towerLoadShare) {
  /** Ten times the loss that the design allows, so that one phone's bad second is no alarm. */
  private static final double MIN_STREAM_MOTION_SHARE = 0.99;

  /** Lower than for a stream, because a block's window holds far fewer outcomes. */
  private static final double MIN_BLOCK_MOTION_SHARE = 0.9;

  /**
   * Phones that leave without closing their connection are unreported until the edge drops them.
   */
  private static final double MAX_UNREPORTED_SHARE = 0.05;

  /** Above this load, a key frame or a failover makes the tower queue. */
  private static final double MAX_TOWER_LOAD_SHARE = 0.9;

  /** Phones that lose the tower report nothing, so only their absence shows the fault. */
  private static final double MIN_REMAINING_SHARE = 0.25;

  /** Fewer phones may well leave together, as in a rehearsal. */
  private static final int MIN_PEAK_PHONE_COUNT = 20;

  /** Skew costs no video, but one of this size means that NTP has failed. */
  private static final long MAX_CLOCK_SKEW_MS = 1000;

  /** The summary of a {@link Health}. */
  public enum State {
    HEALTHY,
    /** Nothing is wrong, but no phone has confirmed that it receives video. */
    IDLE,
    DEGRADED
  }

  public static Health assessDeployment(DeploymentStatus status, VenueFile.Tower tower) {
    List<StreamHealth> streams = mergeStreams(status.listEdgeReports());
    List<RecentActivity.Block> blocks =
        status.listEdgeReports().stream().flatMap(edge -> edge.recent().blocks().stream()).toList();
    Map<Integer, List<RecentActivity>> sectors = groupBySector(status, tower);

    List<String> problems = new ArrayList<>();
    if (streams.stream().noneMatch(stream -> stream.state() == StreamHealth.State.LIVE)
        && !(streams.isEmpty() && blocks.isEmpty())) {
      problems.add("no stream is live: fans receive no live video");
    }
    streams.forEach(stream -> problems.addAll(listStreamProblems(stream)));
    problems.addAll(listBlockProblems(blocks));
    sectors.forEach(
        (sector, edges) ->
            listSectorProblems(edges, tower)
                .forEach(text -> problems.add("sector " + sector + ": " + text)));
    problems.addAll(listServerProblems("origin", status.origins(), Health::listOriginProblems));
    problems.addAll(listServerProblems("edge", status.edges(), Health::listEdgeProblems));

    Playback playback =
        streams.stream().map(StreamHealth::playback).reduce(Playback.NONE, Playback::addPlayback);
    State stateWithoutProblems =
        playback.full() + playback.reduced() > 0 ? State.HEALTHY : State.IDLE;
    return new Health(
        problems.isEmpty() ? stateWithoutProblems : State.DEGRADED,
        problems,
        streams,
        playback,
        sectors.values().stream().map(Health::sumTowerMbps).reduce(0.0, Math::max)
            / tower.sectorMbps());
  }

  /** Formats a share as a percentage. Rounds down, so that 100 % means all. */
  public static String formatShare(@Nullable Double share) {
    return share == null
        ? "-"
        : String.format(Locale.ROOT, "%.1f %%", Math.floor(1000 * share + 1e-6) / 10);
  }

  /** An edge without the origin may hold an old directory, so the other edges decide the order. */
  private static List<StreamHealth> mergeStreams(List<EdgeReport> edges) {
    Map<String, StreamHealth> streams = new LinkedHashMap<>();
    edges.stream()
        .sorted(Comparator.comparing(edge -> !edge.originConnected()))
        .flatMap(edge -> edge.recent().streams().stream())
        .forEach(stream -> streams.merge(stream.name(), stream, StreamHealth::mergeHealth));
    return List.copyOf(streams.values());
  }

  private static Map<Integer, List<RecentActivity>> groupBySector(
      DeploymentStatus status, VenueFile.Tower tower) {
    Map<Integer, List<RecentActivity>> sectors = new TreeMap<>();
    for (DeploymentStatus.Node<EdgeReport> edge : status.edges()) {
      if (edge.report() != null) {
        sectors
            .computeIfAbsent(edge.id() / tower.edgesPerSector(), sector -> new ArrayList<>())
            .add(edge.report().recent());
      }
    }
    return sectors;
  }

  private static double sumTowerMbps(List<RecentActivity> edges) {
    return edges.stream().mapToDouble(RecentActivity::towerMbps).sum();
  }

  private static List<String> listSectorProblems(
      List<RecentActivity> edges, VenueFile.Tower tower) {
    List<String> problems = new ArrayList<>();
    if (sumTowerMbps(edges) > MAX_TOWER_LOAD_SHARE * tower.sectorMbps()) {
      problems.add(
          String.format(
              Locale.ROOT,
              "the tower is saturated, at %.0f of %.0f Mbit/s",
              sumTowerMbps(edges),
              tower.sectorMbps()));
    }
    // Phones move between a sector's edges, so the sum of the peaks would count some twice.
    int peakCount = edges.stream().mapToInt(RecentActivity::peakPhoneCount).max().orElse(0);
    int phoneCount = edges.stream().mapToInt(RecentActivity::countPhones).sum();
    if (peakCount >= MIN_PEAK_PHONE_COUNT && phoneCount < MIN_REMAINING_SHARE * peakCount) {
      problems.add(phoneCount + " phone(s) remain of " + peakCount + " or more: check the tower");
    }
    return problems;
  }

  private static List<String> listStreamProblems(StreamHealth stream) {
    String prefix = "stream " + stream.name() + ": ";
    Long ageMs = stream.publicationAgeMs();
    return switch (stream.state()) {
      case STOPPED -> List.of();
      case ENDED ->
          stream.viewerCount() == 0
              ? List.of()
              : List.of(
                  prefix + "the camera has ended, and " + stream.viewerCount() + " viewer(s) wait");
      case SILENT ->
          List.of(
              prefix
                  + "no video from the camera "
                  + (ageMs == null ? "yet" : "for " + ageMs / 1000 + " s"));
      case LIVE -> listPlaybackProblems(stream.playback()).stream().map(prefix::concat).toList();
    };
  }

  private static List<String> listPlaybackProblems(Playback playback) {
    List<String> problems = new ArrayList<>();
    double frozenCount = playback.keyOnly() + playback.skipped();
    double movingCount = playback.full() + playback.reduced();
    if (movingCount < MIN_STREAM_MOTION_SHARE * (movingCount + frozenCount)) {
      problems.add(
          String.format(
              Locale.ROOT,
              "%s of playback is moving video, %s key frames only and %s skipped",
              formatShare(playback.computeMotionShare()),
              formatShare(playback.computeShare(playback.keyOnly())),
              formatShare(playback.computeShare(playback.skipped()))));
    }
    if (Objects.requireNonNullElse(playback.computeShare(playback.unreported()), 0.0)
        > MAX_UNREPORTED_SHARE) {
      problems.add(
          String.format(Locale.ROOT, "%.0f viewer(s) report no playback", playback.unreported()));
    }
    return problems;
  }

  private static List<String> listBlockProblems(List<RecentActivity.Block> blocks) {
    List<String> problems = new ArrayList<>();
    List<RecentActivity.Block> frozenBlocks =
        blocks.stream()
            .filter(block -> getMotionShare(block) < MIN_BLOCK_MOTION_SHARE)
            .sorted(Comparator.comparingDouble(Health::getMotionShare))
            .toList();
    if (!frozenBlocks.isEmpty()) {
      problems.add(
          String.format(
              Locale.ROOT,
              "%d block(s) lack moving video; the worst is block %d, with %s",
              frozenBlocks.stream().map(RecentActivity.Block::block).distinct().count(),
              frozenBlocks.get(0).block(),
              formatShare(getMotionShare(frozenBlocks.get(0)))));
    }
    List<Double> excessiveDemands =
        blocks.stream()
            .map(RecentActivity.Block::airtimeDemand)
            .filter(demand -> demand > 1)
            .toList();
    if (!excessiveDemands.isEmpty()) {
      problems.add(
          String.format(
              Locale.ROOT,
              "demand exceeds the channel in %d block(s), at up to %.0f %% of the airtime: the lowest-ranked streams lose quality",
              excessiveDemands.size(),
              100 * Collections.max(excessiveDemands)));
    }
    return problems;
  }

  private static double getMotionShare(RecentActivity.Block block) {
    return Objects.requireNonNullElse(block.playback().computeMotionShare(), 1.0);
  }

  private static <T> List<String> listServerProblems(
      String kind, List<DeploymentStatus.Node<T>> nodes, Function<T, List<String>> assessor) {
    List<String> problems = new ArrayList<>();
    for (DeploymentStatus.Node<T> node : nodes) {
      List<String> descriptions =
          node.report() == null
              ? List.of(Objects.requireNonNull(node.error()))
              : assessor.apply(node.report());
      descriptions.forEach(text -> problems.add(kind + " " + node.id() + ": " + text));
    }
    return problems;
  }

  private static List<String> listOriginProblems(OriginStatus origin) {
    List<String> problems = new ArrayList<>();
    if (origin.problem() != null) {
      problems.add(origin.problem());
    }
    problems.addAll(listClockProblems(origin.clockSkewMs()));
    return problems;
  }

  static List<String> listEdgeProblems(EdgeReport edge) {
    List<String> problems = new ArrayList<>();
    if (!edge.originConnected()) {
      problems.add("no connection to the origin's leader");
    }
    problems.addAll(listClockProblems(edge.clockSkewMs()));
    return problems;
  }

  private static List<String> listClockProblems(long skewMs) {
    return Math.abs(skewMs) < MAX_CLOCK_SKEW_MS
        ? List.of()
        : List.of(
            String.format(
                Locale.ROOT,
                "the wall clock differs from the median origin's by %+.1f s; check NTP",
                skewMs / 1000.0));
  }
}

package org.gareplay.server.dashboard;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.Playback;
import org.gareplay.server.edge.StreamHealth;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/**
 * The one assessment of a deployment that the dashboard, {@code status} and the metrics present.
 *
 * @param problems what needs an operator's attention: outages, then causes, then symptoms
 * @param outages the problems that leave a sector or the whole venue without live video
 * @param notices the playback that misses a limit only by one phone's reports. Phones are
 *     untrusted, so these do not change {@code state}
 * @param playback what the viewers of all streams receive
 * @param playedMbps their mean bitrate of moving video, or null without viewers
 * @param towerLoadShare the busiest sector's load over its capacity
 * @param towerCapacityMbps that sector's capacity, or null if no edge answers
 */
public record Health(
    State state,
    List<String> problems,
    List<String> outages,
    List<String> notices,
    List<StreamHealth> streams,
    Playback playback,
    @Nullable Double playedMbps,
    double towerLoadShare,
    @Nullable Double towerCapacityMbps) {
  /** Below this share of moving video, a venue is down whatever the cause. */
  private static final double MIN_MOTION_SHARE = 0.5;

  /** The summary of a {@link Health}. */
  public enum State {
    HEALTHY,
    /** Nothing is wrong, and nobody watches. */
    IDLE,
    /** No problem is known, but most viewers or an edge are too new to have confirmed playback. */
    CONNECTING,
    DEGRADED,
    /** There is an outage, or most viewers have no moving video. */
    DOWN
  }

  public static Health assessDeployment(DeploymentStatus status, VenueFile.Tower tower) {
    List<StreamHealth> streams = mergeStreams(status.listEdgeReports());
    List<Sector> sectors = status.listSectors(tower.edgesPerSector());
    List<String> outages = ProblemRules.listOutages(status, sectors, streams);
    List<String> warnings = ProblemRules.listWarnings(status, sectors, streams);
    Playback playback =
        streams.stream().map(StreamHealth::playback).reduce(Playback.NONE, Playback::addPlayback);
    Optional<Sector> busiest =
        sectors.stream()
            .filter(sector -> !sector.edges().isEmpty())
            .max(Comparator.comparingDouble(Sector::getLoadShare));

    int viewerCount = streams.stream().mapToInt(StreamHealth::viewerCount).sum();
    State state;
    if (!outages.isEmpty()
        || Objects.requireNonNullElse(playback.computeMotionShare(), 1.0) < MIN_MOTION_SHARE) {
      state = State.DOWN;
    } else if (!warnings.isEmpty()) {
      state = State.DEGRADED;
    } else if (playback.countViewers() > viewerCount / 2.0) {
      state = State.HEALTHY;
    } else {
      boolean expectsReports =
          viewerCount > 0
              || status.listEdgeReports().stream().anyMatch(edge -> edge.recent().starting());
      state = expectsReports ? State.CONNECTING : State.IDLE;
    }
    return new Health(
        state,
        Stream.concat(outages.stream(), warnings.stream()).toList(),
        outages,
        ProblemRules.listNotices(status.listBlocks(), streams),
        streams,
        playback,
        StreamHealth.averagePlayedMbps(streams),
        busiest.map(Sector::getLoadShare).orElse(0.0),
        busiest.map(Sector::getCapacityMbps).orElse(null));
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
}

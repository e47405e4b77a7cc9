package org.gareplay.server.dashboard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.Playback;
import org.gareplay.server.edge.RecentActivity;
import org.gareplay.server.edge.StreamHealth;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.replication.ReplicatedLog;

/** The conditions that need an operator's attention, and their descriptions. */
final class ProblemRules {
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

  /** Above one phone's weight, with room for rounding: phones are untrusted. */
  private static final double MIN_FROZEN_PHONE_COUNT = 1.001;

  /** Skew costs no video, but one of this size means that NTP has failed. */
  private static final long MAX_CLOCK_SKEW_MS = 1000;

  private static final long MIN_FREE_BYTES = 1 << 30;
  private static final long MIN_FREE_INODE_COUNT = 10_000;
  private static final int MIN_SECONDS_UNTIL_FULL = 1800;

  private ProblemRules() {}

  private static boolean isSavingVideo(OriginStatus origin) {
    return origin.problem() == null
        || (origin.replica().role() == ReplicaStatus.Role.LEADER
            && origin.problem().startsWith(ReplicatedLog.COPYING_PROBLEM));
  }

  /** Lists the faults that leave a sector or the whole venue without live video. */
  static List<String> listOutages(
      DeploymentStatus status, List<Sector> sectors, List<StreamHealth> streams) {
    List<String> outages = new ArrayList<>();
    List<OriginStatus> origins =
        status.origins().stream()
            .map(DeploymentStatus.Node::report)
            .filter(Objects::nonNull)
            .toList();
    int majorityCount = status.origins().size() / 2 + 1;
    if (origins.size() < majorityCount) {
      outages.add(
          "the origin has lost its majority: %d of %d replicas answer, and it needs %d"
              .formatted(origins.size(), status.origins().size(), majorityCount));
    } else if (origins.stream().noneMatch(ProblemRules::isSavingVideo)) {
      outages.add("the origin saves no video: none of its replicas is ready");
    }
    List<Integer> unservedIds =
        sectors.stream()
            .filter(sector -> sector.edges().stream().noneMatch(EdgeReport::originConnected))
            .map(Sector::id)
            .toList();
    if (!unservedIds.isEmpty()) {
      outages.add(formatIds("sector", unservedIds) + ": no edge delivers video to the phones");
    }
    if (streams.stream().noneMatch(stream -> stream.state() == StreamHealth.State.LIVE)
        && (!streams.isEmpty() || sectors.stream().anyMatch(sector -> sector.countPhones() > 0))) {
      outages.add("no stream is live: fans receive no live video");
    }
    for (Sector sector : sectors) {
      if (!unservedIds.contains(sector.id())) {
        sector
            .findLostPhoneCount()
            .ifPresent(
                peakCount ->
                    outages.add(
                        "sector %d: %d phone(s) remain of %d: check the tower"
                            .formatted(sector.id(), sector.countPhones(), peakCount)));
      }
    }
    return outages;
  }

  /** Lists the other problems, causes before their symptoms. */
  static List<String> listWarnings(
      DeploymentStatus status, List<Sector> sectors, List<StreamHealth> streams) {
    List<String> warnings = new ArrayList<>();
    warnings.addAll(
        listServerProblems("origin", status.origins(), ProblemRules::listOriginProblems));
    warnings.addAll(listCutLinks(status.origins()));
    warnings.addAll(listServerProblems("edge", status.edges(), ProblemRules::listEdgeProblems));
    warnings.addAll(IngestProblems.listProblems(status.origins()));
    status.origins().stream()
        .map(DeploymentStatus.Node::report)
        .filter(Objects::nonNull)
        .flatMap(origin -> origin.uploadProblems().stream())
        .distinct()
        .forEach(warnings::add);
    streams.forEach(stream -> warnings.addAll(listCameraProblems(stream)));
    status.origins().stream()
        .map(DeploymentStatus.Node::report)
        .filter(Objects::nonNull)
        .flatMap(origin -> origin.streamsOnBackup().stream())
        .distinct()
        .forEach(
            name ->
                warnings.add("stream " + name + ": no video from the camera; its backup plays"));
    for (Sector sector : sectors) {
      listSectorProblems(sector)
          .forEach(text -> warnings.add("sector " + sector.id() + ": " + text));
    }
    warnings.addAll(listShortages(status.listBlocks()));
    warnings.addAll(listPlaybackProblems(streams, /* trustsOnePhone= */ false));
    warnings.addAll(
        listBlockProblems(
            status.listBlocks().stream().filter(ProblemRules::hasSeveralFrozenPhones).toList()));
    return warnings;
  }

  /** Lists the playback that misses a limit only by one phone's reports, which may be false. */
  static List<String> listNotices(List<RecentActivity.Block> blocks, List<StreamHealth> streams) {
    List<String> notices = listPlaybackProblems(streams, /* trustsOnePhone= */ true);
    notices.removeAll(listPlaybackProblems(streams, /* trustsOnePhone= */ false));
    notices.addAll(
        listBlockProblems(
            blocks.stream().filter(block -> !hasSeveralFrozenPhones(block)).toList()));
    return notices.stream().map(text -> text + " (within the limit without one phone)").toList();
  }

  private static boolean hasSeveralFrozenPhones(RecentActivity.Block block) {
    return block.playback().keyOnly() + block.playback().skipped() >= MIN_FROZEN_PHONE_COUNT;
  }

  private static List<String> listSectorProblems(Sector sector) {
    List<String> problems = new ArrayList<>();
    if (sector.getLoadShare() > MAX_TOWER_LOAD_SHARE) {
      problems.add(
          String.format(
              Locale.ROOT,
              "the tower is saturated, at %.0f of %.0f Mbit/s",
              sector.sumTowerMbps(),
              sector.getCapacityMbps()));
    }
    return problems;
  }

  /**
   * Names the channel only in blocks whose tower suffices. Symbols that queue in a slow tower are
   * also measured as loss on the channel.
   */
  static List<String> listShortages(List<RecentActivity.Block> blocks) {
    // While a block changes its edge, both report it.
    Map<String, Map<Integer, Double>> demandsByResource = new LinkedHashMap<>();
    for (RecentActivity.Block block : blocks) {
      boolean towerLimited = block.towerDemand() > 1;
      double demand = towerLimited ? block.towerDemand() : block.airtimeDemand();
      if (demand > 1) {
        demandsByResource
            .computeIfAbsent(towerLimited ? "tower" : "channel", resource -> new HashMap<>())
            .merge(block.block(), demand, Math::max);
      }
    }
    return demandsByResource.entrySet().stream()
        .map(
            entry ->
                String.format(
                    Locale.ROOT,
                    "the %s limits the quality in %d block(s): full quality needs up to %.0f %% of its capacity",
                    entry.getKey(),
                    entry.getValue().size(),
                    100 * Collections.max(entry.getValue().values())))
        .toList();
  }

  private static List<String> listCameraProblems(StreamHealth stream) {
    String prefix = "stream " + stream.name() + ": ";
    Long ageMs = stream.publicationAgeMs();
    return switch (stream.state()) {
      case STOPPED, ENDED -> {
        String cause =
            stream.state() == StreamHealth.State.STOPPED ? "it is stopped" : "the camera has ended";
        yield stream.viewerCount() == 0
            ? List.of()
            : List.of(prefix + cause + ", and " + stream.viewerCount() + " viewer(s) wait");
      }
      case SILENT ->
          List.of(
              prefix
                  + "no video from the camera "
                  + (ageMs == null ? "yet" : "for " + ageMs / 1000 + " s"));
      case LIVE -> List.of();
    };
  }

  private static List<String> listPlaybackProblems(
      List<StreamHealth> streams, boolean trustsOnePhone) {
    List<String> problems = new ArrayList<>();
    for (StreamHealth stream : streams) {
      if (stream.state() == StreamHealth.State.LIVE) {
        listPlaybackProblems(stream, trustsOnePhone)
            .forEach(text -> problems.add("stream " + stream.name() + ": " + text));
      }
    }
    return problems;
  }

  /**
   * Unless {@code trustsOnePhone}, one phone's report does not count against a majority of others.
   */
  private static List<String> listPlaybackProblems(StreamHealth stream, boolean trustsOnePhone) {
    Playback playback = stream.playback();
    boolean omitsOnePhone = !trustsOnePhone && stream.viewerCount() > 2;
    List<String> problems = new ArrayList<>();
    double frozenCount =
        playback.keyOnly()
            + playback.skipped()
            - (omitsOnePhone ? stream.worstViewerFrozenCount() : 0);
    double movingCount = playback.full() + playback.reduced();
    if (movingCount < MIN_STREAM_MOTION_SHARE * (movingCount + frozenCount)) {
      problems.add(
          String.format(
              Locale.ROOT,
              "%s of playback is moving video, %s key frames only and %s skipped",
              Playback.formatShare(playback.computeMotionShare()),
              Playback.formatShare(playback.computeShare(playback.keyOnly())),
              Playback.formatShare(playback.computeShare(playback.skipped()))));
    }
    if (Objects.requireNonNullElse(playback.computeShare(playback.unreported()), 0.0)
            > MAX_UNREPORTED_SHARE
        && (playback.unreported() > 1 || !omitsOnePhone)) {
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
            .sorted(Comparator.comparingDouble(ProblemRules::getMotionShare))
            .toList();
    if (!frozenBlocks.isEmpty()) {
      problems.add(
          String.format(
              Locale.ROOT,
              "%d block(s) lack moving video; the worst is block %d, with %s",
              frozenBlocks.stream().map(RecentActivity.Block::block).distinct().count(),
              frozenBlocks.get(0).block(),
              Playback.formatShare(getMotionShare(frozenBlocks.get(0)))));
    }
    return problems;
  }

  private static double getMotionShare(RecentActivity.Block block) {
    return Objects.requireNonNullElse(block.playback().computeMotionShare(), 1.0);
  }

  /** Servers with the same problem share one line. */
  private static <T> List<String> listServerProblems(
      String kind, List<DeploymentStatus.Node<T>> nodes, Function<T, List<String>> assessor) {
    Map<String, List<Integer>> idsByProblem = new LinkedHashMap<>();
    for (DeploymentStatus.Node<T> node : nodes) {
      List<String> problems =
          node.report() == null
              ? List.of(Objects.requireNonNull(node.error()))
              : assessor.apply(node.report());
      problems.forEach(
          problem ->
              idsByProblem.computeIfAbsent(problem, key -> new ArrayList<>()).add(node.id()));
    }
    return idsByProblem.entrySet().stream()
        .map(entry -> formatIds(kind, entry.getValue()) + ": " + entry.getKey())
        .toList();
  }

  private static String formatIds(String kind, List<Integer> ids) {
    return ids.stream()
        .map(String::valueOf)
        .collect(Collectors.joining(", ", kind + (ids.size() == 1 ? " " : "s "), ""));
  }

  private static List<String> listOriginProblems(OriginStatus origin) {
    List<String> problems = new ArrayList<>();
    if (origin.problem() != null) {
      problems.add(origin.problem());
    }
    if (origin.replica().missingFileCount() > 0) {
      problems.add(
          origin.replica().missingFileCount()
              + " segment file(s) are missing or corrupt; keep the other replicas' disks");
    }
    ReplicaStatus replica = origin.replica();
    if (replica.freeBytes() < MIN_FREE_BYTES
        || replica.freeInodeCount() < MIN_FREE_INODE_COUNT
        || replica.secondsUntilFull() < MIN_SECONDS_UNTIL_FULL) {
      problems.add(describeFreeSpace(replica));
    }
    problems.addAll(listClockProblems(origin.clockSkewMs()));
    return problems;
  }

  private static String describeFreeSpace(ReplicaStatus replica) {
    return "the disk has only %d MiB and %d inodes free%s; enlarge it, or delete other files"
        .formatted(
            replica.freeBytes() >> 20,
            replica.freeInodeCount(),
            replica.secondsUntilFull() < MIN_SECONDS_UNTIL_FULL
                ? ", which the video fills in " + replica.secondsUntilFull() / 60 + " min"
                : "");
  }

  /** Omits the links of a replica that is lost or reports a problem, which has its own line. */
  private static List<String> listCutLinks(List<DeploymentStatus.Node<OriginStatus>> origins) {
    List<ReplicaStatus> replicas =
        origins.stream()
            .map(DeploymentStatus.Node::report)
            .filter(Objects::nonNull)
            .filter(origin -> origin.problem() == null)
            .map(OriginStatus::replica)
            .toList();
    List<String> problems = new ArrayList<>();
    for (ReplicaStatus receiver : replicas) {
      for (ReplicaStatus sender : replicas) {
        if (sender.replicaId() != receiver.replicaId()
            && !receiver.reachablePeerIds().contains(sender.replicaId())) {
          problems.add(
              "origin %d: receives nothing from origin %d, so a failover may fail; check their link"
                  .formatted(receiver.replicaId(), sender.replicaId()));
        }
      }
    }
    return problems;
  }

  private static List<String> listEdgeProblems(EdgeReport edge) {
    List<String> problems = new ArrayList<>();
    if (!edge.originConnected()) {
      problems.add("no connection to the origin's leader");
    }
    if (edge.diskProblem() != null) {
      problems.add(edge.diskProblem());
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

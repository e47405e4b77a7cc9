package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.airtime.PlanningModel;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.jspecify.annotations.Nullable;

/**
 * Which blocks have heads, what they watch and which hear each other; and the zones that follow.
 */
final class Topology {
  /**
   * A block that moves to another edge, or replaces its heads, is unreported for less than this.
   */
  private static final long TIMEOUT_US = 1_500_000;

  /**
   * Blocks that receive this share of each other's frames gain more by taking turns than by sending
   * at once. They part again at half of it.
   */
  private static final double LINK_SHARE = 0.3;

  /**
   * Longer than two reports of a head, so that an outage or a change of the traffic splits nothing.
   */
  private static final long SPLIT_DELAY_US = 3_200_000;

  /**
   * Blocks within this share of the range interfere even at a path-loss exponent of 4, wherever
   * their heads are.
   */
  private static final double ADJACENT_RANGE_SHARE = 0.25;

  /** Each change of a zone is followed by unmeasured seconds, so a marginal link must not flap. */
  private static final long LINK_LIFETIME_US = 30_000_000;

  private static final int SAMPLED_BLOCK_COUNT = 31;

  private final List<VenueMap.Block> blocks;
  private final double rangeM;
  private final long[] occupiedAtUs;

  /** Until then, some edges may not have reported their first phones. */
  private final long censusDueUs;

  private final PeakCounts phoneCounts;
  private final PeakCounts absentCounts;
  private final Map<Integer, List<Integer>> adjacentBlocks = new HashMap<>();
  private final Map<Integer, List<Integer>> blocksInRange = new HashMap<>();

  /** For each block, when it last heard each other block well enough to share a zone. */
  private final Map<Integer, Map<Integer, Long>> linksByBlock = new HashMap<>();

  private final double[] protections;
  private final int[] watchedMasks;
  private final UplinkMessage.@Nullable HearingReport[] hearings;

  /** For each block, the first block of its zone. */
  private int[] zoneIds;

  private long agreedAtUs;

  /**
   * Starts from the zones of {@code schedule}, or from the map, where every block watches the first
   * stream.
   */
  Topology(long nowUs, VenueMap venue, RadioProfile radio, @Nullable VenueSchedule schedule) {
    blocks = venue.blocks();
    rangeM = PlanningModel.getRangeM(radio);
    occupiedAtUs = new long[blocks.size()];
    Arrays.fill(occupiedAtUs, nowUs);
    phoneCounts = new PeakCounts(blocks.size());
    absentCounts = new PeakCounts(blocks.size());
    censusDueUs = schedule == null ? nowUs + TIMEOUT_US : nowUs;
    protections = new double[blocks.size()];
    Arrays.fill(protections, 1);
    watchedMasks = new int[blocks.size()];
    hearings = new UplinkMessage.HearingReport[blocks.size()];
    zoneIds = new int[blocks.size()];
    agreedAtUs = nowUs;
    if (schedule == null) {
      Arrays.fill(watchedMasks, 1);
      zoneIds = findComponents(nowUs);
      return;
    }
    for (ZoneSchedule zone : schedule.zones()) {
      for (ZoneSchedule.Block block : zone.blocks()) {
        occupiedAtUs[block.id()] = block.occupied() ? nowUs : Times.NEVER_US;
        phoneCounts.addCount(nowUs, block.id(), block.phoneCount());
        absentCounts.addCount(nowUs, block.id(), block.absentCount());
        watchedMasks[block.id()] = block.relayedMask();
        zoneIds[block.id()] = zone.blocks().get(0).id();
      }
    }
  }

  /** Notes the zone's protection. The higher it is, the fainter are the neighbours that join. */
  void setProtection(ZoneSchedule zone) {
    zone.blocks().forEach(block -> protections[block.id()] = zone.controller().protection());
  }

  /** Applies the current reports. Several edges may each serve some phones of a block. */
  void addReports(long nowUs, Collection<BlockReport> reports) {
    if (nowUs >= censusDueUs) {
      countPhones(nowUs, reports);
    }
    reports.forEach(report -> watchedMasks[report.block()] = 0);
    for (BlockReport report : reports) {
      watchedMasks[report.block()] |= report.watchedMask();
      occupiedAtUs[report.block()] = report.headCount() > 0 ? nowUs : occupiedAtUs[report.block()];
      // Heads that hear nobody, not even their peers, are in an outage.
      UplinkMessage.HearingReport hearing = report.hearing();
      if (report.headCount() > 0
          && hearing != null
          && (hearing.heardBlockCount() > 0 || hearings[report.block()] == null)) {
        hearings[report.block()] = hearing;
      }
    }

    int[] components = findComponents(nowUs);
    boolean splitting =
        Arrays.stream(components).distinct().count() > Arrays.stream(zoneIds).distinct().count();
    if (!splitting || nowUs - agreedAtUs > SPLIT_DELAY_US) {
      zoneIds = components;
      agreedAtUs = nowUs;
    }
  }

  private void countPhones(long nowUs, Collection<BlockReport> reports) {
    int[] counts = new int[blocks.size()];
    int[] visitorCounts = new int[blocks.size()];
    for (BlockReport report : reports) {
      // A block's former edge keeps the sessions of phones that have moved, until they expire.
      counts[report.block()] = Math.max(counts[report.block()], report.phoneCount());
      report.visitorBlocks().stream()
          .filter(block -> block < blocks.size())
          .forEach(block -> visitorCounts[block]++);
    }
    for (int block = 0; block < counts.length; block++) {
      phoneCounts.addCount(nowUs, block, counts[block]);
      absentCounts.addCount(nowUs, block, visitorCounts[block]);
    }
  }

  int getPhoneCount(int block) {
    return phoneCounts.getCount(block);
  }

  int getAbsentCount(int block) {
    return absentCounts.getCount(block);
  }

  boolean isOccupied(long nowUs, int block) {
    if (org.gareplay.protocol.Dbg.RING) return !org.gareplay.protocol.Dbg.EMPTY.get(block) || org.gareplay.protocol.Dbg.p("all", 0) > 0;
    return nowUs - occupiedAtUs[block] <= TIMEOUT_US;
  }

  /** Returns the blocks of each zone, ascending. */
  Collection<List<Integer>> listZones() {
    return IntStream.range(0, zoneIds.length)
        .boxed()
        .collect(Collectors.groupingBy(block -> zoneIds[block], TreeMap::new, Collectors.toList()))
        .values();
  }

  /** Phones depend on the slots of every block that they hear, so those relay their streams too. */
  int getRelayedMask(long nowUs, int block, List<Integer> zone, double reuseDistanceM) {
    int mask = 0;
    for (int other : zone) {
      mask |=
          (watchedMasks[other] & ~mask) != 0
                  && isOccupied(nowUs, other)
                  && getDistanceM(block, other) < reuseDistanceM
              ? watchedMasks[other]
              : 0;
    }
    return mask;
  }

  /**
   * Returns the distance beyond which the median block of {@code zone} hears no other; infinite if
   * that is unmeasured, or if it hears them all.
   */
  double getReachM(long nowUs, List<Integer> zone) {
    List<Integer> occupied =
        zone.stream().filter(block -> isOccupied(nowUs, block)).collect(Collectors.toList());
    int sampleCount = Math.min(occupied.size(), SAMPLED_BLOCK_COUNT);
    // Some blocks spread over the zone give the median as well as all of them.
    return IntStream.range(0, sampleCount)
        .map(index -> occupied.get(index * (occupied.size() - 1) / Math.max(1, sampleCount - 1)))
        .mapToDouble(
            block -> {
              UplinkMessage.HearingReport hearing = hearings[block];
              return hearing == null || hearing.heardBlockCount() == 0
                  ? Double.POSITIVE_INFINITY
                  : occupied.stream()
                      .mapToDouble(other -> getDistanceM(block, other))
                      .sorted()
                      .skip(hearing.heardBlockCount())
                      .findFirst()
                      .orElse(Double.POSITIVE_INFINITY);
            })
        .sorted()
        .skip(sampleCount / 2)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Returns the one of {@code candidates} that is nearest to {@code block}. */
  int findNearest(int block, List<Integer> candidates) {
    return Collections.min(
        candidates, Comparator.comparingDouble(other -> getDistanceM(block, other)));
  }

  private int[] findComponents(long nowUs) {
    int[] parents = IntStream.range(0, blocks.size()).toArray();
    List<Integer> occupied =
        IntStream.range(0, blocks.size())
            .filter(block -> isOccupied(nowUs, block))
            .boxed()
            .collect(Collectors.toList());
    for (int block = 0; block < parents.length && !occupied.isEmpty(); block++) {
      for (int neighbour :
          isOccupied(nowUs, block)
              ? listNeighbours(nowUs, block)
              : Collections.singletonList(findNearest(block, occupied))) {
        int first = findRoot(parents, block);
        int second = findRoot(parents, neighbour);
        parents[Math.max(first, second)] = Math.min(first, second);
      }
    }
    return occupied.isEmpty()
        ? zoneIds
        : IntStream.range(0, parents.length).map(block -> findRoot(parents, block)).toArray();
  }

  private static int findRoot(int[] parents, int block) {
    int root = block;
    while (parents[root] != root) {
      root = parents[root];
    }
    parents[block] = root;
    return root;
  }

  /**
   * Returns the blocks that {@code block} hears or adjoins; until that is measured, those in range
   * on the map.
   */
  private List<Integer> listNeighbours(long nowUs, int block) {
    UplinkMessage.HearingReport hearing = hearings[block];
    List<Integer> neighbours =
        new ArrayList<>(
            hearing == null
                ? blocksInRange.computeIfAbsent(block, unused -> listBlocksWithin(block, rangeM))
                : adjacentBlocks.computeIfAbsent(
                    block, unused -> listBlocksWithin(block, ADJACENT_RANGE_SHARE * rangeM)));
    neighbours.removeIf(other -> !isOccupied(nowUs, other));
    if (hearing == null) {
      return neighbours;
    }
    Map<Integer, Long> links = linksByBlock.computeIfAbsent(block, unused -> new HashMap<>());
    for (UplinkMessage.HeardBlock heard : hearing.blocks()) {
      UplinkMessage.HearingReport source =
          heard.block() < hearings.length && isOccupied(nowUs, heard.block())
              ? hearings[heard.block()]
              : null;
      if (source != null
          && heard.frameRate()
              > LINK_SHARE
                  / Math.pow(protections[block], 4)
                  * source.sentFrameRate()
                  / (zoneIds[block] == zoneIds[heard.block()] ? 2 : 1)) {
        links.put(heard.block(), nowUs);
      }
    }
    links
        .entrySet()
        .removeIf(
            link ->
                nowUs - link.getValue() > LINK_LIFETIME_US || !isOccupied(nowUs, link.getKey()));
    neighbours.addAll(links.keySet());
    return neighbours;
  }

  private List<Integer> listBlocksWithin(int block, double distanceM) {
    return IntStream.range(0, blocks.size())
        .boxed()
        .filter(other -> getDistanceM(block, other) < distanceM)
        .collect(Collectors.toList());
  }

  private double getDistanceM(int first, int second) {
    return blocks.get(first).getDistanceM(blocks.get(second));
  }
}

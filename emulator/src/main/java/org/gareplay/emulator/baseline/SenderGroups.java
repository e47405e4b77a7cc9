package org.gareplay.emulator.baseline;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.VenueMap;

/**
 * A partition of the venue's blocks into groups that share one sender.
 *
 * @param centreBlocks for each block, the block at the centre of its group, which identifies it
 */
record SenderGroups(VenueMap venue, List<Integer> centreBlocks) {
  /** Makes each block a group of its own. */
  static SenderGroups separateBlocks(VenueMap venue) {
    return new SenderGroups(venue, IntStream.range(0, venue.blocks().size()).boxed().toList());
  }

  /**
   * Selects centres by greedy set cover until every block is within {@code radiusM} of one, and
   * assigns each block to the nearest.
   */
  static SenderGroups coverBlocks(VenueMap venue, double radiusM) {
    List<VenueMap.Block> blocks = venue.blocks();
    List<VenueMap.Block> uncovered = new ArrayList<>(blocks);
    List<Integer> centres = new ArrayList<>();
    while (!uncovered.isEmpty()) {
      int centre =
          IntStream.range(0, blocks.size())
              .mapToObj(block -> Coverage.measureCoverage(block, venue, uncovered, radiusM))
              .min(
                  Comparator.comparingLong((Coverage coverage) -> -coverage.blockCount())
                      .thenComparingDouble(Coverage::maxDistanceM))
              .orElseThrow()
              .centre();
      centres.add(centre);
      uncovered.removeIf(block -> block.getDistanceM(blocks.get(centre)) <= radiusM);
    }
    return new SenderGroups(
        venue,
        blocks.stream()
            .map(
                block ->
                    Collections.min(
                        centres,
                        Comparator.comparingDouble(
                            centre -> block.getDistanceM(blocks.get(centre)))))
            .toList());
  }

  int getGroupId(int block) {
    return centreBlocks.get(block);
  }

  /** Returns the distance from the group's centre block to its farthest block. */
  double measureRadiusM(int groupId) {
    List<VenueMap.Block> blocks = venue.blocks();
    return IntStream.range(0, blocks.size())
        .filter(block -> getGroupId(block) == groupId)
        .mapToDouble(block -> blocks.get(block).getDistanceM(blocks.get(groupId)))
        .max()
        .orElseThrow();
  }

  /** Returns the number of groups whose centres are within {@code rangeM}, this one included. */
  long countGroupsInRange(int groupId, double rangeM) {
    List<VenueMap.Block> blocks = venue.blocks();
    return IntStream.range(0, blocks.size())
        .filter(block -> getGroupId(block) == block)
        .filter(block -> blocks.get(block).getDistanceM(blocks.get(groupId)) < rangeM)
        .count();
  }

  private record Coverage(int centre, long blockCount, double maxDistanceM) {
    static Coverage measureCoverage(
        int centre, VenueMap venue, List<VenueMap.Block> blocks, double radiusM) {
      var distancesM =
          blocks.stream()
              .mapToDouble(venue.blocks().get(centre)::getDistanceM)
              .filter(distanceM -> distanceM <= radiusM)
              .summaryStatistics();
      return new Coverage(centre, distancesM.getCount(), distancesM.getMax());
    }
  }
}

package org.gareplay.protocol.testing;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.venue.VenueMap;

/** Creates the blocks of venue maps. */
public final class TestMaps {
  private TestMaps() {}

  public static List<VenueMap.Block> createGrid(int blockCount, int columnCount, double spacingM) {
    return IntStream.range(0, blockCount)
        .mapToObj(
            index ->
                new VenueMap.Block(
                    spacingM * (index % columnCount),
                    spacingM * Math.floorDiv(index, columnCount),
                    0))
        .toList();
  }

  /** Returns blocks on a circle with a radius of 100 m, in the order of their angles. */
  public static List<VenueMap.Block> createRing(int blockCount) {
    return IntStream.range(0, blockCount)
        .mapToDouble(index -> 2 * Math.PI * index / blockCount)
        .mapToObj(angle -> new VenueMap.Block(100 * Math.cos(angle), 100 * Math.sin(angle), 0))
        .toList();
  }

  /**
   * Returns {@code first}, followed by {@code second} shifted along the y axis by {@code offsetM}.
   */
  public static List<VenueMap.Block> joinStands(
      List<VenueMap.Block> first, List<VenueMap.Block> second, double offsetM) {
    return Stream.concat(
            first.stream(),
            second.stream().map(block -> new VenueMap.Block(block.xM(), block.yM() + offsetM, 0)))
        .toList();
  }

  /** Returns 1,008 blocks in three tiers, which overlap in plan. */
  public static List<VenueMap.Block> createStadium() {
    return Stream.of(
            createTier(77, 5, 80, 0), createTier(108, 2, 96, 14), createTier(120, 4, 104, 26))
        .flatMap(tier -> tier)
        .toList();
  }

  private static Stream<VenueMap.Block> createTier(
      double innerRadiusM, int ringCount, int arcCount, double zM) {
    return IntStream.range(0, ringCount * arcCount)
        .mapToObj(
            index -> {
              int arc = index / ringCount;
              double angle = 2 * Math.PI * arc / arcCount;
              double radiusM = innerRadiusM + 7.5 * (index % ringCount + 0.5);
              return new VenueMap.Block(
                  radiusM * Math.cos(angle), radiusM * Math.sin(angle), zM, 0);
            });
  }
}

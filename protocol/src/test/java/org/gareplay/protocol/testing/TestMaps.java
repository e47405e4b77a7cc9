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
}

package org.gareplay.protocol.airtime;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Blocks that share the air, directly or through others, and therefore one cycle.
 *
 * @param blockIds their indexes in the venue map, ascending; the first identifies the zone
 */
public record Zone(List<Integer> blockIds, List<VenueMap.Block> blocks) {
  /** Blocks farther apart than this do not disturb each other. */
  private static final double ISOLATION_DISTANCE_M = 130;

  public int getId() {
    return blockIds.get(0);
  }

  /** Returns the position of a block in this zone, or a negative number. */
  public int getIndex(int blockId) {
    return Collections.binarySearch(blockIds, blockId);
  }

  public double getDistanceM(int firstIndex, int secondIndex) {
    return blocks.get(firstIndex).getDistanceM(blocks.get(secondIndex));
  }

  /** Returns the connected components of the interference graph. */
  public static List<Zone> listZones(VenueMap venue) {
    List<VenueMap.Block> all = venue.blocks();
    List<Zone> zones = new ArrayList<>();
    BitSet visited = new BitSet();
    for (int first = 0; first < all.size(); first = visited.nextClearBit(first)) {
      List<Integer> blockIds = new ArrayList<>(Collections.singleton(first));
      visited.set(first);
      for (int index = 0; index < blockIds.size(); index++) {
        VenueMap.Block current = all.get(blockIds.get(index));
        for (int other = visited.nextClearBit(first);
            other < all.size();
            other = visited.nextClearBit(other + 1)) {
          if (current.getDistanceM(all.get(other)) < ISOLATION_DISTANCE_M) {
            visited.set(other);
            blockIds.add(other);
          }
        }
      }
      Collections.sort(blockIds);
      zones.add(new Zone(blockIds, blockIds.stream().map(all::get).collect(Collectors.toList())));
    }
    return zones;
  }
}

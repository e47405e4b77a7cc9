package org.gareplay.protocol.edge.coordinator;

import java.util.List;

/**
 * What a zone relays of one live stream.
 *
 * @param runLength after this many whole groups of pictures, one is sent as key layers only
 */
public record Allocation(int streamId, int rendition, int runLength) {
  public static final int UNLIMITED_RUN = 255;

  /** Returns whether the group of pictures with this index is sent with its dependent layers. */
  public boolean isWhole(long groupIndex) {
    return runLength == UNLIMITED_RUN || groupIndex % (runLength + 1) != 0;
  }

  static boolean isAnyShed(List<Allocation> allocations) {
    return allocations.stream().anyMatch(allocation -> allocation.runLength < UNLIMITED_RUN);
  }
}

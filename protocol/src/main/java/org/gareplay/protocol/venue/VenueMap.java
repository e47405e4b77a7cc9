package org.gareplay.protocol.venue;

import java.util.List;

/**
 * The public seating plan: one block per cluster. Edge {@code i} of sector {@code s} has the
 * identifier {@code s * edgesPerSector + i}.
 */
public record VenueMap(List<Block> blocks, int edgesPerSector) {
  public static final int MAX_BLOCK_COUNT = 4096;

  /** The centre of a seat block, and the tower sector that covers it. */
  public record Block(double xM, double yM, double zM, int sector) {
    public Block(double xM, double yM, int sector) {
      this(xM, yM, 0, sector);
    }

    public double getDistanceM(Block other) {
      double deltaX = xM - other.xM;
      double deltaY = yM - other.yM;
      double deltaZ = zM - other.zM;
      return Math.sqrt(deltaX * deltaX + deltaY * deltaY + deltaZ * deltaZ);
    }
  }

  /** Returns the edge that phones of {@code block} use after {@code failureCount} timeouts. */
  public int getEdgeId(int block, int failureCount) {
    return blocks.get(block).sector() * edgesPerSector + (block + failureCount) % edgesPerSector;
  }
}

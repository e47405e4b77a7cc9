package org.gareplay.protocol.phone.link;

import org.gareplay.protocol.venue.VenueMap;

/** The phone's block, and what the venue map says about the blocks around it. */
public final class Locality {
  private static final double RADIO_RANGE_M = 45;
  private static final double LOCAL_RANGE_M = 13;
  private static final long BASE_SYMBOL_GAP_US = 18_000;
  private static final long SYMBOL_GAP_PER_BLOCK_US = 2000;
  private static final int MAX_SPARSE_BLOCK_COUNT = 16;

  private final VenueMap venue;
  private int block;
  private int nearbyBlockCount;
  private int localBlockCount;

  public Locality(VenueMap venue, int block) {
    this.venue = venue;
    setBlock(block);
  }

  public VenueMap getVenue() {
    return venue;
  }

  public int getBlock() {
    return block;
  }

  /** Returns the number of blocks in radio range according to the venue map, the own included. */
  public int getNearbyBlockCount() {
    return nearbyBlockCount;
  }

  /** Returns the number of blocks whose heads hear this phone's feedback. */
  public int getRepairingBlockCount() {
    return isDense() ? localBlockCount : nearbyBlockCount;
  }

  private int countBlocksWithin(double radiusM) {
    VenueMap.Block centre = venue.blocks().get(block);
    return (int)
        venue.blocks().stream().filter(other -> centre.getDistanceM(other) < radiusM).count();
  }

  public void setBlock(int block) {
    this.block = block;
    nearbyBlockCount = countBlocksWithin(RADIO_RANGE_M);
    localBlockCount = countBlocksWithin(LOCAL_RANGE_M);
  }

  /**
   * Returns whether so many clusters are in range that feedback and member repair must stay local.
   */
  public boolean isDense() {
    return nearbyBlockCount > MAX_SPARSE_BLOCK_COUNT;
  }

  /** Returns the longest normal gap between two symbols of a generation that heads are sending. */
  public long getSymbolGapUs() {
    return BASE_SYMBOL_GAP_US + SYMBOL_GAP_PER_BLOCK_US * nearbyBlockCount;
  }
}

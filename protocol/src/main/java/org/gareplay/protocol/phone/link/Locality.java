package org.gareplay.protocol.phone.link;

import java.util.Arrays;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.venue.VenueMap;

/** The phone's block, and what it has measured of the heads around it. */
public final class Locality {
  /** One group of pictures, in which every cluster has had turns and every kind of frame. */
  private static final long WINDOW_US = 2_000_000;

  /** Twice a mean delay is seldom exceeded, and a report that comes too early costs one frame. */
  private static final int DELAY_FACTOR = 2;

  /** Scheduling delay alone spaces frames this far apart. */
  private static final long MIN_GAP_US = 15_000;

  private final VenueMap venue;

  /** One bit per block. A BitSet would cost each frame a further cache miss. */
  private final long[] heardBlocks;

  private int heardBlockCount;
  private int block;
  private int nearbyBlockCount = 1;
  private long windowEndUs = Times.NEVER_US;

  /** Weighted by time, because a phone that waits is more likely to be in a long gap. */
  private double meanGapUs = MIN_GAP_US;

  private double repairDelayUs = MIN_GAP_US;

  public Locality(VenueMap venue, int block) {
    this.venue = venue;
    heardBlocks = new long[venue.blocks().size() / Long.SIZE + 1];
    this.block = block;
  }

  public VenueMap getVenue() {
    return venue;
  }

  public int getBlock() {
    return block;
  }

  public void setBlock(int block) {
    this.block = block;
  }

  /** Returns the number of blocks whose heads this phone hears; at least 1. */
  public int getNearbyBlockCount() {
    return nearbyBlockCount;
  }

  /** Returns the longest normal gap between two symbols of a generation that heads are sending. */
  public long getSymbolGapUs() {
    return limitDelay(DELAY_FACTOR * meanGapUs);
  }

  /** Returns the time after which a request on the radio counts as unanswered. */
  public long getRepairTimeoutUs() {
    return limitDelay(DELAY_FACTOR * repairDelayUs) + MIN_GAP_US;
  }

  /** A tenth of the window leaves several rounds before a deadline, whatever was measured. */
  private static long limitDelay(double delayUs) {
    return Math.max(MIN_GAP_US, Math.min(WINDOW_US / 10, (long) delayUs));
  }

  public void onHeadFrame(long nowUs, int senderBlock) {
    if (nowUs >= windowEndUs) {
      windowEndUs = nowUs + WINDOW_US;
      nearbyBlockCount = Math.max(1, heardBlockCount);
      heardBlockCount = 0;
      Arrays.fill(heardBlocks, 0);
    }
    long bit = 1L << senderBlock;
    if (senderBlock < venue.blocks().size() && (heardBlocks[senderBlock / Long.SIZE] & bit) == 0) {
      heardBlocks[senderBlock / Long.SIZE] |= bit;
      nearbyBlockCount = Math.max(nearbyBlockCount, ++heardBlockCount);
    }
  }

  /** Adds the time between two proactive frames of one generation. */
  public void addSymbolGap(long gapUs) {
    double sampleUs = Math.min(gapUs, WINDOW_US / 10);
    meanGapUs += (sampleUs - meanGapUs) * sampleUs / WINDOW_US;
  }

  /** Adds the time from a request to its first symbol, with the gain of RFC 6298. */
  public void addRepairDelay(long delayUs) {
    repairDelayUs += (Math.min(delayUs, getRepairTimeoutUs()) - repairDelayUs) / 8;
  }
}

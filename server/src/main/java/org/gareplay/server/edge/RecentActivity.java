package org.gareplay.server.edge;

import java.util.List;

/**
 * The last seconds of one edge.
 *
 * @param towerMbps what the edge sent to phones
 * @param peakPhoneCount the most phones that were enrolled at once in the last 5 minutes
 * @param streams in rank order
 */
public record RecentActivity(
    double towerMbps, int peakPhoneCount, List<StreamHealth> streams, List<Block> blocks) {
  public int countPhones() {
    return blocks.stream().mapToInt(Block::phoneCount).sum();
  }

  /** One seat block, with the outcomes that its phones reported on any stream. */
  public record Block(
      int block,
      int phoneCount,
      int headCount,
      int rateMbps,
      double airtimeDemand,
      Playback playback) {}
}

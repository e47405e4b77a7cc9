package org.gareplay.server.edge;

import java.util.List;

/**
 * The last seconds of one edge.
 *
 * @param towerMbps what the edge sent to phones
 * @param streams in rank order
 */
public record RecentActivity(double towerMbps, List<StreamHealth> streams, List<Block> blocks) {
  /** One seat block, with the outcomes that its phones reported on any stream. */
  public record Block(
      int block,
      int phoneCount,
      int headCount,
      int rateMbps,
      double airtimeDemand,
      Playback playback) {}
}

package org.gareplay.server.edge;

import java.util.List;

/**
 * The last seconds of one edge.
 *
 * @param towerMbps what the edge sent to phones
 * @param starting whether the edge is so new that phones may still be on their way to it
 * @param streams in rank order
 */
public record RecentActivity(
    double towerMbps,
    PhonePeak peak,
    boolean starting,
    List<StreamHealth> streams,
    List<Block> blocks) {
  public int countPhones() {
    return blocks.stream().mapToInt(Block::phoneCount).sum();
  }

  /**
   * One seat block, with the outcomes that its phones reported on any stream.
   *
   * @param towerDemand the window's highest that lasted for two samples; the edge's estimate of a
   *     slow tower oscillates
   */
  public record Block(
      int block,
      int phoneCount,
      int headCount,
      int rateMbps,
      double airtimeDemand,
      double towerDemand,
      Playback playback) {}
}

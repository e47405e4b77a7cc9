package org.gareplay.protocol.edge;

import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot for metrics and the operator dashboard.
 *
 * @param unicastMbps the downlink rate that serving each viewer separately would need
 * @param sectorPhoneCount the phones at all edges of the sector, as their schedule states it
 * @param counters cumulative counts by name, including {@code downlink_bytes} and {@code
 *     sessions_timed_out}
 */
public record EdgeStatus(
    int edgeId,
    double unicastMbps,
    int sectorPhoneCount,
    List<Stream> streams,
    List<Cluster> clusters,
    Map<String, Long> counters) {
  /**
   * One live stream.
   *
   * @param latestSegment null before the first
   * @param unreportedViewerCount viewers whose report of an outcome is overdue
   * @param outcomeCounts cumulative outcomes that its viewers reported
   * @param playedKbpsSum the summed bitrates of those segments; only full and reduced ones add to
   *     it
   * @param worstViewerShare the largest share of one phone in the recent outcomes without moving
   *     video
   */
  public record Stream(
      String name,
      boolean stopped,
      @Nullable LatestSegment latestSegment,
      int viewerCount,
      int unreportedViewerCount,
      Map<Outcome, Long> outcomeCounts,
      long playedKbpsSum,
      double worstViewerShare) {}

  /**
   * The newest segment of a stream.
   *
   * @param ageMs time since its publication
   * @param last whether the camera ended its stream with it
   */
  public record LatestSegment(long ageMs, int durationMs, boolean last) {}

  /**
   * One cluster that this edge serves.
   *
   * @param redundancy proactive transmissions per source symbol
   * @param airtimeDemand the bitrate of the watched streams' top renditions over what the channel
   *     carries; above 1, the channel lowers the quality
   * @param towerDemand the same bitrate over what the tower can supply to the heads
   * @param viewerCounts the phones by their recently reported outcomes; each phone adds 1 in total
   * @param capacity null while the edge has no schedule
   */
  public record Cluster(
      int block,
      int phoneCount,
      List<Integer> headPhoneIds,
      int rateMbps,
      double redundancy,
      double airtimeDemand,
      double towerDemand,
      Map<Outcome, Double> viewerCounts,
      @Nullable ZoneCapacity capacity) {}

  /**
   * How a cluster's zone divides its capacity.
   *
   * @param mbps the bitrate that the radio and the tower allow all video together
   * @param cameraMbps by stream name, in rank order, the bitrate of each relayed rendition
   * @param replayMbps the bitrate of pushed clips, and that reserved for other saved video
   */
  public record ZoneCapacity(double mbps, Map<String, Double> cameraMbps, double replayMbps) {}
}

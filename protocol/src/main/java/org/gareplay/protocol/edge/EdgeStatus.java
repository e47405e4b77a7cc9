package org.gareplay.protocol.edge;

import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot for metrics and the operator dashboard.
 *
 * @param unicastMbps the downlink rate that serving each viewer separately would need
 * @param counters cumulative counts by name, including {@code downlink_bytes}
 */
public record EdgeStatus(
    int edgeId,
    double unicastMbps,
    List<Stream> streams,
    List<Cluster> clusters,
    Map<String, Long> counters) {
  /**
   * One live stream.
   *
   * @param latestSegment null before the first
   * @param unreportedViewerCount viewers whose report of an outcome is overdue
   * @param outcomeCounts cumulative outcomes that its viewers reported
   */
  public record Stream(
      String name,
      boolean stopped,
      @Nullable LatestSegment latestSegment,
      int viewerCount,
      int unreportedViewerCount,
      Map<Outcome, Long> outcomeCounts) {}

  /**
   * The newest segment of a stream.
   *
   * @param ageMs time since its publication
   * @param last whether the camera closed its feed with it
   */
  public record LatestSegment(long ageMs, int durationMs, boolean last) {}

  /**
   * One cluster that this edge serves.
   *
   * @param redundancy proactive transmissions per source symbol
   * @param airtimeDemand airtime that the watched streams need over the airtime available; above 1,
   *     dependent layers are shed
   * @param outcomeCounts cumulative outcomes that the cluster's phones reported
   */
  public record Cluster(
      int block,
      int phoneCount,
      List<Integer> headPhoneIds,
      int rateMbps,
      double redundancy,
      double airtimeDemand,
      Map<Outcome, Long> outcomeCounts) {}
}

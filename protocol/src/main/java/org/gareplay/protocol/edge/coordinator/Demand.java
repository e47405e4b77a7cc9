package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.StreamFormat;

/**
 * The capacity that one camera or pushed clip can use.
 *
 * @param id names the camera or the push at all edges
 * @param renditionKbps the bitrate at which each rendition would be sent, highest first; not empty
 * @param audience the phones that watch it, or are expected to
 * @param floorKbps the bitrate that it gets before the rest is divided by utility; at 0, it may get
 *     nothing
 */
public record Demand(int id, List<Integer> renditionKbps, int audience, int floorKbps) {
  /** The most pushed clips that one block reports, and that one zone carries. */
  public static final int MAX_CLIP_COUNT = 16;

  /** Returns the bitrate of {@code rendition}; 0 for {@link UtilityAllocator#DECLINED}. */
  public int getKbps(int rendition) {
    return rendition == UtilityAllocator.DECLINED ? 0 : renditionKbps.get(rendition);
  }

  /** Returns {@code format} with the capacity that each rendition takes as a pushed clip. */
  public static StreamFormat addOverhead(StreamFormat format) {
    int overheadKbps = (int) (1000 * AirtimeBudget.SEGMENT_OVERHEAD_KILOBITS / format.segmentMs());
    List<Integer> kbps = new ArrayList<>(format.renditionKbps());
    kbps.replaceAll(videoKbps -> Math.min(StreamFormat.MAX_KBPS, videoKbps + overheadKbps));
    return new StreamFormat(format.segmentMs(), format.gopMs(), kbps);
  }
}

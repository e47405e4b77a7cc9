package org.gareplay.media;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * How a stream or a clip is segmented and encoded. All renditions have the same segment boundaries
 * and key frames.
 *
 * @param segmentMs nominal duration of a segment
 * @param gopMs key-frame interval, a multiple of {@code segmentMs}
 * @param renditionKbps nominal bitrate of each rendition, descending; index 0 is the top rendition
 */
public record StreamFormat(int segmentMs, int gopMs, List<Integer> renditionKbps) {
  public static final int MIN_SEGMENT_MS = 100;
  public static final int MAX_SEGMENT_MS = 2000;
  public static final int MAX_GOP_MS = 60_000;
  public static final int MAX_RENDITION_COUNT = 8;
  public static final int MAX_KBPS = (1 << 24) - 1;

  /** One 4 Mbit/s rendition in 2 s segments, which data without a recorded format has. */
  public static final StreamFormat BASIC =
      new StreamFormat(2000, 2000, Collections.singletonList(4000));

  public StreamFormat {
    if (segmentMs < MIN_SEGMENT_MS || segmentMs > MAX_SEGMENT_MS) {
      throw new IllegalArgumentException(
          "segmentMs is " + segmentMs + ", expected " + MIN_SEGMENT_MS + " to " + MAX_SEGMENT_MS);
    }
    if (gopMs < segmentMs || gopMs > MAX_GOP_MS || gopMs % segmentMs != 0) {
      throw new IllegalArgumentException(
          "gopMs is " + gopMs + ", expected a multiple of " + segmentMs + " up to " + MAX_GOP_MS);
    }
    if (renditionKbps.isEmpty() || renditionKbps.size() > MAX_RENDITION_COUNT) {
      throw new IllegalArgumentException(
          "renditionKbps is "
              + renditionKbps
              + ", expected 1 to "
              + MAX_RENDITION_COUNT
              + " rates");
    }
    int limitKbps = MAX_KBPS;
    for (int kbps : renditionKbps) {
      if (kbps < 1 || kbps > limitKbps) {
        throw new IllegalArgumentException(
            "renditionKbps is " + renditionKbps + ", expected positive rates in descending order");
      }
      limitKbps = kbps;
    }
    renditionKbps = Collections.unmodifiableList(new ArrayList<>(renditionKbps));
  }

  public int getRenditionCount() {
    return renditionKbps.size();
  }

  /** Returns the best rendition of at most {@code maxKbps}, or else the lowest. */
  public int findRenditionWithin(double maxKbps) {
    int rendition = 0;
    while (rendition < getRenditionCount() - 1 && renditionKbps.get(rendition) > maxKbps) {
      rendition++;
    }
    return rendition;
  }

  public int getSegmentsPerGop() {
    return gopMs / segmentMs;
  }
}

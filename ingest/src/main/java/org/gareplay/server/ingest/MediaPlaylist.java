package org.gareplay.server.ingest;

import java.util.ArrayList;
import java.util.List;

/** A run of HLS segments (RFC 8216) that has one initialisation section and no discontinuity. */
final class MediaPlaylist {
  static final String NO_KEY = "#EXT-X-KEY:METHOD=NONE";

  /** Muxers declare nominal durations, and count the last segment of either track. */
  private static final long MAX_DURATION_ERROR_US = 500_000;

  /** {@code range} is empty, or has the form LENGTH@OFFSET. */
  record Location(String url, String range) {}

  /** {@code mapKeyTag} applies to {@code mapTag}, which may be empty. */
  record Segment(
      long sequenceNumber,
      Location location,
      String keyTag,
      long durationUs,
      String mapTag,
      String mapKeyTag,
      boolean startsRun) {}

  private final long firstSequenceNumber;
  private final String mapKeyTag;
  private final List<Segment> segments = new ArrayList<>();
  private final String mapTag;
  private final StringBuilder lines = new StringBuilder();
  private long minDurationUs = -MAX_DURATION_ERROR_US;
  private long longestSegmentUs;

  /** {@code keyTag} applies to {@code mapTag}, which may be empty. */
  MediaPlaylist(long firstSequenceNumber, String keyTag, String mapTag) {
    this.firstSequenceNumber = firstSequenceNumber;
    this.mapTag = mapTag;
    mapKeyTag = keyTag;
    lines.append(keyTag + "\n" + mapTag + "\n");
  }

  String getMapTag() {
    return mapTag;
  }

  List<Segment> listSegments() {
    return List.copyOf(segments);
  }

  long getMinDurationUs() {
    return minDurationUs;
  }

  /** {@code durationUs} may exceed the true duration by {@code roundingUs}, and by 1 %. */
  void addSegment(Location location, String keyTag, long durationUs, long roundingUs) {
    segments.add(
        new Segment(
            firstSequenceNumber + segments.size(),
            location,
            keyTag,
            durationUs,
            mapTag,
            mapKeyTag,
            segments.isEmpty()));
    minDurationUs += durationUs - roundingUs - durationUs / 100;
    longestSegmentUs = Math.max(longestSegmentUs, durationUs);
    lines.append(keyTag + "\n#EXTINF:" + Math.max(0.001, durationUs / 1e6) + ",\n");
    lines.append(location.range().isEmpty() ? "" : "#EXT-X-BYTERANGE:" + location.range() + "\n");
    lines.append(location.url() + "\n");
  }

  /** The sequence numbers stay, because they are the default initialisation vectors of AES. */
  String formatPlaylist() {
    return "#EXTM3U\n#EXT-X-TARGETDURATION:%s\n#EXT-X-MEDIA-SEQUENCE:%s\n%s#EXT-X-ENDLIST\n"
        .formatted(longestSegmentUs / 1_000_000 + 1, firstSequenceNumber, lines);
  }
}

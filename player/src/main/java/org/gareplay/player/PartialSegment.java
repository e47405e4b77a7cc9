package org.gareplay.player;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.Segment;
import org.jspecify.annotations.Nullable;

/**
 * An interval of an HLS segment that low-latency players fetch by itself. HLS requires one part
 * target per playlist, but cameras differ in their segment duration, so the intervals divide long
 * {@link Part}s and join short ones.
 *
 * @param number rises by one from interval to interval
 * @param offsetMs the interval's start within its HLS segment
 * @param parts the content of that HLS segment
 */
record PartialSegment(long number, int offsetMs, int durationMs, List<Part> parts) {
  static final int TARGET_DURATION_MS = 200;

  /** Returns how many intervals an HLS segment has. Only a complete one ends with a short one. */
  static int countPartials(int segmentMs, boolean complete) {
    return (segmentMs + (complete ? TARGET_DURATION_MS - 1 : 0)) / TARGET_DURATION_MS;
  }

  static List<PartialSegment> listPartials(PlaylistSnapshot playlist, long sequence) {
    List<Part> parts = playlist.listSegmentParts(sequence);
    int segmentMs = Part.sumDurationsMs(parts);
    int count = countPartials(segmentMs, sequence < playlist.openSequence());
    List<PartialSegment> partials = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int offsetMs = index * TARGET_DURATION_MS;
      int durationMs = Math.min(TARGET_DURATION_MS, segmentMs - offsetMs);
      partials.add(
          new PartialSegment(
              parts.get(0).firstPartialNumber() + index, offsetMs, durationMs, parts));
    }
    return partials;
  }

  static @Nullable PartialSegment findPartial(PlaylistSnapshot playlist, long number) {
    Part part = playlist.findLastPart(other -> other.firstPartialNumber() <= number);
    return part == null
        ? null
        : listPartials(playlist, part.sequence()).stream()
            .filter(partial -> partial.number == number)
            .findFirst()
            .orElse(null);
  }

  boolean startsWithKeyFrame() {
    return offsetMs == 0 && parts.get(0).media().startsWithKeyFrame();
  }

  List<byte[]> listFragments() {
    List<byte[]> fragments = new ArrayList<>();
    int fromMs = offsetMs;
    for (Part part : parts) {
      Segment slice = part.media().slice(fromMs, fromMs + durationMs);
      if (slice != null) {
        fragments.add(slice.getMediaBytes());
      }
      fromMs -= part.media().getDurationMs();
    }
    return fragments;
  }
}

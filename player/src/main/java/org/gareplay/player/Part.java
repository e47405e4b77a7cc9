package org.gareplay.player;

import java.util.List;
import org.gareplay.media.Segment;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.SegmentId;

/**
 * One GaReplay segment in a {@link Playlist}.
 *
 * @param number rises by one from part to part
 * @param sequence the HLS segment that contains it
 * @param index its position in that HLS segment
 * @param firstPartialNumber the first {@link PartialSegment} of that HLS segment
 * @param period rises whenever the init segment changes
 * @param formatChanged whether its period differs from that of its predecessor
 * @param media the video, on the playlist's continuous timeline
 */
record Part(
    long number,
    long sequence,
    int index,
    long firstPartialNumber,
    long period,
    boolean formatChanged,
    Segment media,
    Delivery delivery) {
  /**
   * How the phone delivered a part.
   *
   * @param stream the live stream; empty in a clip
   * @param source the segment that it stands for
   * @param resumed whether its arrival time is unrelated to its predecessor's, as after a pause
   * @param startDateMs the estimated wall-clock time of its first frame; 0 in a clip
   * @param arrivalNs {@link System#nanoTime} at its delivery
   * @param filler whether it holds the picture of {@code source} while the camera pauses
   */
  record Delivery(
      String stream,
      SegmentId source,
      Outcome outcome,
      boolean resumed,
      long startDateMs,
      long arrivalNs,
      boolean filler) {
    /** Describes a segment that arrives now. */
    Delivery(String stream, SegmentId source, Outcome outcome, boolean resumed, long startDateMs) {
      this(stream, source, outcome, resumed, startDateMs, System.nanoTime(), /* filler= */ false);
    }

    /** Describes the filler after this part, which lasts {@code durationMs}. */
    Delivery createFiller(int durationMs) {
      return new Delivery(
          stream,
          source,
          Outcome.SKIPPED,
          /* resumed= */ false,
          startDateMs + durationMs,
          System.nanoTime(),
          /* filler= */ true);
    }

    String formatOutcome() {
      return filler ? "paused" : FanApi.formatConstant(outcome);
    }
  }

  static int sumDurationsMs(List<Part> parts) {
    return parts.stream().mapToInt(part -> part.media.getDurationMs()).sum();
  }

  long getEndMs() {
    return media.getStartMs() + media.getDurationMs();
  }
}

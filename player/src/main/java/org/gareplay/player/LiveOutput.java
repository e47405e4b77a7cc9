package org.gareplay.player;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Locale;
import org.apache.hc.core5.net.PercentCodec;
import org.gareplay.media.Segment;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Turns a phone's outcomes into one gapless playlist. Players stall on a missing segment, so every
 * outcome becomes an ordinary segment, and its title names the outcome and the stream.
 */
final class LiveOutput {
  static final int LISTED_SEGMENT_COUNT = 6;

  /** Segments stay available for one playlist duration after they leave the playlist. */
  private static final int RETAINED_SEGMENT_COUNT = 2 * LISTED_SEGMENT_COUNT;

  /** Lets the capture time estimate follow a camera whose clock is up to 0.1 % slow. */
  private static final int DRIFT_PER_SEGMENT_MS = 2;

  private static final int DEADLINE_TOLERANCE_MS = 500;

  private final HlsPlaylist playlist;
  private @Nullable Segment previous;
  private @Nullable String previousStream;
  private long previousEndMs;

  /** Numbers segments from {@code nowMs}, so that sequence numbers also rise across restarts. */
  LiveOutput(long nowMs) {
    playlist = new HlsPlaylist(RETAINED_SEGMENT_COUNT, nowMs / 1000);
  }

  HlsPlaylist getPlaylist() {
    return playlist;
  }

  /** Returns the listed segment, or null for a skip before the first picture of {@code stream}. */
  @Nullable Segment addOutcome(
      String stream, Outcome outcome, byte[] bytes, long nowMs, int playoutDelayMs) {
    Segment predecessor = stream.equals(previousStream) ? previous : null;
    Segment segment =
        switch (outcome) {
          case FULL, REDUCED -> Segment.parse(bytes);
          case KEY_ONLY -> Segment.fromKeyLayer(bytes);
          case SKIPPED ->
              predecessor == null ? null : predecessor.createFiller(Manifest.NOMINAL_DURATION_MS);
        };
    if (segment == null) {
      return null;
    }
    // The earliest arrival on a continuous timeline is the best estimate of capture time.
    long expectedEndMs = previousEndMs + segment.getDurationMs() + DRIFT_PER_SEGMENT_MS;
    boolean onSchedule =
        predecessor != null
            && segment.isContinuationOf(predecessor)
            && nowMs - expectedEndMs <= playoutDelayMs + DEADLINE_TOLERANCE_MS;
    previousEndMs = onSchedule ? Math.min(nowMs, expectedEndMs) : nowMs;
    previous = segment;
    previousStream = stream;
    playlist.addSegment(
        segment,
        "#EXT-X-PROGRAM-DATE-TIME:"
            + Instant.ofEpochMilli(previousEndMs - segment.getDurationMs())
            + "\n",
        outcome.name().toLowerCase(Locale.ROOT)
            + " "
            + PercentCodec.encode(stream, StandardCharsets.UTF_8));
    return segment;
  }

  /** Drops all video if the latest segment belongs to {@code stream}. */
  void discardStream(String stream) {
    if (stream.equals(previousStream)) {
      previous = null;
      previousStream = null;
      playlist.removeAllSegments();
    }
  }
}

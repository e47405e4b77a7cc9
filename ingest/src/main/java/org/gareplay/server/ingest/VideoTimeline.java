package org.gareplay.server.ingest;

import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Maps a source's video timestamps, which may restart or jump, to frames at a constant rate from
 * time 0. Output time is source time plus the offset of the current {@link Span}.
 */
final class VideoTimeline {
  /** A step back that is taken for jitter, not for a restart. */
  private static final long MAX_JITTER_US = 100_000;

  /** Less than half a frame, so that a source of twice the rate keeps the pictures on time. */
  private static final double MAX_EARLY_FRAMES = 0.45;

  /** The limits span more than a frame, so that jitter does not repeat and drop in turn. */
  private static final double MAX_LATE_FRAMES = 0.75;

  private static final long MAX_LAST_FRAME_US = 1_000_000;
  private static final int MAX_SPAN_COUNT = 16;

  /** A period of continuous source timestamps, from output time {@code startUs} to the next. */
  record Span(long startUs, long offsetUs) {}

  /** How often to repeat the previous picture, and whether to output the new one after that. */
  record Placement(int repeatCount, boolean included) {}

  private final int framesPerSecond;
  private final Deque<Span> spans = new ConcurrentLinkedDeque<>();
  private long frameCount;
  private long latestTimestampUs;
  private long intervalUs;

  VideoTimeline(int framesPerSecond) {
    this.framesPerSecond = framesPerSecond;
  }

  /** Makes {@code timestampUs} continue the output. */
  void startSpan(long timestampUs) {
    long startUs = getSourceEndUs();
    spans.add(new Span(startUs, startUs - timestampUs));
    if (spans.size() > MAX_SPAN_COUNT) {
      spans.remove();
    }
    latestTimestampUs = timestampUs;
    intervalUs = 0;
  }

  /** Starts a span unless {@code timestampUs} follows the latest within {@code maxGapUs}. */
  Placement addPicture(long timestampUs, long maxGapUs) {
    long pictureUs =
        timestampUs == DecoderLog.NO_TIMESTAMP ? latestTimestampUs + intervalUs : timestampUs;
    long stepUs = pictureUs - latestTimestampUs;
    if (spans.isEmpty() || stepUs == 0 || stepUs < -MAX_JITTER_US || stepUs > maxGapUs) {
      startSpan(pictureUs);
    } else if (stepUs > 0) {
      latestTimestampUs = pictureUs;
      intervalUs = Math.min(stepUs, MAX_LAST_FRAME_US);
    }
    double errorFrames = countFramesUntil(pictureUs + spans.getLast().offsetUs());
    Placement placement =
        new Placement(
            (int) Math.max(0, Math.ceil(errorFrames - MAX_LATE_FRAMES)),
            errorFrames >= -MAX_EARLY_FRAMES);
    frameCount += placement.repeatCount() + (placement.included() ? 1 : 0);
    return placement;
  }

  /**
   * Returns how often to repeat the last picture so that it lasts as long as the one before, or
   * {@code minDurationUs}; at least {@code minRepeatCount}.
   */
  int finishPictures(long minDurationUs, int minRepeatCount) {
    intervalUs = Math.max(intervalUs, minDurationUs);
    int repeatCount =
        (int) Math.max(minRepeatCount, Math.round(countFramesUntil(getSourceEndUs())));
    frameCount += repeatCount;
    return repeatCount;
  }

  boolean hasStarted() {
    return !spans.isEmpty();
  }

  long getLatestTimestampUs() {
    return latestTimestampUs;
  }

  /** Returns the duration of the output so far. */
  long getEndUs() {
    return frameCount * 1_000_000 / framesPerSecond;
  }

  /** Returns the recent spans, latest first. */
  Iterator<Span> iterateSpansBackwards() {
    return spans.descendingIterator();
  }

  /** Converts a recent or future output time. Any thread may call this after the first picture. */
  long getSourceTimestampUs(long outputUs) {
    Span match = spans.getFirst();
    for (Span span : spans) {
      match = span.startUs() <= outputUs ? span : match;
    }
    return outputUs - match.offsetUs();
  }

  long getOffsetUs() {
    return spans.getLast().offsetUs();
  }

  private long getSourceEndUs() {
    return spans.isEmpty()
        ? 0
        : Math.max(getEndUs(), latestTimestampUs + getOffsetUs() + intervalUs);
  }

  private double countFramesUntil(long outputUs) {
    return outputUs * 1e-6 * framesPerSecond - frameCount;
  }
}

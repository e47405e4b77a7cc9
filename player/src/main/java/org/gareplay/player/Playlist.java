package org.gareplay.player;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.gareplay.media.Segment;
import org.jspecify.annotations.Nullable;

/**
 * A growing list of parts on one continuous timeline. Each group of pictures is an HLS segment,
 * unless it is longer than the target duration. Thread-safe.
 */
final class Playlist {
  static final int TARGET_DURATION_MS = 2000;

  /** Lets the parts of a full HLS segment deviate by a frame from their nominal duration. */
  private static final int DURATION_TOLERANCE_MS = 50;

  /** Three target durations, as HLS specifies for a blocking request. */
  static final long BLOCKING_TIMEOUT_MS = 3L * TARGET_DURATION_MS;

  private final List<Part> parts = new ArrayList<>();
  private final int retainedMs;
  private final int inMs;
  private final boolean replay;
  private @Nullable Part lastPart;
  private long nextNumber;
  private long openSequence;
  private long openPartialNumber;
  private int openPartCount;
  private int openDurationMs;
  private boolean ended;

  /** Creates a playlist that numbers its parts and its HLS segments from {@code firstNumber}. */
  Playlist(int retainedMs, long firstNumber) {
    this(retainedMs, firstNumber, 0, /* replay= */ false);
  }

  private Playlist(int retainedMs, long firstNumber, int inMs, boolean replay) {
    this.retainedMs = retainedMs;
    this.inMs = inMs;
    this.replay = replay;
    nextNumber = firstNumber;
    openSequence = firstNumber;
    openPartialNumber = firstNumber;
  }

  /** Creates a playlist that retains all parts, starts at time 0, and plays from {@code inMs}. */
  static Playlist createReplay(int inMs) {
    // hls.js makes no blocking reload after sequence number 0.
    return new Playlist(Integer.MAX_VALUE, 1, inMs, /* replay= */ true);
  }

  int getInMs() {
    return inMs;
  }

  /** Appends {@code source}, with new timestamps if its own do not continue the timeline. */
  synchronized Part addPart(Segment source, Part.Delivery delivery) {
    assert !ended;
    Segment media = source;
    long period = 1;
    if (lastPart != null) {
      media =
          source.isContinuationOf(lastPart.media()) ? source : source.moveAfter(lastPart.media());
      period = lastPart.period() + (source.hasSameInit(lastPart.media()) ? 0 : 1);
    } else if (replay && source.getStartMs() != 0) {
      media = source.moveAfter(null);
    }
    if (media.startsWithKeyFrame() || isAtSegmentStart(media.getDurationMs())) {
      closeSegment();
    }
    lastPart =
        new Part(
            nextNumber++,
            openSequence,
            openPartCount++,
            openPartialNumber,
            period,
            lastPart != null && period != lastPart.period(),
            media,
            delivery);
    parts.add(lastPart);
    openDurationMs += media.getDurationMs();
    if (isAtSegmentStart(media.getDurationMs())) {
      closeSegment();
    }
    parts.subList(0, parts.size() - getSnapshot().keepLatest(retainedMs).parts().size()).clear();
    notifyAll();
    return lastPart;
  }

  synchronized void markEnded() {
    closeSegment();
    ended = true;
    notifyAll();
  }

  /** Removes the parts of {@code stream}, and all before them, so that no gap remains. */
  synchronized void removeStream(String stream) {
    Part last = getSnapshot().findLastPart(part -> part.delivery().stream().equals(stream));
    if (last != null) {
      if (last.sequence() == openSequence) {
        closeSegment();
      }
      parts.removeIf(part -> part.sequence() <= last.sequence());
    }
  }

  synchronized void removeAllParts() {
    closeSegment();
    parts.clear();
  }

  /** Returns whether the next part starts an HLS segment even if it has no key frame. */
  synchronized boolean isAtSegmentStart(int durationMs) {
    return openPartCount == 0
        || openDurationMs + durationMs > TARGET_DURATION_MS + DURATION_TOLERANCE_MS;
  }

  synchronized PlaylistSnapshot getSnapshot() {
    long nextPartialNumber =
        openPartialNumber + PartialSegment.countPartials(openDurationMs, /* complete= */ false);
    return new PlaylistSnapshot(
        new ArrayList<>(parts), nextNumber, nextPartialNumber, openSequence, ended);
  }

  /** Returns a snapshot as soon as it meets {@code condition} or has ended; null on timeout. */
  synchronized @Nullable PlaylistSnapshot awaitSnapshot(Predicate<PlaylistSnapshot> condition)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(BLOCKING_TIMEOUT_MS);
    while (!ended && !condition.test(getSnapshot())) {
      long remainingNs = deadlineNs - System.nanoTime();
      if (remainingNs <= 0) {
        return null;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
    }
    return getSnapshot();
  }

  synchronized long getOpenSequence() {
    return openSequence;
  }

  /** Completes the open HLS segment, unless it is empty. */
  synchronized void closeSegment() {
    if (openPartCount > 0) {
      openSequence++;
      openPartialNumber += PartialSegment.countPartials(openDurationMs, /* complete= */ true);
      openPartCount = 0;
      openDurationMs = 0;
      notifyAll();
    }
  }
}

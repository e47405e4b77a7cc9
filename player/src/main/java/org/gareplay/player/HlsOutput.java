package org.gareplay.player;

import java.util.function.LongSupplier;
import org.gareplay.media.Segment;
import org.jspecify.annotations.Nullable;

/**
 * The live playlist of HLS players. They abandon a playlist that stops growing, so this one holds
 * the picture while the camera pauses, which the page's playlist does not. Thread-safe.
 */
final class HlsOutput {
  /** The interval between calls of {@link #fillPause}. */
  static final int FILL_INTERVAL_MS = 100;

  /** RFC 8216 requires a new segment within 1.5 target durations. */
  private static final int MAX_GROWTH_INTERVAL_MS =
      3 * Playlist.TARGET_DURATION_MS / 2 - 2 * FILL_INTERVAL_MS;

  /** Media3 fails after 3.5 target durations, so a longer playout delay is not awaited in full. */
  private static final int MAX_OUTCOME_WAIT_MS = 5 * Playlist.TARGET_DURATION_MS / 2;

  /** Without a request for this long there is no player, and fillers would only cost battery. */
  private static final int IDLE_TIMEOUT_MS = HlsFormatter.LISTED_DURATION_MS;

  private final Playlist playlist;
  private final LongSupplier clockMs;
  private @Nullable Part lastPart;
  private long lastGrowthMs;
  private long outcomeDueMs;
  private long idleFromMs;

  HlsOutput(Playlist playlist, LongSupplier clockMs) {
    this.playlist = playlist;
    this.clockMs = clockMs;
    idleFromMs = clockMs.getAsLong();
  }

  /** Returns the playlist, and notes that a player uses it. */
  synchronized Playlist openPlaylist() {
    idleFromMs = clockMs.getAsLong() + IDLE_TIMEOUT_MS;
    return playlist;
  }

  /** Unless the camera pauses, the next outcome follows within {@code maxIntervalMs}. */
  synchronized void addPart(Part part, int maxIntervalMs) {
    outcomeDueMs = clockMs.getAsLong() + Math.min(maxIntervalMs, MAX_OUTCOME_WAIT_MS);
    // A filler has replaced the frames that a part without a key frame depends on.
    if (part.media().startsWithKeyFrame() || (lastPart != null && !lastPart.delivery().filler())) {
      appendPart(part.media(), part.delivery());
    }
  }

  /** Completes an HLS segment if one is due: the open one, or else a filler. */
  synchronized void fillPause() {
    long nowMs = clockMs.getAsLong();
    if (lastPart == null || nowMs >= idleFromMs) {
      return;
    }
    boolean filling = lastPart.delivery().filler();
    long dueMs = lastGrowthMs + (filling ? Playlist.TARGET_DURATION_MS : MAX_GROWTH_INTERVAL_MS);
    if (nowMs < dueMs) {
      return;
    }
    if (lastPart.sequence() == playlist.getOpenSequence()) {
      playlist.closeSegment();
      lastGrowthMs = nowMs;
    } else if (filling || nowMs > outcomeDueMs) {
      appendPart(
          lastPart.media().createFiller(Playlist.TARGET_DURATION_MS),
          lastPart.delivery().createFiller(lastPart.media().getDurationMs()));
      if (filling && nowMs - dueMs < Playlist.TARGET_DURATION_MS) {
        lastGrowthMs = dueMs; // The timer's lateness must not drain the players' buffers.
      }
    }
  }

  synchronized void discardStream(String stream) {
    playlist.removeStream(stream);
    if (lastPart != null && lastPart.delivery().stream().equals(stream)) {
      lastPart = null;
    }
  }

  private void appendPart(Segment media, Part.Delivery delivery) {
    long openSequence = playlist.getOpenSequence();
    boolean first = lastPart == null;
    lastPart = playlist.addPart(media, delivery);
    if (first || playlist.getOpenSequence() > openSequence) {
      lastGrowthMs = clockMs.getAsLong();
    }
  }
}

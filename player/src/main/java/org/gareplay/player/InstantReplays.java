package org.gareplay.player;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finished copies of the last seconds of live video, which outlast the live window. Thread-safe.
 */
final class InstantReplays {
  static final int DURATION_MS = 10_000;
  private static final int RETAINED_COUNT = 3;

  private final Map<String, Playlist> replays = new LruMap<>(RETAINED_COUNT);
  private long nextId = 1;

  /**
   * Copies what a fan has just seen who plays {@code behindMs} before the end of {@code live}, from
   * the key frame before it. Returns the replay's identifier.
   */
  synchronized String addReplay(PlaylistSnapshot live, long behindMs) {
    PlaylistSnapshot seen = live.keepUntil(behindMs);
    long startMs = live.getLastPart().getEndMs() - behindMs - DURATION_MS;
    Part first =
        seen.findLastPart(
            part -> part.media().startsWithKeyFrame() && part.media().getStartMs() <= startMs);
    Playlist replay = Playlist.createReplay();
    boolean started = false;
    for (Part part : seen.parts()) {
      started |= first == null ? part.media().startsWithKeyFrame() : part.equals(first);
      if (started) {
        replay.addPart(part.media(), part.delivery());
      }
    }
    replay.markEnded();
    String id = Long.toString(nextId++);
    replays.put(id, replay);
    return id;
  }

  synchronized @Nullable Playlist findReplay(String id) {
    return replays.get(id);
  }
}

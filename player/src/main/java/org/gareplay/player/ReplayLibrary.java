package org.gareplay.player;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gareplay.media.Segment;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/** The clip catalogue, the playlists of recently opened clips, and thumbnails. Thread-safe. */
final class ReplayLibrary {
  private static final int OPEN_CLIP_COUNT = 3;
  private static final int THUMBNAIL_COUNT = 64;

  /** A row of the replay list. {@code sequence} is the cursor for the next page. */
  record ClipSummary(
      int sequence, String name, String title, int durationMs, boolean hasThumbnail) {}

  private final Consumer<String> clipRequester;
  private final Map<String, ClipEntry> entriesByName = new HashMap<>();
  private final NavigableMap<Integer, ClipEntry> publishedBySequence = new TreeMap<>();
  private final Map<String, HlsPlaylist> playlists = new LruMap<>(OPEN_CLIP_COUNT);
  private final Map<SegmentId, byte[]> liveThumbnails = new LruMap<>(THUMBNAIL_COUNT);
  private final Map<SegmentId, byte[]> clipThumbnails = new LruMap<>(THUMBNAIL_COUNT);
  private long matchId;
  private long version;

  ReplayLibrary(Consumer<String> clipRequester) {
    this.clipRequester = clipRequester;
  }

  /** Returns a number that changes whenever the result of {@link #listClips} may change. */
  synchronized long getVersion() {
    return version;
  }

  /** Empties the catalogue if it belongs to another match. */
  synchronized void selectMatch(long newMatchId) {
    if (matchId != newMatchId) {
      matchId = newMatchId;
      entriesByName.clear();
      publishedBySequence.clear();
      playlists.clear();
      version++;
    }
  }

  synchronized void applyEntry(ClipEntry entry) {
    selectMatch(entry.matchId());
    ClipEntry replaced = entriesByName.get(entry.name());
    if (replaced != null) {
      if (replaced.sequence() >= entry.sequence()) {
        return;
      }
      publishedBySequence.remove(replaced.sequence());
      playlists.remove(entry.name());
    }
    entriesByName.put(entry.name(), entry);
    if (!entry.withdrawn()) {
      publishedBySequence.put(entry.sequence(), entry);
      clipThumbnails.computeIfAbsent(entry.firstSegment(), liveThumbnails::get);
    }
    version++;
  }

  /** Keeps the key frame of a live segment, which a later clip may start with. */
  synchronized void addLiveSegment(SegmentId id, Segment segment) {
    liveThumbnails.put(id, segment.createThumbnail());
  }

  synchronized void addClipSegment(ClipEntry clip, int index, Segment segment) {
    if (index == 0) {
      clipThumbnails.put(clip.firstSegment(), segment.createThumbnail());
      version++;
    }
    HlsPlaylist playlist = playlists.get(clip.name());
    if (playlist == null
        || index != playlist.getSegmentCount()
        || !clip.equals(findClip(clip.name()))) {
      return;
    }
    playlist.addSegment(segment, "", "full");
    if (index + 1 == clip.getSegmentCount()) {
      playlist.markEnded();
    }
  }

  /** Returns a published clip's playlist, and requests its segments on first use. */
  synchronized @Nullable HlsPlaylist openClip(String name) {
    if (findClip(name) != null && !playlists.containsKey(name)) {
      clipRequester.accept(name);
      // hls.js makes no blocking reload after sequence number 0.
      playlists.put(name, new HlsPlaylist(ClipEntry.MAX_SEGMENT_COUNT, 1));
    }
    return playlists.get(name);
  }

  /**
   * Returns up to {@code limit} published clips older than {@code beforeSequence}, newest first.
   */
  synchronized List<ClipSummary> listClips(int beforeSequence, int limit) {
    return publishedBySequence.headMap(beforeSequence, false).descendingMap().values().stream()
        .limit(limit)
        .map(this::summariseClip)
        .collect(Collectors.toList());
  }

  synchronized @Nullable ClipSummary findSummary(String name) {
    ClipEntry clip = findClip(name);
    return clip == null ? null : summariseClip(clip);
  }

  synchronized byte @Nullable [] findThumbnail(String name) {
    ClipEntry clip = findClip(name);
    return clip == null ? null : clipThumbnails.get(clip.firstSegment());
  }

  private ClipSummary summariseClip(ClipEntry clip) {
    return new ClipSummary(
        clip.sequence(),
        clip.name(),
        clip.title(),
        clip.durationMs(),
        clipThumbnails.containsKey(clip.firstSegment()));
  }

  private @Nullable ClipEntry findClip(String name) {
    ClipEntry entry = entriesByName.get(name);
    return entry == null || entry.withdrawn() ? null : entry;
  }
}

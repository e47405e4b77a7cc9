package org.gareplay.player;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.hc.core5.http.HttpStatus;
import org.gareplay.client.GaReplayClient;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.Segment;
import org.gareplay.player.http.HttpError;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.tower.CutResult;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The playlists of recently opened clips. A download that nobody waits for is cancelled, because it
 * would delay the next one. A download keeps the range that its clip had when it was opened,
 * because the origin extends a merged cut while fans watch it. Thread-safe.
 */
final class ClipDownloads {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClipDownloads.class);

  /** Further clips stay open only while players use them. */
  private static final int OPEN_CLIP_COUNT = 3;

  private static final int MAX_OPEN_CLIP_COUNT = 8;

  /** A request has read a complete playlist this long after it arrived, or after the completion. */
  private static final long READ_TIMEOUT_NS = 1_000_000_000L;

  /** A player that waits for a clip repeats its blocking request at least every 6 s. */
  private static final long IDLE_TIMEOUT_NS = 10_000_000_000L;

  private static final class Download {
    final ClipEntry clip;
    final Playlist playlist;

    /** The segments before the one with the in point; null once that has arrived. */
    @Nullable List<Segment> preroll = new ArrayList<>();

    int deliveredCount;
    int deliveredMs;
    long requestedAtNs;

    /** Whether the clip had another range when its players had gone, or at this fan's cut. */
    boolean outdated;

    @Nullable Segment previous;

    Download(ClipEntry clip) {
      this.clip = clip;
      playlist = Playlist.createReplay(convertToPlaylistMs(clip, clip.inMs()));
    }

    boolean isComplete() {
      return deliveredCount == clip.getSegmentCount();
    }

    boolean hasRangeOf(ClipEntry other) {
      return clip.streamId() == other.streamId()
          && clip.runs().equals(other.runs())
          && clip.inMs() == other.inMs()
          && clip.outMs() == other.outMs();
    }
  }

  /** By clip name, least recently requested first. */
  private final Map<String, Download> downloads = new LinkedHashMap<>();

  /** The name in each lookup that is under way. */
  private final List<String> lookups = new ArrayList<>();

  private final GaReplayClient client;
  private final ClipCatalogue catalogue;
  private final LongSupplier clockNs;

  ClipDownloads(GaReplayClient client, ClipCatalogue catalogue, LongSupplier clockNs) {
    this.client = client;
    this.catalogue = catalogue;
    this.clockNs = clockNs;
  }

  /** Returns where a player starts to show {@code startMs} of the segments of {@code clip}. */
  static int convertToPlaylistMs(ClipEntry clip, int startMs) {
    return Math.max(clip.inMs() == 0 ? 0 : Segment.PREROLL_MS, startMs - clip.inMs());
  }

  /** Returns a playable clip. The phone lists only the newest, and looks up others on request. */
  ClipEntry lookUpClip(String name) throws InterruptedException {
    if (catalogue.getClipAvailability(name) == ClipCatalogue.Availability.UNKNOWN) {
      startLookup(name);
      try {
        catalogue.awaitEntry(name, 0, Playlist.BLOCKING_TIMEOUT_MS);
      } finally {
        finishLookup(name);
      }
    }
    return HttpError.requireFound(catalogue.findClip(name), "clip");
  }

  /** Makes the next player of a saved cut's clip get a range that includes the cut. */
  void awaitSavedCut(CutResult cut) throws InterruptedException {
    // The listeners receive the entry on another thread than the result.
    catalogue.awaitEntry(cut.text(), cut.sequence(), Playlist.BLOCKING_TIMEOUT_MS);
    markOutdatedRange(cut.text());
  }

  private synchronized void markOutdatedRange(String name) {
    Download download = downloads.get(name);
    ClipEntry current = catalogue.findClip(name);
    if (download != null && current != null && !download.hasRangeOf(current)) {
      download.outdated = true;
    }
  }

  private synchronized void startLookup(String name) {
    if (!isDownloading(name)) {
      client.requestClip(name);
    }
    lookups.add(name);
  }

  private synchronized void finishLookup(String name) {
    lookups.remove(name);
    if (!lookups.contains(name) && !isDownloading(name)) {
      client.cancelClip(name);
    }
  }

  private boolean isDownloading(String name) {
    Download download = downloads.get(name);
    return download != null && !download.isComplete();
  }

  /** Closes an earlier range that no player was using. One that has only paused reloads nothing. */
  synchronized void closeAbandonedRange(String name) {
    Download download = downloads.get(name);
    if (download != null && download.outdated) {
      closeDownload(download);
    }
  }

  /** Returns the clip's playlist, and requests its segments on first use. */
  synchronized Playlist openClip(ClipEntry clip) {
    Download download = downloads.remove(clip.name());
    if (download == null) {
      closeCompleteClips(OPEN_CLIP_COUNT - 1);
      if (downloads.size() == MAX_OPEN_CLIP_COUNT) {
        throw new HttpError(
            HttpStatus.SC_SERVICE_UNAVAILABLE,
            "players are using " + MAX_OPEN_CLIP_COUNT + " other clips");
      }
      client.requestClip(clip.name());
      download = new Download(clip);
    }
    download.requestedAtNs = clockNs.getAsLong();
    downloads.put(clip.name(), download);
    return download.playlist;
  }

  /** Closes the oldest clips that no request is using, until {@code remainingCount} are left. */
  private void closeCompleteClips(int remainingCount) {
    for (Download download : new ArrayList<>(downloads.values())) {
      if (downloads.size() > remainingCount
          && download.isComplete()
          && clockNs.getAsLong() - download.requestedAtNs > READ_TIMEOUT_NS) {
        closeDownload(download);
      }
    }
  }

  /**
   * Closes an earlier range of {@code clip}, so that a player that starts now gets the current one.
   */
  synchronized void closeOutdatedClip(ClipEntry clip) {
    Download download = downloads.get(clip.name());
    if (download != null && !download.hasRangeOf(clip)) {
      closeDownload(download);
    }
  }

  /** Stops downloading a clip. A complete clip stays open. */
  synchronized void cancelDownload(String name) {
    Download download = downloads.get(name);
    if (download != null && !download.isComplete()) {
      closeDownload(download);
    }
  }

  /** Closes the clips that the catalogue has dropped, and the downloads whose player has gone. */
  synchronized void closeUnusedClips() {
    for (Download download : new ArrayList<>(downloads.values())) {
      boolean idle = clockNs.getAsLong() - download.requestedAtNs > IDLE_TIMEOUT_NS;
      ClipEntry current = catalogue.findClip(download.clip.name());
      if (current == null || (idle && !download.isComplete())) {
        closeDownload(download);
      } else if (idle) {
        markOutdatedRange(current.name());
      }
    }
    closeCompleteClips(OPEN_CLIP_COUNT);
  }

  synchronized void closeAllClips() {
    new ArrayList<>(downloads.values()).forEach(this::closeDownload);
  }

  synchronized void addSegment(ClipEntry clip, int index, byte[] bytes) {
    Download download = downloads.get(clip.name());
    if (download == null
        || download.isComplete()
        || clip.matchId() != download.clip.matchId()
        || !clip.getSegment(index).equals(download.clip.getSegment(download.deliveredCount))) {
      return;
    }
    download.deliveredCount++;
    try {
      Segment segment = Segment.parse(bytes, download.previous);
      download.previous = segment;
      Segment trimmed = trimSegment(download, segment);
      download.deliveredMs += segment.getDurationMs();
      if (trimmed != null) {
        download.playlist.addPart(
            trimmed, new Part.Delivery("", clip.getSegment(index), Outcome.FULL, false, 0));
      }
    } catch (MalformedMediaException e) {
      LOGGER.warn("Segment {} of clip {} is not playable: {}", index, clip.name(), e.getMessage());
      download.previous = null;
    }
    if (download.isComplete()) {
      download.requestedAtNs = clockNs.getAsLong();
      download.playlist.markEnded();
      if (index + 1 < clip.getSegmentCount()) {
        client.cancelClip(clip.name());
      }
    }
  }

  /** Returns what lies between the clip's in and out points of its next segment, if anything. */
  private @Nullable Segment trimSegment(Download download, Segment segment) {
    Segment trimmed = segment.slice(0, download.clip.outMs() - download.deliveredMs);
    if (trimmed == null || download.preroll == null) {
      return trimmed;
    }
    int inMs = download.clip.inMs() - download.deliveredMs;
    if (inMs >= segment.getDurationMs()) {
      download.preroll.add(segment);
      return null;
    }
    if (download.clip.inMs() > 0) {
      trimmed = trimmed.trimStart(download.preroll, inMs);
    }
    download.preroll = null;
    catalogue.addClipThumbnail(download.clip, trimmed);
    return trimmed;
  }

  /** Requests that block on the playlist then get 404. */
  private void closeDownload(Download download) {
    downloads.remove(download.clip.name());
    if (!download.isComplete()) {
      client.cancelClip(download.clip.name());
    }
    download.playlist.removeAllParts();
    download.playlist.markEnded();
  }
}

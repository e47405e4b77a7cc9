package org.gareplay.player;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.gareplay.client.GaReplayClient;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.Segment;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.ClipEntry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The playlists of recently opened clips. A download that nobody waits for is cancelled, because it
 * would delay the next one. Thread-safe.
 */
final class ClipDownloads {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClipDownloads.class);
  private static final int OPEN_CLIP_COUNT = 3;

  /** A player that waits for a clip repeats its blocking request at least every 6 s. */
  private static final long IDLE_TIMEOUT_NS = 10_000_000_000L;

  private static final class Download {
    final ClipEntry clip;
    final Playlist playlist = Playlist.createReplay();
    int deliveredCount;
    long requestedAtNs;
    @Nullable Segment previous;

    Download(ClipEntry clip) {
      this.clip = clip;
    }

    boolean isComplete() {
      return deliveredCount == clip.getSegmentCount();
    }
  }

  /** By clip name, least recently requested first. */
  private final Map<String, Download> downloads = new LinkedHashMap<>();

  private final GaReplayClient client;
  private final ClipCatalogue catalogue;
  private final LongSupplier clockNs;

  ClipDownloads(GaReplayClient client, ClipCatalogue catalogue, LongSupplier clockNs) {
    this.client = client;
    this.catalogue = catalogue;
    this.clockNs = clockNs;
  }

  /** Returns the clip's playlist, and requests its segments on first use. */
  synchronized Playlist openClip(ClipEntry clip) {
    Download download = downloads.remove(clip.name());
    if (download == null) {
      if (downloads.size() == OPEN_CLIP_COUNT) {
        closeDownload(downloads.values().iterator().next());
      }
      client.requestClip(clip.name());
      download = new Download(clip);
    }
    download.requestedAtNs = clockNs.getAsLong();
    downloads.put(clip.name(), download);
    return download.playlist;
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
      if ((idle && !download.isComplete())
          || !download.clip.equals(catalogue.findClip(download.clip.name()))) {
        closeDownload(download);
      }
    }
  }

  synchronized void closeAllClips() {
    new ArrayList<>(downloads.values()).forEach(this::closeDownload);
  }

  synchronized void addSegment(ClipEntry clip, int index, byte[] bytes) {
    Download download = downloads.get(clip.name());
    if (download == null || index != download.deliveredCount || !clip.equals(download.clip)) {
      return;
    }
    download.deliveredCount++;
    try {
      Segment segment = Segment.parse(bytes, download.previous);
      if (index == 0) {
        catalogue.addClipThumbnail(clip, segment);
      }
      download.previous = segment;
      download.playlist.addPart(
          segment, new Part.Delivery("", Outcome.FULL, false, 0, System.nanoTime()));
    } catch (MalformedMediaException e) {
      LOGGER.warn("Segment {} of clip {} is not playable: {}", index, clip.name(), e.getMessage());
      download.previous = null;
    }
    if (download.isComplete()) {
      download.playlist.markEnded();
    }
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

package org.gareplay.player;

import static org.gareplay.player.http.HttpError.requireFound;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.hc.core5.http.HttpStatus;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;

/** Serves a playlist to ordinary players as HLS, with blocking reloads and preload hints. */
final class HlsRoutes {
  static final String MP4_TYPE = "video/mp4";
  private static final String PLAYLIST_TYPE = "application/vnd.apple.mpegurl";
  private static final int ABSENT = -1;

  /** HLS refuses a reload that asks for more than this beyond the playlist's end. */
  private static final int MAX_ADVANCE_SEGMENT_COUNT = 2;

  private static final int MAX_ADVANCE_PARTIAL_COUNT = 3000 / PartialSegment.TARGET_DURATION_MS;

  private final PlaylistSource playlists;
  private final boolean live;

  HlsRoutes(PlaylistSource playlists, boolean live) {
    this.playlists = playlists;
    this.live = live;
  }

  void addRoutes(Router router, String directory) {
    router.addRoute("GET " + directory + "/index.m3u8", this::sendPlaylist);
    router.addRoute("GET " + directory + "/init/*.mp4", this::sendInit);
    router.addRoute("GET " + directory + "/segments/*.m4s", this::sendSegment);
    router.addRoute("GET " + directory + "/parts/*.m4s", this::sendPart);
  }

  /** Returns the first snapshot that meets {@code condition} or has ended, or answers 503. */
  static PlaylistSnapshot awaitVideo(Playlist playlist, Predicate<PlaylistSnapshot> condition)
      throws InterruptedException {
    PlaylistSnapshot snapshot = playlist.awaitSnapshot(condition);
    if (snapshot == null) {
      throw new HttpError(HttpStatus.SC_SERVICE_UNAVAILABLE, "the video has not arrived yet");
    }
    return snapshot;
  }

  static byte[] concatenateBytes(List<byte[]> arrays) {
    ByteBuffer output = ByteBuffer.allocate(arrays.stream().mapToInt(bytes -> bytes.length).sum());
    arrays.forEach(output::put);
    return output.array();
  }

  private void sendPlaylist(Exchange exchange) throws InterruptedException {
    Playlist playlist = playlists.findPlaylist(exchange);
    String stream = exchange.getQueryText("stream");
    long sequence = exchange.getQueryNumber("_HLS_msn", ABSENT);
    long index = exchange.getQueryNumber("_HLS_part", ABSENT);
    checkDirectives(playlist.getSnapshot(), sequence, index);
    PlaylistSnapshot listed =
        awaitVideo(
                playlist,
                snapshot ->
                    snapshot.keepStream(stream).hasCompleteSegment()
                        && hasReached(snapshot, sequence, index))
            .keepStream(stream);
    requireFound(listed.parts().isEmpty() ? null : listed, "video");
    String text =
        live
            ? HlsFormatter.formatLive(listed)
            : HlsFormatter.formatReplay(listed, playlist.getInMs());
    exchange.sendBytes(PLAYLIST_TYPE, text.getBytes(StandardCharsets.UTF_8));
  }

  private static void checkDirectives(PlaylistSnapshot snapshot, long sequence, long index) {
    if (sequence == ABSENT && index != ABSENT) {
      throw new IllegalArgumentException("_HLS_part requires _HLS_msn");
    }
    if (snapshot.ended()) {
      return;
    }
    long maxSequence = snapshot.openSequence() - 1 + MAX_ADVANCE_SEGMENT_COUNT;
    if (sequence > maxSequence) {
      throw new IllegalArgumentException("_HLS_msn is " + sequence + ", above " + maxSequence);
    }
    if (sequence >= snapshot.openSequence() && !snapshot.parts().isEmpty()) {
      int maxIndex =
          PartialSegment.listPartials(snapshot, sequence).size() - 1 + MAX_ADVANCE_PARTIAL_COUNT;
      if (index > maxIndex) {
        throw new IllegalArgumentException("_HLS_part is " + index + ", above " + maxIndex);
      }
    }
  }

  /** An index beyond its HLS segment means the first part of the next one. */
  private static boolean hasReached(PlaylistSnapshot snapshot, long sequence, long index) {
    if (index == ABSENT) {
      return sequence < snapshot.openSequence();
    }
    return sequence + 1 < snapshot.openSequence()
        || index < PartialSegment.listPartials(snapshot, sequence).size()
        || !PartialSegment.listPartials(snapshot, sequence + 1).isEmpty();
  }

  private void sendInit(Exchange exchange) throws InterruptedException {
    long period = exchange.getPathNumber();
    Predicate<Part> inPeriod = other -> other.period() == period;
    Part part =
        awaitMedia(exchange, current -> current.findLastPart(inPeriod) != null)
            .findLastPart(inPeriod);
    exchange.sendBytes(MP4_TYPE, requireFound(part, "init segment").media().getInitBytes());
  }

  private void sendSegment(Exchange exchange) throws InterruptedException {
    long sequence = exchange.getPathNumber();
    PlaylistSnapshot snapshot = awaitMedia(exchange, current -> sequence < current.openSequence());
    List<byte[]> pieces = new ArrayList<>();
    for (Part part : snapshot.listSegmentParts(sequence)) {
      // VLC 3 restarts its demuxer at a discontinuity, and then loads no EXT-X-MAP.
      if (part.formatChanged()) {
        pieces.add(part.media().getInitBytes());
      }
      pieces.add(part.media().getMediaBytes());
    }
    boolean complete = !pieces.isEmpty() && sequence < snapshot.openSequence();
    exchange.sendBytes(
        MP4_TYPE, requireFound(complete ? concatenateBytes(pieces) : null, "segment"));
  }

  /** A clip that a player has listed may be downloading again. */
  private PlaylistSnapshot awaitMedia(Exchange exchange, Predicate<PlaylistSnapshot> condition)
      throws InterruptedException {
    Playlist playlist = playlists.findPlaylist(exchange);
    return live ? playlist.getSnapshot() : awaitVideo(playlist, condition);
  }

  /** Blocks for the next part, which the preload hint names. */
  private void sendPart(Exchange exchange) throws InterruptedException {
    long number = exchange.getPathNumber();
    PlaylistSnapshot snapshot =
        awaitVideo(
            playlists.findPlaylist(exchange),
            current ->
                live
                    ? current.nextPartialNumber() != number
                    : current.nextPartialNumber() > number);
    PartialSegment partial = requireFound(PartialSegment.findPartial(snapshot, number), "part");
    exchange.sendBytes(MP4_TYPE, concatenateBytes(partial.listFragments()));
  }
}

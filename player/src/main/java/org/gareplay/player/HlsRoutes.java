package org.gareplay.player;

import static org.gareplay.player.http.HttpError.requireFound;

import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import org.apache.hc.core5.http.HttpStatus;
import org.gareplay.media.Segment;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;
import org.gareplay.protocol.record.ClipEntry;

/** Serves the live playlist under {@code /live} and each clip's under {@code /clips/NAME}. */
final class HlsRoutes {
  private static final String PLAYLIST_TYPE = "application/vnd.apple.mpegurl";
  private static final String MP4_TYPE = "video/mp4";
  private static final String CLIP_TAGS =
      "#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-START:TIME-OFFSET=0\n";
  private static final int RECENT_SEGMENT_COUNT = 5;

  private HlsRoutes() {}

  static void addRoutes(Router router, HlsPlaylist live, ReplayLibrary replays) {
    Function<Exchange, HlsPlaylist> clip =
        exchange -> requireFound(replays.openClip(exchange.getPathText()), "clip");
    router.addRoute(
        "GET /live/index.m3u8",
        exchange -> sendPlaylist(exchange, live, LiveOutput.LISTED_SEGMENT_COUNT, "", false));
    router.addRoute(
        "GET /live/recent.m3u8",
        exchange -> sendPlaylist(exchange, live, RECENT_SEGMENT_COUNT, "", true));
    router.addRoute(
        "GET /clips/*/index.m3u8",
        exchange ->
            sendPlaylist(
                exchange, clip.apply(exchange), ClipEntry.MAX_SEGMENT_COUNT, CLIP_TAGS, false));
    router.addRoute(
        "GET /clips/*/thumbnail.mp4",
        exchange ->
            exchange.sendBytes(
                MP4_TYPE,
                requireFound(replays.findThumbnail(exchange.getPathText()), "thumbnail")));
    addSegmentRoutes(router, "GET /live", exchange -> live);
    addSegmentRoutes(router, "GET /clips/*", clip);
  }

  private static void addSegmentRoutes(
      Router router, String prefix, Function<Exchange, HlsPlaylist> playlist) {
    router.addRoute(
        prefix + "/init/*.mp4",
        exchange -> {
          Segment segment = playlist.apply(exchange).findSegmentOfPeriod(exchange.getPathNumber());
          exchange.sendBytes(MP4_TYPE, requireFound(segment, "init segment").getInitBytes());
        });
    router.addRoute(
        prefix + "/segments/*.m4s",
        exchange -> {
          Segment segment = playlist.apply(exchange).findSegment(exchange.getPathNumber());
          exchange.sendBytes(MP4_TYPE, requireFound(segment, "segment").getMediaBytes());
        });
  }

  private static void sendPlaylist(
      Exchange exchange, HlsPlaylist playlist, int maxCount, String tags, boolean snapshot)
      throws InterruptedException {
    if (!playlist.awaitSegment(exchange.getQueryNumber("_HLS_msn", 0))) {
      throw new HttpError(HttpStatus.SC_SERVICE_UNAVAILABLE, "no verified segment has arrived yet");
    }
    exchange.sendBytes(
        PLAYLIST_TYPE,
        playlist.formatPlaylist(maxCount, tags, snapshot).getBytes(StandardCharsets.UTF_8));
  }
}

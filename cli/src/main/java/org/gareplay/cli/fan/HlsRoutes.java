package org.gareplay.cli.fan;

import io.javalin.Javalin;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.ServiceUnavailableResponse;
import java.util.function.Function;
import org.gareplay.media.Segment;
import org.gareplay.protocol.record.ClipEntry;
import org.jspecify.annotations.Nullable;

/** Serves the live playlist under {@code /live} and each clip's under {@code /clips/NAME}. */
final class HlsRoutes {
  private static final String PLAYLIST_TYPE = "application/vnd.apple.mpegurl";
  private static final String MP4_TYPE = "video/mp4";
  private static final String CLIP_TAGS =
      "#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-START:TIME-OFFSET=0\n";
  private static final int RECENT_SEGMENT_COUNT = 5;

  private HlsRoutes() {}

  static void addRoutes(Javalin server, HlsPlaylist live, ReplayLibrary replays) {
    Function<Context, HlsPlaylist> clip =
        context -> requireFound(replays.openClip(context.pathParam("name")), "clip");
    server.get(
        "/live/index.m3u8",
        context ->
            context.result(
                awaitPlaylist(context, live)
                    .formatPlaylist(LiveOutput.LISTED_SEGMENT_COUNT, "", false)));
    server.get(
        "/live/recent.m3u8",
        context ->
            context.result(
                awaitPlaylist(context, live).formatPlaylist(RECENT_SEGMENT_COUNT, "", true)));
    server.get(
        "/clips/{name}/index.m3u8",
        context ->
            context.result(
                awaitPlaylist(context, clip.apply(context))
                    .formatPlaylist(ClipEntry.MAX_SEGMENT_COUNT, CLIP_TAGS, false)));
    server.get(
        "/clips/{name}/thumbnail.mp4",
        context ->
            sendMp4(
                context,
                requireFound(replays.findThumbnail(context.pathParam("name")), "thumbnail")));
    addSegmentRoutes(server, "/live", context -> live);
    addSegmentRoutes(server, "/clips/{name}", clip);
  }

  private static void addSegmentRoutes(
      Javalin server, String prefix, Function<Context, HlsPlaylist> playlist) {
    server.get(
        prefix + "/init/{period}.mp4",
        context -> {
          Segment segment =
              playlist
                  .apply(context)
                  .findSegmentOfPeriod(context.pathParamAsClass("period", Long.class).get());
          sendMp4(context, requireFound(segment, "init segment").getInitBytes());
        });
    server.get(
        prefix + "/segments/{sequence}.m4s",
        context -> {
          Segment segment =
              playlist
                  .apply(context)
                  .findSegment(context.pathParamAsClass("sequence", Long.class).get());
          sendMp4(context, requireFound(segment, "segment").getMediaBytes());
        });
  }

  private static HlsPlaylist awaitPlaylist(Context context, HlsPlaylist playlist)
      throws InterruptedException {
    if (!playlist.awaitSegment(
        context.queryParamAsClass("_HLS_msn", Long.class).getOrDefault(0L))) {
      throw new ServiceUnavailableResponse("no verified segment has arrived yet");
    }
    context.contentType(PLAYLIST_TYPE);
    return playlist;
  }

  private static void sendMp4(Context context, byte[] bytes) {
    context
        .contentType(MP4_TYPE)
        .header("Content-Length", Integer.toString(bytes.length))
        .result(bytes);
  }

  static <T> T requireFound(@Nullable T value, String resourceName) {
    if (value == null) {
      throw new NotFoundResponse(resourceName + " not found");
    }
    return value;
  }
}

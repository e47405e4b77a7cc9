package org.gareplay.player;

import static org.gareplay.player.http.HttpError.requireFound;

import java.util.function.Function;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.Router;

/** Serves live video, clips and instant replays, each in a directory of its own. */
final class MediaRoutes {
  private final Playlist live;
  private final ClipCatalogue catalogue;
  private final ClipDownloads downloads;
  private final InstantReplays instantReplays = new InstantReplays();

  MediaRoutes(Playlist live, ClipCatalogue catalogue, ClipDownloads downloads) {
    this.live = live;
    this.catalogue = catalogue;
    this.downloads = downloads;
  }

  void addRoutes(Router router) {
    new HlsRoutes(exchange -> live, HlsFormatter::formatLive).addRoutes(router, "/live");
    router.addRoute("GET /live/next", new PartRoute(exchange -> live, /* live= */ true));
    addReplayRoutes(
        router,
        "/clips/*",
        exchange ->
            downloads.openClip(requireFound(catalogue.findClip(exchange.getPathText()), "clip")));
    addReplayRoutes(
        router,
        "/recent/*",
        exchange -> requireFound(instantReplays.findReplay(exchange.getPathText()), "replay"));
    router.addRoute(
        "DELETE /clips/*",
        exchange -> {
          downloads.cancelDownload(exchange.getPathText());
          exchange.setStatus(HttpStatus.SC_NO_CONTENT);
        });
    router.addRoute(
        "GET /clips/*/thumbnail.mp4",
        exchange ->
            exchange.sendBytes(
                HlsRoutes.MP4_TYPE,
                requireFound(catalogue.findThumbnail(exchange.getPathText()), "thumbnail")));
    router.addRoute(
        "POST /api/recent",
        exchange -> exchange.sendJson(Exchange.createObject().put("path", cutReplay(exchange))));
    router.addRoute(
        "GET /live/recent.m3u8",
        exchange -> {
          exchange
              .getResponse()
              .setHeader(HttpHeaders.LOCATION, cutReplay(exchange) + "/index.m3u8");
          exchange.setStatus(HttpStatus.SC_MOVED_TEMPORARILY);
        });
  }

  private static void addReplayRoutes(
      Router router, String directory, Function<Exchange, Playlist> playlists) {
    new HlsRoutes(playlists, HlsFormatter::formatReplay).addRoutes(router, directory);
    router.addRoute("GET " + directory + "/next", new PartRoute(playlists, /* live= */ false));
  }

  /** Returns the directory of a new instant replay of {@code stream}, by default the latest. */
  private String cutReplay(Exchange exchange) throws InterruptedException {
    String stream = exchange.getQueryText("stream");
    long behindMs = exchange.getQueryNumber("behind_ms", 0);
    PlaylistSnapshot snapshot =
        HlsRoutes.awaitVideo(live, current -> !current.keepStream(stream).parts().isEmpty());
    PlaylistSnapshot watched = snapshot.keepStream(snapshot.getLastPart().delivery().stream());
    return "/recent/" + instantReplays.addReplay(watched, behindMs);
  }
}

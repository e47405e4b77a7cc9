package org.gareplay.player;

import static org.gareplay.player.http.HttpError.requireFound;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.Map;
import java.util.UUID;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.gareplay.player.ClipCatalogue.Availability;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.Router;
import org.gareplay.protocol.record.ClipEntry;
import org.jspecify.annotations.Nullable;

/** Serves live video, clips and instant replays, each in a directory of its own. */
final class MediaRoutes {
  private static final int INSTANT_REPLAY_COUNT = 3;

  private final Playlist live;
  private final HlsOutput hls;
  private final ClipCatalogue catalogue;
  private final ClipDownloads downloads;
  private final Map<String, InstantReplay> instantReplays =
      Collections.synchronizedMap(new LruMap<>(INSTANT_REPLAY_COUNT));

  MediaRoutes(Playlist live, HlsOutput hls, ClipCatalogue catalogue, ClipDownloads downloads) {
    this.live = live;
    this.hls = hls;
    this.catalogue = catalogue;
    this.downloads = downloads;
  }

  void addRoutes(Router router) {
    new HlsRoutes(exchange -> hls.openPlaylist(), /* live= */ true).addRoutes(router, "/live");
    router.addRoute("GET /live/next", new PartRoute(exchange -> live, /* live= */ true));
    addClipRoutes(router);
    addInstantReplayRoutes(router);
  }

  private void addClipRoutes(Router router) {
    new HlsRoutes(this::openClip, /* live= */ false).addRoutes(router, "/clips/*");
    router.addRoute("GET /clips/*/next", new PartRoute(this::openClipForPage, /* live= */ false));
    router.addRoute("GET /clips/*/status", this::sendClipStatus);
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
  }

  private void addInstantReplayRoutes(Router router) {
    PlaylistSource playlists =
        exchange -> {
          InstantReplay replay = findReplay(exchange);
          boolean playable = getAvailability(replay) == Availability.PLAYABLE;
          return requireFound(playable ? replay : null, "replay").playlist();
        };
    new HlsRoutes(playlists, /* live= */ false).addRoutes(router, "/recent/*");
    router.addRoute("GET /recent/*/next", new PartRoute(playlists, /* live= */ false));
    router.addRoute(
        "GET /recent/*/status",
        exchange -> exchange.sendJson(describeStatus(getAvailability(findReplay(exchange)))));
    router.addRoute(
        "POST /api/recent",
        exchange -> {
          InstantReplay replay = copyLatest(exchange);
          exchange.sendJson(
              Exchange.createObject()
                  .put("path", storeReplay(replay))
                  .put("last_segment", replay.lastSegment().number())
                  .put("duration_ms", replay.durationMs())
                  .put("complete", replay.complete()));
        });
    router.addRoute(
        "GET /live/recent.m3u8",
        exchange -> {
          // A relative reference keeps the path prefix of a reverse proxy.
          String location = ".." + storeReplay(copyLatest(exchange)) + "/index.m3u8";
          exchange.getResponse().setHeader(HttpHeaders.LOCATION, location);
          exchange.setStatus(HttpStatus.SC_MOVED_TEMPORARILY);
        });
  }

  private Playlist openClip(Exchange exchange) throws InterruptedException {
    ClipEntry clip = downloads.lookUpClip(exchange.getPathText());
    if (exchange.getRequest().getPath().contains("/index.m3u8")) {
      downloads.closeAbandonedRange(clip.name());
    }
    return downloads.openClip(clip);
  }

  /** The page's first request has no part number. */
  private Playlist openClipForPage(Exchange exchange) throws InterruptedException {
    if (exchange.getQueryText("number") == null) {
      downloads.closeOutdatedClip(downloads.lookUpClip(exchange.getPathText()));
    }
    return openClip(exchange);
  }

  private void sendClipStatus(Exchange exchange) {
    ObjectNode status = describeStatus(catalogue.getClipAvailability(exchange.getPathText()));
    ClipEntry clip = catalogue.findClip(exchange.getPathText());
    if (clip != null) {
      int startMs = InstantReplay.findStartMs(clip, exchange.getQueryNumber("last", -1));
      status
          .put("title", clip.title())
          .put("in_ms", ClipDownloads.convertToPlaylistMs(clip, startMs))
          .put("out_ms", clip.outMs() - clip.inMs())
          .put("last_segment", clip.getSegment(clip.getSegmentCount() - 1).number());
    }
    exchange.sendJson(status);
  }

  private static ObjectNode describeStatus(Availability availability) {
    return Exchange.createObject().put("availability", FanApi.formatConstant(availability));
  }

  private Availability getAvailability(@Nullable InstantReplay replay) {
    return replay == null
        ? Availability.UNKNOWN
        : catalogue.getStreamAvailability(replay.lastSegment().streamId());
  }

  /** Copies from the request's {@code stream}, by default the latest one. */
  private InstantReplay copyLatest(Exchange exchange) throws InterruptedException {
    String stream = exchange.getQueryText("stream");
    long behindMs = exchange.getQueryNumber("behind_ms", 0);
    PlaylistSnapshot snapshot =
        HlsRoutes.awaitVideo(live, current -> !current.keepStream(stream).parts().isEmpty());
    return InstantReplay.copyLatest(
        snapshot.keepStream(snapshot.getLastPart().delivery().stream()), behindMs);
  }

  private @Nullable InstantReplay findReplay(Exchange exchange) {
    return instantReplays.get(qualifyId(exchange.getPathText()));
  }

  /** No replay outlasts a revocation or its match, whose restore has the same stream ids. */
  private String qualifyId(String id) {
    return catalogue.getVideoEpoch() + "/" + id;
  }

  /** Returns the replay's directory. */
  private String storeReplay(InstantReplay replay) {
    String id = UUID.randomUUID().toString();
    instantReplays.put(qualifyId(id), replay);
    return "/recent/" + id;
  }
}

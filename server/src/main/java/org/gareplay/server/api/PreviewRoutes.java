package org.gareplay.server.api;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import org.gareplay.media.Segment;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.ingest.Thumbnails;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.runtime.OriginReplica;

/** Serves a clip's thumbnail, and its video for the operator who approves it. */
final class PreviewRoutes {
  private static final long CACHE_BYTES = 32 << 20;

  private final OriginReplica replica;
  private final FeedRoutes feeds;
  private final Semaphore ffmpegPermits = new Semaphore(4, true);
  private final AsyncCache<SegmentId, byte[]> thumbnails =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .weigher((SegmentId segment, byte[] jpeg) -> jpeg.length)
          .buildAsync();

  PreviewRoutes(OriginReplica replica, FeedRoutes feeds) {
    this.replica = replica;
    this.feeds = feeds;
  }

  void addRoutes(ApiRouter router) {
    router.addFanRoute("GET clips/{name}/thumbnail", feeds.routeToHost(this::sendThumbnail));
    router.addOperatorRoute("GET clips/{name}/preview", feeds.routeToHost(this::sendPreview));
  }

  private void sendThumbnail(Context context) throws Exception {
    Clip clip = ClipRoutes.getVisibleClip(replica, context, context.pathParam("name"));
    if (clip.kind() == Clip.Kind.FAN_FEED) {
      ApiRouter.requireOperator(context, "the thumbnail of a live feed");
      context
          .result(renderThumbnail(feeds.getLatestSegment(clip.name())))
          .header("Cache-Control", "no-store");
    } else {
      context
          .result(loadThumbnail(clip.firstSegment()))
          .header("Cache-Control", "private, max-age=3600");
    }
    context.contentType("image/jpeg");
  }

  /** Concurrent requests for one thumbnail share one ffmpeg run. A failure is not cached. */
  private byte[] loadThumbnail(SegmentId segment) throws Exception {
    CompletableFuture<byte[]> created = new CompletableFuture<>();
    CompletableFuture<byte[]> existing = thumbnails.asMap().putIfAbsent(segment, created);
    try {
      byte[] jpeg =
          existing != null
              ? existing.get()
              : renderThumbnail(StreamRoutes.readSource(replica, segment));
      created.complete(jpeg);
      return jpeg;
    } catch (Exception e) {
      created.completeExceptionally(e);
      throw e instanceof ExecutionException && e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  private byte[] renderThumbnail(byte[] segment) throws IOException, InterruptedException {
    ffmpegPermits.acquire();
    try {
      return Thumbnails.createJpeg(segment);
    } finally {
      ffmpegPermits.release();
    }
  }

  private void sendPreview(Context context) throws InterruptedException {
    Clip clip = ClipRoutes.getVisibleClip(replica, context, context.pathParam("name"));
    ByteArrayOutputStream video = new ByteArrayOutputStream();
    if (clip.kind() == Clip.Kind.FAN_FEED) {
      video.writeBytes(feeds.getLatestSegment(clip.name()));
    }
    for (SegmentId segment : clip.listSegments()) {
      byte[] source = StreamRoutes.readSource(replica, segment);
      video.writeBytes(video.size() == 0 ? source : Segment.parse(source).getMediaBytes());
    }
    context
        .header("Cache-Control", "no-store")
        .contentType("video/mp4")
        .result(video.toByteArray());
  }
}

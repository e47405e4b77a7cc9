package org.gareplay.server.originserver;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.media.Mp4Writer;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.ClipRoutes;
import org.gareplay.server.api.Requests;
import org.gareplay.server.api.SegmentReader;
import org.gareplay.server.api.StreamRoutes;
import org.gareplay.server.fancamera.FeedPreview;
import org.gareplay.server.fancamera.FeedRoutes;
import org.gareplay.server.ingest.Thumbnails;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.state.ClipCutter;
import org.gareplay.server.runtime.OriginReplica;

/** Serves a clip's thumbnail, and video for the operator who cuts or approves it. */
final class PreviewRoutes {
  private static final long CACHE_BYTES = 32 << 20;

  private record Frame(SegmentId firstSegment, int offsetMs) {}

  private final OriginReplica replica;
  private final FeedRoutes feeds;
  private final SegmentReader downloads;

  /** Separate from {@link #downloads}, which slow clients can occupy. Also limits ffmpeg runs. */
  private final SegmentReader thumbnailSources;

  private final Path temporaryDirectory;
  private final AsyncCache<Frame, byte[]> thumbnails =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .weigher((Frame frame, byte[] jpeg) -> jpeg.length)
          .buildAsync();

  PreviewRoutes(
      OriginReplica replica, FeedRoutes feeds, SegmentReader downloads, Path temporaryDirectory) {
    this.replica = replica;
    this.feeds = feeds;
    this.downloads = downloads;
    this.temporaryDirectory = temporaryDirectory;
    thumbnailSources = new SegmentReader(replica);
  }

  void addRoutes(ApiRouter router) {
    router.addFanRoute("GET clips/{name}/thumbnail", feeds.routeToHost(this::sendThumbnail));
    router.addOperatorRoute("GET clips/{name}/preview", feeds.routeToHost(this::sendPreview));
    router.allowReplicaToken("GET clips/{name}/thumbnail");
    router.allowReplicaToken("GET clips/{name}/preview");
    router.addOperatorRoute("GET streams/{name}/preview", this::sendIntervalPreview);
  }

  private void sendThumbnail(Context context) throws Exception {
    Clip clip = ClipRoutes.getVisibleClip(replica, context, context.pathParam("name"));
    if (clip.kind() == Clip.Kind.FAN_FEED) {
      ApiRouter.requireOperator(context, "the thumbnail of a live feed");
      context
          .result(
              Thumbnails.createJpeg(
                  feeds.getRecentVideo(clip).getLatestSegment(), temporaryDirectory))
          .header("Cache-Control", "no-store");
    } else if (clip.state() == Clip.State.WITHDRAWN
        && !(ApiRouter.isOperator(context)
            && replica.queryMatch(match -> match.isSaved(clip.firstSegment())))) {
      throw new NotFoundResponse("clip \"" + clip.name() + "\" was withdrawn");
    } else {
      context
          .result(loadThumbnail(clip.content()))
          .header("Cache-Control", "private, max-age=3600");
    }
    context.contentType("image/jpeg");
  }

  /** Concurrent requests for one thumbnail share one ffmpeg run. A failure is not cached. */
  private byte[] loadThumbnail(Clip.Content content) throws Exception {
    Frame frame = new Frame(content.listSegments().get(0), content.inMs());
    CompletableFuture<byte[]> created = new CompletableFuture<>();
    CompletableFuture<byte[]> existing = thumbnails.asMap().putIfAbsent(frame, created);
    try {
      byte[] jpeg = existing != null ? existing.get() : renderThumbnail(content);
      created.complete(jpeg);
      return jpeg;
    } catch (Exception e) {
      created.completeExceptionally(e);
      throw e instanceof ExecutionException && e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  /** Shows the in point, because the operator may have cut off what precedes it on purpose. */
  private byte[] renderThumbnail(Clip.Content content) throws IOException, InterruptedException {
    List<SegmentId> segments =
        content.listSegments().stream()
            .limit(content.inMs() / content.format().segmentMs() + 1)
            .toList();
    ByteArrayOutputStream video = new ByteArrayOutputStream();
    ByteArrayOutputStream jpeg = new ByteArrayOutputStream();
    Mp4Writer writer = new Mp4Writer(video);
    AtomicInteger remainingCount = new AtomicInteger(segments.size());
    thumbnailSources.readSegments(
        segments,
        source -> {
          writer.writeSegment(source);
          if (remainingCount.decrementAndGet() == 0) {
            jpeg.writeBytes(
                Thumbnails.createJpeg(video.toByteArray(), content.inMs(), temporaryDirectory));
          }
        });
    return jpeg.toByteArray();
  }

  private void sendPreview(Context context) throws IOException, InterruptedException {
    Clip clip = ClipRoutes.getVisibleClip(replica, context, context.pathParam("name"));
    if (clip.kind() != Clip.Kind.FAN_FEED) {
      sendContent(
          context, clip.content(), "true".equals(Requests.readQueryText(context, "trim_end")));
      return;
    }
    FeedPreview.RecentVideo video = feeds.getRecentVideo(clip);
    Mp4Writer writer =
        startVideo(
            context.header(FeedRoutes.AGE_HEADER, Long.toString(video.getAgeMs())),
            Integer.MAX_VALUE);
    for (byte[] segment : video.segments()) {
      writer.writeSegment(segment);
    }
  }

  private void sendIntervalPreview(Context context) throws IOException, InterruptedException {
    String name = context.pathParam("name");
    int inMs = readPosition(context, "in_ms");
    int outMs = readPosition(context, "out_ms");
    sendContent(
        context,
        replica.queryMatch(
            match -> new ClipCutter(match, match.getSavedStream(name)).selectInterval(inMs, outMs)),
        /* trimEnd= */ false);
  }

  private static int readPosition(Context context, String name) {
    return Requests.parseInteger(
        name, Objects.toString(Requests.readQueryText(context, name), ""), 0, Integer.MAX_VALUE);
  }

  private void sendContent(Context context, Clip.Content content, boolean trimEnd)
      throws IOException, InterruptedException {
    int rendition = StreamRoutes.readRendition(context);
    context.header("X-In-Ms", Integer.toString(content.inMs()));
    context.header("X-Out-Ms", Integer.toString(content.outMs()));
    downloads.readSegments(
        content.listSegments().stream().map(segment -> segment.withRendition(rendition)).toList(),
        startVideo(context, trimEnd ? content.outMs() : Integer.MAX_VALUE)::writeSegment);
  }

  private static Mp4Writer startVideo(Context context, int maxDurationMs) throws IOException {
    context.header("Cache-Control", "no-store").contentType("video/mp4");
    return new Mp4Writer(context.res().getOutputStream(), maxDurationMs);
  }
}

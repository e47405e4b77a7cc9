package org.gareplay.server.api;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.RequestTimeoutResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.javalin.http.TooManyRequestsResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.ingest.EncoderFailedException;
import org.gareplay.server.ingest.SandboxPolicy;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.message.Names;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;

/** Receives a video file, normalises it and stores it as a clip. A fan's clip awaits approval. */
public final class UploadRoutes {
  private static final int MAX_CONCURRENT_FAN_UPLOAD_COUNT = 16;
  private static final int MAX_PENDING_COUNT = 200;
  private static final Duration RECEIVE_TIMEOUT = Duration.ofMinutes(15);

  /** About twice what one upload takes while it is transcoded or committed. */
  private static final long HEAP_BYTES_PER_TRANSCODER = 112 << 20;

  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final OriginReplica replica;
  private final Path temporaryDirectory;
  private final RateLimiter limiter = new RateLimiter("uploads", 3, Duration.ofMinutes(2));

  /** A failed upload does not count in {@link #limiter}, but still costs a transfer and ffmpeg. */
  private final RateLimiter attemptLimiter =
      new RateLimiter("upload attempts", 8, Duration.ofMinutes(1));

  private final Set<Integer> uploadingPhoneIds = new HashSet<>();

  /**
   * Separate queues keep the operator's replay from waiting behind fans' files, heap permitting.
   */
  private final Semaphore fanTranscoder = new Semaphore(1, true);

  private final Semaphore operatorTranscoder =
      heapBytes < 2 * HEAP_BYTES_PER_TRANSCODER ? fanTranscoder : new Semaphore(1, true);

  public UploadRoutes(OriginReplica replica, Path temporaryDirectory) {
    this.replica = replica;
    this.temporaryDirectory = temporaryDirectory;
  }

  public void addRoutes(ApiRouter router) {
    router.addTransferRoute("POST uploads", this::handleUpload);
  }

  private void handleUpload(Context context) throws IOException, InterruptedException {
    boolean operator = ApiRouter.isOperator(context);
    int phoneId = ApiRouter.getPhoneId(context);
    String title = Requests.readTitle(context, operator ? "Replay" : "Fan video");
    String name = chooseName(context);
    Requests.checkBodySize(context.req().getContentLengthLong(), UploadNormaliser.MAX_UPLOAD_BYTES);
    checkHeapSize();
    if (!operator) {
      SandboxPolicy.checkFanVideo();
      checkPendingCount(context);
      admitFan(context);
    }
    try {
      receiveUpload(context, name, title);
      ClipRoutes.sendClip(replica, context.status(HttpStatus.CREATED), name);
    } catch (IOException | RuntimeException e) {
      limiter.refundToken(context);
      throw e;
    } finally {
      releaseFan(phoneId);
    }
  }

  private static String chooseName(Context context) {
    String requestedName = Requests.readQueryText(context, "name");
    if (requestedName != null) {
      ApiRouter.requireOperator(context, "choosing a name");
    }
    return requestedName == null
        ? ClipRoutes.createUniqueName("upload-")
        : Names.checkClipName(requestedName);
  }

  /** Runs after the file is received, because many clients cannot read an earlier answer. */
  private void checkNameIsFree(String name) {
    if (replica.queryMatch(match -> match.getCatalogue().findClip(name) != null)) {
      throw new CommandException(
          CommandResult.Status.CONFLICT, "clip \"" + name + "\" already exists");
    }
  }

  private void checkPendingCount(Context context) {
    if (replica.queryMatch(match -> match.getCatalogue().getPendingCount()) >= MAX_PENDING_COUNT) {
      context.header("Retry-After", "60");
      throw new TooManyRequestsResponse(
          MAX_PENDING_COUNT + " submissions are waiting for approval; try again later");
    }
  }

  private synchronized void admitFan(Context context) {
    int phoneId = ApiRouter.getPhoneId(context);
    if (uploadingPhoneIds.contains(phoneId)) {
      context.header("Retry-After", "10");
      throw new TooManyRequestsResponse("at most 1 upload per ticket may run at a time");
    }
    if (uploadingPhoneIds.size() >= MAX_CONCURRENT_FAN_UPLOAD_COUNT) {
      context.header("Retry-After", "10");
      throw new ServiceUnavailableResponse(
          "at most " + MAX_CONCURRENT_FAN_UPLOAD_COUNT + " fans' uploads may run at a time");
    }
    attemptLimiter.acquireToken(context);
    limiter.acquireToken(context);
    uploadingPhoneIds.add(phoneId);
  }

  private synchronized void releaseFan(int phoneId) {
    uploadingPhoneIds.remove(phoneId);
  }

  private void checkHeapSize() {
    if (heapBytes < HEAP_BYTES_PER_TRANSCODER) {
      throw new HttpResponseException(
          HttpStatus.INSUFFICIENT_STORAGE.getCode(),
          "uploads need a heap of %d MiB, and this replica has %d MiB"
              .formatted(HEAP_BYTES_PER_TRANSCODER >> 20, heapBytes >> 20));
    }
  }

  private void receiveUpload(Context context, String name, String title)
      throws IOException, InterruptedException {
    Semaphore transcoder = ApiRouter.isOperator(context) ? operatorTranscoder : fanTranscoder;
    Path directory = Files.createTempDirectory(temporaryDirectory, "upload");
    try {
      Path file = Files.createFile(directory.resolve("source"));
      saveBody(context, file);
      checkNameIsFree(name);
      transcoder.acquire();
      try {
        List<CaptureChunk> segments = new SegmentFiles(directory);
        UploadNormaliser.normaliseUpload(file, segments);
        storeClip(context, name, title, segments);
      } catch (EncoderFailedException e) {
        throw new ServiceUnavailableResponse("the encoder failed; repeat the upload");
      } finally {
        transcoder.release();
      }
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private void storeClip(Context context, String name, String title, List<CaptureChunk> segments) {
    Clip.State state = ApiRouter.isOperator(context) ? Clip.State.PUBLISHED : Clip.State.PENDING;
    OriginOptions.Hooks hooks = replica.getOptions().hooks();
    long createdAtMs = (hooks.clockUs().getAsLong() + hooks.wallClockOffsetUs().getAsLong()) / 1000;
    Iterator<Command> commands =
        new Upload(
                name,
                title,
                ApiRouter.getPhoneId(context),
                state,
                VideoFormat.DEFAULT.stream(),
                segments)
            .createCommands(replica.drawStreamId(), createdAtMs);
    while (commands.hasNext()) {
      ApiRouter.recheckCaller(context);
      replica.executeCommand(commands.next());
    }
  }

  private static void saveBody(Context context, Path file) throws IOException {
    long startNs = System.nanoTime();
    FileStore fileStore = Files.getFileStore(file);
    InputStream body = context.bodyInputStream();
    byte[] buffer = new byte[1 << 16];
    long sizeBytes = 0;
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int length = body.read(buffer); length >= 0; length = body.read(buffer)) {
        sizeBytes += length;
        Requests.checkBodySize(sizeBytes, UploadNormaliser.MAX_UPLOAD_BYTES);
        if (System.nanoTime() - startNs > RECEIVE_TIMEOUT.toNanos()) {
          throw new RequestTimeoutResponse(
              "the upload took longer than " + RECEIVE_TIMEOUT.toMinutes() + " minutes");
        }
        SegmentFiles.checkFreeSpace(fileStore, "an upload", SegmentFiles.MIN_FREE_BYTES);
        output.write(buffer, 0, length);
      }
    } catch (IOException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new RequestTimeoutResponse("the upload's connection was idle for too long");
      }
      throw e;
    }
  }
}

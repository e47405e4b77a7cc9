package org.gareplay.server.upload;

import io.javalin.http.Context;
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
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.ClipRoutes;
import org.gareplay.server.api.Requests;
import org.gareplay.server.api.SegmentFiles;
import org.gareplay.server.ingest.EncoderFailedException;
import org.gareplay.server.ingest.InvalidVideoException;
import org.gareplay.server.ingest.ProcessFailedException;
import org.gareplay.server.ingest.ProcessPriority;
import org.gareplay.server.ingest.SandboxPolicy;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.message.Names;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.NodeRunner;

/**
 * Receives a whole video file in one request. An operator's is transcoded and published at once. A
 * fan's is stored like one of {@link TransferRoutes}, and is answered after its check.
 */
public final class UploadRoutes implements AutoCloseable {
  /** Each holds a thread, and the pieces of live feeds need the rest of the transfers' pool. */
  private static final int MAX_CONCURRENT_FAN_UPLOAD_COUNT = 28;

  private static final Duration RECEIVE_TIMEOUT = Duration.ofMinutes(15);

  private final OriginReplica replica;
  private final UploadAdmission admission;
  private final PieceReceiver receiver = new PieceReceiver(Runtime.getRuntime().maxMemory());
  private final PieceCommitter committer;
  private final UploadScheduler scheduler;
  private final CheckWaiters waiters;
  private final Set<Integer> uploadingPhoneIds = new HashSet<>();
  private final Semaphore operatorTranscoder = new Semaphore(1, true);

  public UploadRoutes(OriginReplica replica) throws IOException {
    this.replica = replica;
    admission = new UploadAdmission(replica);
    committer = new PieceCommitter(replica);
    // An operator's replay does not wait behind fans' files, heap permitting.
    boolean shared =
        Runtime.getRuntime().maxMemory() < 2 * UploadAdmission.HEAP_BYTES_PER_TRANSCODER;
    scheduler = new UploadScheduler(replica, shared ? operatorTranscoder : new Semaphore(1));
    waiters = new CheckWaiters(replica);
  }

  public void addRoutes(ApiRouter router) {
    router.addTransferRoute("POST uploads", this::handleUpload);
    new TransferRoutes(replica, admission, receiver, committer).addRoutes(router);
  }

  private void handleUpload(Context context) throws IOException, InterruptedException {
    boolean operator = ApiRouter.isOperator(context);
    String title = Requests.readTitle(context, operator ? "Replay" : TransferRoutes.DEFAULT_TITLE);
    String name = chooseName(context);
    Requests.checkBodySize(context.req().getContentLengthLong(), UploadNormaliser.MAX_UPLOAD_BYTES);
    if (operator) {
      UploadAdmission.checkHeapSize();
      if (!ApiRouter.isAdmin(context)) {
        SandboxPolicy.checkFanVideo();
      }
      receiveFile(context, file -> publishFile(context, name, title, file));
      ClipRoutes.sendClip(replica, context.status(HttpStatus.CREATED), name);
      return;
    }
    admitFan(context);
    try {
      admission.admitUpload(context, Math.max(0, context.req().getContentLengthLong()));
      receiveFile(context, file -> storeFile(context, name, title, file));
    } finally {
      releaseFan(ApiRouter.getPhoneId(context));
    }
    context.future(
        () ->
            waiters
                .awaitClip(name)
                .thenRun(
                    () -> ClipRoutes.sendClip(replica, context.status(HttpStatus.CREATED), name)));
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

  private synchronized void admitFan(Context context) {
    int phoneId = ApiRouter.getPhoneId(context);
    if (uploadingPhoneIds.contains(phoneId)) {
      context.header("Retry-After", "10");
      throw new TooManyRequestsResponse("at most 1 upload per ticket may run at a time");
    }
    if (uploadingPhoneIds.size() >= MAX_CONCURRENT_FAN_UPLOAD_COUNT) {
      context.header("Retry-After", "10");
      throw new ServiceUnavailableResponse(
          "at most " + MAX_CONCURRENT_FAN_UPLOAD_COUNT + " whole files may arrive at a time");
    }
    uploadingPhoneIds.add(phoneId);
  }

  private synchronized void releaseFan(int phoneId) {
    uploadingPhoneIds.remove(phoneId);
  }

  private interface FileHandler {
    void handleFile(Path file) throws IOException, InterruptedException;
  }

  private void receiveFile(Context context, FileHandler handler)
      throws IOException, InterruptedException {
    Path directory =
        Files.createTempDirectory(replica.getOptions().getTemporaryDirectory(), "upload");
    try {
      Path file = Files.createFile(directory.resolve("source"));
      saveBody(context, file);
      handler.handleFile(file);
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private void storeFile(Context context, String name, String title, Path file) throws IOException {
    int sizeBytes = (int) Files.size(file);
    if (sizeBytes == 0) {
      throw new InvalidVideoException("the upload is empty");
    }
    ApiRouter.recheckCaller(context);
    replica.executeCommand(
        new Command.ChangeRecording(
            new UploadChange.Start(name, ApiRouter.getPhoneId(context), title, sizeBytes)));
    try (InputStream input = Files.newInputStream(file)) {
      for (int offset = 0; offset < sizeBytes; offset += AddPiece.MAX_BYTES) {
        ApiRouter.recheckCaller(context);
        NodeRunner.awaitResult(
            committer.commitPiece(name, offset, input.readNBytes(AddPiece.MAX_BYTES)));
      }
    }
  }

  /** The name is checked after the transfer, because many clients cannot read an earlier answer. */
  private void publishFile(Context context, String name, String title, Path file)
      throws IOException, InterruptedException {
    if (replica.queryMatch(match -> match.getCatalogue().findClip(name) != null)) {
      throw new CommandException(
          CommandResult.Status.CONFLICT, "clip \"" + name + "\" already exists");
    }
    operatorTranscoder.acquire();
    try {
      ProcessPriority.LOW.applyToCurrentThread();
      List<CaptureChunk> segments = UploadJob.normaliseFile(file, VideoFormat.DEFAULT);
      Iterator<Command> commands =
          new Upload(
                  name,
                  title,
                  Clip.OPERATOR,
                  Clip.State.PUBLISHED,
                  VideoFormat.DEFAULT.stream(),
                  segments)
              .createCommands(replica.drawStreamId(), UploadJob.getWallClockMs(replica));
      while (commands.hasNext()) {
        ApiRouter.recheckCaller(context);
        replica.executeCommand(commands.next());
      }
    } catch (EncoderFailedException | ProcessFailedException e) {
      throw new ServiceUnavailableResponse("the transcoder failed; repeat the upload");
    } finally {
      ProcessPriority.NORMAL.applyToCurrentThread();
      operatorTranscoder.release();
    }
  }

  /** Waits for the pieces in flight, which hold no permit of the router, until the deadline. */
  public void drainPieces(long deadlineNs) {
    try {
      receiver.awaitIdle(deadlineNs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    waiters.close();
    committer.close();
    scheduler.close();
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
        SegmentFiles.checkFreeSpace(fileStore, "an upload", FanUpload.MIN_FREE_BYTES);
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

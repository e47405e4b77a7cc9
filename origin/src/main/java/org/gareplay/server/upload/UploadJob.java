package org.gareplay.server.upload;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.api.RecordingReader;
import org.gareplay.server.api.SegmentFiles;
import org.gareplay.server.ingest.InvalidVideoException;
import org.gareplay.server.ingest.ProcessPriority;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.service.UploadDispatcher;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transcodes one claimed upload: into its preview, or after its approval into all renditions. Both
 * use the same decoder and checks, so the preview proves that nothing of the file is missing.
 */
final class UploadJob implements UploadDispatcher.Job {
  private static final Logger logger = LoggerFactory.getLogger(UploadJob.class);
  private static final VideoFormat PREVIEW_FORMAT =
      new VideoFormat(
          480,
          270,
          new StreamFormat(2000, 2000, List.of(800)),
          /* maxFramesPerSecond= */ 30,
          /* draft= */ true);

  private final OriginReplica replica;
  private final int streamId;
  private final Executor workers;
  private final Runnable reservationReleaser;
  private boolean started;
  private boolean closed;
  private @Nullable Thread worker;

  /** Calls {@code reservationReleaser} once the job's processes and files are gone. */
  UploadJob(OriginReplica replica, int streamId, Executor workers, Runnable reservationReleaser) {
    this.replica = replica;
    this.streamId = streamId;
    this.workers = workers;
    this.reservationReleaser = reservationReleaser;
  }

  @Override
  public int getStreamId() {
    return streamId;
  }

  @Override
  public synchronized CompletableFuture<String> startJob(FanUpload claimed) {
    started = true;
    return CompletableFuture.supplyAsync(() -> runJob(claimed), workers)
        .exceptionally(Throwable::toString);
  }

  /** The interruption also ends the job's ffmpeg processes. */
  @Override
  public synchronized void closeJob() {
    closed = true;
    if (!started) {
      reservationReleaser.run();
    } else if (worker != null) {
      worker.interrupt();
    }
  }

  /** Returns false if the job is closed. */
  private synchronized boolean setWorker(@Nullable Thread thread) {
    worker = thread;
    return !closed;
  }

  private String runJob(FanUpload upload) {
    try {
      if (setWorker(Thread.currentThread())) {
        transcodeUpload(upload);
      }
      return "the job ended without a result";
    } catch (IOException | InterruptedException | RuntimeException e) {
      String reason = Objects.requireNonNullElse(e.getMessage(), e.toString());
      if (setWorker(null)) {
        logger
            .atWarn()
            .addKeyValue("upload", upload.getName())
            .addKeyValue("reason", e.toString())
            .log("cannot transcode an upload now");
      }
      return reason;
    } finally {
      setWorker(null);
      reservationReleaser.run();
    }
  }

  private void transcodeUpload(FanUpload upload) throws IOException, InterruptedException {
    boolean approved = upload.stage() == FanUpload.Stage.TRANSCODING;
    (approved ? ProcessPriority.LOW : ProcessPriority.LOWEST).applyToCurrentThread();
    VideoFormat format = approved ? VideoFormat.DEFAULT : PREVIEW_FORMAT;
    Path directory =
        Files.createTempDirectory(replica.getOptions().getTemporaryDirectory(), "upload");
    try {
      List<CaptureChunk> segments =
          normaliseTwiceIfInvalid(upload, directory.resolve("source"), format);
      UploadChange.Start start = upload.start();
      Clip.State state = approved ? Clip.State.PUBLISHED : Clip.State.PENDING;
      new Upload(upload.getName(), start.title(), start.phoneId(), state, format.stream(), segments)
          .createClaimedCommands(streamId, getWallClockMs(replica))
          .forEachRemaining(replica::executeCommand);
    } catch (InvalidVideoException e) {
      // An approved file has been decoded before, and its preview may be all that is left of it.
      if (approved) {
        throw e;
      }
      replica.executeCommand(
          new Command.ChangeRecording(
              new UploadChange.Refuse(upload.getName(), streamId, String.valueOf(e.getMessage()))));
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  /**
   * A read error looks like an invalid file to ffmpeg, and a refusal deletes the only copy. So the
   * proof is a second failure with a new copy that is readable afterwards.
   */
  private List<CaptureChunk> normaliseTwiceIfInvalid(
      FanUpload upload, Path file, VideoFormat format) throws IOException, InterruptedException {
    for (int runCount = 1; ; runCount++) {
      copyUpload(upload, file);
      try {
        return normaliseFile(file, format);
      } catch (InvalidVideoException e) {
        try (InputStream input = Files.newInputStream(file)) {
          input.transferTo(OutputStream.nullOutputStream());
        }
        if (runCount == 2) {
          throw e;
        }
      }
    }
  }

  private void copyUpload(FanUpload upload, Path file) throws IOException, InterruptedException {
    StoredRecording recording =
        replica.queryMatch(
            match ->
                match.getRecordings().getRecording(upload.getName(), UploadChange.RECORDING_ID));
    if (!RecordingReader.writeFile(replica, recording, file, FanUpload.MIN_FREE_BYTES)) {
      throw new InvalidVideoException("every stored copy of the upload is damaged; send it again");
    }
  }

  /** Stores the segments beside {@code file}. */
  static List<CaptureChunk> normaliseFile(Path file, VideoFormat format) throws IOException {
    List<CaptureChunk> segments = new SegmentFiles(file.resolveSibling(""));
    UploadNormaliser.normaliseUpload(file, format, segments);
    return segments;
  }

  static long getWallClockMs(OriginReplica replica) {
    OriginOptions.Hooks hooks = replica.getOptions().hooks();
    return (hooks.clockUs().getAsLong() + hooks.wallClockOffsetUs().getAsLong()) / 1000;
  }
}

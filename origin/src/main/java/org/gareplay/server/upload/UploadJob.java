package org.gareplay.server.upload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.api.RecordingReader;
import org.gareplay.server.api.SegmentFiles;
import org.gareplay.server.ingest.InvalidVideoException;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transcodes one claimed upload: into its preview, or after its approval into all renditions. Both
 * use the same decoder and checks, so the preview proves that nothing of the file is missing.
 */
final class UploadJob {
  private static final Logger logger = LoggerFactory.getLogger(UploadJob.class);
  private static final VideoFormat PREVIEW_FORMAT =
      new VideoFormat(
          480,
          270,
          new StreamFormat(2000, 2000, List.of(800)),
          /* maxFramesPerSecond= */ 30,
          /* draft= */ true);

  /** A file that ends each transcoder must leave the queue. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** A string of the log has at most 255 bytes. */
  private static final int MAX_REASON_LENGTH = 255;

  private final OriginReplica replica;
  private final FanUpload upload;
  private final int streamId;
  private final boolean approved;

  /** {@code upload} is the state before the claim of {@code streamId}. */
  UploadJob(OriginReplica replica, FanUpload upload, int streamId) {
    this.replica = replica;
    this.upload = upload;
    this.streamId = streamId;
    approved = upload.stage() == FanUpload.Stage.TRANSCODING;
  }

  /** Throws if another attempt may succeed, or the upload was deleted or claimed meanwhile. */
  void runJob() throws IOException, InterruptedException {
    Path directory =
        Files.createTempDirectory(replica.getOptions().getTemporaryDirectory(), "upload");
    try {
      Path file = directory.resolve("source");
      StoredRecording recording =
          replica.queryMatch(
              match ->
                  match.getRecordings().getRecording(upload.getName(), UploadChange.RECORDING_ID));
      if (RecordingReader.writeFile(replica, recording, file)) {
        transcodeFile(file);
      } else {
        giveUp("every stored copy of the upload is damaged; send it again");
      }
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private void transcodeFile(Path file) throws IOException {
    VideoFormat format = approved ? VideoFormat.DEFAULT : PREVIEW_FORMAT;
    List<CaptureChunk> segments;
    try {
      segments = normaliseTwiceIfInvalid(file, format);
    } catch (IOException | RuntimeException e) {
      // An approved file has been decoded before, so it is not the cause.
      boolean invalid = e instanceof InvalidVideoException && !approved;
      boolean lastAttempt = upload.attemptCount() + 1 >= MAX_ATTEMPT_COUNT;
      if (e instanceof CommandException
          || Thread.currentThread().isInterrupted()
          || !(invalid || lastAttempt)) {
        throw e;
      }
      giveUp(invalid ? String.valueOf(e.getMessage()) : "the origin could not process the upload");
      return;
    }
    UploadChange.Start start = upload.start();
    Clip.State state = approved ? Clip.State.PUBLISHED : Clip.State.PENDING;
    Iterator<Command> commands =
        new Upload(
                upload.getName(), start.title(), start.phoneId(), state, format.stream(), segments)
            .createCommands(streamId, getWallClockMs(replica));
    while (commands.hasNext() && isClaimed()) {
      replica.executeCommand(commands.next());
    }
  }

  /** A killed decoder looks like an invalid file, whose refusal deletes the only copy. */
  private static List<CaptureChunk> normaliseTwiceIfInvalid(Path file, VideoFormat format)
      throws IOException {
    try {
      return normaliseFile(file, format);
    } catch (InvalidVideoException firstFailure) {
      return normaliseFile(file, format);
    }
  }

  /** Stores the segments beside {@code file}. */
  static List<CaptureChunk> normaliseFile(Path file, VideoFormat format) throws IOException {
    List<CaptureChunk> segments = new SegmentFiles(file.resolveSibling(""));
    UploadNormaliser.normaliseUpload(file, format, segments);
    return segments;
  }

  private boolean isClaimed() {
    return replica.queryMatch(
        match -> {
          FanUpload current = match.getUploads().findUpload(upload.getName());
          return current != null && current.claim().streamId() == streamId;
        });
  }

  /** An approved upload still has its preview, which is complete. */
  private void giveUp(String reason) {
    String name = upload.getName();
    if (approved) {
      logger
          .atError()
          .addKeyValue("upload", name)
          .addKeyValue("reason", reason)
          .log("publishing an upload in the quality of its preview");
      Clip clip = replica.queryMatch(match -> match.getCatalogue().getClip(name));
      replica.executeCommand(new Command.AddClip(clip.withState(Clip.State.PUBLISHED)));
    } else {
      String text = reason.replaceAll("[^ -~]", "?");
      text = text.substring(0, Math.min(text.length(), MAX_REASON_LENGTH));
      replica.executeCommand(
          new Command.ChangeRecording(new UploadChange.Refuse(name, streamId, text)));
    }
  }

  static long getWallClockMs(OriginReplica replica) {
    OriginOptions.Hooks hooks = replica.getOptions().hooks();
    return (hooks.clockUs().getAsLong() + hooks.wallClockOffsetUs().getAsLong()) / 1000;
  }
}

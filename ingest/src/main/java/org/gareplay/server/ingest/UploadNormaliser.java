package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.media.CaptureChunk;

/**
 * Turns an untrusted upload into a clip: upright, at a constant frame rate, in standard dynamic
 * range, with exactly one audio track and without metadata.
 */
public final class UploadNormaliser {
  public static final int MAX_UPLOAD_BYTES = 256 << 20;
  public static final int MAX_DURATION_SECONDS = 64;

  /** Admits 4096x2304. */
  static final int MAX_PIXEL_COUNT = 10_000_000;

  /** A change of frame rate can add a frame, which is cut off and no reason to refuse a file. */
  private static final double ROUNDING_SECONDS = 0.1;

  private static final String INPUT_NAME = "the upload (MP4, MOV, WebM, MKV, TS or AVI)";

  private UploadNormaliser() {}

  public static void normaliseUpload(Path file, List<CaptureChunk> output) throws IOException {
    normaliseUpload(file, VideoFormat.DEFAULT, output);
  }

  /**
   * Adds the clip's segments, within the size of {@code limits}, to {@code output}.
   *
   * @throws ProcessFailedException if ffmpeg was killed, or the host has failed it
   * @throws InvalidVideoException if the file is not a supported video or exceeds a limit
   */
  public static void normaliseUpload(Path file, VideoFormat limits, List<CaptureChunk> output)
      throws IOException {
    if (Files.size(file) > MAX_UPLOAD_BYTES) {
      throw new InvalidVideoException(
          "the upload has " + Files.size(file) + " bytes; the limit is " + MAX_UPLOAD_BYTES);
    }
    if (ContainerLayout.readLayout(file, /* trusted= */ false).isTruncated()) {
      throw new InvalidVideoException(
          "the upload is truncated after " + Files.size(file) + " bytes; send the complete file");
    }
    // The probe's limit is higher, so that the error for an 8K recording can name its resolution.
    VideoProbe probe = VideoProbe.probeInput(createInput(file, 4 * MAX_PIXEL_COUNT));
    if ((long) probe.width() * probe.height() > MAX_PIXEL_COUNT) {
      throw new InvalidVideoException(
          "the video's resolution is "
              + probe.width()
              + "x"
              + probe.height()
              + "; the limit is "
              + MAX_PIXEL_COUNT
              + " pixels (4K)");
    }
    checkDuration(probe.minDurationSeconds());
    // Headers can omit or understate the duration, so one surplus segment is transcoded.
    int segmentCount = MAX_DURATION_SECONDS * 1000 / limits.stream().segmentMs();
    AtomicInteger durationMs = new AtomicInteger();
    Transcoder.transcodeInput(
        createInput(file, MAX_PIXEL_COUNT),
        probe,
        limits,
        segmentCount + 1,
        chunks -> {
          CaptureChunk segment = Recording.mergeChunks(chunks);
          checkDuration(durationMs.addAndGet(segment.getDurationMs()) / 1000.0);
          if (output.size() < segmentCount) {
            output.add(segment);
          }
        });
  }

  /**
   * Returns input options that admit only containers that hold their own data. Playlist demuxers
   * such as {@code hls} and {@code concat} would open other files, and {@code mov} ignores external
   * references by default.
   */
  static List<String> restrictInput(int maxPixelCount) {
    return FfmpegProcess.formatArguments(
        "-protocol_whitelist file,pipe -format_whitelist mov,matroska,mpegts,avi -threads 4"
            + " -max_pixels %d",
        // The decoder compares this limit with the aligned size.
        maxPixelCount + maxPixelCount / 8);
  }

  private static Input createInput(Path file, int maxPixelCount) {
    return Input.ofFile(INPUT_NAME, false, restrictInput(maxPixelCount), file);
  }

  private static void checkDuration(double durationSeconds) throws InvalidVideoException {
    if (durationSeconds > MAX_DURATION_SECONDS + ROUNDING_SECONDS) {
      throw new InvalidVideoException(
          "the video is longer than the limit of " + MAX_DURATION_SECONDS + " s");
    }
  }
}

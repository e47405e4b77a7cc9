package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gareplay.protocol.record.ClipEntry;

/**
 * Turns an untrusted upload into a clip: upright, at a constant frame rate, in standard dynamic
 * range, with exactly one audio track and without metadata.
 */
public final class UploadNormaliser {
  public static final int MAX_UPLOAD_BYTES = 256 << 20;
  public static final int MAX_DURATION_SECONDS =
      ClipEntry.MAX_SEGMENT_COUNT * VideoFormat.SEGMENT_SECONDS;

  /** 4096x2304 with room for the decoder's row alignment. */
  static final int MAX_PIXEL_COUNT = 10_000_000;

  /**
   * Admits only containers that hold their own data. Playlist demuxers such as {@code hls} and
   * {@code concat} would open other files, and {@code mov} ignores external references by default.
   */
  static final List<String> INPUT_RESTRICTIONS =
      FfmpegArguments.formatArguments(
          "-protocol_whitelist file,pipe -format_whitelist mov,matroska,mpegts,avi -threads 4");

  private static final String INPUT_NAME = "the upload (MP4, MOV, WebM, MKV, TS or AVI)";

  private UploadNormaliser() {}

  /**
   * Blocks for at most 200 s.
   *
   * @throws InvalidVideoException if the file is not a supported video or exceeds a limit
   */
  public static Recording normaliseUpload(Path file) throws IOException {
    if (Files.size(file) > MAX_UPLOAD_BYTES) {
      throw new InvalidVideoException(
          "the upload has " + Files.size(file) + " bytes; the limit is " + MAX_UPLOAD_BYTES);
    }
    List<String> input = FfmpegArguments.buildFileInput(INPUT_RESTRICTIONS, file);
    // The probe's limit is higher, so that the error for an 8K recording can name its resolution.
    VideoProbe probe = VideoProbe.probeInput(limitPixels(input, 4 * MAX_PIXEL_COUNT), INPUT_NAME);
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
    checkDuration(probe.durationSeconds());
    // Headers can omit or understate the duration, so one surplus segment is transcoded.
    Recording recording =
        Transcoder.transcodeInput(
            limitPixels(input, MAX_PIXEL_COUNT),
            INPUT_NAME,
            probe,
            VideoFormat.DEFAULT,
            ClipEntry.MAX_SEGMENT_COUNT + 1);
    checkDuration(recording.getDurationMs() / 1000.0);
    return recording;
  }

  private static List<String> limitPixels(List<String> input, int maxPixelCount) {
    return Stream.concat(Stream.of("-max_pixels", Integer.toString(maxPixelCount)), input.stream())
        .toList();
  }

  private static void checkDuration(double durationSeconds) throws InvalidVideoException {
    if (durationSeconds > MAX_DURATION_SECONDS) {
      throw new InvalidVideoException(
          "the video is longer than the limit of " + MAX_DURATION_SECONDS + " s");
    }
  }
}

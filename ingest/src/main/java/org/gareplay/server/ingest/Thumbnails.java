package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Renders preview pictures. */
public final class Thumbnails {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private Thumbnails() {}

  /** Returns the first frame of a segment or an MP4 file as a JPEG of at most 480x480 pixels. */
  public static byte[] createJpeg(byte[] segmentOrMp4, Path temporaryDirectory) throws IOException {
    return createJpeg(segmentOrMp4, 0, temporaryDirectory);
  }

  /** Returns the first frame from {@code offsetMs} on, or else the last one. */
  public static byte[] createJpeg(byte[] segmentOrMp4, int offsetMs, Path temporaryDirectory)
      throws IOException {
    Path file = Files.createTempFile(temporaryDirectory, "thumbnail", ".mp4");
    try {
      List<String> options = List.of("-nostdin", "-threads", "1", "-f", "mov");
      Input input = Input.ofFile("the segment", false, options, Files.write(file, segmentOrMp4));
      List<String> arguments = input.toArguments();
      arguments.addAll(
          FfmpegProcess.formatArguments(
              "-frames:v 1 -vf setpts=PTS-STARTPTS,tpad=stop=-1:stop_mode=clone,trim=start=%dms,scale=480:480:force_original_aspect_ratio=decrease -threads 1 -q:v 4 -f mjpeg pipe:1",
              offsetMs));
      try (FfmpegProcess process = new FfmpegProcess("ffmpeg", arguments).setTimeout(TIMEOUT)) {
        byte[] jpeg = process.getStandardOutput().readAllBytes();
        process.checkExit(input);
        return jpeg;
      }
    } finally {
      Files.delete(file);
    }
  }
}

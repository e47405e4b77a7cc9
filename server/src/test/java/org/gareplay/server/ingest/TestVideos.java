package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

final class TestVideos {
  private TestVideos() {}

  static Path createVideo(Path file, String options) throws IOException {
    runFfmpeg(List.of(options.split(" ")), List.of("file:" + file));
    return file;
  }

  /** Returns ffmpeg's standard output. */
  static byte[] convertVideo(Path file, String outputOptions) throws IOException {
    return runFfmpeg(
        List.of("-xerror", "-i", "file:" + file), List.of((outputOptions + " pipe:1").split(" ")));
  }

  private static byte[] runFfmpeg(List<String> input, List<String> output) throws IOException {
    List<String> arguments = new ArrayList<>(input);
    arguments.addAll(output);
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", arguments)) {
      byte[] bytes = process.getStandardOutput().readAllBytes();
      process.checkExit("the test input");
      return bytes;
    }
  }
}

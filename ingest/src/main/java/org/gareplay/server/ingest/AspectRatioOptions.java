package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the aspect ratio that a bitstream gives each picture. From version 7, ffmpeg replaces it
 * with the ratio that its probe has decoded, so the probe must not decode these codecs. An
 * unqualified {@code codec_whitelist} governs the probe, and one with a stream type the decoder.
 */
final class AspectRatioOptions {
  private static final int MIN_OVERRIDING_LIBRARY_VERSION = 61_000;
  private static final List<String> VARIABLE_RATIO_DECODERS = List.of("h264", "hevc", "mpeg2video");
  private static final Pattern DECODER = Pattern.compile("(?m)^ [VAS][\\w.]{5} (\\w\\S*)");

  private static @Nullable List<String> options;

  private AspectRatioOptions() {}

  /** Returns input options for the installed ffmpeg. */
  static synchronized List<String> getOptions() throws IOException {
    if (options == null) {
      options =
          FfmpegProcess.checkVersion("ffmpeg") < MIN_OVERRIDING_LIBRARY_VERSION
              ? List.of()
              : buildOptions();
    }
    return options;
  }

  private static List<String> buildOptions() throws IOException {
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", List.of("-decoders"))) {
      String table = new String(process.getStandardOutput().readAllBytes(), StandardCharsets.UTF_8);
      List<String> names = DECODER.matcher(table).results().map(row -> row.group(1)).toList();
      List<String> probed =
          names.stream().filter(name -> !VARIABLE_RATIO_DECODERS.contains(name)).toList();
      return List.of(
          "-codec_whitelist",
          String.join(",", probed),
          "-codec_whitelist:v",
          String.join(",", names));
    }
  }
}

package org.gareplay.server.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What a file's headers say about its first video stream.
 *
 * @param durationSeconds 0 if the headers have none, as in a browser's WebM recording
 */
record VideoProbe(int width, int height, double durationSeconds, TransferFunction transfer) {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final ObjectMapper JSON = new ObjectMapper();

  static VideoProbe probeInput(List<String> inputArguments, String inputName) throws IOException {
    List<String> arguments = new ArrayList<>(inputArguments);
    arguments.addAll(
        FfmpegArguments.formatArguments(
            "-select_streams V:0 -of json -show_entries stream=width,height,duration,color_transfer:format=format_name"));
    try (FfmpegProcess process = new FfmpegProcess("ffprobe", arguments).setTimeout(TIMEOUT)) {
      byte[] output = process.getStandardOutput().readAllBytes();
      process.checkExit(inputName);
      JsonNode result = JSON.readTree(output);
      JsonNode stream = result.path("streams").path(0);
      // The tty demuxer renders any text file as a video.
      if (stream.isMissingNode() || result.at("/format/format_name").asText().equals("tty")) {
        throw new InvalidVideoException(inputName + " has no video stream");
      }
      return new VideoProbe(
          stream.path("width").asInt(),
          stream.path("height").asInt(),
          stream.path("duration").asDouble(),
          TransferFunction.fromFfprobeName(stream.path("color_transfer").asText()));
    }
  }
}

package org.gareplay.server.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses among the variants of an HLS or DASH source. ffmpeg's own selection ignores each variant
 * whose size the decoder's short probe has not found.
 */
final class VariantSelector {
  /** No rendition gains from a larger picture, which the host may fail to decode in real time. */
  private static final int MAX_PIXEL_COUNT = 1920 * 1088;

  private VariantSelector() {}

  /**
   * Returns {@code input} with the largest variant up to full HD, or else the smallest. That
   * variant also gives the sound, unless the operator has selected a track.
   */
  static Input selectVariant(Input input) throws IOException {
    JsonNode result =
        VideoProbe.runProbe(
            input.withOptions(List.of("-analyzeduration", "2M", "-probesize", "50M")));
    List<JsonNode> videos = new ArrayList<>();
    for (JsonNode stream : result.path("streams")) {
      // Only decodable video has a pixel format. Thumbnails and cover art also count as video.
      if (stream.has("pix_fmt")
          && !List.of("mjpeg", "png").contains(stream.path("codec_name").asText())) {
        videos.add(stream);
      }
    }
    return videos.stream()
        .max(
            Comparator.comparingLong(VariantSelector::rankSize)
                .thenComparingLong(stream -> stream.at("/tags/variant_bitrate").asLong()))
        .map(video -> selectStreams(input, result, video.path("index").asInt()))
        .orElse(input.withVideo(Input.FIRST_VIDEO));
  }

  private static Input selectStreams(Input input, JsonNode result, int videoIndex) {
    Input selected = input.withVideo("0:" + videoIndex);
    if (input.audioStream() == null || input.selectsAudioTrack()) {
      return selected;
    }
    for (JsonNode program : result.path("programs")) {
      JsonNode streams = program.path("streams");
      if (streams.findValuesAsText("index").contains(Integer.toString(videoIndex))) {
        for (JsonNode stream : streams) {
          if (stream.path("codec_type").asText().equals("audio")) {
            return selected.withAudio(
                "0:" + stream.path("index").asInt() + "?", input.audioChannels());
          }
        }
      }
    }
    return selected;
  }

  private static long rankSize(JsonNode stream) {
    return countPixels(stream) <= MAX_PIXEL_COUNT ? countPixels(stream) : -countPixels(stream);
  }

  private static long countPixels(JsonNode stream) {
    return stream.path("width").asLong() * stream.path("height").asLong();
  }
}

package org.gareplay.server.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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
   *
   * @param failed whether the previous connection has failed, so that a trailing variant is stale
   */
  static Input selectVariant(Input input, boolean failed) throws IOException {
    JsonNode result =
        VideoProbe.runProbe(
            input.withOptions(List.of("-analyzeduration", "2M", "-probesize", "50M")));
    List<JsonNode> decoded = new ArrayList<>();
    List<JsonNode> unread = new ArrayList<>();
    for (JsonNode stream : result.path("streams")) {
      // Thumbnails and cover art also count as video.
      if (stream.path("codec_type").asText().equals("video")
          && !List.of("mjpeg", "png").contains(stream.path("codec_name").asText())) {
        if (stream.has("pix_fmt")) {
          decoded.add(stream);
        } else if (!stream.has("start_time") && stream.has("codec_name")) {
          unread.add(stream);
        }
      }
    }
    // The probe reads the earliest video first, so it does not reach variants that are far ahead.
    Comparator<JsonNode> byBitrate =
        Comparator.comparingLong(stream -> stream.at("/tags/variant_bitrate").asLong());
    Stream<JsonNode> largest =
        decoded.stream()
            .max(Comparator.comparingLong(VariantSelector::rankSize).thenComparing(byBitrate))
            .filter(stream -> !failed || unread.isEmpty())
            .stream();
    return Stream.concat(largest, unread.stream())
        .max(byBitrate)
        .map(video -> selectStreams(input, result, video.path("index").asInt()))
        .orElse(input.withVideo(Input.FIRST_VIDEO));
  }

  private static Input selectStreams(Input input, JsonNode result, int videoIndex) {
    Input selected = input.withVideo("0:" + videoIndex);
    // ffmpeg creates one program per variant, in the order of the master playlist.
    JsonNode programs = result.path("programs");
    for (int index = 0; index < programs.size(); index++) {
      JsonNode streams = programs.get(index).path("streams");
      if (streams.findValuesAsText("index").contains(Integer.toString(videoIndex))) {
        selected = selected.withVariant(index);
        for (JsonNode stream : streams) {
          if (stream.path("codec_type").asText().equals("audio")
              && input.audioStream() != null
              && !input.selectsAudioTrack()) {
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

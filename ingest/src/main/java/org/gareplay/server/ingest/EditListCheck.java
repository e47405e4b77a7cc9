package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.gareplay.server.ingest.MovieHeader.Edit;
import org.gareplay.server.ingest.MovieHeader.Track;
import org.jspecify.annotations.Nullable;

/**
 * Finds an edit list of MP4 or MOV (ISO/IEC 14496-12, 8.6.6) that ffmpeg would misapply without a
 * message. Only the selected tracks count. See journal/bugs/bug-edit-list-is-misapplied.md.
 */
final class EditListCheck {
  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(20);

  /** Covers the delay of reordered pictures, which a track's duration may include. */
  private static final double MAX_HIDDEN_VIDEO_SECONDS = 0.1;

  /** An edit hides the encoder's delay, which for AAC can be 2112 samples at 8 kHz. */
  private static final double MAX_HIDDEN_AUDIO_SECONDS = 0.3;

  /** A final empty edit of this duration only extends the sound to the picture's end. */
  private static final double MAX_PADDING_SECONDS = 0.1;

  /** The NAL unit type of a key frame that does not reset the decoder, by ffmpeg's codec name. */
  private static final Map<String, Integer> OPEN_GOP_UNIT_TYPES = Map.of("h264", 1, "hevc", 21);

  /** The framecrc muxer prints a packet's flags unless they are 1, which marks a key frame. */
  private static final Pattern KEY_PACKET =
      Pattern.compile("0,(?!.*F=0x\\p{XDigit}*[02468ACE]\\b).*");

  private final Input input;
  private final MovieHeader header;

  private EditListCheck(Input input, MovieHeader header) {
    this.input = input;
    this.header = header;
  }

  /** Returns the error for a file or an HTTP URL, or null if its edits are followed. */
  static @Nullable String findError(Input input) throws IOException {
    return findError(input, MovieHeader.readHeader(input));
  }

  /** Throws the result of {@link #findError}. */
  static void checkEdits(Input input) throws IOException {
    checkEdits(input, MovieHeader.readHeader(input));
  }

  static void checkEdits(Input input, MovieHeader header) throws IOException {
    String error = findError(input, header);
    if (error != null) {
      throw new InvalidVideoException(error);
    }
  }

  private static @Nullable String findError(Input input, MovieHeader header) throws IOException {
    String feature = new EditListCheck(input, header).findUnsupportedFeature();
    return feature == null
        ? null
        : "%s has an edit list that %s, which is not supported; export the video with re-encoding"
            .formatted(input.name(), feature);
  }

  private @Nullable String findUnsupportedFeature() throws IOException {
    if (header.exceedsEntryLimit()) {
      return "has over " + MovieHeader.MAX_ENTRY_COUNT + " edits";
    }
    List<Track> tracks = header.getTracks();
    if (tracks.stream().noneMatch(this::needsProbe)) {
      return null;
    }
    List<JsonNode> streams = VideoProbe.runProbe(input).path("streams").valueStream().toList();
    // Cover art is a stream without a track, and so without a frame count.
    List<JsonNode> trackStreams =
        streams.stream()
            .filter(
                stream ->
                    stream.has("nb_frames") || stream.at("/disposition/attached_pic").asInt() == 0)
            .toList();
    for (int index = 0; index < Math.min(tracks.size(), trackStreams.size()); index++) {
      JsonNode stream = trackStreams.get(index);
      String feature =
          isSelected(stream, streams) ? findUnsupportedFeature(stream, tracks.get(index)) : null;
      if (feature != null) {
        return feature;
      }
    }
    return null;
  }

  /** Returns false if the header alone shows that ffmpeg follows the track's edits. */
  private boolean needsProbe(Track track) {
    List<Edit> shown = listShownEdits(track);
    if (shown.size() != 1) {
      return !shown.isEmpty();
    }
    Edit edit = shown.get(0);
    return edit.rate() != 1
        || (header.isFragmented()
            && (mayHideEnd(edit)
                || edit.mediaTicks() / track.timescale > getMaxHiddenSeconds(track)));
  }

  private boolean isSelected(JsonNode stream, List<JsonNode> streams) {
    int videoIndex = VideoProbe.filterStreams(streams, "video").indexOf(stream);
    if (videoIndex >= 0) {
      return videoIndex == input.findVideoIndex();
    }
    if (input.findAudioIndex() >= 0) {
      return stream.path("index").asInt() == input.findAudioIndex();
    }
    int audioNumber = VideoProbe.filterStreams(streams, "audio").indexOf(stream) + 1;
    return input.audioStream() != null && audioNumber == Math.max(1, input.audioTrack());
  }

  /** Omits initial empty edits, and the sound's final padding. */
  private List<Edit> listShownEdits(Track track) {
    List<Edit> edits = track.edits.stream().dropWhile(Edit::isEmpty).toList();
    if (edits.isEmpty()) {
      return edits;
    }
    Edit last = edits.get(edits.size() - 1);
    return last.isEmpty() && !track.isVideo() && getDurationSeconds(last) <= MAX_PADDING_SECONDS
        ? edits.subList(0, edits.size() - 1)
        : edits;
  }

  private @Nullable String findUnsupportedFeature(JsonNode stream, Track track) throws IOException {
    List<Edit> shown = listShownEdits(track);
    if (shown.stream().anyMatch(Edit::isEmpty)) {
      // ffmpeg fills such a gap from the start of the media.
      return "leaves a gap after the start of a track";
    }
    if (shown.stream().anyMatch(edit -> edit.rate() != 1)) {
      return "changes the playback speed";
    }
    if (header.isFragmented() && !shown.isEmpty()) {
      return shown.size() > 1 || hidesFragments(stream, track, shown.get(0))
          ? "trims a fragmented file"
          : null;
    }
    return shown.size() > 1 && hasOpenGop(stream) ? "joins parts of a video with open GOPs" : null;
  }

  /** ffmpeg only shifts the timestamps of fragments. */
  private boolean hidesFragments(JsonNode stream, Track track, Edit edit) {
    double delaySeconds =
        track.edits.stream().takeWhile(Edit::isEmpty).mapToDouble(this::getDurationSeconds).sum();
    double startSeconds = stream.path("start_time").asDouble() - delaySeconds;
    double excessSeconds =
        stream.path("duration").asDouble() - Math.abs(startSeconds) - getDurationSeconds(edit);
    double maxSeconds = getMaxHiddenSeconds(track);
    return startSeconds < -maxSeconds || (mayHideEnd(edit) && excessSeconds > maxSeconds);
  }

  /** A duration of 0 extends to the end of the fragments. */
  private boolean mayHideEnd(Edit edit) {
    return !header.isIndexed() && edit.durationTicks() > 0;
  }

  private double getDurationSeconds(Edit edit) {
    return edit.durationTicks() / header.getTimescale();
  }

  private static double getMaxHiddenSeconds(Track track) {
    return track.isVideo() ? MAX_HIDDEN_VIDEO_SECONDS : MAX_HIDDEN_AUDIO_SECONDS;
  }

  /** ffmpeg starts each edit at a key frame, but keeps the decoder's earlier reference pictures. */
  private boolean hasOpenGop(JsonNode stream) throws IOException {
    Integer unitType = OPEN_GOP_UNIT_TYPES.get(stream.path("codec_name").asText());
    if (unitType == null) {
      return false;
    }
    List<String> arguments = input.toArguments();
    arguments.addAll(
        formatArguments(
            "-nostdin -map 0:%d -c copy -bsf:v filter_units=pass_types=%d -f framecrc pipe:1",
            stream.path("index").asInt(), unitType));
    try (FfmpegProcess process =
        new FfmpegProcess("ffmpeg", arguments, !input.trusted(), line -> {}, () -> {})) {
      if (!input.trusted()) {
        process.setTimeout(UPLOAD_TIMEOUT);
      }
      boolean found =
          new BufferedReader(
                  new InputStreamReader(process.getStandardOutput(), StandardCharsets.UTF_8))
              .lines()
              .anyMatch(KEY_PACKET.asMatchPredicate());
      if (!found) {
        process.checkExit(input);
      }
      return found;
    }
  }
}

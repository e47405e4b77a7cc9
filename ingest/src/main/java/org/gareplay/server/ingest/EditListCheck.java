package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds an edit list of MP4 or MOV (ISO/IEC 14496-12, 8.6.6) that ffmpeg would misapply without a
 * message. The edits come from the trace of ffmpeg's own demuxer, so they are the ones that the
 * decoder gets. See journal/bugs/bug-edit-list-is-misapplied.md.
 */
final class EditListCheck {
  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(20);

  /** The trace has several lines per sample, and an operator's recording may last for hours. */
  private static final Duration TRUSTED_TIMEOUT = Duration.ofMinutes(10);

  /** Covers the delay of reordered pictures, which a track's duration may include. */
  private static final double MAX_HIDDEN_VIDEO_SECONDS = 0.1;

  /** An edit hides the encoder's delay, which for AAC can be 2112 samples at 8 kHz. */
  private static final double MAX_HIDDEN_AUDIO_SECONDS = 0.3;

  /** A final empty edit of this duration only extends the sound to the picture's end. */
  private static final double MAX_PADDING_SECONDS = 0.1;

  /** Bounds the memory of an upload's edits. */
  private static final int MAX_EDIT_COUNT = 10_000;

  private static final Pattern TRACE =
      Pattern.compile(
          FfmpegProcess.LOG_CONTEXT
              + "\\[trace] (?:time scale = (?<timescale>\\d{1,10})"
              + "|track\\[(?<track>\\d{1,9})]\\.edit_count = "
              + "|duration=(?<duration>-?\\d{1,20}) time=(?<time>-?\\d{1,20}) rate=(?<rate>-?\\d{1,5}\\.\\d+)"
              + "|sample_size = \\d+ sample_count = (?<samples>[1-9])"
              + "|type:'(?<box>mvex)')");

  /** The NAL unit type of a key frame that does not reset the decoder, by ffmpeg's codec name. */
  private static final Map<String, Integer> OPEN_GOP_UNIT_TYPES = Map.of("h264", 1, "hevc", 21);

  /** The framecrc muxer prints a packet's flags unless they are 1, which marks a key frame. */
  private static final Pattern KEY_PACKET =
      Pattern.compile("0,(?!.*F=0x\\p{XDigit}*[02468ACE]\\b).*");

  /** An {@code empty} edit shows nothing. {@code durationTicks} is in the movie's timescale. */
  private record Edit(double durationTicks, boolean empty, double rate) {}

  private final Input input;
  private final Map<Integer, List<Edit>> editsByStream = new HashMap<>();
  private List<Edit> latestEdits = new ArrayList<>();
  private int editCount;
  private double movieTimescale = 1;
  private boolean fragmented;

  /** Whether the moov box itself has samples, to which ffmpeg applies the edits. */
  private boolean indexed;

  private EditListCheck(Input input) {
    this.input = input;
  }

  /**
   * Returns the error for an input in the format {@code mov}, or null if its edits are followed.
   */
  static @Nullable String findError(Input input) throws IOException {
    EditListCheck check = new EditListCheck(input);
    return check.findStreamError(check.runTrace());
  }

  private @Nullable String findStreamError(JsonNode result) throws IOException {
    String feature = findUnsupportedEdits(result);
    return feature == null
        ? null
        : "%s has an edit list that %s, which is not supported; export the video with re-encoding"
            .formatted(input.name(), feature);
  }

  /** Throws the result of {@link #findError}, or else returns ffprobe's description. */
  static JsonNode checkEdits(Input input) throws IOException {
    EditListCheck check = new EditListCheck(input);
    JsonNode result = check.runTrace();
    String error = check.findStreamError(result);
    if (error != null) {
      throw new InvalidVideoException(error);
    }
    return result;
  }

  private JsonNode runTrace() throws IOException {
    return VideoProbe.runProbe(
        input.withOptions(List.of("-loglevel", "repeat+level+trace")),
        input.trusted() ? TRUSTED_TIMEOUT : UPLOAD_TIMEOUT,
        this::parseTrace);
  }

  private @Nullable String findUnsupportedEdits(JsonNode result) throws IOException {
    if (editCount > MAX_EDIT_COUNT) {
      return "has over " + MAX_EDIT_COUNT + " edits";
    }
    List<JsonNode> streams = VideoProbe.listStreams(input, result);
    List<JsonNode> audioTracks = VideoProbe.filterStreams(streams, "audio");
    for (JsonNode stream : streams) {
      String feature =
          isVideo(stream) || mayPublishAudio(stream, audioTracks)
              ? findUnsupportedFeature(stream)
              : null;
      if (feature != null) {
        return feature;
      }
    }
    return null;
  }

  private static boolean isVideo(JsonNode stream) {
    return stream.path("codec_type").asText().equals("video");
  }

  /** Without a selection, a file supplies its best audio track and a URL its first. */
  private boolean mayPublishAudio(JsonNode stream, List<JsonNode> audioTracks) {
    int number = audioTracks.indexOf(stream) + 1;
    return input.selectsAudioTrack()
        ? number == input.audioTrack()
        : !input.isMuted() && (number == 1 || stream.equals(VideoProbe.chooseAudio(audioTracks)));
  }

  private @Nullable String findUnsupportedFeature(JsonNode stream) throws IOException {
    List<Edit> edits = editsByStream.getOrDefault(stream.path("index").asInt(), List.of());
    List<Edit> shown = edits.stream().dropWhile(Edit::empty).toList();
    Edit last = shown.isEmpty() ? null : shown.get(shown.size() - 1);
    if (last != null
        && last.empty()
        && !isVideo(stream)
        && last.durationTicks() / movieTimescale <= MAX_PADDING_SECONDS) {
      shown = shown.subList(0, shown.size() - 1);
    }
    if (shown.stream().anyMatch(Edit::empty)) {
      // ffmpeg fills such a gap from the start of the media.
      return "leaves a gap after the start of a track";
    }
    if (shown.stream().anyMatch(edit -> edit.rate() != 1)) {
      return "changes the playback speed";
    }
    if (fragmented && !shown.isEmpty()) {
      double delayTicks = edits.stream().filter(Edit::empty).mapToDouble(Edit::durationTicks).sum();
      return shown.size() > 1 || hidesFragments(stream, delayTicks, shown.get(0))
          ? "trims a fragmented file"
          : null;
    }
    return shown.size() > 1 && hasOpenGop(stream) ? "joins parts of a video with open GOPs" : null;
  }

  /** ffmpeg only shifts the timestamps of fragments. A duration of 0 extends to their end. */
  private boolean hidesFragments(JsonNode stream, double delayTicks, Edit edit) {
    double startSeconds = stream.path("start_time").asDouble() - delayTicks / movieTimescale;
    double excessSeconds =
        stream.path("duration").asDouble()
            - Math.abs(startSeconds)
            - edit.durationTicks() / movieTimescale;
    double maxSeconds = isVideo(stream) ? MAX_HIDDEN_VIDEO_SECONDS : MAX_HIDDEN_AUDIO_SECONDS;
    return startSeconds < -maxSeconds
        || (!indexed && edit.durationTicks() > 0 && excessSeconds > maxSeconds);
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

  private void parseTrace(String line) {
    Matcher trace = TRACE.matcher(line);
    if (!trace.lookingAt() || editCount > MAX_EDIT_COUNT) {
      return;
    }
    if (trace.group("timescale") != null) {
      movieTimescale = Math.max(1, Long.parseLong(trace.group("timescale")));
    } else if (trace.group("track") != null) {
      editCount++;
      latestEdits = new ArrayList<>();
      editsByStream.put(Integer.parseInt(trace.group("track")), latestEdits);
    } else if (trace.group("duration") != null) {
      editCount++;
      latestEdits.add(
          new Edit(
              Double.parseDouble(trace.group("duration")),
              trace.group("time").equals("-1"),
              Double.parseDouble(trace.group("rate"))));
    }
    indexed |= trace.group("samples") != null;
    fragmented |= trace.group("box") != null;
  }
}

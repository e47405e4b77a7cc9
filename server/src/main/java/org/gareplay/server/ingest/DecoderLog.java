package org.gareplay.server.ingest;

import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Extracts events from the decoder's log. The {@code showinfo} and {@code ashowinfo} filters report
 * each frame's source timestamp, which any muxer would alter when it steps back. ffmpeg's threads
 * interleave their lines, so each pattern matches the text of a single write.
 */
final class DecoderLog {
  /** The timestamp of a frame that has none. */
  static final long NO_TIMESTAMP = Long.MIN_VALUE;

  private static final Pattern TOKEN =
      Pattern.compile(
          "n: *\\d+ pts: *(?<pts>-?\\d{1,18}|NOPTS) pts_time:.*? fmt:(?<format>\\w+) "
              + "(?:channels:.*? nb_samples:(?<samples>\\d{1,6})"
              + "|(?:cl:\\w+ )?sar:\\S+ s:(?<width>\\d{1,5})x(?<height>\\d{1,5}))"
              + "|color_space:(?<matrix>[\\w-]+)"
              + "|color_primaries:(?<primaries>[\\w-]+)"
              + "|color_trc:(?<transfer>arib-std-b67|smpte2084|\\w)"
              + "|config in time_base: \\S+ frame_rate: (?<frames>\\d{1,9})/(?<seconds>\\d{1,9})");

  /** Something that the decoder has reported. */
  sealed interface Event {}

  /** The input is open; {@code finite} tells whether it has a duration. */
  record Opened(boolean finite) implements Event {}

  /** The next raw picture; {@code framesPerSecond} is the nominal rate, or 0. */
  record Picture(long timestampUs, ColourSpace colours, double framesPerSecond) implements Event {}

  /** The next samples of raw audio. */
  record Sound(long timestampUs, int sampleCount) implements Event {}

  /** An audio track that the header did not declare, which only a new connection can decode. */
  record UndeclaredAudio() implements Event {}

  /** An RTMP sender has named another stream than the URL; ffmpeg only warns. */
  record WrongStreamKey() implements Event {}

  private final Consumer<Event> listener;
  private boolean opened;
  private double framesPerSecond;
  private long timestampUs;
  private @Nullable String pixelFormat;
  private boolean highDefinition;
  private String matrix = "";
  private String primaries = "";

  DecoderLog(Consumer<Event> listener) {
    this.listener = listener;
  }

  void parseLine(String line) {
    if (!opened && line.startsWith("[info]   Duration: ")) {
      opened = true;
      listener.accept(new Opened(!line.contains("Duration: N/A")));
    } else if (line.contains("[warning] New audio stream")) {
      listener.accept(new UndeclaredAudio());
    } else if (line.contains("[warning] Unexpected stream ")) {
      listener.accept(new WrongStreamKey());
    }
    for (Matcher token = TOKEN.matcher(line); token.find(); ) {
      parseToken(token);
    }
  }

  private void parseToken(Matcher token) {
    if (token.group("width") != null) {
      timestampUs = parseTimestamp(token);
      pixelFormat = token.group("format");
      int width = Integer.parseInt(token.group("width"));
      int height = Integer.parseInt(token.group("height"));
      highDefinition = Math.min(width, height) > 576 || Math.max(width, height) >= 1280;
    } else if (token.group("pts") != null) {
      listener.accept(new Sound(parseTimestamp(token), Integer.parseInt(token.group("samples"))));
    } else if (token.group("matrix") != null) {
      matrix = token.group("matrix");
    } else if (token.group("primaries") != null) {
      primaries = token.group("primaries");
    } else if (token.group("frames") != null) {
      framesPerSecond =
          Double.parseDouble(token.group("frames"))
              / Math.max(1, Integer.parseInt(token.group("seconds")));
    } else if (pixelFormat != null) {
      ColourSpace colours =
          ColourSpace.fromTags(
              pixelFormat, highDefinition, matrix, primaries, token.group("transfer"));
      pixelFormat = null;
      listener.accept(new Picture(timestampUs, colours, framesPerSecond));
    }
  }

  private static long parseTimestamp(Matcher token) {
    String text = token.group("pts");
    return text.equals("NOPTS") ? NO_TIMESTAMP : Long.parseLong(text);
  }
}

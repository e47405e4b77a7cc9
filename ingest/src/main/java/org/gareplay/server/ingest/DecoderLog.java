package org.gareplay.server.ingest;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.media.Packager;
import org.jspecify.annotations.Nullable;

/**
 * Extracts events from the decoder's log. The {@code showinfo} and {@code ashowinfo} filters report
 * each frame's source timestamp, which any muxer would alter when it steps back. ffmpeg's threads
 * interleave their lines, so each pattern matches the text of a single write.
 *
 * <p>An input can put any text into the log, line breaks included. So a frame's report counts only
 * if it has this process's nonce, which the filters print as the picture's aspect ratio and as the
 * sound's sample rate. See journal/untrusted-inputs.md.
 */
final class DecoderLog {
  /** The timestamp of a frame that has none. */
  static final long NO_TIMESTAMP = Long.MIN_VALUE;

  /** Limits the chance of guessing the nonce to one in a million. */
  private static final int MAX_WRONG_NONCE_COUNT = 1000;

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern TOKEN =
      Pattern.compile(
          "n: {0,9}\\d{1,20} pts: {0,9}(?<pts>-?\\d{1,19}|NOPTS) pts_time:[\\w:. +-]{1,120}?"
              + " fmt:(?<format>\\w{1,30}) "
              + "(?:channels:2 chlayout:stereo rate:(?<rate>\\d{1,10}) nb_samples:(?<samples>\\d{1,9})"
              + "|(?:cl:\\w{1,30} )?sar:(?<aspect>\\d{1,10})/1 s:(?<width>\\d{1,5})x(?<height>\\d{1,5}))"
              + "|color_space:(?<matrix>[\\w-]+)"
              + "|color_primaries:(?<primaries>[\\w-]+)"
              + "|color_trc:(?<transfer>arib-std-b67|smpte2084|\\w)"
              + "|config in time_base: [\\d/]+, frame_rate: (?<frames>\\d{1,9})/(?<seconds>\\d{1,9})");
  private static final String NEW_AUDIO = "New audio stream ";

  /** The wordings of ffmpeg 5 and of ffmpeg 6.1 and later. */
  private static final Pattern DECODING_ERROR =
      Pattern.compile(
          "\\[error] Error while decoding stream #0:(\\d{1,4})"
              + "|\\[[av]ist#0:(\\d{1,4})[^\\]]{0,80}] "
              + FfmpegProcess.LOG_CONTEXT
              + "\\[error] (?:Error submitting packet to decoder|Decoding error)");

  /** ffmpeg takes the codec of MPEG-TS types 0x11 (LATM) and 0x06 (private) from their packets. */
  private static final Pattern PROBED_TRACK =
      Pattern.compile(
          "\\[info] +Stream #0:\\d{1,4}(?:\\[(?<id>0x\\p{XDigit}{1,4})])?[^:]{0,40}?"
              + "(?:(?<untyped>: Unknown: none|, 0, 1/90000: Data: bin_data)|: Audio: )"
              + ".{0,80}? / 0x00(?<type>11|06)\\)");

  /** SMPTE 302M declares no layout either. These are the defaults of 3, 5, 6 and 7 channels. */
  private static final Pattern DISCRETE_TRACK =
      Pattern.compile(
          "(?:Guessed Channel Layout for Input Stream #0\\.(\\d{1,4}) :"
              + "|\\[aist#0:(\\d{1,4}).{0,80} Guessed Channel Layout:"
              + "|Stream #0:(\\d{1,4}).{0,80}: Audio: s302m.{0,80} Hz,) (?:2\\.1|5\\.[01]|6\\.1)");

  private static final String PROGRAM_CHANGE = "detected PMT change (";

  private static final Pattern UNUSABLE_AUDIO =
      Pattern.compile(
          FfmpegProcess.LOG_CONTEXT
              + "\\[(error|fatal)] (Decoder .{0,60}not found for input stream #0:(?<index>\\d{1,4})|Decoding requested, but no decoder)");

  /** The {@code pan} filter reports a muted output as M. */
  private static final Pattern MISSING_CHANNEL =
      Pattern.compile("Pure channel mapping detected: (\\d{1,2} )?M");

  private static final Pattern UNMAPPED_AUDIO =
      Pattern.compile(
          FfmpegProcess.LOG_CONTEXT
              + "\\[verbose] Stream map '.{0,20}' matches no streams; ignoring");

  private static final Pattern PREMATURE_END =
      Pattern.compile(
          FfmpegProcess.LOG_CONTEXT
              + "\\[error] (?:(?<truncation>File ended prematurely|.*: partial file$)"
              + "|Error during demuxing|.*: (?:Input/output error|Connection reset by peer)$)");

  private static final Pattern SKIPPED_SEGMENT =
      Pattern.compile(
          FfmpegProcess.LOG_CONTEXT
              + "\\[warning] (Failed to open segment|skipping \\d+ segments ahead)");

  /** The decoders of MPEG video, H.264 and HEVC lack a picture's bytes or its reference. */
  private static final Pattern INCOMPLETE_PICTURE =
      Pattern.compile(
          "(?<concealed>concealing \\d+ DC, )|Frame num gap \\d|Could not find ref with POC ");

  /** A video decoder initialises itself, as that of MPEG-2 does for another aspect ratio. */
  private static final String DECODER_START = " chosen by get_format().";

  /** Ends the report of the {@code select} filter on a picture that it removes. */
  private static final String SKIPPED_PICTURE = " -> select:0.000000 select_out:";

  private static final String MPEG2_CONTEXT = "[mpeg2video @ ";
  private static final String HTTP_REQUEST = "[debug] request: GET ";
  private static final String MISSING_DASH_SEGMENT = "[warning] Failed to open fragment";
  private static final String FRAGMENT_HEADER = ", using it for dts";

  /** Something that the decoder has reported. */
  sealed interface Event {}

  /** The input is open. */
  record Opened(SourceDescription source) implements Event {}

  /** The selected audio track has no decoder. */
  record UnusableAudio() implements Event {}

  /** The selected audio track is absent or left out, so ffmpeg has selected another one. */
  record UnmappedAudio() implements Event {}

  /**
   * The demuxer could not read on. Unless it has found its file {@code truncated}, that also
   * happens at the end of a whole recording without a size.
   */
  record PrematureEnd(boolean truncated) implements Event {}

  /** HLS or DASH goes on without a segment. */
  record SkippedSegment() implements Event {}

  /** The audio track lacks a selected channel, which is silent instead. */
  record MissingChannel() implements Event {}

  /** The MP4 demuxer has read the header of one track in a fragment. */
  record FragmentHeader() implements Event {}

  /** A decoder has refused a packet. */
  record DecodingError(boolean audio) implements Event {}

  /**
   * The video decoder has replaced something that it lacks.
   *
   * @param concealed whether that is the picture's own bytes, and not a reference
   * @param frameThreads whether the decoder may work on several pictures at once
   */
  record IncompletePicture(boolean concealed, boolean frameThreads) implements Event {}

  /** MPEG-TS has a new version of its list of tracks. */
  record ProgramChange() implements Event {}

  /**
   * The next raw picture.
   *
   * @param framesPerSecond the nominal rate, or 0
   * @param resized whether the source's size or aspect ratio has changed in this process
   */
  record Picture(long timestampUs, ColourSpace colours, double framesPerSecond, boolean resized)
      implements Event {
    Picture(long timestampUs, ColourSpace colours, double framesPerSecond) {
      this(timestampUs, colours, framesPerSecond, /* resized= */ false);
    }

    long getNominalDurationUs() {
      return Math.round(
          1e6 / (framesPerSecond >= 1 ? framesPerSecond : VideoFormat.BASE_FRAMES_PER_SECOND));
    }
  }

  /** A picture was decoded, but follows its predecessor too closely to be published. */
  record SkippedPicture() implements Event {}

  /** The next samples of raw audio. */
  record Sound(long timestampUs, int sampleCount) implements Event {}

  /** An audio track that the header did not declare, which only a new process can decode. */
  record UndeclaredAudio() implements Event {}

  /** The log has too many imitations of a frame's report. */
  record Forgery() implements Event {}

  private final String nonce = Integer.toString(RANDOM.nextInt(1 << 30, Integer.MAX_VALUE));
  private final Consumer<Event> listener;
  private SourceDescription source = SourceDescription.UNKNOWN;
  private boolean opened;
  private boolean auxiliaryTrack;
  private final Set<Integer> discreteIndexes = new HashSet<>();
  private final List<String> latmIds = new ArrayList<>();

  /** The number of audio tracks before the first LATM track without a codec. */
  private int untypedLatmIndex = Integer.MAX_VALUE;

  private boolean untypedPrivateTrack;
  private int wrongNonceCount;

  /** Since the latest missing DASH segment. */
  private int requestCount;

  private double framesPerSecond;
  private long timestampUs;
  private @Nullable String pixelFormat;
  private boolean highDefinition;
  private String size = "";
  private boolean decoderStarted;
  private boolean resized;
  private String matrix = "";
  private String primaries = "";

  DecoderLog(Consumer<Event> listener) {
    this.listener = listener;
  }

  /** Returns whether the open input has subtitles or data, such as a timecode or chapters. */
  boolean hasAuxiliaryTrack() {
    return auxiliaryTrack;
  }

  /** Valid once {@link Opened} has been reported. */
  List<String> listLatmIds() {
    return List.copyOf(latmIds);
  }

  /**
   * Returns whether audio track {@code number}, from 1, may be one that the probe has not typed. A
   * private track may also be data, for which no sender is disconnected.
   */
  boolean mayHideAudioTrack(int number, boolean listening) {
    return untypedLatmIndex < number
        || (untypedPrivateTrack && !listening && source.audioIndexes().size() < number);
  }

  /**
   * Returns whether the open input's selected audio has a surround layout that it does not declare.
   */
  boolean hasDiscreteAudio(Input input) {
    String stream = input.audioStream();
    if (stream == null || !input.findsAudio(source)) {
      return false;
    }
    return discreteIndexes.contains(
        stream.startsWith("0:a:")
            ? source.audioIndexes().get(Math.max(0, input.audioTrack() - 1))
            : Integer.valueOf(stream.replaceAll("^0:|\\?$", "")));
  }

  /** Returns an empty audio source. As the second input, it ends the first one's description. */
  String getSecondInput() {
    return "anullsrc@" + nonce + "=cl=hexadecagonal:d=0";
  }

  /** Returns filters that report each picture, and pass it on unchanged. */
  String getVideoFilters() {
    return "sidedata=delete,settb=AVTB,split[report][picture];[report]setsar=%s:max=%d,showinfo=checksum=0,nullsink;[picture]null"
        .formatted(nonce, Integer.MAX_VALUE);
  }

  /** Returns filters that report each block of stereo samples, and pass it on unchanged. */
  String getAudioFilters() {
    return "asettb=1/%1$s,asetrate=%2$s,ashowinfo,asetrate=%1$s"
        .formatted(Packager.SAMPLE_RATE, nonce);
  }

  void parseLine(String line) {
    Matcher unusable = UNUSABLE_AUDIO.matcher(line);
    if (unusable.lookingAt()
        && !line.startsWith("[vist")
        && (unusable.group("index") == null
            || source.audioIndexes().contains(Integer.parseInt(unusable.group("index"))))) {
      listener.accept(new UnusableAudio());
    }
    Matcher end = PREMATURE_END.matcher(line);
    if (end.lookingAt()) {
      listener.accept(new PrematureEnd(end.group("truncation") != null));
    } else if (SKIPPED_SEGMENT.matcher(line).lookingAt()) {
      listener.accept(new SkippedSegment());
    } else if (line.contains(HTTP_REQUEST)) {
      requestCount++;
    } else if (line.contains(MISSING_DASH_SEGMENT)) {
      // With a timeline, ffmpeg also reloads the manifest, and then requests the same segment.
      if (requestCount == 1) {
        listener.accept(new SkippedSegment());
      }
      requestCount = 0;
    }
    if (!opened) {
      parseDescription(line);
      return;
    }
    Matcher error = DECODING_ERROR.matcher(line);
    Matcher incomplete = INCOMPLETE_PICTURE.matcher(line);
    if (line.contains(NEW_AUDIO)) {
      listener.accept(new UndeclaredAudio());
    } else if (error.lookingAt()) {
      int streamIndex = Integer.parseInt(error.group(error.group(1) == null ? 2 : 1));
      listener.accept(new DecodingError(source.audioIndexes().contains(streamIndex)));
    } else if (line.contains(PROGRAM_CHANGE)) {
      listener.accept(new ProgramChange());
    } else if (line.endsWith(FRAGMENT_HEADER)) {
      listener.accept(new FragmentHeader());
    } else if (UNMAPPED_AUDIO.matcher(line).lookingAt()) {
      listener.accept(new UnmappedAudio());
    } else if (MISSING_CHANNEL.matcher(line).find()) {
      listener.accept(new MissingChannel());
    } else if (incomplete.find()) {
      listener.accept(
          new IncompletePicture(
              incomplete.group("concealed") != null, !line.startsWith(MPEG2_CONTEXT)));
    } else if (line.contains(DECODER_START)) {
      resized |= decoderStarted;
      decoderStarted = true;
    }
    if (line.contains(SKIPPED_PICTURE)) {
      listener.accept(new SkippedPicture());
    }
    for (Matcher token = TOKEN.matcher(line); token.find(); ) {
      parseToken(token);
    }
  }

  /** Reads the lines up to the second input. The input's metadata follows its first line. */
  private void parseDescription(String line) {
    if (!source.format().isEmpty() && line.contains(getSecondInput())) {
      opened = true;
      listener.accept(new Opened(source));
    } else {
      source = source.withLine(line);
      parseProbedTrack(line);
      Matcher discrete = DISCRETE_TRACK.matcher(line);
      if (discrete.find()) {
        discreteIndexes.add(
            Integer.parseInt(
                discrete.group(discrete.group(1) != null ? 1 : discrete.group(2) != null ? 2 : 3)));
      }
      auxiliaryTrack = auxiliaryTrack || line.contains(": Subtitle: ") || line.contains(": Data: ");
    }
  }

  private void parseProbedTrack(String line) {
    Matcher track = PROBED_TRACK.matcher(line);
    if (!track.lookingAt()) {
      return;
    }
    boolean latm = track.group("type").equals("11");
    // Newer versions of ffmpeg give every track of HLS the id 0.
    if (latm && track.group("id") != null && !track.group("id").equals("0x0")) {
      latmIds.add(track.group("id"));
    }
    if (track.group("untyped") != null && latm) {
      untypedLatmIndex = Math.min(untypedLatmIndex, source.audioIndexes().size());
    } else if (track.group("untyped") != null) {
      untypedPrivateTrack = true;
    }
  }

  private void parseToken(Matcher token) {
    if (token.group("pts") != null) {
      parseFrame(token);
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
      listener.accept(new Picture(timestampUs, colours, framesPerSecond, resized));
    }
  }

  private void parseFrame(Matcher token) {
    if (nonce.equals(token.group("aspect"))) {
      timestampUs = parseTimestampUs(token, 1);
      pixelFormat = token.group("format");
      int width = Integer.parseInt(token.group("width"));
      int height = Integer.parseInt(token.group("height"));
      highDefinition = Math.min(width, height) > 576 || Math.max(width, height) >= 1280;
      String previousSize = size;
      size = width + "x" + height;
      resized |= !previousSize.isEmpty() && !previousSize.equals(size);
    } else if (nonce.equals(token.group("rate"))) {
      listener.accept(
          new Sound(
              parseTimestampUs(token, 1e6 / Packager.SAMPLE_RATE),
              Integer.parseInt(token.group("samples"))));
    } else if (++wrongNonceCount == MAX_WRONG_NONCE_COUNT) {
      listener.accept(new Forgery());
    }
  }

  private static long parseTimestampUs(Matcher token, double tickUs) {
    String text = token.group("pts");
    return text.equals("NOPTS") ? NO_TIMESTAMP : Math.round(Double.parseDouble(text) * tickUs);
  }
}

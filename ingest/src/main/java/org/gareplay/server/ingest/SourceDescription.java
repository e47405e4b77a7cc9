package org.gareplay.server.ingest;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What ffmpeg reports about an input that it has opened.
 *
 * @param format the first name of the demuxer
 * @param durationUs the declared duration, or 0. Fragmented MP4 declares that of its first
 *     fragments.
 * @param sizeKnown whether the input has a length in bytes, which a live stream lacks
 * @param mp4 whether the video is in MP4, also within HLS or DASH
 * @param fragmentBrand whether the MP4 brands announce fragments
 * @param videoCount the number of video tracks, among which a playlist's variants may repeat one
 * @param audioIndexes the stream index of each audio track
 */
record SourceDescription(
    String format,
    long durationUs,
    boolean sizeKnown,
    boolean mp4,
    boolean fragmentBrand,
    int videoCount,
    List<Integer> audioIndexes) {
  private static final Pattern FORMAT = Pattern.compile("\\[info] Input #0, (\\w+)");
  private static final Pattern DURATION =
      Pattern.compile("\\[info]   Duration: (?:N/A|(\\d{1,6}):(\\d\\d):(\\d\\d\\.\\d\\d))");
  private static final Pattern START = Pattern.compile("start: (\\d{1,9}\\.\\d{1,6})");
  private static final Pattern STREAM =
      Pattern.compile(
          "\\[info] +Stream #0:(\\d{1,4})\\S{0,40}(?: \\d+, \\d+/\\d+)?: (Audio|Video): ");
  private static final Pattern SAMPLE_ENTRY =
      Pattern.compile("\\((avc[13]|hvc1|hev1|av01|vp09|mp4v) / ");
  private static final Pattern FRAGMENT_BRAND =
      Pattern.compile("\\[info] +compatible_brands: \\w{0,80}(iso[5-9]|dash|cmf|msdh|piff)");

  static final SourceDescription UNKNOWN =
      new SourceDescription("", 0, false, false, false, 0, List.of());

  /** Adds one line of the log. Metadata can imitate lines, but precedes the true duration. */
  SourceDescription withLine(String line) {
    if (format.isEmpty()) {
      Matcher name = FORMAT.matcher(line);
      return name.lookingAt()
          ? new SourceDescription(
              name.group(1), 0, false, name.group(1).equals("mov"), false, 0, List.of())
          : this;
    }
    Matcher duration = DURATION.matcher(line);
    if (duration.lookingAt()) {
      return new SourceDescription(
          format,
          parseDurationUs(duration)
              - (fragmentBrand ? parseStartUs(line, parseDurationUs(duration)) : 0),
          line.endsWith(" kb/s"),
          mp4,
          fragmentBrand,
          videoCount,
          audioIndexes);
    }
    Matcher stream = STREAM.matcher(line);
    boolean track = stream.lookingAt();
    Set<Integer> indexes = new LinkedHashSet<>(audioIndexes);
    if (track && stream.group(2).equals("Audio")) {
      indexes.add(Integer.parseInt(stream.group(1)));
    }
    return new SourceDescription(
        format,
        durationUs,
        sizeKnown,
        mp4 || (track && isSegmented() && SAMPLE_ENTRY.matcher(line).find()),
        fragmentBrand || FRAGMENT_BRAND.matcher(line).lookingAt(),
        videoCount + (track && stream.group(2).equals("Video") ? 1 : 0),
        List.copyOf(indexes));
  }

  /** Describes the live HLS source whose concatenated segments ffmpeg has opened. */
  SourceDescription toLiveHls() {
    return new SourceDescription("hls", 0, false, mp4, fragmentBrand, videoCount, audioIndexes);
  }

  /** Returns whether the input arrives in segments of several seconds. */
  boolean isSegmented() {
    return format.equals("hls") || format.equals("dash");
  }

  /** Returns whether the container has one timeline, so that a gap is a still picture. */
  boolean isContinuous() {
    return List.of("mov", "matroska", "avi").contains(format);
  }

  /** Returns whether a muxer may collect audio, and send it after the pictures that it covers. */
  boolean hasBatchedAudio() {
    return isRtp() || List.of("mpegts", "mpeg", "hls").contains(format);
  }

  /** Returns whether the video arrives in RTP, whose first timestamp ffmpeg's parser loses. */
  boolean isRtp() {
    return List.of("rtsp", "rtp", "sdp").contains(format);
  }

  /** Returns whether the format holds one picture, or a sequence of them. */
  boolean isPicture() {
    return format.equals("image2") || format.endsWith("_pipe");
  }

  /** Returns whether the format has no timestamps, so that ffmpeg assumes 25 frames per second. */
  boolean isUntimed() {
    return List.of("mpjpeg", "mjpeg", "jpeg_pipe").contains(format);
  }

  /** Returns the duration of a live MP4 stream's first fragments, or 0 if it is unknown. */
  long getFragmentUs() {
    return format.equals("mov") && durationUs <= FragmentTracker.MAX_FRAGMENT_US ? durationUs : 0;
  }

  /** The duration of fragmented MP4 includes its start time. */
  private static long parseStartUs(String line, long durationUs) {
    Matcher start = START.matcher(line);
    long startUs = start.find() ? Math.round(Double.parseDouble(start.group(1)) * 1e6) : 0;
    return startUs < durationUs ? startUs : 0;
  }

  private static long parseDurationUs(Matcher duration) {
    if (duration.group(1) == null) {
      return 0;
    }
    long minutes = 60 * Long.parseLong(duration.group(1)) + Long.parseLong(duration.group(2));
    return Math.round((60 * minutes + Double.parseDouble(duration.group(3))) * 1e6);
  }
}

package org.gareplay.server.ingest;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How a track's channels become stereo. Surround sound has its speech in the centre channel and
 * needs a downmix, whereas a contribution feed's discrete channels may carry talkback.
 */
public final class AudioChannels {
  /** Those of 3.0, 5.0, 5.1 and 6.1. Feeds also declare 4.0 and 7.1 for discrete pairs. */
  private static final Set<Integer> SURROUND_CHANNEL_COUNTS = Set.of(3, 5, 6, 7);

  /** Downmixes surround sound and selects the first pair otherwise, frame by frame. */
  public static final AudioChannels AUTOMATIC = selectPair(1, 2, SURROUND_CHANNEL_COUNTS);

  public static final AudioChannels FIRST_PAIR = selectPair(1, 2, Set.of());

  /** ffmpeg's downmix of the declared layout. */
  static final AudioChannels MIX = new AudioChannels("anull");

  /** An SDI signal has 16 channels. */
  static final int MAX_CHANNEL_NUMBER = 16;

  private static final int MAX_CHANNEL_COUNT = 63;
  private static final Pattern NUMBERS = Pattern.compile("([1-9]\\d?)(?:,([1-9]\\d?))?");

  private final String filters;

  private AudioChannels(String filters) {
    this.filters = filters;
  }

  /** Parses {@code auto}, {@code mix}, one channel number from 1, or two that a comma separates. */
  public static AudioChannels parseChannels(String text) {
    if (text.equals("auto")) {
      return AUTOMATIC;
    }
    if (text.equals("mix")) {
      return MIX;
    }
    Matcher numbers = NUMBERS.matcher(text);
    if (numbers.matches()) {
      int left = Integer.parseInt(numbers.group(1));
      int right = numbers.group(2) == null ? left : Integer.parseInt(numbers.group(2));
      if (Math.max(left, right) <= MAX_CHANNEL_NUMBER) {
        return selectPair(left, right, Set.of());
      }
    }
    throw new IllegalArgumentException(
        "--audio-channels must be auto, mix, or one or two numbers from 1 to %d, such as 3,4; got %s"
            .formatted(MAX_CHANNEL_NUMBER, text));
  }

  /** Returns the selection for discrete channels to which ffmpeg has assigned a surround layout. */
  AudioChannels adaptToDiscreteTrack() {
    return equals(AUTOMATIC) ? FIRST_PAIR : this;
  }

  /** Returns the selection for a file's track. There, compressed 4.0 and 7.1 are surround too. */
  AudioChannels adaptToFileTrack(String codec, String layout) {
    return equals(AUTOMATIC) && layout.matches("4\\.0|7\\.1.*") && !codec.matches("pcm_.*|s302m")
        ? MIX
        : this;
  }

  String getFilters() {
    return filters;
  }

  /**
   * The first filter converts mono and {@code mixedCounts}, and passes every other layout. ffmpeg
   * converts to a named layout if there is one, and refuses stereo beside 2C, so the downmix is
   * 2.1.
   */
  private static AudioChannels selectPair(int left, int right, Set<Integer> mixedCounts) {
    String channelCounts =
        IntStream.rangeClosed(2, MAX_CHANNEL_COUNT)
            .filter(count -> !mixedCounts.contains(count))
            .mapToObj(count -> count + "C")
            .collect(Collectors.joining("|"));
    return new AudioChannels(
        "aformat=cl=%s%s,pan=stereo|c0=c%s|c1=c%s"
            .formatted(mixedCounts.isEmpty() ? "" : "2.1|", channelCounts, left - 1, right - 1));
  }
}

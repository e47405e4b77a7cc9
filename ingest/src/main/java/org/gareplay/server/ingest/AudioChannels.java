package org.gareplay.server.ingest;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How a track's channels become stereo. A contribution feed declares a surround layout for discrete
 * channels, which may carry talkback, so the layout is never a reason to mix them.
 */
public final class AudioChannels {
  public static final AudioChannels FIRST_PAIR = selectPair(1, 2);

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

  /** Parses {@code mix}, one channel number from 1, or two that a comma separates. */
  public static AudioChannels parseChannels(String text) {
    if (text.equals("mix")) {
      return MIX;
    }
    Matcher numbers = NUMBERS.matcher(text);
    if (numbers.matches()) {
      int left = Integer.parseInt(numbers.group(1));
      int right = numbers.group(2) == null ? left : Integer.parseInt(numbers.group(2));
      if (Math.max(left, right) <= MAX_CHANNEL_NUMBER) {
        return selectPair(left, right);
      }
    }
    throw new IllegalArgumentException(
        "--audio-channels must be mix, or one or two numbers from 1 to %d, such as 3,4; got %s"
            .formatted(MAX_CHANNEL_NUMBER, text));
  }

  String getFilters() {
    return filters;
  }

  /** The first filter passes every layout but mono, which it converts to two channels. */
  private static AudioChannels selectPair(int left, int right) {
    String channelCounts =
        IntStream.rangeClosed(2, MAX_CHANNEL_COUNT)
            .mapToObj(count -> count + "C")
            .collect(Collectors.joining("|"));
    return new AudioChannels(
        "aformat=cl=" + channelCounts + ",pan=stereo|c0=c" + (left - 1) + "|c1=c" + (right - 1));
  }
}

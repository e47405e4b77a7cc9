package org.gareplay.server.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.gareplay.media.Packager;
import org.gareplay.media.StreamFormat;

/**
 * The encoding of a stream: H.264 with stereo AAC. A rendition's bitrate covers video, audio and
 * container, and a lower rendition has a smaller picture.
 *
 * @param width the top rendition's width in pixels
 * @param maxFramesPerSecond 30 halves a source's rate of 50 or 60, and 60 keeps it
 * @param draft whether encoding takes a third of the CPU time, and about 3 dB of quality
 */
public record VideoFormat(
    int width, int height, StreamFormat stream, int maxFramesPerSecond, boolean draft) {
  public static final int MIN_KBPS = 200;
  public static final int MAX_KBPS = 40_000;
  public static final int AUDIO_KBPS = 96;

  /** Below 1 Mbit/s, sound of the full bitrate would take over a tenth of a lower rendition. */
  private static final int LOW_AUDIO_KBPS = 64;

  private static final int MIN_FULL_AUDIO_RENDITION_KBPS = 1000;
  static final int BASE_FRAMES_PER_SECOND = 30;

  /** Headers of five fragments a second, and an init segment every second. */
  private static final int CONTAINER_KBPS = 24;

  private static final List<Integer> LOWER_KBPS = List.of(3200, 2400, 1600, 1200, 800, 600, 400);
  private static final int MIN_SIDE_PIXELS = 16;

  public static final VideoFormat DEFAULT =
      new VideoFormat(1280, 720, new StreamFormat(2000, 2000, createLadder(4000)));

  public VideoFormat {
    if (Math.min(width, height) < MIN_SIDE_PIXELS
        || Math.max(width, height) > 4096
        || (width | height) % 2 != 0) {
      throw new IllegalArgumentException(
          "width and height must be even numbers from 16 to 4096, got " + width + "x" + height);
    }
    if (stream.renditionKbps().stream().anyMatch(kbps -> kbps < MIN_KBPS || kbps > MAX_KBPS)) {
      throw new IllegalArgumentException(
          "bitrates must be from 0.2 to 40 Mbit/s, got " + stream.renditionKbps() + " kbit/s");
    }
    if (!Packager.hasWholeFrames(stream, BASE_FRAMES_PER_SECOND)) {
      throw new IllegalArgumentException(
          "the segment duration must be a multiple of 100 ms, got " + stream.segmentMs());
    }
    if (maxFramesPerSecond != 30 && maxFramesPerSecond != 60) {
      throw new IllegalArgumentException(
          "the frame rate limit must be 30 or 60, got " + maxFramesPerSecond);
    }
  }

  public VideoFormat(int width, int height, StreamFormat stream, int maxFramesPerSecond) {
    this(width, height, stream, maxFramesPerSecond, /* draft= */ false);
  }

  /** Has at most 30 frames per second. */
  public VideoFormat(int width, int height, StreamFormat stream) {
    this(width, height, stream, BASE_FRAMES_PER_SECOND);
  }

  /** Returns {@code topKbps} and those of the default bitrates that are at most 85 % of it. */
  public static List<Integer> createLadder(int topKbps) {
    List<Integer> ladder = new ArrayList<>(List.of(topKbps));
    LOWER_KBPS.stream().filter(kbps -> kbps <= 0.85 * topKbps).forEach(ladder::add);
    return ladder;
  }

  /**
   * Returns a picture size that shows a source whole, without borders or enlargement. A portrait
   * source swaps this format's limits.
   */
  VideoFormat fitSource(double sourceWidth, double sourceHeight) {
    boolean portrait = sourceHeight > sourceWidth;
    double scale =
        Math.min(
            1,
            Math.min(
                (portrait ? height : width) / sourceWidth,
                (portrait ? width : height) / sourceHeight));
    return new VideoFormat(
        scaleSide(sourceWidth, scale),
        scaleSide(sourceHeight, scale),
        stream,
        maxFramesPerSecond,
        draft);
  }

  /** See {@link #getScale}. */
  int getWidth(int rendition, boolean compact) {
    return scaleSide(width, getScale(stream, rendition, compact));
  }

  int getHeight(int rendition, boolean compact) {
    return scaleSide(height, getScale(stream, rendition, compact));
  }

  int getAudioKbps(int rendition) {
    return rendition > 0 && stream.renditionKbps().get(rendition) < MIN_FULL_AUDIO_RENDITION_KBPS
        ? LOW_AUDIO_KBPS
        : AUDIO_KBPS;
  }

  /** Returns the bitrate that audio and container leave to a rendition's video. */
  static int getVideoKbps(int renditionKbps, int audioKbps) {
    return renditionKbps - audioKbps - CONTAINER_KBPS;
  }

  /** Keeps 25, 30, 50 and 60, or else halves or doubles them. Empty for any other rate. */
  OptionalInt chooseFramesPerSecond(double sourceRate) {
    for (double factor : new double[] {1, 0.5, 2}) {
      for (int rate : new int[] {25, 30, 50, 60}) {
        if (Math.abs(factor * sourceRate - rate) < 0.03 * rate
            && rate <= maxFramesPerSecond
            && Packager.hasWholeFrames(stream, rate)) {
          return OptionalInt.of(rate);
        }
      }
    }
    return OptionalInt.empty();
  }

  static double getBitrateShare(StreamFormat stream, int rendition) {
    return (double) stream.renditionKbps().get(rendition) / stream.renditionKbps().get(0);
  }

  /**
   * Returns the size at which a rendition has the best picture (journal/picture-per-bit.md), or a
   * {@code compact} one, at which the default ladder has a quarter fewer pixels.
   */
  static double getScale(StreamFormat stream, int rendition, boolean compact) {
    double share = getBitrateShare(stream, rendition);
    if (compact) {
      return share >= 0.7 ? 1 : share >= 0.35 ? 0.75 : share >= 0.15 ? 0.5 : 0.375;
    }
    return share >= 0.28 ? 1 : share >= 0.18 ? 0.6 : share >= 0.13 ? 0.5 : 0.45;
  }

  private static int scaleSide(double pixels, double scale) {
    return Math.max(MIN_SIDE_PIXELS, 2 * (int) Math.round(pixels * scale / 2));
  }
}

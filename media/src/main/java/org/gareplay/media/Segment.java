package org.gareplay.media;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A playable, self-contained fMP4 segment: an init segment and the fragments of one group of
 * pictures. It is the source's segment, or a substitute built from verified samples. Immutable.
 */
public final class Segment {
  /** Upper limit on a segment's duration. */
  public static final int MAX_DURATION_MS = 4000;

  /** Players stall on one long frame, so a still picture is repeated at this interval. */
  private static final int STILL_FRAME_MS = 200;

  private static final int AAC_FRAME_TICKS = 1024;

  /** One silent stereo AAC-LC frame. */
  private static final byte[] SILENT_FRAME = {0x21, 0x10, 0x04, 0x60, (byte) 0x8c, 0x1c};

  private final InitSegment init;
  private final byte[] bytes;
  private final Samples samples;

  private Segment(byte[] bytes) {
    this.bytes = bytes;
    init = InitSegment.parse(bytes);
    samples = FragmentParser.parseSamples(init, bytes);
    if (samples.video().isEmpty() || !getKeyFrame().isKeyFrame()) {
      throw new MalformedMediaException("segment does not start with a key frame");
    }
    long durationMs = init.video.convertToMs(samples.getVideoDuration());
    if (durationMs < 1 || durationMs > MAX_DURATION_MS) {
      throw new MalformedMediaException(
          "segment duration " + durationMs + " ms is outside 1 to " + MAX_DURATION_MS);
    }
  }

  /**
   * Parses a source segment. {@code bytes} is retained and must not change.
   *
   * @throws MalformedMediaException if it is not a self-contained fMP4 segment
   */
  public static Segment parse(byte[] bytes) {
    return new Segment(bytes);
  }

  /**
   * Builds a key-only segment: the source's audio and timing, with its key frame as a still
   * picture.
   *
   * @throws MalformedMediaException if {@code keyLayer} lacks any of these
   */
  public static Segment fromKeyLayer(byte[] keyLayer) {
    Segment source = new Segment(Layers.expandKeyLayer(keyLayer));
    List<Sample> keySamples = new ArrayList<>(source.samples.audio());
    keySamples.add(source.getKeyFrame());
    checkDisjoint(keySamples, Layers.getDependentRanges(keyLayer));
    return source.createStill(
        source.getKeyFrame().decodeTime(),
        source.samples.getVideoDuration(),
        source.samples.audio());
  }

  /** Builds a substitute for a skipped successor: this segment's key frame, with silence. */
  public Segment createFiller(int durationMs) {
    long startTime = getKeyFrame().decodeTime() + samples.getVideoDuration();
    long duration = init.video.convertToTicks(durationMs);
    long audioTime = convertToAudioTicks(startTime);
    if (!samples.audio().isEmpty()) {
      // Staying on the source's AAC frame grid leaves no gap before the next source segment.
      long audioEndTime = samples.audio().get(samples.audio().size() - 1).getEndTime();
      if (Math.abs((double) audioEndTime - audioTime) < init.audio.timescale()) {
        audioTime = audioEndTime;
      }
    }
    return createStill(
        startTime, duration, createSilence(audioTime, convertToAudioTicks(startTime + duration)));
  }

  /** Builds a one-frame MP4 file of the key frame at time 0, which a browser shows as a picture. */
  public byte[] createThumbnail() {
    long duration = init.video.convertToTicks(STILL_FRAME_MS);
    return createStill(0, duration, createSilence(0, convertToAudioTicks(duration))).bytes;
  }

  /** Returns the resource of an HLS {@code EXT-X-MAP} tag. */
  public byte[] getInitBytes() {
    return init.bytes.clone();
  }

  /** Returns the HLS media segment: all bytes after {@link #getInitBytes}. */
  public byte[] getMediaBytes() {
    return Arrays.copyOfRange(bytes, init.bytes.length, bytes.length);
  }

  public int getDurationMs() {
    return (int) init.video.convertToMs(samples.getVideoDuration());
  }

  /** Returns the key frame's time on the camera's timeline. */
  public long getStartMs() {
    return init.video.convertToMs(getKeyFrame().decodeTime());
  }

  /** Returns whether this segment continues the encoding and the timeline of {@code previous}. */
  public boolean isContinuationOf(Segment previous) {
    long gapMs = getStartMs() - previous.getStartMs() - previous.getDurationMs();
    return Math.abs(gapMs) <= 1 && Arrays.equals(init.bytes, previous.init.bytes);
  }

  Samples getSamples() {
    return samples;
  }

  private Sample getKeyFrame() {
    return samples.video().get(0);
  }

  private Segment createStill(long startTime, long duration, List<Sample> audio) {
    long interval = init.video.convertToTicks(STILL_FRAME_MS);
    List<Sample> video = new ArrayList<>();
    for (long elapsed = 0; elapsed < duration; elapsed += interval) {
      video.add(
          getKeyFrame()
              .withTiming(startTime + elapsed, (int) Math.min(interval, duration - elapsed)));
    }
    byte[] fragment = FragmentWriter.writeFragment(init, 1, new Samples(video, audio));
    return new Segment(ByteArrays.concatenateBytes(init.bytes, fragment));
  }

  private long convertToAudioTicks(long videoTicks) {
    long ticks = Math.round((double) videoTicks * init.audio.timescale() / init.video.timescale());
    return Math.min(ticks, FragmentParser.MAX_DECODE_TIME);
  }

  private static List<Sample> createSilence(long startTime, long endTime) {
    List<Sample> silence = new ArrayList<>();
    ByteRange range = new ByteRange(0, SILENT_FRAME.length);
    for (long time = startTime; time < endTime; time += AAC_FRAME_TICKS) {
      silence.add(
          new Sample(SILENT_FRAME, range, time, AAC_FRAME_TICKS, Sample.INDEPENDENT_FLAGS, 0));
    }
    return silence;
  }

  private static void checkDisjoint(List<Sample> keySamples, List<ByteRange> dependentRanges) {
    BitSet dependentOffsets = new BitSet();
    for (ByteRange range : dependentRanges) {
      dependentOffsets.set(range.offset(), range.getEnd());
    }
    for (Sample sample : keySamples) {
      if (!dependentOffsets.get(sample.range().offset(), sample.range().getEnd()).isEmpty()) {
        throw new MalformedMediaException("key layer lacks the sample at " + sample.range());
      }
    }
  }
}

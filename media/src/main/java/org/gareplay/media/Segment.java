package org.gareplay.media;

import static org.gareplay.media.Silence.AAC_FRAME_TICKS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An fMP4 segment: the source's, or a substitute built from verified samples. One that starts with
 * a key frame plays by itself; any other continues its predecessor, whose init segment it inherits.
 * Immutable.
 */
public final class Segment {
  /** Upper limit on a segment's duration. */
  public static final int MAX_DURATION_MS = 4000;

  /** A player that starts this far into a segment from {@link #trimStart} shows its in point. */
  public static final int PREROLL_MS = 5;

  /** Players stall on one long frame, so a key frame is repeated at this interval. */
  private static final int STILL_FRAME_MS = 200;

  /** Skip frames are small, so they are as frequent as a source's frames. */
  private static final int SKIP_FRAME_MS = 40;

  /**
   * In a file, Chromium gives preroll frames their nominal duration, so a page seeks far past it.
   */
  private static final int THUMBNAIL_MS = 2000;

  private static final String AAC_LC_CODEC = "mp4a.40.2";

  private final InitSegment init;
  private final byte[] bytes;
  private final int mediaOffset;
  private final Samples samples;

  /** The key frame of this segment's group of pictures. */
  private final Sample keyFrame;

  private Segment(byte[] bytes, @Nullable Segment previous) {
    this.bytes = bytes;
    init = InitSegment.parse(bytes, previous == null ? null : previous.init);
    mediaOffset = previous != null && init == previous.init ? 0 : init.bytes.length;
    samples = FragmentParser.parseSamples(init, bytes);
    long durationMs = init.video.convertToMs(samples.getVideoDuration());
    if (durationMs < 1 || durationMs > MAX_DURATION_MS) {
      throw new MalformedMediaException(
          "segment duration " + durationMs + " ms is outside 1 to " + MAX_DURATION_MS);
    }
    if (startsWithKeyFrame()) {
      keyFrame = samples.video().get(0);
    } else if (previous != null) {
      keyFrame = previous.keyFrame;
    } else {
      throw new MalformedMediaException("segment does not start with a key frame");
    }
  }

  /** Returns whether a source segment plays without its predecessor. */
  public static boolean isIndependent(byte[] bytes) {
    return InitSegment.findMovieBox(bytes) != null;
  }

  /** Parses a source segment that starts with a key frame. */
  public static Segment parse(byte[] bytes) {
    return parse(bytes, null);
  }

  /**
   * Parses a source segment. {@code bytes} is retained and must not change.
   *
   * @param previous the predecessor, which a segment without a key frame requires
   * @throws MalformedMediaException if {@code bytes} is not such a segment
   */
  public static Segment parse(byte[] bytes, @Nullable Segment previous) {
    return new Segment(bytes, previous);
  }

  /** Builds the key-only substitute of a segment that starts with a key frame. */
  public static Segment fromKeyLayer(byte[] keyLayer) {
    return fromKeyLayer(keyLayer, null);
  }

  /**
   * Builds a key-only segment: the source's audio and timing with a still picture, which is its key
   * frame or else the last picture of {@code previous}.
   *
   * @throws MalformedMediaException if {@code keyLayer} lacks any of these
   */
  public static Segment fromKeyLayer(byte[] keyLayer, @Nullable Segment previous) {
    Segment source = new Segment(Layers.expandKeyLayer(keyLayer), previous);
    List<ByteRange> dependentRanges = Layers.getDependentRanges(keyLayer);
    List<Sample> audio = source.samples.audio();
    checkDisjoint(audio, dependentRanges);
    long startTime = source.getStartTime();
    long duration = source.samples.getVideoDuration();
    if (previous != null && !source.startsWithKeyFrame()) {
      return previous.createSuccessor(previous.repeatLastPicture(startTime, duration), audio);
    }
    checkDisjoint(source.samples.video().subList(0, 1), dependentRanges);
    return source.createSuccessor(source.repeatKeyFrame(startTime, duration), audio);
  }

  /**
   * Builds a substitute for a skipped successor that plays by itself: the key frame of this group
   * of pictures, with silence.
   */
  public Segment createFiller(int durationMs) {
    long duration = init.video.convertToTicks(durationMs);
    return createSuccessor(repeatKeyFrame(getEndTime(), duration), continueWithSilence(duration));
  }

  /**
   * Builds a substitute for a skipped successor that holds this segment's last picture, with
   * silence. It plays only after this segment.
   */
  public Segment createFreeze(int durationMs) {
    long duration = init.video.convertToTicks(durationMs);
    return createSuccessor(
        repeatLastPicture(getEndTime(), duration), continueWithSilence(duration));
  }

  /**
   * Builds an MP4 file that holds one picture for 2 s: the key frame, or a trimmed segment's in
   * point after its preroll.
   */
  public byte[] createThumbnail() {
    long duration = init.video.convertToTicks(THUMBNAIL_MS);
    List<Sample> frames =
        startsWithKeyFrame()
            ? selectSamples(
                samples.video(),
                Long.MIN_VALUE,
                getStartTime() + init.video.convertToTicks(PREROLL_MS))
            : Collections.emptyList();
    List<Sample> video =
        compressPreroll(
            frames.isEmpty() ? Collections.singletonList(keyFrame) : frames, 0, duration);
    List<Sample> audio = Silence.createSamples(0, init.convertToAudioTicks(duration));
    return ByteArrays.concatenateBytes(init.bytes, createSuccessor(video, audio).bytes);
  }

  /**
   * Returns this segment from the frame that is on screen at {@code inMs}, such that it plays by
   * itself. That frame depends on all since its key frame, so those remain as a preroll: without
   * audio, within less than {@link #PREROLL_MS}, and after a black frame, because players show the
   * first frame before they play or seek.
   *
   * @param predecessors the preceding segments from a key frame on; none if this one has its own
   */
  public Segment trimStart(List<Segment> predecessors, int inMs) {
    List<Sample> preroll = new ArrayList<>();
    predecessors.forEach(segment -> preroll.addAll(segment.samples.video()));
    List<Sample> frames = samples.video();
    int nextIndex = 1;
    while (nextIndex < frames.size()
        && init.video.convertToMs(frames.get(nextIndex).decodeTime() - getStartTime()) <= inMs) {
      nextIndex++;
    }
    preroll.addAll(frames.subList(0, nextIndex));
    int keyIndex = preroll.size() - 1;
    while (!preroll.get(keyIndex).isKeyFrame()) {
      keyIndex--;
    }
    preroll.subList(0, keyIndex).clear();
    if (preroll.size() > 1) {
      preroll.add(
          0, new Sample(BlackFrame.encodeFrame(init.sequence), 0, 0, Sample.INDEPENDENT_FLAGS));
    }
    Sample first = frames.get(nextIndex - 1);
    List<Sample> video = compressPreroll(preroll, first.decodeTime(), first.duration());
    video.addAll(frames.subList(nextIndex, frames.size()));
    return createSuccessor(
        video,
        selectSamples(
            samples.audio(), init.convertToAudioTicks(first.decodeTime()), Long.MAX_VALUE));
  }

  /**
   * Returns this segment with timestamps that continue those of {@code previous}, or start at 0.
   * Audio stays within half a frame of the video: frames that would overlap are dropped, and a gap
   * is filled with silence.
   */
  public Segment moveAfter(@Nullable Segment previous) {
    long videoShift = (previous == null ? 0 : previous.getEndTime()) - getStartTime();
    List<Sample> video = new ArrayList<>();
    for (Sample frame : samples.video()) {
      video.add(frame.withTiming(frame.decodeTime() + videoShift, frame.duration()));
    }
    long audioShift = init.convertToAudioTicks(videoShift) + AAC_FRAME_TICKS / 2;
    long audioTime = previous == null ? 0 : previous.getAudioEndTime();
    long maxGap = init.audio.convertToTicks(MAX_DURATION_MS);
    List<Sample> audio = new ArrayList<>();
    for (Sample frame : samples.audio()) {
      long gap = frame.decodeTime() + audioShift - audioTime;
      if (gap >= 0 && gap < maxGap) {
        long frameTime = audioTime + gap / AAC_FRAME_TICKS * AAC_FRAME_TICKS;
        audio.addAll(Silence.createSamples(audioTime, frameTime));
        audio.add(frame.withTiming(frameTime, AAC_FRAME_TICKS));
        audioTime = frameTime + AAC_FRAME_TICKS;
      }
    }
    return createSuccessor(video, audio);
  }

  /**
   * Returns the frames that start from {@code fromMs} until before {@code toMs}, counted from this
   * segment's start, or null if no video frame does. Adjacent slices contain each frame once.
   */
  public @Nullable Segment slice(int fromMs, int toMs) {
    if (fromMs <= 0 && toMs >= getDurationMs()) {
      return this;
    }
    // Audio frames overhang both ends of the video, so the outer slices are unbounded.
    long fromTime = getStartTime() + init.video.convertToTicks(fromMs);
    long toTime = getStartTime() + init.video.convertToTicks(toMs);
    List<Sample> video = selectSamples(samples.video(), fromTime, toTime);
    List<Sample> audio =
        selectSamples(
            samples.audio(),
            fromMs <= 0 ? Long.MIN_VALUE : init.convertToAudioTicks(fromTime),
            toMs >= getDurationMs() ? Long.MAX_VALUE : init.convertToAudioTicks(toTime));
    return video.isEmpty() ? null : createSuccessor(video, audio);
  }

  /** Returns the resource of an HLS {@code EXT-X-MAP} tag. */
  public byte[] getInitBytes() {
    return init.bytes.clone();
  }

  /** Returns the fragments, which follow {@link #getInitBytes}. */
  public byte[] getMediaBytes() {
    return Arrays.copyOfRange(bytes, mediaOffset, bytes.length);
  }

  /** Returns the RFC 6381 {@code codecs} parameter. */
  public String getCodecs() {
    return init.sequence.codec + "," + AAC_LC_CODEC;
  }

  public int getWidth() {
    return init.sequence.width;
  }

  public int getHeight() {
    return init.sequence.height;
  }

  public int getDurationMs() {
    return (int) init.video.convertToMs(samples.getVideoDuration());
  }

  /** Returns the first frame's time on the camera's timeline. */
  public long getStartMs() {
    return init.video.convertToMs(getStartTime());
  }

  public boolean startsWithKeyFrame() {
    return samples.video().get(0).isKeyFrame();
  }

  /** Returns whether this segment continues the timeline of {@code previous}, in any rendition. */
  public boolean isContinuationOf(Segment previous) {
    return Math.abs(getStartMs() - previous.getStartMs() - previous.getDurationMs()) <= 1;
  }

  public boolean hasSameInit(Segment other) {
    return Arrays.equals(init.bytes, other.init.bytes);
  }

  InitSegment getInit() {
    return init;
  }

  /** Returns this segment with the parameter sets in its first frame, which is a key frame. */
  Segment inlineParameterSets() {
    ByteRange range = keyFrame.range();
    byte[] payload =
        ByteArrays.concatenateBytes(
            init.getParameterSetUnits(),
            Arrays.copyOfRange(keyFrame.buffer(), range.offset(), range.getEnd()));
    List<Sample> video = new ArrayList<>(samples.video());
    video.set(0, new Sample(payload, keyFrame.decodeTime(), keyFrame.duration(), keyFrame.flags()));
    return createSuccessor(video, samples.audio());
  }

  Samples getSamples() {
    return samples;
  }

  private long getStartTime() {
    return samples.video().get(0).decodeTime();
  }

  private long getEndTime() {
    return getStartTime() + samples.getVideoDuration();
  }

  /** Staying on the source's AAC frame grid leaves no gap before the next source segment. */
  private long getAudioEndTime() {
    long videoEndTime = init.convertToAudioTicks(getEndTime());
    List<Sample> audio = samples.audio();
    long endTime = audio.isEmpty() ? videoEndTime : audio.get(audio.size() - 1).getEndTime();
    return Math.abs((double) endTime - videoEndTime) < init.audio.timescale()
        ? endTime
        : videoEndTime;
  }

  private List<Sample> continueWithSilence(long videoDuration) {
    return Silence.createSamples(
        getAudioEndTime(), init.convertToAudioTicks(getEndTime() + videoDuration));
  }

  /**
   * Gives each of {@code frames} at most one tick, and the last one the rest of {@code duration}.
   */
  private List<Sample> compressPreroll(List<Sample> frames, long startTime, long duration) {
    long maxElapsed = Math.min(duration, init.video.convertToTicks(PREROLL_MS)) / 2;
    List<Sample> video = new ArrayList<>();
    for (int index = 0; index < frames.size(); index++) {
      long elapsed = Math.min(index, maxElapsed);
      long end = index == frames.size() - 1 ? duration : Math.min(index + 1, maxElapsed);
      video.add(frames.get(index).withTiming(startTime + elapsed, (int) (end - elapsed)));
    }
    return video;
  }

  private List<Sample> repeatKeyFrame(long startTime, long duration) {
    long interval = init.video.convertToTicks(STILL_FRAME_MS);
    List<Sample> video = new ArrayList<>();
    for (long elapsed = 0; elapsed < duration; elapsed += interval) {
      video.add(
          keyFrame.withTiming(startTime + elapsed, (int) Math.min(interval, duration - elapsed)));
    }
    return video;
  }

  private List<Sample> repeatLastPicture(long startTime, long duration) {
    SkipFrames frames =
        new SkipFrames(init.sequence, samples.video().get(samples.video().size() - 1));
    long interval = init.video.convertToTicks(SKIP_FRAME_MS);
    List<Sample> video = new ArrayList<>();
    for (long elapsed = 0; elapsed < duration; elapsed += interval) {
      int frameDuration = (int) Math.min(interval, duration - elapsed);
      video.add(
          new Sample(
              frames.encodeNextFrame(),
              startTime + elapsed,
              frameDuration,
              Sample.DEPENDENT_FLAGS));
    }
    return video;
  }

  /** Returns a segment that inherits this segment's init segment and group of pictures. */
  private Segment createSuccessor(List<Sample> video, List<Sample> audio) {
    return new Segment(FragmentWriter.writeFragment(init, new Samples(video, audio)), this);
  }

  private static List<Sample> selectSamples(List<Sample> frames, long fromTime, long toTime) {
    List<Sample> selected = new ArrayList<>(frames);
    selected.removeIf(frame -> frame.decodeTime() < fromTime || frame.decodeTime() >= toTime);
    return selected;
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

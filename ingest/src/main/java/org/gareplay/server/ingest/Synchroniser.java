package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns decoded frames with any timestamps into pictures at a constant rate and gapless audio.
 *
 * <p>The video leads. Where its timestamps restart or jump, it continues at once, and the audio
 * follows. A recording keeps a long gap between two pictures if its sound plays through the gap.
 */
final class Synchroniser {
  /** Longer than the 350 ms of audio that an MPEG-TS muxer may collect in one packet. */
  private static final long MAX_LIVE_AUDIO_TIMEOUT_US = 500_000;

  /** ffmpeg's RTSP muxer collects audio for 0.7 s by default, and a frame more. */
  private static final long MAX_RTP_PACKET_US = 750_000;

  /** Covers the scheduling of ffmpeg's audio and video threads. */
  private static final long MIN_LIVE_AUDIO_TIMEOUT_US = 150_000;

  /** Files interleave their tracks in pieces of about a second, and a wait costs nothing. */
  private static final long RECORDED_AUDIO_TIMEOUT_US = 3_000_000;

  /** The most that the audio output trails the pictures, unless the source has fragments. */
  static final long MAX_INTERLEAVED_AUDIO_LAG_US =
      RECORDED_AUDIO_TIMEOUT_US + AudioAligner.MAX_SKEW_US;

  static final long MAX_AUDIO_LAG_US = FragmentTracker.MAX_FRAGMENT_US + MAX_LIVE_AUDIO_TIMEOUT_US;

  /** Admits sources down to one frame per second. */
  static final long MAX_GAP_US = 1_500_000;

  /** Without sound, a still picture in a screen recording cannot be told from a jump. */
  private static final long MAX_SILENT_RECORDING_GAP_US = 10_000_000;

  /** The longest still picture in a container that has one timeline. */
  private static final long MAX_STILL_US = UploadNormaliser.MAX_DURATION_SECONDS * 1_000_000L;

  /**
   * Audio that starts less than this before the video, or ends so after it, is only an encoder's
   * padding.
   */
  private static final long MIN_AUDIO_LEAD_US = 100_000;

  /** A shorter gap or step of the timestamps is no discontinuity. */
  private static final long MAX_CONTINUOUS_STEP_US = 100_000;

  /** Receives raw pictures. */
  interface PictureSink {
    void writePicture(byte[] picture) throws IOException;
  }

  private record Output(
      VideoTimeline timeline, int framesPerSecond, PictureSink pictures, OutputStream audio) {
    StillWriter startStill(byte[] picture, int repeatCount) {
      return new StillWriter(audio, pictures, framesPerSecond, picture, repeatCount);
    }
  }

  private final boolean live;
  private final AudioAligner audio;
  private final LongSupplier clockNs;
  private final CaptureClock clock = new CaptureClock();
  private final AtomicLong dropoutUs = new AtomicLong();
  private int previousRepeatCount;
  private volatile @Nullable Output output;
  private byte @Nullable [] previousPicture;
  private @Nullable FragmentTracker fragments;
  private boolean skipping;

  /** Whether the previous picture belongs to a part with unrelated timestamps. */
  private boolean partEnded;

  /** Whether the previous picture is of another decoder, so that a step back is no jitter. */
  private boolean decoderChanged;

  private long maxStillUs;
  private BooleanSupplier recorded = () -> false;
  private BooleanSupplier certainlyRecorded = () -> false;

  Synchroniser(boolean live) {
    this(live, System::nanoTime);
  }

  /** {@code clockNs} gives each picture's time of arrival. */
  Synchroniser(boolean live, LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.live = live;
    audio =
        live
            ? new AudioAligner(live, MIN_LIVE_AUDIO_TIMEOUT_US, MAX_LIVE_AUDIO_TIMEOUT_US)
            : new AudioAligner(live, RECORDED_AUDIO_TIMEOUT_US, RECORDED_AUDIO_TIMEOUT_US);
  }

  /**
   * Declares an operator's source, which may be a recording with still periods of any length. One
   * that is only {@code likely} a recording, and not {@code certain}, keeps only those that have
   * sound.
   */
  void expectRecording(BooleanSupplier likely, BooleanSupplier certain) {
    recorded = likely;
    certainlyRecorded = certain;
  }

  /** See {@link AudioAligner#expectRecording}. */
  void expectDownload() {
    audio.expectRecording();
  }

  /** Declares a container that has one timeline. Affects only a recording. */
  void expectContinuousTimestamps() {
    maxStillUs = MAX_STILL_US;
  }

  /** Declares a live MP4 part, or none. Must precede {@link #expectAudio} and its first frame. */
  void expectFragments(@Nullable FragmentTracker tracker) {
    fragments = tracker;
  }

  /** See {@link AudioAligner#expectAudio}. */
  void expectAudio(boolean batched) {
    audio.expectAudio(batched, fragments);
  }

  /** Declares an RTP source, in which the small frames of a pause can fill a packet slowly. */
  void expectRtp() {
    audio.expectLongPackets(MAX_RTP_PACKET_US);
  }

  /** Reports the time spent waiting for the source since its latest audio. */
  void setAudioWait(long waitUs) {
    audio.setSoundRecent(waitUs < MIN_LIVE_AUDIO_TIMEOUT_US);
  }

  /** Must precede the first picture; audio may come earlier. */
  void startOutput(int framesPerSecond, PictureSink pictures, OutputStream audioOutput) {
    output = new Output(new VideoTimeline(framesPerSecond), framesPerSecond, pictures, audioOutput);
  }

  /** Makes the output start at {@code timestampUs}. Must directly follow {@link #startOutput}. */
  void setStart(long timestampUs) {
    Objects.requireNonNull(output).timeline().startSpan(timestampUs);
  }

  /** See {@link VideoTimeline#getSourceTimestampUs}. */
  long getSourceTimestampUs(long outputUs) {
    return Objects.requireNonNull(output).timeline().getSourceTimestampUs(outputUs);
  }

  /** See {@link AudioAligner#getLongestDiscardUs}. */
  long getDiscardedSoundUs() {
    return audio.getLongestDiscardUs();
  }

  /** See {@link AudioAligner#getLostUs}. */
  long getLostSoundUs() {
    return audio.getLostUs();
  }

  /** Returns for how long repeated pictures have replaced absent ones. */
  long getDropoutUs() {
    return dropoutUs.get();
  }

  CaptureClock getClock() {
    return clock;
  }

  void addAudio(long timestampUs, byte[] samples) throws IOException {
    Output started = previousPicture == null || partEnded ? null : output;
    if (fragments != null) {
      fragments.addAudio(
          started == null || timestampUs == DecoderLog.NO_TIMESTAMP
              ? 0
              : Math.abs(timestampUs - started.timeline().getLatestTimestampUs()));
    }
    boolean waiting = audio.hasPendingAudio();
    audio.addAudio(timestampUs, samples, started == null ? null : started.timeline());
    if (started != null && !waiting) {
      audio.writeAudio(started.timeline(), started.audio());
      started.audio().flush();
    }
    if (audio.isHalfFull() && recorded.getAsBoolean()) {
      audio.growQueue();
    }
  }

  void addPicture(long timestampUs, byte[] picture) throws IOException {
    Output started = Objects.requireNonNull(output);
    VideoTimeline timeline = started.timeline();
    long previousOffsetUs = previousPicture == null ? 0 : timeline.getOffsetUs();
    long leadUs = timestampUs - audio.getPendingStartUs(timestampUs);
    boolean soundLeads =
        (previousPicture == null || partEnded)
            && leadUs > (mayBeLive() ? MAX_GAP_US : MIN_AUDIO_LEAD_US)
            && isRecorded();
    boolean restarted =
        decoderChanged
            && timestampUs != DecoderLog.NO_TIMESTAMP
            && timestampUs < timeline.getLatestTimestampUs();
    decoderChanged = false;
    if (soundLeads || partEnded || restarted) {
      timeline.startSpan(timestampUs - (soundLeads ? leadUs : 0));
    }
    partEnded = false;
    long maxGapUs =
        skipping || !timeline.hasStarted()
            ? 0
            : getMaxGapUs(timeline.getLatestTimestampUs(), timestampUs);
    skipping = false;
    VideoTimeline.Placement placement = timeline.addPicture(timestampUs, maxGapUs);
    datePicture(started, placement, previousOffsetUs);
    if (fragments != null) {
      fragments.addPicture(timeline.getEndUs());
    }
    StillWriter still =
        started.startStill(
            previousPicture == null ? picture : previousPicture, placement.repeatCount());
    // Audio comes first, because the consumer takes no further pictures while it waits for audio.
    audio.writeAudio(timeline, still);
    still.finishStill();
    if (placement.included()) {
      started.pictures().writePicture(picture);
    }
    previousPicture = picture;
  }

  private void datePicture(
      Output started, VideoTimeline.Placement placement, long previousOffsetUs) {
    VideoTimeline timeline = started.timeline();
    long frameUs = 1_000_000 / started.framesPerSecond();
    long startUs = timeline.getEndUs() - (placement.included() ? frameUs : 0);
    // A source with a low frame rate has repeats after every picture.
    long gapUs = (placement.repeatCount() - previousRepeatCount) * frameUs;
    if (previousPicture != null
        && Math.abs(timeline.getOffsetUs() - previousOffsetUs) > MAX_CONTINUOUS_STEP_US) {
      clock.addJump(startUs);
    } else if (gapUs > MAX_CONTINUOUS_STEP_US) {
      clock.addDropout(startUs - gapUs, startUs);
      dropoutUs.addAndGet(gapUs);
    }
    previousRepeatCount = placement.repeatCount();
    clock.addPicture(startUs, clockNs.getAsLong() / 1000);
  }

  /** Cuts a picture's time out of both tracks. Returns whether the previous picture was kept. */
  boolean skipPicture() {
    boolean first = !skipping;
    skipping = true;
    return first;
  }

  /**
   * A recording's last picture lasts until its sound ends, or until timestamp {@code
   * declaredEndUs}. Any source's is repeated at least {@code minRepeatCount} times.
   */
  void finishOutput(long declaredEndUs, int minRepeatCount) throws IOException {
    if (output == null || previousPicture == null) {
      return;
    }
    StillWriter still = startLastStill(output, previousPicture, declaredEndUs, minRepeatCount);
    audio.finishAudio(output.timeline(), still);
    still.finishStill();
  }

  /** Declares that the next picture starts a part whose timestamps may continue. */
  void continuePart() {
    decoderChanged = previousPicture != null;
  }

  /** Like {@link #finishOutput}, but the next picture continues the output. */
  void endPart(long declaredEndUs) throws IOException {
    if (output != null && previousPicture != null && !partEnded) {
      StillWriter still =
          startLastStill(output, previousPicture, declaredEndUs, /* minRepeatCount= */ 0);
      audio.endPart(output.timeline(), still);
      still.finishStill();
      partEnded = true;
    }
  }

  private StillWriter startLastStill(
      Output started, byte[] picture, long declaredEndUs, int minRepeatCount) {
    long lastPictureUs = started.timeline().getLatestTimestampUs();
    long soundUs =
        Math.min(
            audio.getPendingEndUs(lastPictureUs) - lastPictureUs,
            MAX_SILENT_RECORDING_GAP_US
                + audio.getPendingDurationUs(lastPictureUs, Long.MAX_VALUE));
    long declaredUs = declaredEndUs - lastPictureUs;
    long stillUs = Math.max(soundUs, declaredUs <= maxStillUs ? declaredUs : 0);
    boolean kept = stillUs > 2 * MIN_AUDIO_LEAD_US && isRecorded();
    return started.startStill(
        picture, started.timeline().finishPictures(kept ? stillUs : 0, minRepeatCount));
  }

  private boolean mayBeLive() {
    return live && !certainlyRecorded.getAsBoolean();
  }

  private boolean isRecorded() {
    return !live || recorded.getAsBoolean();
  }

  private long getMaxGapUs(long fromUs, long toUs) {
    if (toUs <= fromUs + MAX_GAP_US || !isRecorded()) {
      return MAX_GAP_US;
    }
    long coveredUs = MAX_GAP_US + audio.getPendingDurationUs(fromUs, toUs);
    if (mayBeLive()) {
      return coveredUs;
    }
    return Math.max(maxStillUs, audio.hasStarted() ? coveredUs : MAX_SILENT_RECORDING_GAP_US);
  }
}

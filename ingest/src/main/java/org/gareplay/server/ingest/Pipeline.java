package org.gareplay.server.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Packager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Normalises and encodes one input, live or recorded, as fast as it arrives: {@link Decoder},
 * {@link ColourConverter}, {@link Synchroniser}, {@link EncoderLadder}. One thread reads; any
 * thread may close it.
 */
final class Pipeline implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Pipeline.class);

  /** A short probe may not find the frame rate, which these pictures' timestamps then give. */
  private static final int RATE_SAMPLE_PICTURE_COUNT = 5;

  /** A longer wait for a segment or a fragment means that no backlog is left. */
  private static final long MIN_SEGMENT_WAIT_US = 500_000;

  /** The same for a source without timestamps, whose frame rate may fall at any time. */
  private static final long MIN_UNTIMED_WAIT_US = 20_000;

  private static final long STILL_INTERVAL_US = 40_000;

  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  private record HeldPicture(DecoderLog.Picture event, byte[] bytes) {}

  private final Input input;
  private final VideoFormat format;
  private final Decoder decoder;
  private final RepeatFilter repeatFilter;
  private final Synchroniser synchroniser;
  private final @Nullable StartFilter startFilter;
  private RewindFilter rewindFilter;
  private final Source parts;
  private final boolean adaptive;
  private final CompletenessCheck completeness;
  private @Nullable FragmentTracker fragments;
  private final ArrivalClock arrivalClock = new ArrivalClock();
  private @Nullable OverloadGuard overloadGuard;
  private @Nullable Boolean untimed;

  /** Whether the current part's audio track has been declared to the synchroniser. */
  private boolean audioExpected;

  /** The time spent waiting for frames since the first sound, and the duration of all sound. */
  private long sourceWaitUs;

  private long soundUs;

  /** The time spent waiting for frames since the latest sound, or the part's first frame. */
  private long soundWaitUs;

  private long untimedPictureCount;
  private long latestPictureUs = Long.MIN_VALUE;
  private final AtomicLong picturelessUs = new AtomicLong();
  private final Map<ColourSpace, ColourConverter> converters = new HashMap<>();
  private final Deque<HeldPicture> pictures = new ArrayDeque<>();

  /** Starts once the frame rate is known; null if there was no picture. */
  private final CompletableFuture<@Nullable EncoderLadder> ladder = new CompletableFuture<>();

  private final CompletableFuture<@Nullable IOException> failure = new CompletableFuture<>();
  private final AtomicReference<DiscardedVideo> discardedVideo =
      new AtomicReference<>(DiscardedVideo.NONE);
  private volatile int outputFramesPerSecond;
  private volatile boolean closed;
  private volatile boolean inputEnded;
  private volatile boolean repeatingPicture;
  private @Nullable CaptureChunk nextChunk;

  Pipeline(Input input, VideoFormat format) throws IOException {
    this(input, format, new RepeatFilter(), null);
  }

  /**
   * Starts the decoder.
   *
   * @param repeatFilter holds the pictures of the input's earlier connections
   * @param start null for the first picture
   */
  Pipeline(Input input, VideoFormat format, RepeatFilter repeatFilter, @Nullable StartPoint start)
      throws IOException {
    this(input, Sources.openSource(input), format, repeatFilter, start, /* adaptive= */ false);
  }

  /** Closes {@code parts} with itself. An {@code adaptive} one takes the CPU time that is free. */
  Pipeline(
      Input input,
      Source parts,
      VideoFormat format,
      RepeatFilter repeatFilter,
      @Nullable StartPoint start,
      boolean adaptive)
      throws IOException {
    this.parts = parts;
    this.adaptive = adaptive;
    completeness = new CompletenessCheck(input);
    this.repeatFilter = repeatFilter;
    repeatFilter.startConnection();
    this.input = input;
    startFilter = start == null ? null : new StartFilter(start);
    this.format = format;
    synchroniser = new Synchroniser(input.live());
    rewindFilter = new RewindFilter(input.name());
    decoder = new Decoder(input, parts, format);
    if (input.trusted()) {
      synchroniser.expectRecording(
          this::isRecording, () -> decoder.isDownload() || parts.hasSize());
    }
    Thread thread = new Thread(this::runPipeline, "pipeline");
    thread.setDaemon(true);
    thread.start();
  }

  Decoder getDecoder() {
    return decoder;
  }

  CaptureClock getClock() {
    return synchroniser.getClock();
  }

  /** Returns the output's frame rate, or 0 before the first picture. */
  int getFramesPerSecond() {
    return outputFramesPerSecond;
  }

  /** Returns the pictures that were skipped because this host was too slow. */
  DiscardedVideo getDiscardedVideo() {
    return Objects.requireNonNull(discardedVideo.get());
  }

  /** Returns the pictures that are in the encoders. */
  DiscardedVideo getUnreadVideo() {
    EncoderLadder encoders = ladder.getNow(null);
    return encoders == null ? DiscardedVideo.NONE : encoders.getUnreadVideo();
  }

  /** Ends the input after the decoded pictures. */
  void endInput() {
    inputEnded = true;
    decoder.close();
  }

  /** Returns whether the input has ended after one picture, which the output repeats. */
  boolean isRepeatingPicture() {
    return repeatingPicture;
  }

  /** Returns the duration of the sound that has followed the latest picture. */
  long getPicturelessUs() {
    return picturelessUs.get();
  }

  /** Converts a time of the output, once it has a chunk. */
  long getSourceTimestampUs(long outputUs) {
    return synchroniser.getSourceTimestampUs(outputUs);
  }

  /**
   * Returns null at the end of the input or after {@link #close}. The last chunk closes its
   * segment, also before a failure.
   *
   * @throws InvalidVideoException if the input has failed or has no picture
   */
  @Nullable CaptureChunk readChunk() throws IOException {
    CaptureChunk chunk = peekChunk();
    nextChunk = null;
    if (chunk == null) {
      IOException cause = failure.join();
      if (cause != null && !closed && !inputEnded) {
        throw cause;
      }
    }
    return chunk;
  }

  /** Returns, after the last chunk of a recording, the error if the chunks lack a part of it. */
  @Nullable String findLoss() throws IOException {
    return completeness.findLoss(
        parts.listRecordedParts(),
        synchroniser.getDiscardedSoundUs(),
        decoder.isDamaged(),
        decoder.getSkippedPictureCount());
  }

  /** Returns what the chunks lack of a live input, beyond the {@link RepeatFilter}'s count. */
  long getLostUs() {
    SourceDescription source = decoder.getSource();
    long dropoutUs = source.isSegmented() || source.isUntimed() ? 0 : synchroniser.getDropoutUs();
    return parts.getSkippedUs()
        + dropoutUs
        + decoder.getLostSoundUs()
        + synchroniser.getLostSoundUs();
  }

  /** Waits for the chunk that {@link #readChunk} returns next. */
  @Nullable CaptureChunk peekChunk() throws IOException {
    EncoderLadder encoders = ladder.join();
    if (nextChunk == null && encoders != null) {
      nextChunk = encoders.readChunk();
    }
    return nextChunk;
  }

  @Override
  public void close() {
    closed = true;
    decoder.close();
    EncoderLadder encoders = ladder.join();
    if (encoders != null) {
      encoders.close();
    }
  }

  private void runPipeline() {
    try {
      try {
        copyFrames();
      } finally {
        writePictures();
        EncoderLadder encoders = ladder.getNow(null);
        synchroniser.finishOutput(
            decoder.getIndexedEndUs(), encoders == null ? 0 : encoders.countCaptionPictures());
      }
      failure.complete(
          ladder.isDone() || startFilter != null
              ? null
              : new InvalidVideoException(input.name() + " has no decodable video frame"));
    } catch (IOException e) {
      failure.complete(e);
    } catch (RuntimeException | AssertionError e) {
      failure.completeExceptionally(e);
    } finally {
      ladder.complete(null);
      EncoderLadder encoders = ladder.join();
      if (encoders != null) {
        encoders.endInput();
      }
    }
  }

  private void startPart() throws IOException {
    if (decoder.isPartContinuous()) {
      synchroniser.continuePart();
    } else {
      writePictures();
      synchroniser.endPart(decoder.getPreviousPartEndUs());
    }
    rewindFilter = new RewindFilter(input.name());
    SourceDescription source = decoder.getSource();
    if (parts.isRecording()) {
      synchroniser.expectDownload();
    }
    // ffmpeg reads the fragments of a playlist in their order, even from files.
    if (!(input.live() || source.isSegmented()) || !source.mp4()) {
      fragments = null;
    } else if (fragments == null || parts.isRecording()) {
      fragments =
          new FragmentTracker(
              source.getFragmentUs(), source.videoCount() + source.audioIndexes().size());
    }
    synchroniser.expectFragments(fragments);
    audioExpected = false;
    if (source.isRtp() && decoder.hasAudio()) {
      synchroniser.expectRtp();
    }
    if (source.isContinuous()) {
      synchroniser.expectContinuousTimestamps();
    }
  }

  private void copyFrames() throws IOException {
    int partCount = 0;
    long pictureCount = 0;
    HeldPicture onlyPicture = null;
    for (Decoder.Frame frame = decoder.readFrame(); frame != null; frame = decoder.readFrame()) {
      soundWaitUs = frame.event() instanceof DecoderLog.Sound ? 0 : soundWaitUs + frame.waitedUs();
      if (partCount != decoder.getPartCount()) {
        partCount = decoder.getPartCount();
        soundWaitUs = 0;
        startPart();
      }
      if (!audioExpected && decoder.expectsAudio()) {
        audioExpected = true;
        synchroniser.expectAudio(decoder.getSource().hasBatchedAudio());
      }
      completeness.addFrame(frame.event());
      synchroniser.setAudioWait(getAudioWaitUs(frame.event()));
      handleWait(frame.waitedUs());
      sourceWaitUs += soundUs > 0 ? frame.waitedUs() : 0;
      if (decoder.getSource().format().equals("dash") && rewindFilter.isRepeated(frame.event())) {
        decoder.discardCaptions();
        continue;
      }
      if (frame.event() instanceof DecoderLog.Picture picture) {
        latestPictureUs = picture.timestampUs();
        boolean still = pictureCount++ == 0 && input.repeated() && decoder.getSource().isPicture();
        onlyPicture = still ? new HeldPicture(picture, frame.bytes().clone()) : null;
        picturelessUs.set(0);
        if (startFilter != null && !startFilter.admitPicture(picture.timestampUs())) {
          continue;
        }
        if (isUntimed()) {
          addUntimedPicture(picture.colours(), frame.bytes());
        } else if (!decoder.getSource().isSegmented()
            || repeatFilter.admitPicture(picture.timestampUs(), frame.bytes())) {
          addPicture(picture, frame.bytes(), picture.timestampUs());
        } else {
          decoder.discardCaptions();
        }
      } else if (frame.event() instanceof DecoderLog.Sound sound) {
        long durationUs = sound.sampleCount() * 1_000_000L / Packager.SAMPLE_RATE;
        soundUs += durationUs;
        if (sound.timestampUs() > latestPictureUs) {
          picturelessUs.addAndGet(durationUs);
        }
        synchroniser.addAudio(sound.timestampUs(), frame.bytes());
      } else if (frame.event() instanceof DecoderLog.FragmentHeader && fragments != null) {
        fragments.addHeader();
      }
      decoder.setMaxPause(fragments == null ? 0 : fragments.getMaxPauseUs());
    }
    if (onlyPicture != null) {
      repeatPicture(onlyPicture);
    }
  }

  /**
   * Returns the time for which the source has sent no audio. Time that this host needs to decode or
   * encode is no evidence that audio is absent. See journal/bugs/bug-busy-host-loses-sound.md.
   */
  private long getAudioWaitUs(DecoderLog.Event event) {
    if (!decoder.hasAudio()) {
      return Long.MAX_VALUE;
    }
    return event instanceof DecoderLog.Picture picture && decoder.hasAudioAfter(picture)
        ? 0
        : soundWaitUs;
  }

  /** Runs until {@link #close}, as fast as the chunks are read. */
  private void repeatPicture(HeldPicture picture) throws IOException {
    repeatingPicture = true;
    convertColours(picture.event(), picture.bytes());
    pictures.add(picture);
    writePictures();
    for (long timestampUs = 0; !closed; timestampUs += STILL_INTERVAL_US) {
      synchroniser.addPicture(timestampUs, picture.bytes());
    }
  }

  private void convertColours(DecoderLog.Picture picture, byte[] bytes) {
    converters
        .computeIfAbsent(picture.colours(), ColourConverter::new)
        .convertPicture(bytes, format.width(), format.height());
  }

  /** A later part may have fragments or audio even if the first has none. */
  private boolean mayHaveFragmentedAudio() {
    return parts.isRecording() || (fragments != null && (decoder.hasAudio() || parts.isLiveHls()));
  }

  private boolean isUntimed() {
    if (untimed == null) {
      SourceDescription source = decoder.getSource();
      untimed =
          input.stallTimeout() != null
              && source.isUntimed()
              && (!parts.hasSize() || source.format().equals("mpjpeg"));
    }
    return untimed;
  }

  /**
   * Without a size and a duration, only its speed tells a recording from a live source. A second
   * request would disturb a camera that serves one client.
   */
  private boolean isRecording() {
    SourceDescription source = decoder.getSource();
    if (!input.live() || decoder.isDownload()) {
      return true;
    }
    boolean fast =
        input.isHttp()
            && (source.durationUs() == 0 ? !source.isSegmented() : decoder.isFinite())
            && 2 * sourceWaitUs < soundUs;
    if (fast) {
      // The time that the still period takes is no lag.
      overloadGuard = null;
    }
    return fast;
  }

  private void handleWait(long waitedUs) {
    SourceDescription source = decoder.getSource();
    if (isUntimed()
        ? waitedUs > MIN_UNTIMED_WAIT_US
        : (source.isSegmented() || source.mp4()) && waitedUs > MIN_SEGMENT_WAIT_US) {
      overloadGuard = null;
      repeatFilter.onSourceAwaited();
    }
  }

  private void addUntimedPicture(ColourSpace colours, byte[] bytes) throws IOException {
    long timestampUs = arrivalClock.addPicture(System.nanoTime() / 1000);
    long rate = arrivalClock.getFramesPerSecond();
    if (rate > 0) {
      addPicture(
          new DecoderLog.Picture(timestampUs, colours, (double) rate),
          bytes,
          untimedPictureCount++ * 1_000_000 / rate);
    }
  }

  private boolean isOverloaded(long sourceTimeUs) {
    Duration maxLag = decoder.getStallTimeout();
    if (maxLag == null || decoder.isFinite()) {
      return false;
    }
    if (overloadGuard == null) {
      overloadGuard = new OverloadGuard(maxLag);
    }
    return !overloadGuard.admitPicture(System.nanoTime() / 1000, sourceTimeUs);
  }

  /**
   * {@code sourceTimeUs} is the picture's time on a clock that this host's speed does not affect.
   */
  private void addPicture(DecoderLog.Picture picture, byte[] bytes, long sourceTimeUs)
      throws IOException {
    if (isOverloaded(sourceTimeUs)) {
      discardedVideo.accumulateAndGet(
          new DiscardedVideo(1, picture.getNominalDurationUs()), DiscardedVideo::addVideo);
      if (synchroniser.skipPicture()) {
        LOGGER
            .atWarn()
            .addKeyValue("input", input.name())
            .log("processing is slower than real time; skipping video. Publish fewer renditions");
      }
      return;
    }
    convertColours(picture, bytes);
    pictures.add(new HeldPicture(picture, bytes));
    if (ladder.isDone()
        || (findDeclaredRate().isPresent() && (pictures.size() > 1 || !decoder.getSource().isRtp()))
        || pictures.size() == RATE_SAMPLE_PICTURE_COUNT) {
      writePictures();
    }
  }

  private void writePictures() throws IOException {
    if (!ladder.isDone() && !pictures.isEmpty()) {
      if (decoder.getSource().isRtp() && pictures.size() > 1) {
        inferFirstTimestamp();
      }
      int framesPerSecond =
          input.framesPerSecond() > 0
              ? input.framesPerSecond()
              : findDeclaredRate().orElseGet(this::measureRate);
      outputFramesPerSecond = framesPerSecond;
      EncodingPlan plan =
          EncodingPlan.createPlan(
              input, format, framesPerSecond, Runtime.getRuntime().availableProcessors());
      EncoderLadder encoders =
          new EncoderLadder(
              plan,
              adaptive ? new LevelGovernor(plan::estimateCoreCount) : null,
              decoder.getCaptions(),
              mayHaveFragmentedAudio());
      ladder.complete(encoders);
      synchroniser.startOutput(framesPerSecond, encoders::writePicture, encoders.getAudioInput());
      if (startFilter != null) {
        synchroniser.setStart(startFilter.getTimestampUs());
      }
    }
    for (HeldPicture picture = pictures.poll(); picture != null; picture = pictures.poll()) {
      synchroniser.addPicture(picture.event().timestampUs(), picture.bytes());
    }
  }

  /** Replaces the timestamp that ffmpeg has invented, which could displace the second picture. */
  private void inferFirstTimestamp() {
    HeldPicture first = pictures.removeFirst();
    int framesPerSecond = findDeclaredRate().orElseGet(this::measureRate);
    long timestampUs = pictures.getFirst().event().timestampUs() - 1_000_000 / framesPerSecond;
    DecoderLog.Picture event = first.event();
    pictures.addFirst(
        new HeldPicture(
            new DecoderLog.Picture(timestampUs, event.colours(), event.framesPerSecond()),
            first.bytes()));
  }

  private OptionalInt findDeclaredRate() {
    return format.chooseFramesPerSecond(pictures.getFirst().event().framesPerSecond());
  }

  private int measureRate() {
    double durationUs =
        pictures.getLast().event().timestampUs() - pictures.getFirst().event().timestampUs();
    return format
        .chooseFramesPerSecond((pictures.size() - 1) * 1e6 / durationUs)
        .orElse(VideoFormat.BASE_FRAMES_PER_SECOND);
  }
}

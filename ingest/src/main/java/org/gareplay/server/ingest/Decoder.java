package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.gareplay.media.Packager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes an input to progressive, upright, letterboxed 4:2:0 pictures and to PCM, each with the
 * source's timestamp. Each {@link Part} of the input gets a new {@link DecoderProcess}.
 */
final class Decoder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Decoder.class);

  /** Stereo, 16 bits. */
  static final int BYTES_PER_SAMPLE = 4;

  static final String MISSING_SEGMENTS = " lacks the segments that ffmpeg requests";
  static final String SEVERAL_VARIANTS = " has several variants";

  /** Covers connecting, and the wait for a key frame at x264's default interval of 250 frames. */
  static final Duration FIRST_PICTURE_TIMEOUT = Duration.ofSeconds(15);

  /** A segmented source pauses between segments, which rarely last more than 10 s. */
  private static final Duration MIN_SEGMENTED_TIMEOUT = Duration.ofSeconds(20);

  /** Bounds memory. Resampling gives longer blocks if an input declares a rate of a few Hz. */
  private static final int MAX_BLOCK_SAMPLE_COUNT = 60 * Packager.SAMPLE_RATE;

  /** A recording's frames span its declared duration within this error. */
  private static final long MAX_DURATION_ERROR_US = 1_000_000;

  /** A process per repetition could not decode a shorter video in real time. */
  private static final long MIN_REOPENED_DURATION_US = 500_000;

  /** ffmpeg skips a DASH segment that does not exist yet, and then each later one at once. */
  private static final int MAX_SKIPPED_DASH_SEGMENT_COUNT = 20;

  /**
   * A picture, some audio or the empty header of a fragment, with the event that announced it after
   * a wait of {@code waitedUs}.
   */
  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  record Frame(DecoderLog.Event event, byte[] bytes, long waitedUs) {}

  private final Input input;
  private final Source parts;
  private final VideoFormat format;
  private final OverlapFilter overlap = new OverlapFilter();
  private final CaptionQueue captions = new CaptionQueue();
  private CaptionFilter captionFilter = new CaptionFilter(captions);

  /** Whether the latest frame is a picture whose captions {@link #discardCaptions} can remove. */
  private boolean captionsUndecided;

  private final DamageDetector damage = new DamageDetector();
  private final WaitTimer waitTimer = new WaitTimer(System::nanoTime);

  /** Null before the first part, and between two parts. */
  private @Nullable Part part;

  /** The looped recording that each further part decodes again, if any. */
  private @Nullable Part repeatedPart;

  private volatile @Nullable DecoderProcess process;
  private int partCount;
  private boolean partContinuous;
  private long previousPartEndUs;
  private @Nullable ProcessingLimit processingLimit;
  private volatile boolean closed;

  /** Applies until the first picture of a part. */
  private @Nullable Duration initialTimeout;

  private boolean pictureDecoded;
  private boolean missingAudioReported;
  private boolean audioUnusable;
  private boolean audioExpected;
  private long maxPauseUs;

  /** Since the latest picture. */
  private int skippedSegmentCount;

  private final AtomicLong skippedPictureCount = new AtomicLong();
  private long waitedNs;
  private long frameWaitNs;
  private @Nullable TrackMonitor tracks;
  private long earliestTimestampUs = Long.MAX_VALUE;
  private volatile long decodedUs;
  private volatile boolean tracksChanged;
  private final AtomicLong lostSoundUs = new AtomicLong();
  private volatile boolean audioMapped = true;
  private volatile boolean ended;
  private volatile boolean exhausted;
  private volatile boolean premature;
  private volatile boolean truncated;
  private @Nullable Duration stallTimeout;
  private volatile SourceDescription source = SourceDescription.UNKNOWN;

  Decoder(Input input, VideoFormat format) throws IOException {
    this(input, Sources.openSource(input), format);
  }

  /** Closes {@code parts} with itself. */
  Decoder(Input input, Source parts, VideoFormat format) throws IOException {
    this.input = input;
    this.parts = parts;
    this.format = format;
    stallTimeout = input.stallTimeout();
    try {
      FfmpegProcess.checkVersion("ffmpeg");
      if (input.url().equals(Input.STANDARD_INPUT_URL)) {
        startPart();
      }
    } catch (IOException e) {
      parts.close();
      throw e;
    }
  }

  static InvalidVideoException createTimeoutError(Input input, Duration timeout) {
    return new InvalidVideoException(
        input.name() + " sent no picture for " + timeout.toMillis() / 1000.0 + " s");
  }

  /** Limits the time until the end of the input. */
  synchronized void setTimeout(Duration timeout) {
    processingLimit = new ProcessingLimit(timeout);
    limitProcess();
  }

  /** Returns the number of the latest frame's part, from 1. */
  int getPartCount() {
    return partCount;
  }

  /** See {@link Part#continuesTimestamps}. */
  boolean isPartContinuous() {
    return partContinuous;
  }

  /** Returns what {@link #getIndexedEndUs} was at the end of the previous part. */
  long getPreviousPartEndUs() {
    return previousPartEndUs;
  }

  /** Extends the input's stall timeout by the time for which a healthy source may send nothing. */
  void setMaxPause(long pauseUs) {
    maxPauseUs = pauseUs;
  }

  /** Returns the input's stream if its URL is {@code pipe:0}. */
  OutputStream getStandardInput() {
    return input.url().equals(Input.STANDARD_INPUT_URL)
        ? Objects.requireNonNull(process).getProcess().getStandardInput()
        : OutputStream.nullOutputStream();
  }

  boolean isOpened() {
    return !source.format().isEmpty();
  }

  /** Returns whether {@link #readFrame} has returned the last frame. */
  boolean hasEnded() {
    return ended;
  }

  /** Returns whether the latest frame's part has the selected audio track. */
  boolean hasAudio() {
    DecoderProcess current = process;
    return current != null && current.getInput().findsAudio(source) && audioMapped;
  }

  /** Returns whether the current process is certain to decode audio after this picture. */
  boolean hasAudioAfter(DecoderLog.Picture picture) {
    return part != null && part.hasAudioAfter(picture.timestampUs());
  }

  /** Returns whether the latest frame's part has audio, or a later one may. */
  boolean expectsAudio() {
    return audioExpected || hasAudio();
  }

  /** Returns whether all bytes that a server has declared have been decoded. */
  boolean isComplete() {
    return exhausted && parts.hasSize() && !hasEndedPrematurely() && !source.isSegmented();
  }

  /** Returns whether a recording provably lacks its end. */
  boolean isTruncated() {
    return truncated
        || (hasEndedPrematurely() && (hasSize() || source.isSegmented() || parts.isRecording()));
  }

  /** Returns whether a frame has lacked bytes or its reference, and no cut explains that. */
  boolean isDamaged() {
    return damage.isDamaged();
  }

  /** Returns the number of {@link DecoderLog.SkippedPicture} events. */
  long getSkippedPictureCount() {
    return skippedPictureCount.get();
  }

  /**
   * Returns whether a live input has failed because only a new connection can decode its tracks.
   */
  boolean hasChangedTracks() {
    return tracksChanged;
  }

  /** Returns the duration of a live input's pictures whose sound could not be decoded. */
  long getLostSoundUs() {
    return lostSoundUs.get();
  }

  /** Returns the end that an intact MP4 file's index gives its last frame, or else 0. */
  long getIndexedEndUs() {
    DecoderProcess current = process;
    if (current == null
        || !source.format().equals("mov")
        || current.getProcess().hasLoggedError()) {
      return 0;
    }
    return current.getLog().hasAuxiliaryTrack()
        ? current.getInput().videoEndUs()
        : source.durationUs();
  }

  CaptionQueue getCaptions() {
    return captions;
  }

  /** Declares that the latest frame repeats an earlier one. */
  void discardCaptions() {
    decideCaptions(/* kept= */ false);
  }

  SourceDescription getSource() {
    return source;
  }

  /** Returns the usual limit of a wait for a picture, once the input is open; unlimited if null. */
  @Nullable Duration getStallTimeout() {
    return stallTimeout;
  }

  /**
   * Returns whether the input is an HTTP URL that names a recording, as far as is known. Live
   * streams declare durations too, so without a size the frames must bear the duration out.
   */
  boolean isFinite() {
    if (parts.isRecording()) {
      return true;
    }
    if (!input.isHttp() || source.durationUs() == 0) {
      return false;
    }
    long excessUs = decodedUs - source.durationUs();
    // A live stream may declare a placeholder size, which it never reaches.
    return (hasSize() && !(hasEndedPrematurely() && excessUs > MAX_DURATION_ERROR_US))
        || source.isSegmented()
        || (!source.fragmentBrand()
            && (ended ? Math.abs(excessUs) : excessUs) <= MAX_DURATION_ERROR_US);
  }

  /** Returns whether a new connection would certainly repeat the frames so far. */
  boolean isDownload() {
    return isFinite()
        && (parts.isRecording()
            || source.isSegmented()
            || (hasSize() && decodedUs - source.durationUs() <= MAX_DURATION_ERROR_US));
  }

  /**
   * Returns the next frame of either track, or null at the end of the input.
   *
   * @throws InvalidVideoException if the input fails or stalls
   */
  @Nullable Frame readFrame() throws IOException {
    frameWaitNs = 0;
    decideCaptions(/* kept= */ true);
    try {
      Frame frame = overlap.pollPicture();
      while (frame == null && (part != null || startPart())) {
        frame = readPartFrame(Objects.requireNonNull(part), Objects.requireNonNull(process));
      }
      if (frame == null) {
        exhausted = true;
        ended = true;
      }
      captionsUndecided = frame != null && frame.event() instanceof DecoderLog.Picture;
      return frame;
    } catch (IOException e) {
      ended = true;
      throw e;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    parts.close();
    closeProcess();
  }

  /** Returns whether the input has a length in bytes, and a duration. */
  private boolean hasSize() {
    return source.sizeKnown() || (parts.hasSize() && source.durationUs() > 0);
  }

  private boolean hasEndedPrematurely() {
    return premature || parts.isTruncated();
  }

  private void decideCaptions(boolean kept) {
    if (captionsUndecided) {
      captionsUndecided = false;
      captionFilter.addDecision(kept);
    }
  }

  /** Handles one event, and returns the frame that is due after it, if any. */
  private @Nullable Frame readPartFrame(Part current, DecoderProcess decoder) throws IOException {
    DecoderLog.Event event = takeEvent(decoder);
    audioExpected = current.expectsAudio();
    if (event == null) {
      endPart(current, decoder);
      return null;
    }
    byte[] bytes = handleEvent(event, current, decoder);
    if (bytes == null) {
      return null;
    }
    Frame frame = new Frame(event, bytes, frameWaitNs / 1000);
    if (!(event instanceof DecoderLog.Picture)) {
      return frame;
    }
    current.releaseContent();
    if (!overlap.addPicture(frame, current.getCutUs())) {
      captionFilter.addDecision(/* kept= */ false);
    }
    return overlap.pollPicture();
  }

  private void endPart(Part current, DecoderProcess decoder) throws IOException {
    if (pictureDecoded) {
      decoder.awaitCaptions();
    }
    try {
      decoder.checkExit();
    } catch (InvalidVideoException e) {
      // The fault may lie in a track that has been replaced.
      if (stallTimeout == null || isFinite() || !current.isReplaced()) {
        throw e;
      }
      LOGGER.atWarn().addKeyValue("reason", e.getMessage()).log("continuing with the new tracks");
    }
    if (!pictureDecoded || hasEndedPrematurely()) {
      repeatedPart = null;
    }
    damage.endProcess(current.hasWholeStart(), current.hasWholeEnd() || source.isSegmented());
    overlap.endPart(current.getCutUs());
    skipPart(current);
  }

  private void skipPart(Part current) {
    current.releaseContent();
    closeProcess();
    part = null;
  }

  /** Returns false at the end of the input. */
  private boolean startPart() throws IOException {
    long startNs = System.nanoTime();
    Part next = closed ? null : repeatedPart != null ? repeatedPart : parts.readPart();
    frameWaitNs += System.nanoTime() - startNs;
    if (next == null) {
      return false;
    }
    previousPartEndUs = getIndexedEndUs();
    partCount++;
    partContinuous = next.continuesTimestamps();
    audioUnusable = false;
    return startProcess(next, next.getInput());
  }

  /** Returns false if this decoder has been closed. */
  private synchronized boolean startProcess(Part next, Input partInput) throws IOException {
    closeProcess();
    if (closed) {
      return false;
    }
    captionFilter = new CaptionFilter(captions);
    DecoderProcess started =
        new DecoderProcess(partInput, format, next.openContent(), captionFilter);
    process = started;
    part = next;
    limitProcess();
    tracks = next.isSplit() ? null : new TrackMonitor(partInput.audioStream() != null);
    damage.startProcess();
    audioMapped = true;
    pictureDecoded = false;
    waitedNs = 0;
    boolean senderAwaited = input.listening() && !started.isPiped();
    initialTimeout = input.stallTimeout() == null || senderAwaited ? null : FIRST_PICTURE_TIMEOUT;
    return true;
  }

  private void limitProcess() {
    DecoderProcess current = process;
    if (current != null && processingLimit != null) {
      current.getProcess().setLimit(processingLimit);
    }
  }

  private void closeProcess() {
    DecoderProcess current = process;
    if (current != null) {
      current.close();
    }
  }

  private @Nullable Duration getPictureTimeout() {
    Duration configured = input.stallTimeout();
    if (!pictureDecoded || configured == null || stallTimeout == null) {
      return initialTimeout;
    }
    if (isDownload()) {
      // ffmpeg resumes the download after its own timeout.
      return CameraInput.getHttpTimeout(configured).plus(FIRST_PICTURE_TIMEOUT);
    }
    Duration extended = configured.plusNanos(isFinite() ? 0 : 1000 * maxPauseUs);
    return extended.compareTo(stallTimeout) > 0 ? extended : stallTimeout;
  }

  private DecoderLog.@Nullable Event takeEvent(DecoderProcess decoder) throws IOException {
    Duration limit =
        Objects.requireNonNullElse(getPictureTimeout(), Duration.ofNanos(Long.MAX_VALUE));
    long startNs = waitTimer.getTotalNs();
    try {
      return waitTimer.awaitResult(decoder::takeEvent, limit.toNanos() - waitedNs);
    } catch (TimeoutException e) {
      throw createTimeoutError(input, limit);
    } finally {
      long elapsedNs = waitTimer.getTotalNs() - startNs;
      waitedNs += elapsedNs;
      frameWaitNs += elapsedNs;
    }
  }

  /** Returns the frame that {@code event} announces, if any. */
  private byte @Nullable [] handleEvent(
      DecoderLog.Event event, Part current, DecoderProcess decoder) throws IOException {
    damage.addEvent(event);
    checkTracks(event);
    if (event instanceof DecoderLog.Picture picture) {
      lostSoundUs.addAndGet(audioUnusable ? picture.getNominalDurationUs() : 0);
      recordTimestamp(picture.timestampUs());
      pictureDecoded = true;
      skippedSegmentCount = 0;
      waitedNs = 0;
      return decoder.takePicture();
    }
    if (event instanceof DecoderLog.Sound sound) {
      if (sound.sampleCount() > MAX_BLOCK_SAMPLE_COUNT) {
        throw new InvalidVideoException(input.name() + " has an audio frame of over 60 s");
      }
      recordTimestamp(sound.timestampUs());
      byte[] samples = decoder.takeAudio(sound.sampleCount() * BYTES_PER_SAMPLE);
      return audioMapped ? samples : null;
    }
    if (event instanceof DecoderLog.FragmentHeader) {
      return new byte[0];
    }
    if (event instanceof DecoderLog.SkippedPicture) {
      skippedPictureCount.incrementAndGet();
      captionFilter.repeatDecision();
    } else if (event instanceof DecoderLog.Opened opened) {
      handleOpening(opened.source(), current, decoder);
    } else if (event instanceof DecoderLog.UnusableAudio
        && stallTimeout != null
        && !audioUnusable) {
      audioUnusable = true;
      reportSilence(input.name() + " has audio that ffmpeg cannot decode");
      startProcess(current, decoder.getInput().withAudio(null, input.audioChannels()));
    } else if (event instanceof DecoderLog.PrematureEnd end) {
      premature = true;
      truncated = truncated || end.truncated();
    } else if (event instanceof DecoderLog.SkippedSegment && input.trusted()) {
      reportSkippedSegment();
    } else if (event instanceof DecoderLog.UnmappedAudio) {
      audioMapped = false;
    } else if (event instanceof DecoderLog.MissingChannel) {
      reportMissingAudio("channel");
    } else if (audioUnusable
        && !decoder.isPiped()
        && (event instanceof DecoderLog.UndeclaredAudio
            || event instanceof DecoderLog.ProgramChange)) {
      tracksChanged = true;
      throw new InvalidVideoException(input.name() + " has changed its audio tracks");
    } else if (event instanceof DecoderLog.Forgery) {
      throw new InvalidVideoException("the metadata of " + input.name() + " imitates ffmpeg's log");
    }
    return null;
  }

  private void checkTracks(DecoderLog.Event event) throws InvalidVideoException {
    TrackMonitor monitor = tracks;
    String problem = monitor == null ? null : monitor.findProblem(event);
    if (monitor != null && problem != null && stallTimeout != null && !isFinite()) {
      tracksChanged = true;
      lostSoundUs.addAndGet(monitor.getLostSoundUs());
      throw new InvalidVideoException(input.name() + problem);
    }
  }

  private void handleOpening(SourceDescription description, Part current, DecoderProcess decoder)
      throws IOException {
    if (!parts.acceptPart(description)) {
      skipPart(current);
      return;
    }
    source = parts.isLiveHls() ? description.toLiveHls() : description;
    Input partInput = decoder.getInput();
    DecoderLog log = decoder.getLog();
    if (partInput.videoStream() == null && source.isSegmented() && source.videoCount() > 1) {
      throw new InvalidVideoException(input.name() + SEVERAL_VARIANTS);
    }
    boolean untyped =
        stallTimeout != null
            && tracks != null
            && partInput.audioStream() != null
            && log.mayHideAudioTrack(Math.max(1, partInput.audioTrack()), input.listening());
    if (untyped && !partInput.options().containsAll(Input.LONG_PROBE_OPTIONS)) {
      List<String> latmOptions =
          log.listLatmIds().stream().flatMap(id -> Input.listLatmOptions(id).stream()).toList();
      startProcess(
          current, partInput.withOptions(Input.LONG_PROBE_OPTIONS).withDecoderOptions(latmOptions));
      return;
    }
    AudioChannels discrete = partInput.audioChannels().adaptToDiscreteTrack();
    boolean restartable = decoder.isPiped() || !partInput.url().equals(Input.STANDARD_INPUT_URL);
    if (restartable
        && !discrete.equals(partInput.audioChannels())
        && log.hasDiscreteAudio(partInput)) {
      startProcess(current, partInput.withAudioChannels(discrete));
      return;
    }
    if (input.isHttp()
        && source.isPicture()
        && partInput.decoderOptions().contains(Input.LOOP_OPTION)) {
      // ffmpeg would request each frame anew, whereas the Pipeline repeats it.
      startProcess(current, partInput.withoutDecoderOption(Input.LOOP_OPTION));
      return;
    }
    if (partInput.decoderOptions().contains(Input.LOOP_OPTION)
        && (partInput.findsAudio(source) || source.durationUs() >= MIN_REOPENED_DURATION_US)
        && (!input.live() || isDownload())) {
      // ffmpeg's loop lasts as long as the audio packets, and includes what an edit list hides.
      Part single = Part.ofInput(partInput.withoutDecoderOption(Input.LOOP_OPTION));
      repeatedPart = single;
      startProcess(single, single.getInput());
      return;
    }
    if ((untyped || partInput.selectsAudioTrack()) && !partInput.findsAudio(source)) {
      reportMissingAudio("track");
    }
    Duration configured = input.stallTimeout();
    if (configured != null) {
      // The wait for a listener's sender does not count.
      waitedNs = initialTimeout == null ? 0 : waitedNs;
      initialTimeout = FIRST_PICTURE_TIMEOUT;
      stallTimeout = configured.plusNanos(isFinite() ? 0 : 1000 * source.getFragmentUs());
      if (source.isSegmented() && stallTimeout.compareTo(MIN_SEGMENTED_TIMEOUT) < 0) {
        stallTimeout = MIN_SEGMENTED_TIMEOUT;
      }
    }
  }

  private void reportSkippedSegment() throws InvalidVideoException {
    if (++skippedSegmentCount == 1) {
      LOGGER.atWarn().addKeyValue("input", input.name()).log("cannot fetch a segment");
    } else if (skippedSegmentCount > MAX_SKIPPED_DASH_SEGMENT_COUNT
        && source.format().equals("dash")) {
      throw new InvalidVideoException(input.name() + MISSING_SEGMENTS);
    }
  }

  /** A live source or a backup goes on with silence, because a failure would stop its video. */
  private void reportMissingAudio(String part) throws InvalidVideoException {
    String problem = input.name() + " lacks the selected audio " + part;
    if (stallTimeout == null && !input.backup()) {
      throw new InvalidVideoException(problem);
    }
    reportSilence(problem);
  }

  private void reportSilence(String problem) {
    if (!missingAudioReported) {
      missingAudioReported = true;
      LOGGER.atWarn().addKeyValue("reason", problem).log("publishing video without sound");
    }
  }

  private void recordTimestamp(long timestampUs) {
    if (timestampUs != DecoderLog.NO_TIMESTAMP) {
      earliestTimestampUs = Math.min(earliestTimestampUs, timestampUs);
      long spanUs = timestampUs - earliestTimestampUs;
      if (spanUs > decodedUs) {
        decodedUs = spanUs;
      }
    }
  }
}

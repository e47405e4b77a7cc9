package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.media.Packager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes an input to progressive, upright, letterboxed 4:2:0 pictures and to PCM, each with the
 * source's timestamp.
 */
final class Decoder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Decoder.class);

  /** Stereo, 16 bits. */
  static final int BYTES_PER_SAMPLE = 4;

  static final String UNUSABLE_AUDIO = " has audio that ffmpeg cannot decode";
  static final String UNTYPED_AUDIO = " declares a track whose codec takes a longer probe";
  static final String MISSING_SEGMENTS = " lacks the segments that ffmpeg requests";
  static final String SEVERAL_VARIANTS = " has several variants";
  static final String REJECTED_PASSPHRASE = " rejected the passphrase, or its absence";

  /** Covers connecting, and the wait for a key frame at x264's default interval of 250 frames. */
  static final Duration FIRST_PICTURE_TIMEOUT = Duration.ofSeconds(15);

  /** A segmented source pauses between segments, which rarely last more than 10 s. */
  private static final Duration MIN_SEGMENTED_TIMEOUT = Duration.ofSeconds(20);

  /** Bounds memory. Resampling gives longer blocks if an input declares a rate of a few Hz. */
  private static final int MAX_BLOCK_SAMPLE_COUNT = 60 * Packager.SAMPLE_RATE;

  /** A recording's frames span its declared duration within this error. */
  private static final long MAX_DURATION_ERROR_US = 1_000_000;

  /** ffmpeg skips a DASH segment that does not exist yet, and then each later one at once. */
  private static final int MAX_SKIPPED_DASH_SEGMENT_COUNT = 20;

  private static final int PICTURE_QUEUE_LENGTH = 4;

  /** Large, because a full queue of events or audio could hold back an awaited picture. */
  private static final int AUDIO_QUEUE_LENGTH = 8192;

  /**
   * A picture, some audio or the empty header of a fragment, with the event that announced it after
   * a wait of {@code waitedUs}.
   */
  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  record Frame(DecoderLog.Event event, byte[] bytes, long waitedUs) {}

  private final Input input;
  private final AudioSocket socket = new AudioSocket();
  private final FfmpegProcess process;
  private final Channel<DecoderLog.Event> events = new Channel<>(AUDIO_QUEUE_LENGTH);
  private final DecoderLog log = new DecoderLog(events::addItem);
  private final AtomicInteger audioHash = new AtomicInteger();
  private final Channel<byte[]> pictures = new Channel<>(PICTURE_QUEUE_LENGTH);
  private final Channel<ByteBuffer> audio = new Channel<>(AUDIO_QUEUE_LENGTH);
  private @Nullable ByteBuffer unreadAudio = ByteBuffer.allocate(0);

  /** Applies until the first picture. */
  private @Nullable Duration initialTimeout;

  private boolean pictureDecoded;
  private boolean missingAudioReported;
  private boolean wrongPassphraseReported;
  private long maxPauseUs;

  /** Since the latest picture. */
  private int skippedSegmentCount;

  private long waitedNs;
  private long frameWaitNs;
  private final TrackMonitor tracks;
  private long earliestTimestampUs = Long.MAX_VALUE;
  private volatile long decodedUs;
  private volatile boolean audioMapped = true;
  private volatile boolean ended;
  private volatile boolean exhausted;
  private volatile boolean premature;
  private volatile boolean truncated;
  private volatile boolean trackLost;
  private volatile List<String> latmIds = List.of();
  private @Nullable Duration stallTimeout;
  private volatile SourceDescription source = SourceDescription.UNKNOWN;

  Decoder(Input input, VideoFormat format) throws IOException {
    this.input = input;
    stallTimeout = input.stallTimeout();
    tracks = new TrackMonitor(input.audioStream() != null);
    initialTimeout =
        input.stallTimeout() == null || input.listening() ? null : FIRST_PICTURE_TIMEOUT;

    List<String> arguments = buildArguments(input, format, log, socket.getUrl());
    try {
      process =
          new FfmpegProcess(
              "ffmpeg", arguments, !input.trusted(), log::parseLine, events::endItems);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    if (input.stallTimeout() != null) {
      startWatchdog();
    }
    int pictureBytes = format.width() * format.height() * 3 / 2;
    pictures.startProducer("decoder-video", () -> readPicture(pictureBytes));
    audio.startProducer("decoder-audio", socket::readBytes);
  }

  /** Limits the time until the end of the input. */
  void setTimeout(Duration processingTimeout) {
    process.setTimeout(processingTimeout);
  }

  /** Extends the input's stall timeout by the time for which a healthy source may send nothing. */
  void setMaxPause(long pauseUs) {
    maxPauseUs = pauseUs;
  }

  /** Returns the input's stream if its URL is {@code pipe:0}. */
  OutputStream getStandardInput() {
    return process.getStandardInput();
  }

  boolean isOpened() {
    return !source.format().isEmpty();
  }

  /** Returns whether {@link #readFrame} has returned the last frame. */
  boolean hasEnded() {
    return ended;
  }

  /** Returns a value that changes when the input's audio tracks may have changed. */
  int getAudioHash() {
    return audioHash.get();
  }

  /** Returns whether the sound is that of the selected track. Valid after the first frame. */
  boolean isAudioMapped() {
    return audioMapped;
  }

  /** Returns whether ffmpeg has exited by itself, and not for a stall or a change of tracks. */
  boolean isExhausted() {
    return exhausted;
  }

  boolean hasEndedPrematurely() {
    return premature;
  }

  /** Returns the error of an MPEG-TS recording that could be decoded only in part, or null. */
  @Nullable String findTrackLoss() {
    return trackLost && source.format().equals("mpegts")
        ? input.name()
            + " changes its tracks or their codecs, and only the first ones can be decoded; split it there"
        : null;
  }

  /** Returns whether a recording provably lacks its end. */
  boolean isTruncated() {
    return truncated || (premature && (source.sizeKnown() || source.isSegmented()));
  }

  /** Returns the end that an intact MP4 file's index gives its last frame, or else 0. */
  long getIndexedEndUs() {
    if (!source.format().equals("mov") || process.hasLoggedError()) {
      return 0;
    }
    return log.hasAuxiliaryTrack() ? input.videoEndUs() : source.durationUs();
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
    if (!input.url().startsWith("http") || source.durationUs() == 0) {
      return false;
    }
    long excessUs = decodedUs - source.durationUs();
    // A live stream may declare a placeholder size, which it never reaches.
    return (source.sizeKnown() && !(premature && excessUs > MAX_DURATION_ERROR_US))
        || source.isSegmented()
        || (!source.fragmentBrand()
            && (ended ? Math.abs(excessUs) : excessUs) <= MAX_DURATION_ERROR_US);
  }

  /** Returns whether a new connection would certainly repeat the frames so far. */
  boolean isDownload() {
    return isFinite()
        && (source.isSegmented()
            || (source.sizeKnown() && decodedUs - source.durationUs() <= MAX_DURATION_ERROR_US));
  }

  /** Returns the MPEG-TS PIDs that are declared as AAC in LATM, once the input is open. */
  List<String> getLatmIds() {
    return latmIds;
  }

  /**
   * Returns the next frame of either track, or null at the end of the input.
   *
   * @throws InvalidVideoException if the input fails or stalls
   */
  @Nullable Frame readFrame() throws IOException {
    frameWaitNs = 0;
    try {
      for (DecoderLog.Event event = takeEvent(); event != null; event = takeEvent()) {
        byte[] bytes = handleEvent(event);
        if (bytes != null) {
          return new Frame(event, bytes, frameWaitNs / 1000);
        }
      }
    } catch (IOException e) {
      ended = true;
      throw e;
    }
    trackLost = tracks.hasLostTrack() || log.hasLaterVideo();
    exhausted = true;
    ended = true;
    process.checkExit(input);
    return null;
  }

  @Override
  public void close() {
    process.close();
    events.close();
    pictures.close();
    audio.close();
    socket.close();
  }

  private void startWatchdog() throws IOException {
    try {
      process.startWatchdog();
    } catch (IOException e) {
      close();
      throw e;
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

  private DecoderLog.@Nullable Event takeEvent() throws IOException {
    Duration limit =
        Objects.requireNonNullElse(getPictureTimeout(), Duration.ofNanos(Long.MAX_VALUE));
    long startNs = System.nanoTime();
    try {
      return events.takeItem(limit.toNanos() - waitedNs);
    } catch (TimeoutException e) {
      throw new InvalidVideoException(
          input.name() + " sent no picture for " + limit.toMillis() / 1000.0 + " s");
    } finally {
      long elapsedNs = System.nanoTime() - startNs;
      waitedNs += elapsedNs;
      frameWaitNs += elapsedNs;
    }
  }

  /** Returns the frame that {@code event} announces, if any. */
  private byte @Nullable [] handleEvent(DecoderLog.Event event) throws IOException {
    String problem = tracks.findProblem(event);
    if (problem != null && stallTimeout != null && !isFinite()) {
      throw new InvalidVideoException(input.name() + problem);
    }
    if (event instanceof DecoderLog.Picture picture) {
      recordTimestamp(picture.timestampUs());
      pictureDecoded = true;
      skippedSegmentCount = 0;
      waitedNs = 0;
      return pictures.takeItem();
    }
    if (event instanceof DecoderLog.Sound sound) {
      if (sound.sampleCount() > MAX_BLOCK_SAMPLE_COUNT) {
        throw new InvalidVideoException(input.name() + " has an audio frame of over 60 s");
      }
      recordTimestamp(sound.timestampUs());
      byte[] samples = takeAudio(sound.sampleCount() * BYTES_PER_SAMPLE);
      return audioMapped ? samples : null;
    }
    if (event instanceof DecoderLog.FragmentHeader) {
      return new byte[0];
    }
    if (event instanceof DecoderLog.Opened opened) {
      source = opened.source();
      if (input.videoStream() == null && source.isSegmented() && source.videoCount() > 1) {
        throw new InvalidVideoException(input.name() + SEVERAL_VARIANTS);
      }
      latmIds = log.listLatmIds();
      boolean untyped =
          stallTimeout != null
              && input.audioStream() != null
              && log.mayHideAudioTrack(Math.max(1, input.audioTrack()), input.listening());
      if (untyped && !input.hasProgramStreamProbe()) {
        throw new InvalidVideoException(input.name() + UNTYPED_AUDIO);
      }
      if ((untyped || input.selectsAudioTrack()) && !input.findsAudio(source)) {
        reportMissingAudio("track");
      }
      audioHash.set(log.getAudioHash());
      if (stallTimeout != null) {
        initialTimeout = FIRST_PICTURE_TIMEOUT;
        stallTimeout = stallTimeout.plusNanos(isFinite() ? 0 : 1000 * source.getFragmentUs());
        if (source.isSegmented() && stallTimeout.compareTo(MIN_SEGMENTED_TIMEOUT) < 0) {
          stallTimeout = MIN_SEGMENTED_TIMEOUT;
        }
      }
    } else if (event instanceof DecoderLog.WrongPassphrase) {
      reportWrongPassphrase();
    } else if (event instanceof DecoderLog.UnusableAudio && stallTimeout != null) {
      throw new InvalidVideoException(input.name() + UNUSABLE_AUDIO);
    } else if (event instanceof DecoderLog.PrematureEnd end) {
      premature = true;
      truncated = truncated || end.truncated();
    } else if (event instanceof DecoderLog.SkippedSegment && input.trusted()) {
      reportSkippedSegment();
    } else if (event instanceof DecoderLog.UnmappedAudio) {
      audioMapped = false;
    } else if (event instanceof DecoderLog.MissingChannel) {
      reportMissingAudio("channel");
    } else if (event instanceof DecoderLog.UndeclaredAudio
        || event instanceof DecoderLog.ProgramChange) {
      audioHash.incrementAndGet();
    } else if (event instanceof DecoderLog.Forgery) {
      throw new InvalidVideoException("the metadata of " + input.name() + " imitates ffmpeg's log");
    }
    return null;
  }

  private void reportSkippedSegment() throws InvalidVideoException {
    if (++skippedSegmentCount == 1) {
      LOGGER.atWarn().addKeyValue("input", input.name()).log("cannot fetch a segment");
    } else if (skippedSegmentCount > MAX_SKIPPED_DASH_SEGMENT_COUNT
        && source.format().equals("dash")) {
      throw new InvalidVideoException(input.name() + MISSING_SEGMENTS);
    }
  }

  private void reportWrongPassphrase() throws InvalidVideoException {
    if (!input.listening()) {
      throw new InvalidVideoException(input.name() + REJECTED_PASSPHRASE);
    }
    if (!wrongPassphraseReported) {
      wrongPassphraseReported = true;
      LOGGER
          .atWarn()
          .addKeyValue("input", input.name())
          .log(
              "refused a sender with another passphrase; this URL is percent-decoded, and + is a space");
    }
  }

  /** A live source goes on with silence, because a new connection would interrupt its video. */
  private void reportMissingAudio(String part) throws InvalidVideoException {
    String problem = input.name() + " lacks the selected audio " + part;
    if (stallTimeout == null) {
      throw new InvalidVideoException(problem);
    }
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

  private byte @Nullable [] takeAudio(int byteCount) throws IOException {
    ByteBuffer samples = ByteBuffer.allocate(byteCount);
    while (samples.hasRemaining() && unreadAudio != null) {
      int count = Math.min(samples.remaining(), unreadAudio.remaining());
      unreadAudio.get(samples.array(), samples.position(), count);
      if (samples.position(samples.position() + count).hasRemaining()) {
        unreadAudio = audio.takeItem();
      }
    }
    return samples.hasRemaining() ? null : samples.array();
  }

  private byte @Nullable [] readPicture(int byteCount) throws IOException {
    byte[] picture = new byte[byteCount];
    return process.getStandardOutput().readNBytes(picture, 0, byteCount) == byteCount
        ? picture
        : null;
  }

  private static List<String> buildArguments(
      Input input, VideoFormat format, DecoderLog log, String audioUrl) {
    List<String> arguments = input.toArguments();
    arguments.addAll(0, input.decoderOptions());
    // -copyts turns off ffmpeg's own repair of timestamps, which only some containers get.
    arguments.addAll(0, formatArguments("-nostdin -nostats -copyts -filter_threads 2"));
    // Only this level reports the headers of MP4 fragments.
    arguments.addAll(0, formatArguments("-loglevel repeat+level+debug"));
    // An output needs a stream, so ffmpeg selects this empty one if the input has no audio.
    arguments.addAll(List.of("-f", "lavfi", "-i", log.getSecondInput()));
    arguments.addAll(
        formatArguments(
            "-map %s -vf %s -fps_mode passthrough -enc_time_base 1:1000000 -threads 1"
                + " -f rawvideo -flush_packets 1 pipe:1",
            Objects.requireNonNullElse(input.videoStream(), Input.FIRST_VIDEO),
            buildVideoFilters(input, format, log)));
    arguments.addAll(List.of("-map", input.audioStream() == null ? "1:a" : input.audioStream()));
    arguments.addAll(
        formatArguments(
            "-af %s,aformat=s16:%d:stereo,%s -f s16le -flush_packets 1",
            input.audioChannels().getFilters(), Packager.SAMPLE_RATE, log.getAudioFilters()));
    arguments.add(audioUrl);
    return arguments;
  }

  private static String buildVideoFilters(Input input, VideoFormat format, DecoderLog log) {
    String size =
        "w='2*max(1,round(min(%1$s,%2$s*dar)/2))':h='2*max(1,round(min(%2$s,%1$s/dar)/2))'"
            .formatted(format.width(), format.height());
    return String.join(
        ",",
        // Slow-motion recordings have up to 240 frames per second, which need not all be scaled.
        // The first timestamp of RTP is wrong, so it must not remove the second picture.
        "select='lt(n,%s)+not(between(t-prev_selected_t,1e-6,0.45/%s))'"
            .formatted(input.url().matches("rts?ps?://.*") ? 2 : 1, format.maxFramesPerSecond()),
        "yadif=deint=interlaced",
        log.getVideoFilters(),
        // Equal matrices leave Y'CbCr values to the ColourConverter.
        "scale=" + size + ":in_color_matrix=bt709:out_color_matrix=bt709:out_range=tv:eval=frame",
        "format=yuv420p",
        "pad=" + format.width() + ":" + format.height() + ":-1:-1:eval=frame");
  }
}

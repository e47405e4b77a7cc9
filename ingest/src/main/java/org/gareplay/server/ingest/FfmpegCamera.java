package org.gareplay.server.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes a file, a capture device or a URL in real time. A file ends. A device or a stream is
 * opened again whenever it ends, fails or stalls, until the camera is closed.
 */
public final class FfmpegCamera implements Camera {
  /** When a recording is opened again. */
  private enum Repetition {
    NEVER,
    /** ffmpeg cannot loop a format without an index, such as MPEG-TS. */
    AFTER_END,
    AFTER_END_OR_FAILURE
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FfmpegCamera.class);
  private static final Duration MIN_RETRY_INTERVAL = Duration.ofMillis(500);

  /** A live source may start with a backlog, such as a server's cached group of pictures. */
  private static final Duration MAX_LIVE_LEAD = Duration.ofSeconds(10);

  /**
   * Errors in the command line, or features that this build of ffmpeg lacks. They count only until
   * the input has first been opened, because afterwards the source can influence the text.
   */
  private static final Pattern PERMANENT_ERROR =
      Pattern.compile(
          "Protocol not found|Unknown input format|Option .*not found|"
              + Relay.REJECTED_PASSPHRASE);

  private static final int MAX_FAILED_DOWNLOAD_COUNT = 5;

  /** Longer fragments are buffered like segments, so that their pauses start no backup. */
  private static final long MAX_UNBUFFERED_FRAGMENT_US = 1_200_000;

  private final Input input;
  private final Repetition repetition;
  private final VideoFormat format;
  private final @Nullable RtmpListener listener;
  private volatile RepeatFilter repeatFilter = new RepeatFilter();
  private Source latestSource = Source.ofParts(List.of());
  private volatile Pipeline pipeline;
  private Pacer pacer = new Pacer();
  private long openedNs = System.nanoTime();
  private @Nullable String reportedProblem;
  private boolean everOpened;
  private Input connection;

  /** Whether ffmpeg reads in real time, so that it does not overtake the source. */
  private boolean readRateLimited;

  /** What earlier connections and their replacement have lost, beyond the repeat filter's count. */
  private long lostUs;

  /** Whether no chunk has followed a change of tracks in a source without a buffer. */
  private boolean changingTracks;

  private DiscardedVideo discardedVideo = DiscardedVideo.NONE;
  private ChunkTiming timing = ChunkTiming.createContinuous(System.nanoTime());
  private volatile int framesPerSecond;
  private long latestChunkNs;
  private boolean chunkReturned;
  private int failedDownloadCount;
  private volatile boolean knownLive;
  private volatile boolean closed;
  private volatile boolean inputEnded;

  /** A recording without a duration differs from a live stream only at its first end. */
  private volatile boolean knownFinite;

  private FfmpegCamera(
      Input input, @Nullable InputUrl rtmpUrl, VideoFormat format, Repetition repetition)
      throws IOException {
    this.input = input;
    connection = input;
    framesPerSecond = input.framesPerSecond();
    this.format = format;
    this.repetition = repetition;
    listener =
        rtmpUrl == null
            ? null
            : RtmpListener.startListener(rtmpUrl, Objects.requireNonNull(input.stallTimeout()));
    try {
      pipeline = startPipeline();
    } catch (IOException e) {
      closeListener();
      throw e;
    }
  }

  /**
   * Checks {@code input} without starting it.
   *
   * @throws InvalidVideoException if the input is a missing file or one without video
   */
  public static Opener prepareInput(CameraInput input, VideoFormat format) throws IOException {
    Input resolved = input.resolveInput().withRepetition(input.loop());
    Repetition repetition = input.loop() ? Repetition.AFTER_END : Repetition.NEVER;
    return () -> new FfmpegCamera(resolved, input.findRtmpListenerUrl(), format, repetition);
  }

  /**
   * Like {@link #prepareInput}, for a camera that never ends: a recording repeats, and a failure is
   * silence.
   */
  public static FailoverCamera.BackupOpener prepareBackup(CameraInput input, VideoFormat format)
      throws IOException {
    Input resolved = input.resolveInput().withRepetition(true);
    return framesPerSecond ->
        new FfmpegCamera(
            resolved.toBackup(framesPerSecond),
            input.findRtmpListenerUrl(),
            format,
            Repetition.AFTER_END_OR_FAILURE);
  }

  /**
   * Starts ffmpeg.
   *
   * @throws FfmpegMissingException if no suitable ffmpeg is installed
   */
  public static Camera open(CameraInput input, VideoFormat format) throws IOException {
    return prepareInput(input, format).openCamera();
  }

  @Override
  public boolean canResume() {
    return !inputEnded && (repetition != Repetition.NEVER || !isFinite());
  }

  @Override
  public boolean isFiniteRecording() {
    return repetition == Repetition.NEVER
        && (!input.live() || (!knownLive && pipeline.getDecoder().isDownload()));
  }

  @Override
  public boolean hasEnded() throws IOException {
    // A look at the next chunk would delay a source that runs in real time.
    Decoder decoder = pipeline.getDecoder();
    return !canResume()
        && (inputEnded || !input.live() || decoder.isFinite() || decoder.hasEnded())
        && pipeline.peekChunk() == null;
  }

  @Override
  public synchronized long getSkippedMs() {
    return knownLive ? (repeatFilter.getSkippedUs() + lostUs + pipeline.getLostUs()) / 1000 : 0;
  }

  @Override
  public synchronized DiscardedVideo getDiscardedVideo() {
    return discardedVideo.addVideo(pipeline.getDiscardedVideo());
  }

  @Override
  public int getFramesPerSecond() {
    return framesPerSecond;
  }

  @Override
  public ChunkTiming getTiming() {
    return timing;
  }

  @Override
  public StreamFormat getFormat() {
    return format.stream();
  }

  @Override
  public @Nullable CaptureChunk readChunk() throws IOException {
    while (true) {
      String problem;
      try {
        CaptureChunk chunk = pipeline.readChunk();
        Decoder decoder = pipeline.getDecoder();
        everOpened |= decoder.isOpened();
        knownLive |= decoder.isOpened() && !decoder.isFinite();
        // The playlist of a live stream that has ended is a recording, which would start again.
        if (chunk != null
            && !(knownLive && decoder.isFinite() && decoder.getSource().isSegmented())) {
          reportRecovery();
          boolean first = !chunkReturned;
          recordChunk(chunk);
          paceChunk(chunk, decoder);
          timing = dateChunk(chunk, first);
          return chunk;
        }
        if (inputEnded) {
          return null;
        }
        if (isFinite()) {
          checkDownload(decoder);
          knownFinite = decoder.isComplete();
          if (repetition == Repetition.NEVER || !reopenInput(input)) {
            return null;
          }
          continue;
        }
        problem = input.name() + " has ended";
      } catch (InvalidVideoException | EncoderFailedException e) {
        problem = String.valueOf(e.getMessage());
        if (e instanceof EncoderFailedException && !closed) {
          discardUnreadVideo();
        }
        everOpened |= pipeline.getDecoder().isOpened();
        if (problem.equals(input.name() + Decoder.SEVERAL_VARIANTS)) {
          if (!reopenInput(selectVariant())) {
            return null;
          }
          continue;
        }
        if (repetition != Repetition.AFTER_END_OR_FAILURE
            && (input.stallTimeout() == null
                || (!everOpened && PERMANENT_ERROR.matcher(problem).find()))) {
          throw e;
        }
        checkFailedDownload(problem);
      }
      readRateLimited |= problem.endsWith(Decoder.MISSING_SEGMENTS);
      if (!reopenInput(input)) {
        return null;
      }
      reportProblem(problem);
    }
  }

  @Override
  public synchronized boolean stopReceiving() {
    if (!inputEnded && !isFinite() && !isBuffered()) {
      inputEnded = true;
      closeListener();
      pipeline.endInput();
    }
    return inputEnded;
  }

  @Override
  public synchronized void close() {
    if (inputEnded && !closed) {
      discardUnreadVideo();
    }
    closed = true;
    closeListener();
    pipeline.close();
  }

  private synchronized void discardUnreadVideo() {
    discardedVideo = discardedVideo.addVideo(pipeline.getUnreadVideo());
  }

  private void closeListener() {
    if (listener != null) {
      listener.close();
    }
  }

  /** The origin finds a reconnection in the capture times only if it takes over 0.75 s. */
  private synchronized void recordChunk(CaptureChunk chunk) {
    long nowNs = System.nanoTime();
    if (changingTracks) {
      lostUs += Math.max(0, (nowNs - latestChunkNs) / 1000 - 1000L * chunk.getDurationMs());
    }
    changingTracks = false;
    latestChunkNs = nowNs;
    chunkReturned = true;
    framesPerSecond = pipeline.getFramesPerSecond();
  }

  /** The backlog of a segmented source is its jitter buffer. */
  private boolean isBuffered() {
    SourceDescription source = pipeline.getDecoder().getSource();
    return source.isSegmented() || source.getFragmentUs() > MAX_UNBUFFERED_FRAGMENT_US;
  }

  private void paceChunk(CaptureChunk chunk, Decoder decoder) throws IOException {
    boolean buffered = isBuffered();
    if (buffered && !isFinite() && !decoder.hasEnded()) {
      Pacer.sleepUntil(pacer.scheduleChunk(System.nanoTime(), chunk.getDurationMs(), buffered));
    } else {
      pacer.awaitCapture(chunk, buffered || isFinite() ? Duration.ZERO : MAX_LIVE_LEAD);
    }
  }

  /** A recording or a buffered source counts as captured when it is due. */
  private ChunkTiming dateChunk(CaptureChunk chunk, boolean first) {
    CaptureClock clock = pipeline.getClock();
    clock.setPaced(isFinite() || isBuffered());
    ChunkTiming arrival = clock.takeTiming(chunk.getDurationMs());
    if (!isFinite()) {
      return isBuffered() ? arrival.withEnd(pacer.getDueNs()) : arrival;
    }
    if (input.backup()) {
      return ChunkTiming.createSlate(pacer.getDueNs(), chunk.getDurationMs());
    }
    ChunkTiming due = ChunkTiming.createContinuous(pacer.getDueNs());
    return first ? due.withDiscontinuousStart() : due;
  }

  /** Fails instead of reconnecting, which would repeat the recording from its start. */
  private void checkDownload(Decoder decoder) throws IOException {
    String problem =
        input.live() && decoder.isTruncated()
            ? "the recording at " + input.name() + " ended prematurely"
            : findLoss(decoder);
    if (problem != null && !closed) {
      if (repetition == Repetition.NEVER) {
        throw new IOException(problem);
      }
      reportProblem(problem);
    }
  }

  /** Only a file or a download gives the same bytes to a second reader. */
  private @Nullable String findLoss(Decoder decoder) throws IOException {
    boolean repeatable = !input.live() || decoder.isDownload() || decoder.isComplete();
    return repeatable && repetition == Repetition.NEVER && !closed ? pipeline.findLoss() : null;
  }

  /**
   * Lets a recording be opened again only a few times, and only if none of it has been returned.
   */
  private void checkFailedDownload(String problem) throws IOException {
    if (repetition != Repetition.NEVER || knownLive || closed) {
      return;
    }
    Decoder decoder = pipeline.getDecoder();
    if (!decoder.isOpened()) {
      latestSource.onOpenFailed();
    }
    if (!decoder.isDownload()) {
      return;
    }
    if (chunkReturned) {
      throw new IOException("cannot continue the recording: " + problem);
    }
    if (++failedDownloadCount == MAX_FAILED_DOWNLOAD_COUNT) {
      throw new IOException(
          decoder.isOpened()
              ? problem + "; MP4 whose index is at its end needs a server that accepts ranges"
              : "cannot open the recording: " + problem);
    }
  }

  private Input selectVariant() throws IOException {
    pipeline.close();
    try {
      return VariantSelector.selectVariant(connection, reportedProblem != null);
    } catch (InvalidVideoException e) {
      LOGGER.atWarn().addKeyValue("reason", e.getMessage()).log("publishing the first variant");
      return connection.withVideo(Input.FIRST_VIDEO);
    }
  }

  private Pipeline startPipeline() throws IOException {
    latestSource =
        listener == null
            ? Sources.openSource(connection)
            : new ByteStreamSource(connection, listener.openConnection());
    return new Pipeline(connection, latestSource, format, repeatFilter, null, /* adaptive= */ true);
  }

  private boolean isFinite() {
    Decoder decoder = pipeline.getDecoder();
    return input.stallTimeout() == null
        || knownFinite
        || pipeline.isRepeatingPicture()
        || decoder.isComplete()
        || (!knownLive && decoder.isFinite());
  }

  /** Returns false if the camera has been closed. */
  private boolean reopenInput(Input next) throws IOException {
    connection = next.withDecoderOptions(readRateLimited ? List.of("-re") : List.of());
    Decoder decoder = pipeline.getDecoder();
    changingTracks |=
        chunkReturned && decoder.hasChangedTracks() && !decoder.getSource().isSegmented();
    chunkReturned = false;
    // A recording is opened again only to be played from its start.
    repeatFilter = knownLive ? repeatFilter : new RepeatFilter();
    pipeline.close();
    Pacer.sleepUntil(openedNs + MIN_RETRY_INTERVAL.toNanos());
    synchronized (this) {
      if (closed || inputEnded) {
        return false;
      }
      lostUs += pipeline.getLostUs();
      discardedVideo = getDiscardedVideo();
      pipeline = startPipeline();
    }
    openedNs = System.nanoTime();
    // A source that is ahead of real time gains no further lead by reconnecting.
    pacer = pacer.isAhead() ? pacer : new Pacer();
    return true;
  }

  private void reportProblem(String problem) {
    if (!problem.equals(reportedProblem)) {
      reportedProblem = problem;
      LOGGER.atWarn().addKeyValue("reason", problem).log("no video; opening the input again");
    }
  }

  private void reportRecovery() {
    if (reportedProblem != null) {
      reportedProblem = null;
      LOGGER.atInfo().addKeyValue("input", input.name()).log("video resumed");
    }
  }
}

package org.gareplay.server.ingest;

import java.io.IOException;
import java.time.Duration;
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
              + Decoder.REJECTED_PASSPHRASE);

  private final Input input;
  private final VideoFormat format;
  private final @Nullable RtmpListener listener;
  private final RepeatFilter repeatFilter = new RepeatFilter();
  private volatile Pipeline pipeline;
  private Pacer pacer = new Pacer();
  private long openedNs = System.nanoTime();
  private @Nullable String reportedProblem;
  private boolean everOpened;
  private volatile boolean knownLive;
  private boolean closed;

  private FfmpegCamera(Input input, @Nullable InputUrl rtmpUrl, VideoFormat format)
      throws IOException {
    this.input = input;
    this.format = format;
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
    Input resolved = input.resolveInput();
    return () -> new FfmpegCamera(resolved, input.findRtmpListenerUrl(), format);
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
    return !isFinite();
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
        if (chunk != null && !(knownLive && decoder.isFinite() && decoder.isSegmented())) {
          reportRecovery();
          // The backlog of a segmented source is its jitter buffer.
          boolean buffered = isFinite() || decoder.isSegmented();
          return pacer.awaitCapture(chunk, buffered ? Duration.ZERO : MAX_LIVE_LEAD);
        }
        if (isFinite()) {
          return null;
        }
        problem = input.name() + " has ended";
      } catch (InvalidVideoException e) {
        problem = String.valueOf(e.getMessage());
        everOpened |= pipeline.getDecoder().isOpened();
        if (input.stallTimeout() == null
            || (!everOpened && PERMANENT_ERROR.matcher(problem).find())) {
          throw e;
        }
      }
      if (!reopenInput(problem)) {
        return null;
      }
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    closeListener();
    pipeline.close();
  }

  private void closeListener() {
    if (listener != null) {
      listener.close();
    }
  }

  private Pipeline startPipeline() throws IOException {
    Pipeline started = new Pipeline(input, format, repeatFilter);
    if (listener != null) {
      listener.setOutput(started.getDecoder().getStandardInput());
    }
    return started;
  }

  private boolean isFinite() {
    return input.stallTimeout() == null || (!knownLive && pipeline.getDecoder().isFinite());
  }

  /** Returns false if the camera has been closed. */
  private boolean reopenInput(String problem) throws IOException {
    pipeline.close();
    Pacer.sleepUntil(openedNs + MIN_RETRY_INTERVAL.toNanos());
    synchronized (this) {
      if (closed) {
        return false;
      }
      pipeline = startPipeline();
    }
    openedNs = System.nanoTime();
    pacer = new Pacer();
    if (!problem.equals(reportedProblem)) {
      reportedProblem = problem;
      LOGGER.atWarn().addKeyValue("reason", problem).log("no video; opening the input again");
    }
    return true;
  }

  private void reportRecovery() {
    if (reportedProblem != null) {
      reportedProblem = null;
      LOGGER.atInfo().addKeyValue("input", input.name()).log("video resumed");
    }
  }
}

package org.gareplay.server.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Packager;
import org.gareplay.media.StreamFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a backup camera while the primary one is silent, and switches once the backup has video. It
 * returns at the primary's first key frame that was captured after the backup's last returned
 * picture, and counts the primary's video before that as discarded. It ends when the primary ends,
 * or after {@link #stopReceiving} with the camera that was on air.
 */
public final class FailoverCamera implements Camera {
  /** Longer than a live source's wait for absent audio. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMillis(1500);

  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverCamera.class);
  private static final int QUEUE_LENGTH = 16;

  /** Exceeds the video that a pipeline holds, which it returns when its connection fails. */
  private static final int MAX_PIPELINE_MS = 1000;

  /** Less than a frame: the error of two cameras' capture times. */
  private static final long MAX_OVERLAP_NS = 15_000_000;

  /** Starts a backup camera. */
  public interface BackupOpener {
    /** {@code framesPerSecond} is the rate of the earlier inputs' output, or 0 if unknown. */
    Camera openCamera(int framesPerSecond) throws IOException;
  }

  /** {@code groupEndMs} is the position of the chunk's end in its group of pictures. */
  private record Delivery(
      Camera source,
      CaptureChunk chunk,
      ChunkTiming timing,
      int framesPerSecond,
      boolean startsGroup,
      int groupEndMs,
      boolean last) {}

  private final Camera primary;
  private final BackupOpener backupOpener;
  private final Duration timeout;
  private final Channel<Delivery> deliveries = new Channel<>(QUEUE_LENGTH);
  private final WaitTimer waitTimer = new WaitTimer(System::nanoTime);

  /** The chunks to return next. */
  private final Deque<Delivery> output = new ArrayDeque<>();

  /** The backup's chunks that end after {@link #expectedReturnNs}. */
  private final Deque<Delivery> heldChunks = new ArrayDeque<>();

  private volatile @Nullable IOException primaryFailure;
  private volatile @Nullable Camera backup;
  private volatile DiscardedVideo discardedVideo = DiscardedVideo.NONE;
  private volatile long closedBackupsSkippedMs;
  private volatile boolean inputEnded;

  /** The camera whose end is the end of {@link #deliveries}. */
  private Camera finalSource;

  private boolean onBackup;
  private boolean closed;
  private boolean ended;

  /** The primary's video since the backup was opened. */
  private int resumedMs;

  /** The capture time of the primary's next key frame, while it delivers in real time. */
  private @Nullable Long expectedReturnNs;

  /** The end of the backup's last returned chunk that was no slate. */
  private @Nullable Long backupEndNs;

  private @Nullable Delivery queued;
  private @Nullable Delivery returned;

  /** Both cameras must have the same format. */
  public FailoverCamera(Camera primary, BackupOpener backupOpener, Duration timeout) {
    this.primary = primary;
    this.backupOpener = backupOpener;
    this.timeout = timeout;
    finalSource = primary;
    startReader(primary);
  }

  @Override
  public StreamFormat getFormat() {
    return primary.getFormat();
  }

  @Override
  public int getFramesPerSecond() {
    return returned == null ? primary.getFramesPerSecond() : returned.framesPerSecond();
  }

  @Override
  public ChunkTiming getTiming() {
    return returned == null ? Camera.super.getTiming() : returned.timing();
  }

  @Override
  public boolean canResume() {
    return !output.isEmpty() || backup != null || primary.canResume();
  }

  @Override
  public boolean isFiniteRecording() {
    return primary.isFiniteRecording();
  }

  @Override
  public boolean isOnBackup() {
    return onBackup;
  }

  @Override
  public synchronized long getSkippedMs() {
    Camera camera = backup;
    return primary.getSkippedMs()
        + closedBackupsSkippedMs
        + (camera == null ? 0 : camera.getSkippedMs());
  }

  @Override
  public synchronized DiscardedVideo getDiscardedVideo() {
    Camera camera = backup;
    return discardedVideo
        .addVideo(primary.getDiscardedVideo())
        .addVideo(camera == null ? DiscardedVideo.NONE : camera.getDiscardedVideo());
  }

  @Override
  public boolean hasEnded() throws IOException {
    if (inputEnded) {
      fillOutput();
      return output.isEmpty();
    }
    return returned != null && returned.last() && returned.source() == primary;
  }

  @Override
  public @Nullable CaptureChunk readChunk() throws IOException {
    fillOutput();
    Delivery next = output.poll();
    if (next != null) {
      returned = next;
      return next.chunk();
    }
    IOException failure = primaryFailure;
    if (failure != null) {
      throw failure;
    }
    return null;
  }

  @Override
  public synchronized boolean stopReceiving() {
    Camera source = onBackup ? backup : primary;
    if (!inputEnded && source != null && source.stopReceiving()) {
      inputEnded = true;
      finalSource = source;
      if (!onBackup) {
        closeBackup();
      }
    }
    return inputEnded;
  }

  @Override
  public synchronized void close() {
    closed = true;
    deliveries.close();
    primary.close();
    closeBackup();
  }

  private void fillOutput() throws IOException {
    while (output.isEmpty() && !ended) {
      takeDelivery();
    }
  }

  private void takeDelivery() throws IOException {
    Delivery delivery;
    try {
      delivery = waitTimer.awaitResult(deliveries::takeItem, timeout.toNanos());
    } catch (TimeoutException e) {
      expectedReturnNs = null;
      releaseHeldChunks();
      openBackup();
      return;
    }
    handleDelivery(delivery);
  }

  private synchronized void handleDelivery(@Nullable Delivery delivery) {
    if (delivery == null) {
      ended = true;
      expectedReturnNs = null;
      releaseHeldChunks();
      closeSegment();
    } else if (delivery.source() == primary) {
      handlePrimaryChunk(delivery);
    } else if (delivery.source() == backup) {
      if (!onBackup) {
        LOGGER.warn("no video; switching to the backup input");
        onBackup = true;
      }
      heldChunks.add(delivery);
      releaseHeldChunks();
    }
  }

  private void handlePrimaryChunk(Delivery delivery) {
    int durationMs = delivery.chunk().getDurationMs();
    if (!onBackup) {
      queueChunk(delivery);
      resumedMs = Math.min(MAX_PIPELINE_MS, resumedMs + durationMs);
      if (resumedMs == MAX_PIPELINE_MS || delivery.startsGroup()) {
        closeBackup();
      }
      return;
    }
    long endNs = delivery.timing().endNs();
    long lagNs = backupEndNs == null ? Long.MIN_VALUE / 2 : backupEndNs - endNs;
    if (!inputEnded && delivery.startsGroup() && lagNs + toNanos(durationMs) <= MAX_OVERLAP_NS) {
      closeBackup();
      LOGGER.info("switched back from the backup input");
      onBackup = false;
      heldChunks.clear();
      backupEndNs = null;
      expectedReturnNs = null;
      queueChunk(delivery);
      return;
    }
    countDiscardedChunk(delivery);
    long remainingNs = toNanos(getFormat().gopMs() - delivery.groupEndMs());
    boolean live = lagNs < toNanos(MAX_PIPELINE_MS) && lagNs <= remainingNs + MAX_OVERLAP_NS;
    expectedReturnNs = live && durationMs > 0 ? endNs + remainingNs : null;
    releaseHeldChunks();
  }

  private synchronized void countDiscardedChunk(Delivery delivery) {
    long durationMs = delivery.chunk().getDurationMs();
    discardedVideo =
        discardedVideo.addVideo(
            new DiscardedVideo(
                Math.round(durationMs * delivery.framesPerSecond() / 1000.0), 1000 * durationMs));
  }

  /** Holds what the primary is about to replace, unless its key frame is overdue. */
  private void releaseHeldChunks() {
    while (!heldChunks.isEmpty()) {
      ChunkTiming timing = heldChunks.getFirst().timing();
      if (!timing.slate()) {
        if (expectedReturnNs != null
            && timing.endNs() - expectedReturnNs > MAX_OVERLAP_NS
            && heldChunks.getLast().timing().endNs() - expectedReturnNs
                < toNanos(MAX_PIPELINE_MS + Packager.MAX_CHUNK_MS)) {
          return;
        }
        backupEndNs = timing.endNs();
      }
      queueChunk(heldChunks.removeFirst());
    }
  }

  private void queueChunk(Delivery delivery) {
    Delivery next = delivery;
    if (queued != null && queued.source() != delivery.source()) {
      closeSegment();
      next =
          replaceChunk(
              delivery, delivery.chunk(), delivery.timing().withDiscontinuousStart(), next.last());
    }
    queued = next;
    output.add(next);
  }

  private void closeSegment() {
    if (queued != null && !queued.chunk().isEndOfSegment()) {
      queued =
          replaceChunk(
              queued,
              Packager.createClosingChunk(queued.chunk()),
              new ChunkTiming(queued.timing().endNs(), null, queued.timing().slate()),
              /* last= */ false);
      output.add(queued);
    }
  }

  private static Delivery replaceChunk(
      Delivery delivery, CaptureChunk chunk, ChunkTiming timing, boolean last) {
    return new Delivery(
        delivery.source(),
        chunk,
        timing,
        delivery.framesPerSecond(),
        delivery.startsGroup(),
        delivery.groupEndMs(),
        last);
  }

  private static long toNanos(int durationMs) {
    return TimeUnit.MILLISECONDS.toNanos(durationMs);
  }

  private synchronized void openBackup() throws IOException {
    resumedMs = 0;
    if (!closed && !inputEnded && backup == null) {
      LOGGER.warn("no video; opening the backup input");
      Camera camera = backupOpener.openCamera(primary.getFramesPerSecond());
      backup = camera;
      startReader(camera);
    }
  }

  private synchronized void closeBackup() {
    Camera camera = backup;
    backup = null;
    if (camera != null) {
      closedBackupsSkippedMs += camera.getSkippedMs();
      camera.close();
      discardedVideo = discardedVideo.addVideo(camera.getDiscardedVideo());
    }
  }

  private void startReader(Camera source) {
    Thread thread = new Thread(() -> deliverChunks(source), "failover-reader");
    thread.setDaemon(true);
    thread.start();
  }

  private void deliverChunks(Camera source) {
    // A shorter chunk is the remainder of a stalled connection.
    int fullChunkMs = Math.min(Packager.MAX_CHUNK_MS, source.getFormat().segmentMs());
    boolean segmentStart = true;
    int groupEndMs = 0;
    try {
      for (CaptureChunk chunk = source.readChunk(); chunk != null; chunk = source.readChunk()) {
        boolean startsGroup = segmentStart && chunk.keyFrame();
        groupEndMs = (startsGroup ? 0 : groupEndMs) + chunk.getDurationMs();
        deliveries.addItem(
            new Delivery(
                source,
                chunk,
                source.getTiming(),
                source.getFramesPerSecond(),
                startsGroup && chunk.getDurationMs() == fullChunkMs,
                groupEndMs,
                source.hasEnded()));
        segmentStart = chunk.isEndOfSegment();
      }
    } catch (IOException e) {
      if (source == primary) {
        primaryFailure = e;
      } else {
        LOGGER.atWarn().addKeyValue("reason", e.getMessage()).log("the backup input failed");
      }
    } finally {
      endSource(source);
    }
  }

  private synchronized void endSource(Camera source) {
    if (source == finalSource) {
      deliveries.endItems();
    }
  }
}

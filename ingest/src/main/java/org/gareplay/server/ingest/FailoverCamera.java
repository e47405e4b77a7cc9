package org.gareplay.server.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Packager;
import org.gareplay.media.StreamFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a backup camera while the primary one is silent, and returns to the primary at its next key
 * frame. It ends when the primary ends.
 */
public final class FailoverCamera implements Camera {
  /** Longer than a live source's wait for absent audio. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMillis(1500);

  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverCamera.class);
  private static final int QUEUE_LENGTH = 16;

  private record Delivery(Camera source, CaptureChunk chunk, boolean startsGroup, boolean last) {}

  private final Camera primary;
  private final Opener backupOpener;
  private final Duration timeout;
  private final Channel<Delivery> deliveries = new Channel<>(QUEUE_LENGTH);
  private volatile @Nullable IOException primaryFailure;
  private volatile @Nullable Camera backup;
  private boolean closed;
  private boolean lastDelivered;

  /** The last returned chunk, unless it closed its segment. */
  private @Nullable CaptureChunk openChunk;

  /** The primary's first chunk after its return, while the backup's segment is being closed. */
  private @Nullable CaptureChunk deferredChunk;

  /** Both cameras must have the same format. */
  public FailoverCamera(Camera primary, Opener backupOpener, Duration timeout) {
    this.primary = primary;
    this.backupOpener = backupOpener;
    this.timeout = timeout;
    startReader(primary);
  }

  @Override
  public StreamFormat getFormat() {
    return primary.getFormat();
  }

  @Override
  public boolean canResume() {
    return backup != null || primary.canResume();
  }

  @Override
  public boolean isOnBackup() {
    return backup != null;
  }

  @Override
  public long getSkippedMs() {
    return primary.getSkippedMs();
  }

  @Override
  public boolean hasEnded() {
    return lastDelivered && deferredChunk == null;
  }

  @Override
  public @Nullable CaptureChunk readChunk() throws IOException {
    CaptureChunk chunk = deferredChunk;
    deferredChunk = null;
    if (chunk == null) {
      chunk = takeChunk();
    }
    IOException failure = primaryFailure;
    if (chunk == null && failure != null) {
      throw failure;
    }
    openChunk = chunk == null || chunk.isEndOfSegment() ? null : chunk;
    return chunk;
  }

  @Override
  public synchronized void close() {
    closed = true;
    deliveries.close();
    primary.close();
    closeBackup();
  }

  private @Nullable CaptureChunk takeChunk() throws IOException {
    while (true) {
      Camera active = Objects.requireNonNullElse(backup, primary);
      Delivery delivery;
      try {
        delivery = deliveries.takeItem(active == primary ? timeout.toNanos() : Long.MAX_VALUE);
      } catch (TimeoutException e) {
        openBackup();
        if (openChunk != null) {
          return Packager.createClosingChunk(openChunk);
        }
        continue;
      }
      if (delivery == null) {
        return openChunk == null ? null : Packager.createClosingChunk(openChunk);
      }
      lastDelivered = delivery.source() == primary && delivery.last();
      if (delivery.source() == active) {
        return delivery.chunk();
      }
      if (delivery.source() == primary && delivery.startsGroup()) {
        closeBackup();
        LOGGER.info("switched back from the backup input");
        deferredChunk = openChunk == null ? null : delivery.chunk();
        return openChunk == null ? delivery.chunk() : Packager.createClosingChunk(openChunk);
      }
    }
  }

  private synchronized void openBackup() throws IOException {
    if (!closed) {
      LOGGER.warn("no video; switching to the backup input");
      Camera camera = backupOpener.openCamera();
      backup = camera;
      startReader(camera);
    }
  }

  private synchronized void closeBackup() {
    Camera camera = backup;
    backup = null;
    if (camera != null) {
      camera.close();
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
    try {
      for (CaptureChunk chunk = source.readChunk(); chunk != null; chunk = source.readChunk()) {
        boolean startsGroup = segmentStart && chunk.keyFrame();
        deliveries.addItem(
            new Delivery(
                source,
                chunk,
                startsGroup && chunk.getDurationMs() == fullChunkMs,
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
      if (source == primary) {
        deliveries.endItems();
      }
    }
  }
}

package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.ingest.VideoFormat;
import org.gareplay.server.publisher.PublisherClient;

/** Publishes random bytes in real time, in the default format. No two segments are equal. */
final class Cameras implements AutoCloseable {
  private static final int SEGMENT_MS = 200;
  private static final StreamFormat FORMAT =
      new StreamFormat(SEGMENT_MS, 2000, VideoFormat.createLadder(4000));

  private final Consumer<Event> history;
  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<PublisherClient> publishers = new ArrayList<>();
  private final List<Future<?>> captureTasks = new ArrayList<>();
  private final Map<Integer, String> namesByStreamId = new ConcurrentHashMap<>();

  /** Starts {@code cameraCount} cameras at evenly spread phases. */
  Cameras(CrowdVenue venue, Path spoolDirectory, int cameraCount, Consumer<Event> history)
      throws IOException {
    this.history = history;
    for (int index = 0; index < cameraCount; index++) {
      int cameraId = index;
      String name = "camera-" + cameraId;
      PublisherClient publisher =
          PublisherClient.start(
              venue.file,
              venue.keys,
              name,
              FORMAT,
              spoolDirectory.resolve(name),
              manifest -> onAcknowledged(name, manifest));
      publishers.add(publisher);
      AtomicInteger chunkCount = new AtomicInteger();
      captureTasks.add(
          clock.scheduleAtFixedRate(
              () -> publisher.addChunk(captureChunk(cameraId, chunkCount.getAndIncrement()), false),
              1000 + SEGMENT_MS * cameraId / cameraCount,
              SEGMENT_MS,
              TimeUnit.MILLISECONDS));
    }
  }

  private CaptureChunk captureChunk(int cameraId, int number) {
    List<LayerChunk> renditions = new ArrayList<>();
    for (int kbps : FORMAT.renditionKbps()) {
      byte[] bytes = new byte[kbps * SEGMENT_MS / 8];
      random.nextBytes(bytes);
      long hash = Sha256.hashBytes(bytes).word0();
      history.accept(Event.createEvent(Kind.CAPTURED, cameraId, number, hash));
      renditions.add(Layers.createChunk(bytes, bytes.length / 8, SEGMENT_MS, true));
    }
    return new CaptureChunk(renditions, number % FORMAT.getSegmentsPerGop() == 0);
  }

  private void onAcknowledged(String name, Manifest manifest) {
    int streamId = manifest.segment().streamId();
    namesByStreamId.put(streamId, name);
    history.accept(
        Event.createEvent(
            Kind.ACKNOWLEDGED, streamId, manifest.segment().number(), manifest.sha256().word0()));
  }

  /** Returns the names of the streams that have an acknowledged segment. */
  Map<Integer, String> getNamesByStreamId() {
    return namesByStreamId;
  }

  /** Returns the number of cameras that an exception has stopped. */
  long countFailures() {
    return captureTasks.stream().filter(Future::isDone).count();
  }

  @Override
  public void close() {
    clock.shutdownNow();
    publishers.forEach(PublisherClient::close);
  }
}

package org.gareplay.emulator.harness;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.jspecify.annotations.Nullable;

/** The camera of one live stream. It passes chunks to the driver at the pace of the capture. */
final class CameraFeed {
  /** For how long after a chunk the heads count as having video to send. */
  private static final long ACTIVITY_TIMEOUT_US = 500_000;

  private final RunContext context;
  private final int streamIndex;
  private final String name;
  private final int segmentCount;
  private final @Nullable FileVideo file;
  private final List<HistoryEvent.Captured> capturedSegments = new ArrayList<>();
  private long activeUntilUs;

  CameraFeed(RunContext context, int streamIndex) throws IOException {
    this.context = context;
    this.streamIndex = streamIndex;
    StreamSettings stream = context.scenario.streams().get(streamIndex);
    name = stream.name();
    segmentCount = context.scenario.getSegmentCount(stream);
    file =
        stream.file() == null
            ? null
            : new FileVideo(streamIndex, stream.file(), stream.mbps(), segmentCount);
    context.scheduler.scheduleTask(Scheduler.toMicroseconds(stream.offsetS()), this::beginSegment);
  }

  boolean isActive() {
    return context.getNowUs() < activeUntilUs;
  }

  List<HistoryEvent.Captured> getCapturedSegments() {
    return capturedSegments;
  }

  private void beginSegment() {
    int segment = capturedSegments.size();
    if (segment == segmentCount) {
      return;
    }
    StreamSettings stream = context.overrides.getGlobalScenario().streams().get(streamIndex);
    List<LayerChunk> pieces =
        file == null
            ? SyntheticVideo.createLiveSegment(
                stream, context.scenario.createRandom("video of stream " + streamIndex, segment))
            : file.readSegment();
    LayerChunk whole = Layers.mergeChunks(pieces);
    List<LayerChunk> chunks =
        stream.ingest() == StreamSettings.Ingest.WHOLE ? List.of(whole) : pieces;
    for (int index = 0; index < chunks.size(); index++) {
      LayerChunk chunk = chunks.get(index);
      long timeUs = context.getNowUs() + 2_000_000L * (index + 1) / chunks.size();
      context.scheduler.scheduleTask(timeUs, () -> emitChunk(chunk, whole));
    }
  }

  private void emitChunk(LayerChunk chunk, LayerChunk whole) {
    if (chunk.endOfSegment()) {
      byte[] bytes = Layers.joinLayers(whole.keyBytes(), whole.dependentBytes());
      HistoryEvent.Captured captured =
          new HistoryEvent.Captured(
              context.getNowUs(),
              name,
              capturedSegments.size(),
              2000,
              true,
              List.of(
                  new HistoryEvent.Rendition(
                      Hashes.hashToHex(bytes), Hashes.hashToHex(whole.keyBytes()), bytes.length)));
      capturedSegments.add(captured);
      context.history.accept(captured);
      context.scheduler.scheduleTask(context.getNowUs(), this::beginSegment);
    }
    activeUntilUs = context.getNowUs() + ACTIVITY_TIMEOUT_US;
    context.driver.addChunk(name, chunk, capturedSegments.size() == segmentCount);
  }
}

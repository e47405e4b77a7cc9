package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.Packager;
import org.gareplay.media.StreamFormat;

/**
 * A camera with random faults, whose pictures pass a {@link Synchroniser} in virtual time. Each
 * picture is an int: the true time of its capture in milliseconds, or {@link #SLATE}.
 */
public final class NumberedCamera {
  public static final int FRAME_MS = 20;
  public static final int SLATE = -1;

  /** A chunk that leaves the encoder at {@code readyMs}. */
  public record Output(long readyMs, CaptureChunk chunk, ChunkTiming timing) {}

  /** A period for which the camera has no video, or none with a known capture time. */
  public record Outage(int startMs, int endMs) {}

  private enum Fault {
    DROPOUT,
    STALL,
    ABSENT_SOUND,
    PAUSED_CLOCK,
    BACKUP
  }

  public final List<Output> outputs = new ArrayList<>();
  public final List<Outage> outages = new ArrayList<>();
  public final List<Integer> receivedPictures = new ArrayList<>();

  private final StreamFormat format;
  private final List<Integer> pendingPictures = new ArrayList<>();
  private Synchroniser synchroniser;
  private CaptureChunk latestChunk;
  private int outputMs;
  private int captureMs;
  private int timestampOffsetMs;
  private long nowMs;
  private long stalledUntilMs;
  private long soundAbsentUntilMs;

  public NumberedCamera(StreamFormat format, Random random, int startMs, int endMs)
      throws IOException {
    this.format = format;
    captureMs = startMs + random.nextInt(500);
    outages.add(new Outage(0, captureMs));
    connect();
    while (captureMs < endMs) {
      sendPictures(4000 + random.nextInt(6000));
      applyFault(Fault.values()[random.nextInt(Fault.values().length)], random.nextInt(2900));
    }
    sendPictures(4000);
    disconnect();
  }

  private void applyFault(Fault fault, int durationMs) throws IOException {
    int startMs = captureMs;
    switch (fault) {
      case STALL -> stalledUntilMs = (long) captureMs + durationMs;
      case ABSENT_SOUND -> soundAbsentUntilMs = (long) captureMs + durationMs;
      case DROPOUT -> {
        captureMs += durationMs;
        outages.add(new Outage(startMs, captureMs));
      }
      case PAUSED_CLOCK -> {
        captureMs += 300 + durationMs;
        timestampOffsetMs -= 300 + durationMs;
        outages.add(new Outage(startMs, captureMs + 2600));
      }
      case BACKUP -> {
        disconnect();
        for (captureMs += 1500; captureMs < startMs + 1600 + durationMs; captureMs += FRAME_MS) {
          nowMs = Math.max(nowMs, captureMs);
          addOutputPicture(SLATE);
        }
        disconnect();
        connect();
        outages.add(new Outage(startMs, captureMs));
      }
    }
  }

  /** The pictures of ffmpeg's probe arrive at once. */
  private void connect() {
    stalledUntilMs = captureMs + 400L;
    synchroniser = new Synchroniser(/* live= */ true, () -> nowMs * 1_000_000);
    synchroniser.startOutput(
        1000 / FRAME_MS,
        picture -> addOutputPicture(ByteBuffer.wrap(picture).getInt()),
        OutputStream.nullOutputStream());
  }

  private void disconnect() {
    if (!pendingPictures.isEmpty()) {
      emitChunk();
    }
    if (!latestChunk.isEndOfSegment()) {
      Output last = outputs.get(outputs.size() - 1);
      latestChunk = Packager.createClosingChunk(latestChunk);
      outputs.add(new Output(last.readyMs(), latestChunk, ChunkTiming.createContinuous(0)));
    }
    outputMs = 0;
  }

  private void sendPictures(int durationMs) throws IOException {
    for (int endMs = captureMs + durationMs; captureMs < endMs; captureMs += FRAME_MS) {
      nowMs = Math.max(nowMs + 1, Math.max(captureMs, stalledUntilMs));
      receivedPictures.add(captureMs);
      synchroniser.addPicture(
          1000L * (captureMs + timestampOffsetMs),
          ByteBuffer.allocate(Integer.BYTES).putInt(captureMs).array());
    }
  }

  private void addOutputPicture(int picture) {
    pendingPictures.add(picture);
    outputMs += FRAME_MS;
    if (pendingPictures.size() * FRAME_MS == Packager.MAX_CHUNK_MS
        || outputMs % format.segmentMs() == 0) {
      emitChunk();
    }
  }

  private void emitChunk() {
    int durationMs = pendingPictures.size() * FRAME_MS;
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * pendingPictures.size());
    pendingPictures.forEach(bytes::putInt);
    latestChunk =
        new CaptureChunk(
            List.of(
                Layers.createChunk(
                    bytes.array(), bytes.limit(), durationMs, outputMs % format.segmentMs() == 0)),
            (outputMs - durationMs) % format.gopMs() < format.segmentMs());
    long readyMs = nowMs + (nowMs < soundAbsentUntilMs ? 500 : 40);
    outputs.add(
        new Output(
            Math.max(
                readyMs, outputs.isEmpty() ? 0 : outputs.get(outputs.size() - 1).readyMs() + 1),
            latestChunk,
            pendingPictures.get(0) == SLATE
                ? ChunkTiming.createSlate(nowMs * 1_000_000, durationMs)
                : synchroniser.getClock().takeTiming(durationMs)));
    pendingPictures.clear();
  }
}

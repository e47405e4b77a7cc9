package org.gareplay.server.ingest;

import java.io.IOException;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.gareplay.media.Captions;
import org.gareplay.media.FrameSource;
import org.gareplay.media.MalformedMediaException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one rendition with a succession of {@link Encoder}s, each of which starts at a key frame.
 * The first frame that it returns is their decoder configuration. One thread writes, one reads.
 */
final class RenditionEncoder implements FrameSource, AutoCloseable {
  private static final int PICTURE_QUEUE_LENGTH = 8;

  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  private record Picture(Encoder encoder, byte[] bytes) {}

  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  private record ExpectedFrame(Encoder encoder, byte[] captionTriplets) {}

  private final EncodingPlan plan;
  private final int rendition;
  private final boolean fragmented;
  private final Channel<Picture> pictures = new Channel<>(PICTURE_QUEUE_LENGTH);

  /** The encoders' own queues bound this one. */
  private final Channel<ExpectedFrame> expectedFrames = new Channel<>(Integer.MAX_VALUE);

  private final Queue<Encoder> openEncoders = new ConcurrentLinkedQueue<>();
  private Encoder writtenEncoder;
  private Preset preset;
  private Encoder nextEncoder;
  private Preset nextPreset;
  private Encoder readEncoder;
  private byte @Nullable [] decoderConfig;
  private boolean closed;

  RenditionEncoder(EncodingPlan plan, int rendition, int level, boolean fragmented)
      throws IOException {
    this.plan = plan;
    this.rendition = rendition;
    this.fragmented = fragmented;
    Encoder first = Encoder.startVideo(plan, rendition, level, fragmented);
    openEncoders.add(first);
    writtenEncoder = first;
    nextEncoder = first;
    readEncoder = first;
    preset = plan.getPreset(rendition, level);
    nextPreset = preset;
    Thread writer = new Thread(() -> writePictures(first), "encoder-input");
    writer.setDaemon(true);
    writer.start();
  }

  /** Starts the process for {@link #switchLevel} early, so that its start delays no picture. */
  synchronized void prepareLevel(int level) throws IOException {
    if (closed) {
      return;
    }
    if (nextEncoder != writtenEncoder) {
      closeEncoder(nextEncoder);
    }
    nextPreset = plan.getPreset(rendition, level);
    if (nextPreset == preset) {
      nextEncoder = writtenEncoder;
    } else {
      nextEncoder = Encoder.startVideo(plan, rendition, level, fragmented);
      openEncoders.add(nextEncoder);
    }
  }

  /** Must directly precede the first picture of a group. */
  void switchLevel() {
    writtenEncoder = nextEncoder;
    preset = nextPreset;
  }

  /** Blocks while the encoder is far behind. Both arrays are retained and must not change. */
  void writePicture(byte[] picture, byte[] captionTriplets) {
    expectedFrames.addItem(new ExpectedFrame(writtenEncoder, captionTriplets));
    pictures.addItem(new Picture(writtenEncoder, picture));
  }

  /** Returns the load since the previous call, as the {@link LevelGovernor} defines it. */
  double takeLoad() {
    return writtenEncoder.getMeter().takeMeanSeconds() * plan.framesPerSecond();
  }

  /** Makes the encoder return its remaining frames. */
  void endInput() {
    pictures.endItems();
    expectedFrames.endItems();
  }

  @Override
  public byte @Nullable [] readFrame() throws IOException {
    if (decoderConfig == null) {
      decoderConfig = readEncoder.readFrame();
      return decoderConfig;
    }
    ExpectedFrame expected = expectedFrames.takeItem();
    if (expected == null) {
      return null;
    }
    if (expected.encoder() != readEncoder) {
      closeEncoder(readEncoder);
      readEncoder = expected.encoder();
      byte[] config = readEncoder.readFrame();
      if (config != null && !Arrays.equals(config, decoderConfig)) {
        throw new MalformedMediaException("the parameter sets depend on x264's preset");
      }
    }
    byte[] frame = readEncoder.readFrame();
    return frame == null || expected.captionTriplets().length == 0
        ? frame
        : Captions.addTriplets(frame, expected.captionTriplets());
  }

  /** See {@link Encoder#checkFailure}. */
  void checkFailure() throws IOException {
    readEncoder.checkFailure(/* worked= */ decoderConfig != null);
  }

  @Override
  public synchronized void close() {
    closed = true;
    pictures.close();
    expectedFrames.close();
    openEncoders.forEach(Encoder::close);
  }

  private void closeEncoder(Encoder encoder) {
    encoder.close();
    openEncoders.remove(encoder);
  }

  /** A picture takes many refills of a pipe, so one writer for all would add up their waits. */
  private void writePictures(Encoder first) {
    Encoder current = first;
    try {
      for (Picture next = pictures.takeItem(); next != null; next = pictures.takeItem()) {
        if (next.encoder() != current) {
          current.endInput();
          current = next.encoder();
        }
        current.writePicture(next.bytes());
      }
    } catch (IOException brokenPipe) {
      // The encoder has exited, which the reader reports.
      pictures.close();
    } finally {
      current.endInput();
    }
  }
}

package org.gareplay.server.ingest;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.gareplay.media.CaptureChunk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Normalises and encodes one input, live or recorded, as fast as it arrives: {@link Decoder},
 * {@link ColourConverter}, {@link Synchroniser}, {@link EncoderLadder}. One thread reads; any
 * thread may close it.
 */
final class Pipeline implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Pipeline.class);

  /** A short probe may not find the frame rate, which these pictures' timestamps then give. */
  private static final int RATE_SAMPLE_PICTURE_COUNT = 5;

  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  private record HeldPicture(DecoderLog.Picture event, byte[] bytes) {}

  private final Input input;
  private final VideoFormat format;
  private final Decoder decoder;
  private final RepeatFilter repeatFilter;
  private final Synchroniser synchroniser;
  private final @Nullable OverloadGuard overloadGuard;
  private final Map<ColourSpace, ColourConverter> converters = new HashMap<>();
  private final Deque<HeldPicture> pictures = new ArrayDeque<>();

  /** Starts once the frame rate is known; null if there was no picture. */
  private final CompletableFuture<@Nullable EncoderLadder> ladder = new CompletableFuture<>();

  private final CompletableFuture<@Nullable IOException> failure = new CompletableFuture<>();
  private volatile boolean closed;

  Pipeline(Input input, VideoFormat format) throws IOException {
    this(input, format, new RepeatFilter());
  }

  /** {@code repeatFilter} holds the pictures of the input's earlier connections. */
  Pipeline(Input input, VideoFormat format, RepeatFilter repeatFilter) throws IOException {
    this.repeatFilter = repeatFilter;
    repeatFilter.startConnection();
    this.input = input;
    this.format = format;
    synchroniser = new Synchroniser(input.live());
    overloadGuard = input.stallTimeout() == null ? null : new OverloadGuard(input.stallTimeout());
    decoder = new Decoder(input, format);
    Thread thread = new Thread(this::runPipeline, "pipeline");
    thread.setDaemon(true);
    thread.start();
  }

  Decoder getDecoder() {
    return decoder;
  }

  /**
   * Returns null at the end of the input or after {@link #close}. The last chunk closes its
   * segment, also before a failure.
   *
   * @throws InvalidVideoException if the input has failed or has no picture
   */
  @Nullable CaptureChunk readChunk() throws IOException {
    EncoderLadder encoders = ladder.join();
    CaptureChunk chunk = encoders == null ? null : encoders.readChunk();
    if (chunk == null) {
      IOException cause = failure.join();
      if (cause != null && !closed) {
        throw cause;
      }
    }
    return chunk;
  }

  @Override
  public void close() {
    closed = true;
    decoder.close();
    EncoderLadder encoders = ladder.join();
    if (encoders != null) {
      encoders.close();
    }
  }

  private void runPipeline() {
    try {
      try {
        copyFrames();
      } finally {
        writePictures();
        synchroniser.finishOutput();
      }
      failure.complete(
          ladder.isDone()
              ? null
              : new InvalidVideoException(input.name() + " has no decodable video frame"));
    } catch (IOException e) {
      failure.complete(e);
    } catch (RuntimeException | AssertionError e) {
      failure.completeExceptionally(e);
    } finally {
      ladder.complete(null);
      EncoderLadder encoders = ladder.join();
      if (encoders != null) {
        encoders.endInput();
      }
    }
  }

  private void copyFrames() throws IOException {
    for (Decoder.Frame frame = decoder.readFrame(); frame != null; frame = decoder.readFrame()) {
      if (frame.event() instanceof DecoderLog.Picture picture) {
        addPicture(picture, frame.bytes());
      } else if (frame.event() instanceof DecoderLog.Sound sound) {
        synchroniser.addAudio(sound.timestampUs(), frame.bytes());
      }
    }
  }

  private void addPicture(DecoderLog.Picture picture, byte[] bytes) throws IOException {
    if (decoder.isSegmented()) {
      if (!repeatFilter.admitPicture(picture.timestampUs(), bytes)) {
        return;
      }
    } else if (overloadGuard != null
        && !decoder.isFinite()
        && !overloadGuard.admitPicture(System.nanoTime() / 1000, picture.timestampUs())) {
      if (synchroniser.skipPicture()) {
        LOGGER
            .atWarn()
            .addKeyValue("input", input.name())
            .log("processing is slower than real time; skipping video. Publish fewer renditions");
      }
      return;
    }
    converters
        .computeIfAbsent(picture.colours(), ColourConverter::new)
        .convertPicture(bytes, format.width(), format.height());
    pictures.add(new HeldPicture(picture, bytes));
    if (ladder.isDone()
        || findDeclaredRate().isPresent()
        || pictures.size() == RATE_SAMPLE_PICTURE_COUNT) {
      writePictures();
    }
  }

  private void writePictures() throws IOException {
    if (!ladder.isDone() && !pictures.isEmpty()) {
      int framesPerSecond = findDeclaredRate().orElseGet(this::measureRate);
      EncoderLadder encoders = new EncoderLadder(format, framesPerSecond, input.live());
      ladder.complete(encoders);
      synchroniser.startOutput(framesPerSecond, encoders::writePicture, encoders.getAudioInput());
    }
    for (HeldPicture picture = pictures.poll(); picture != null; picture = pictures.poll()) {
      synchroniser.addPicture(picture.event().timestampUs(), picture.bytes());
    }
  }

  private OptionalInt findDeclaredRate() {
    return format.chooseFramesPerSecond(pictures.getFirst().event().framesPerSecond());
  }

  private int measureRate() {
    double durationUs =
        pictures.getLast().event().timestampUs() - pictures.getFirst().event().timestampUs();
    return format
        .chooseFramesPerSecond((pictures.size() - 1) * 1e6 / durationUs)
        .orElse(VideoFormat.BASE_FRAMES_PER_SECOND);
  }
}

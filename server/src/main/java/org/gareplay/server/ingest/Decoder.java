package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.gareplay.media.Packager;
import org.jspecify.annotations.Nullable;

/**
 * Decodes an input to progressive, upright, letterboxed 4:2:0 pictures and to PCM, each with the
 * source's timestamp.
 */
final class Decoder implements AutoCloseable {
  /** Stereo, 16 bits. */
  static final int BYTES_PER_SAMPLE = 4;

  static final String REJECTED_PASSPHRASE = " rejected the passphrase, or its absence";

  /** Covers connecting, and the wait for a key frame at x264's default interval of 250 frames. */
  private static final Duration FIRST_PICTURE_TIMEOUT = Duration.ofSeconds(15);

  /** A segmented source pauses between segments, which rarely last more than 10 s. */
  private static final Duration MIN_SEGMENTED_TIMEOUT = Duration.ofSeconds(20);

  /** Bounds memory. Resampling gives longer blocks if an input declares a rate of a few Hz. */
  private static final int MAX_BLOCK_SAMPLE_COUNT = 60 * Packager.SAMPLE_RATE;

  private static final int PICTURE_QUEUE_LENGTH = 4;

  /** Large, because a full queue of events or audio could hold back an awaited picture. */
  private static final int AUDIO_QUEUE_LENGTH = 8192;

  /** A picture or some audio, with the event that announced it. */
  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  record Frame(DecoderLog.Event event, byte[] bytes) {}

  private final Input input;
  private final AudioSocket socket = new AudioSocket();
  private final FfmpegProcess process;
  private final Channel<DecoderLog.Event> events = new Channel<>(AUDIO_QUEUE_LENGTH);
  private final Channel<byte[]> pictures = new Channel<>(PICTURE_QUEUE_LENGTH);
  private final Channel<ByteBuffer> audio = new Channel<>(AUDIO_QUEUE_LENGTH);
  private @Nullable ByteBuffer unreadAudio = ByteBuffer.allocate(0);
  private @Nullable Duration timeout;
  private long waitedNs;
  private boolean audioDecoded;
  private @Nullable Duration stallTimeout;
  private volatile DecoderLog.@Nullable Opened opened;

  Decoder(Input input, VideoFormat format) throws IOException {
    this.input = input;
    stallTimeout = input.stallTimeout();
    timeout = input.stallTimeout() == null || input.listening() ? null : FIRST_PICTURE_TIMEOUT;
    DecoderLog log = new DecoderLog(events::addItem);
    List<String> arguments = buildArguments(input, format, log, socket.getUrl());
    try {
      process = new FfmpegProcess("ffmpeg", arguments, log::parseLine, events::endItems);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    int pictureBytes = format.width() * format.height() * 3 / 2;
    pictures.startProducer("decoder-video", () -> readPicture(pictureBytes));
    audio.startProducer("decoder-audio", socket::readBytes);
  }

  /** Limits the time until the end of the input. */
  void setTimeout(Duration processingTimeout) {
    process.setTimeout(processingTimeout);
  }

  /** Returns the input's stream if its URL is {@code pipe:0}. */
  OutputStream getStandardInput() {
    return process.getStandardInput();
  }

  boolean isOpened() {
    return opened != null;
  }

  /** Returns whether the input is an HTTP URL that has turned out to name a recording. */
  boolean isFinite() {
    DecoderLog.Opened source = opened;
    return source != null && source.finite() && input.url().startsWith("http");
  }

  /** Returns whether the input has turned out to arrive in segments of several seconds. */
  boolean isSegmented() {
    DecoderLog.Opened source = opened;
    return source != null && source.segmented();
  }

  /**
   * Returns the next frame of either track, or null at the end of the input.
   *
   * @throws InvalidVideoException if the input fails or stalls
   */
  @Nullable Frame readFrame() throws IOException {
    for (DecoderLog.Event event = takeEvent(); event != null; event = takeEvent()) {
      byte[] bytes = handleEvent(event);
      if (bytes != null) {
        return new Frame(event, bytes);
      }
    }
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

  private DecoderLog.@Nullable Event takeEvent() throws IOException {
    Duration limit = timeout;
    if (limit == null) {
      return events.takeItem();
    }
    long startNs = System.nanoTime();
    try {
      return events.takeItem(limit.toNanos() - waitedNs);
    } catch (TimeoutException e) {
      throw new InvalidVideoException(
          input.name() + " sent no picture for " + limit.toMillis() / 1000.0 + " s");
    } finally {
      waitedNs += System.nanoTime() - startNs;
    }
  }

  /** Returns the frame that {@code event} announces, if any. */
  private byte @Nullable [] handleEvent(DecoderLog.Event event) throws IOException {
    if (event instanceof DecoderLog.Picture) {
      timeout = stallTimeout;
      waitedNs = 0;
      return pictures.takeItem();
    }
    if (event instanceof DecoderLog.Sound sound) {
      if (sound.sampleCount() > MAX_BLOCK_SAMPLE_COUNT) {
        throw new InvalidVideoException(input.name() + " has an audio frame of over 60 s");
      }
      audioDecoded = true;
      return takeAudio(sound.sampleCount() * BYTES_PER_SAMPLE);
    }
    if (event instanceof DecoderLog.Opened source) {
      opened = source;
      if (stallTimeout != null) {
        timeout = FIRST_PICTURE_TIMEOUT;
        if (source.segmented() && stallTimeout.compareTo(MIN_SEGMENTED_TIMEOUT) < 0) {
          stallTimeout = MIN_SEGMENTED_TIMEOUT;
        }
      }
    } else if (event instanceof DecoderLog.WrongPassphrase && !input.listening()) {
      throw new InvalidVideoException(input.name() + REJECTED_PASSPHRASE);
    } else if (event instanceof DecoderLog.Forgery) {
      throw new InvalidVideoException("the metadata of " + input.name() + " imitates ffmpeg's log");
    } else if (event instanceof DecoderLog.UndeclaredAudio
        && input.stallTimeout() != null
        && input.audioStream() != null
        && !audioDecoded) {
      throw new InvalidVideoException(input.name() + " has added an audio track");
    }
    return null;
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
    // -copyts turns off ffmpeg's own repair of timestamps, which only some containers get.
    arguments.addAll(0, formatArguments("-nostdin -nostats -copyts -filter_threads 2"));
    // An output needs a stream, so ffmpeg selects this empty one if the input has no audio.
    arguments.addAll(List.of("-f", "lavfi", "-i", log.getSecondInput()));
    arguments.addAll(
        formatArguments(
            "-map 0:V:0 -vf %s -fps_mode passthrough -enc_time_base 1:1000000 -threads 1"
                + " -f rawvideo -flush_packets 1 pipe:1",
            buildVideoFilters(format, log)));
    arguments.addAll(List.of("-map", input.audioStream() == null ? "1:a" : input.audioStream()));
    arguments.addAll(
        formatArguments(
            "-af %s,aformat=s16:%d:stereo,%s -f s16le -flush_packets 1",
            input.audioChannels().getFilters(), Packager.SAMPLE_RATE, log.getAudioFilters()));
    arguments.add(audioUrl);
    return arguments;
  }

  private static String buildVideoFilters(VideoFormat format, DecoderLog log) {
    String size =
        "w='2*max(1,round(min(%1$s,%2$s*dar)/2))':h='2*max(1,round(min(%2$s,%1$s/dar)/2))'"
            .formatted(format.width(), format.height());
    return String.join(
        ",",
        // Slow-motion recordings have up to 240 frames per second, which need not all be scaled.
        "select='not(between(t-prev_selected_t,1e-6,0.45/" + format.maxFramesPerSecond() + "))'",
        "yadif=deint=interlaced",
        log.getVideoFilters(),
        // Equal matrices leave Y'CbCr values to the ColourConverter.
        "scale=" + size + ":in_color_matrix=bt709:out_color_matrix=bt709:out_range=tv",
        "format=yuv420p",
        "pad=" + format.width() + ":" + format.height() + ":-1:-1");
  }
}

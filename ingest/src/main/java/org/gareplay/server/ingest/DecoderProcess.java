package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.gareplay.media.Packager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ffmpeg that decodes one {@link Part}. Each event of its log announces what to take next. */
final class DecoderProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DecoderProcess.class);
  private static final int COPY_BYTES = 1 << 16;
  private static final int PICTURE_QUEUE_LENGTH = 4;

  /** Large, because a full queue of events or audio could hold back an awaited picture. */
  private static final int AUDIO_QUEUE_LENGTH = 8192;

  /**
   * yadif holds each picture until the next one, and ffmpeg discards it when a change of size
   * rebuilds the filters. So a second reference to each picture follows it at once, which yadif
   * passes unprocessed. See journal/recording-completeness.md.
   */
  private static final String DEINTERLACING_FILTERS =
      "settb=AVTB,split[original][copy];[copy]setfield=prog[filler];"
          + "[original][filler]framepack=frameseq,yadif=deint=interlaced,framestep=2";

  private final Input input;
  private final @Nullable InputStream content;
  private final OutputSocket socket = new OutputSocket();
  private final @Nullable OutputSocket captionSocket;
  private @Nullable Thread captionReader;
  private final FfmpegProcess process;
  private final Channel<DecoderLog.Event> events = new Channel<>(AUDIO_QUEUE_LENGTH);
  private final DecoderLog log = new DecoderLog(events::addItem);
  private final Channel<byte[]> pictures = new Channel<>(PICTURE_QUEUE_LENGTH);
  private final Channel<ByteBuffer> audio = new Channel<>(AUDIO_QUEUE_LENGTH);
  private @Nullable ByteBuffer unreadAudio = ByteBuffer.allocate(0);
  private volatile @Nullable IOException contentFailure;

  /** Copies {@code content} to the standard input, and closes it with the process. */
  DecoderProcess(
      Input input, VideoFormat format, @Nullable InputStream content, CaptionFilter captions)
      throws IOException {
    this.input = input;
    this.content = content;
    List<String> arguments = buildArguments(input, format, log, socket.getUrl());
    // A fan's video has no captions.
    captionSocket = input.trusted() ? new OutputSocket() : null;
    if (captionSocket != null) {
      arguments.addAll(CaptionQueue.listOutputArguments(getVideoStream(input)));
      arguments.add(captionSocket.getUrl());
      captionReader = captions.startReader(captionSocket::readBytes);
    }
    try {
      process =
          new FfmpegProcess(
              "ffmpeg", arguments, !input.trusted(), log::parseLine, events::endItems);
    } catch (IOException e) {
      closeSockets();
      throw e;
    }
    if (input.stallTimeout() != null && content == null) {
      startWatchdog();
    }
    int pictureBytes = format.width() * format.height() * 3 / 2;
    pictures.startProducer("decoder-video", () -> readPicture(pictureBytes));
    audio.startProducer("decoder-audio", socket::readBytes);
    if (content != null) {
      Thread writer = new Thread(() -> copyContent(content), "decoder-input");
      writer.setDaemon(true);
      writer.start();
    }
  }

  Input getInput() {
    return input;
  }

  FfmpegProcess getProcess() {
    return process;
  }

  DecoderLog getLog() {
    return log;
  }

  /** Returns whether ffmpeg owns no connection, so that another process can replace it. */
  boolean isPiped() {
    return content != null;
  }

  /** Returns null once the process has exited. */
  DecoderLog.@Nullable Event takeEvent(long timeoutNs) throws IOException, TimeoutException {
    return events.takeItem(timeoutNs);
  }

  byte @Nullable [] takePicture() throws IOException {
    return pictures.takeItem();
  }

  /** Waits until all captions are queued. The process must have opened its outputs, and exited. */
  void awaitCaptions() throws InterruptedIOException {
    try {
      if (captionReader != null) {
        captionReader.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the captions");
    }
  }

  /** Waits for the exit, and throws the failure of the content or of ffmpeg. */
  void checkExit() throws IOException {
    IOException failure = contentFailure;
    if (failure != null) {
      throw failure;
    }
    process.checkExit(input);
  }

  @Override
  public void close() {
    process.close();
    events.close();
    pictures.close();
    audio.close();
    closeSockets();
    try {
      if (content != null) {
        content.close();
      }
    } catch (IOException e) {
      LOGGER.debug("cannot close the content of {}: {}", input.name(), e.toString());
    }
  }

  private void closeSockets() {
    socket.close();
    if (captionSocket != null) {
      captionSocket.close();
    }
  }

  private static String getVideoStream(Input input) {
    return Objects.requireNonNullElse(input.videoStream(), Input.FIRST_VIDEO);
  }

  private void startWatchdog() throws IOException {
    try {
      process.startWatchdog();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void copyContent(InputStream source) {
    byte[] buffer = new byte[COPY_BYTES];
    try (OutputStream output = process.getStandardInput()) {
      for (int count = readContent(source, buffer);
          count >= 0;
          count = readContent(source, buffer)) {
        output.write(buffer, 0, count);
        output.flush();
      }
    } catch (IOException brokenPipe) {
      // ffmpeg has exited, which checkExit reports.
    }
  }

  private int readContent(InputStream source, byte[] buffer) {
    try {
      return source.read(buffer);
    } catch (IOException e) {
      contentFailure = e;
      return -1;
    }
  }

  byte @Nullable [] takeAudio(int byteCount) throws IOException {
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
    arguments.addAll(0, input.decoderOptions());
    // -copyts turns off ffmpeg's own repair of timestamps, which only some containers get.
    arguments.addAll(0, formatArguments("-nostdin -nostats -copyts -filter_threads 2"));
    // Only this level reports the headers of MP4 fragments.
    arguments.addAll(0, formatArguments("-loglevel repeat+level+debug"));
    // An output needs a stream, so ffmpeg selects this empty one if the input has no audio.
    arguments.addAll(List.of("-f", "lavfi", "-i", log.getSecondInput()));
    arguments.addAll(
        formatArguments(
            "-map %s -vf %s -fps_mode passthrough -enc_time_base 1:1000000 -threads 1"
                + " -f rawvideo -flush_packets 1 pipe:1",
            getVideoStream(input), buildVideoFilters(input, format, log)));
    arguments.addAll(List.of("-map", input.audioStream() == null ? "1:a" : input.audioStream()));
    arguments.addAll(
        formatArguments(
            "-af %s,aformat=s16:%d:stereo,%s -f s16le -flush_packets 1",
            input.audioChannels().getFilters(), Packager.SAMPLE_RATE, log.getAudioFilters()));
    arguments.add(audioUrl);
    return arguments;
  }

  private static String buildVideoFilters(Input input, VideoFormat format, DecoderLog log) {
    String size =
        "w='2*max(1,round(min(%1$s,%2$s*dar)/2))':h='2*max(1,round(min(%2$s,%1$s/dar)/2))'"
            .formatted(format.width(), format.height());
    return String.join(
        ",",
        // Slow-motion recordings have up to 240 frames per second, which need not all be scaled.
        // The first timestamp of RTP is wrong, so it must not remove the second picture.
        "select='lt(n,%s)+not(between(t-prev_selected_t,1e-6,0.45/%s))'"
            .formatted(input.url().matches("rts?ps?://.*") ? 2 : 1, format.maxFramesPerSecond()),
        DEINTERLACING_FILTERS,
        log.getVideoFilters(),
        // Equal matrices leave Y'CbCr values to the ColourConverter.
        "scale=" + size + ":in_color_matrix=bt709:out_color_matrix=bt709:out_range=tv:eval=frame",
        "format=yuv420p",
        "pad=" + format.width() + ":" + format.height() + ":-1:-1:eval=frame");
  }
}

package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gareplay.media.FrameSource;
import org.gareplay.media.Packager;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one raw track in its own ffmpeg process. The first frame that it returns is the decoder
 * configuration. The output is FLV, whose muxer writes each frame at once, with its length.
 */
final class Encoder implements FrameSource, AutoCloseable {
  private static final int FLV_HEADER_BYTES = 13;
  private static final int FLV_AUDIO_TAG = 8;
  private static final int FLV_VIDEO_TAG = 9;
  private static final int FLV_CODED_FRAME = 1;
  private static final int FLV_END_OF_SEQUENCE = 2;

  /** 8 s of AAC frames. */
  private static final int FRAGMENTED_AUDIO_QUEUE_LENGTH = 375;

  private final FfmpegProcess process;
  private final DataInputStream output;
  private final Channel<byte[]> frames;
  private final LoadMeter meter;
  private boolean headerRead;
  private @Nullable String failure;

  private Encoder(List<String> trackArguments, int queueLength, LoadMeter meter)
      throws IOException {
    this.meter = meter;
    List<String> arguments = new ArrayList<>(formatArguments("-nostdin -nostats -probesize 32"));
    arguments.addAll(trackArguments);
    arguments.addAll(
        formatArguments("-f flv -flvflags no_duration_filesize -flush_packets 1 pipe:1"));
    process = FfmpegProcess.startDetached(arguments);
    output = new DataInputStream(process.getStandardOutput());
    frames = new Channel<>(queueLength);
    frames.startProducer("encoder-output", this::readTag);
  }

  static Encoder startVideo(EncodingPlan plan, int rendition, int level, boolean fragmented)
      throws IOException {
    // The queue outlasts any wait for audio. Once it is full, a slow consumer stops the decoder.
    long queueSeconds =
        (fragmented ? Synchroniser.MAX_AUDIO_LAG_US : Synchroniser.MAX_INTERLEAVED_AUDIO_LAG_US)
                / 1_000_000
            + 2;
    return new Encoder(
        plan.listVideoArguments(rendition, level),
        (int) queueSeconds * plan.framesPerSecond(),
        new LoadMeter(/* lookahead= */ !plan.live()));
  }

  /**
   * Takes the {@link Decoder}'s PCM. The raw demuxer would wait for up to 100 ms of it. A {@code
   * fragmented} source has long video queues, so this queue stops its decoder instead.
   */
  static Encoder startAudio(int kbps, boolean fragmented) throws IOException {
    Encoder encoder =
        new Encoder(
            formatArguments(
                "-f wav -ignore_length 1 -max_size 1024 -i pipe:0 -c:a aac -b:a %dk", kbps),
            fragmented ? FRAGMENTED_AUDIO_QUEUE_LENGTH : Integer.MAX_VALUE,
            new LoadMeter(/* lookahead= */ true));
    ByteBuffer header = ByteBuffer.allocate(44).order(ByteOrder.LITTLE_ENDIAN);
    header.put("RIFF\0\0\0\0WAVEfmt ".getBytes(StandardCharsets.US_ASCII)).putInt(16);
    header.putShort((short) 1).putShort((short) 2).putInt(Packager.SAMPLE_RATE);
    header.putInt(Packager.SAMPLE_RATE * Decoder.BYTES_PER_SAMPLE);
    header.putShort((short) Decoder.BYTES_PER_SAMPLE).putShort((short) 16);
    encoder.getInput().write(header.put("data".getBytes(StandardCharsets.US_ASCII)).array());
    return encoder;
  }

  OutputStream getInput() {
    return process.getStandardInput();
  }

  LoadMeter getMeter() {
    return meter;
  }

  void writePicture(byte[] picture) throws IOException {
    meter.recordInput(System.nanoTime());
    getInput().write(picture);
    getInput().flush();
  }

  /** Makes the process return its remaining frames. */
  void endInput() {
    try {
      getInput().close();
    } catch (IOException brokenPipe) {
      // The process has exited, which the reader reports.
    }
  }

  @Override
  public byte @Nullable [] readFrame() throws IOException {
    byte[] frame = frames.takeItem();
    if (frame == null) {
      failure = process.awaitFailure();
    }
    return frame;
  }

  /**
   * Throws if {@link #readFrame} has returned null because the process failed.
   *
   * @param worked whether an encoder of this track has had any output
   */
  void checkFailure(boolean worked) throws IOException {
    if (failure != null) {
      throw worked
          ? new EncoderFailedException(failure)
          : new FfmpegMissingException("ffmpeg cannot encode (" + failure + ")");
    }
  }

  @Override
  public void close() {
    process.close();
    frames.close();
  }

  /** Returns the payload of the next audio or video tag; throws at the end of the output. */
  private byte[] readTag() throws IOException {
    long startNs = System.nanoTime();
    if (!headerRead) {
      output.readFully(new byte[FLV_HEADER_BYTES]);
      headerRead = true;
    }
    while (true) {
      int typeAndSize = output.readInt();
      output.readFully(new byte[7]); // Timestamp and stream id.
      byte[] data = new byte[typeAndSize & 0xffffff];
      output.readFully(data);
      output.readInt(); // Size of this tag.
      int type = typeAndSize >>> 24;
      if (type == FLV_VIDEO_TAG && data[1] == FLV_CODED_FRAME) {
        meter.recordOutput(startNs, System.nanoTime());
      }
      if ((type == FLV_AUDIO_TAG || type == FLV_VIDEO_TAG) && data[1] != FLV_END_OF_SEQUENCE) {
        return Arrays.copyOfRange(data, type == FLV_AUDIO_TAG ? 2 : 5, data.length);
      }
    }
  }
}

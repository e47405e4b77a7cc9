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
  private static final int FLV_END_OF_SEQUENCE = 2;

  /** One thread encodes this many pixels per second in about a quarter of the time. */
  private static final int PIXELS_PER_THREAD_SECOND = 8_000_000;

  private static final int MAX_THREAD_COUNT = 8;

  /** 8 s of AAC frames. */
  private static final int FRAGMENTED_AUDIO_QUEUE_LENGTH = 375;

  private final FfmpegProcess process;
  private final DataInputStream output;
  private final Channel<byte[]> frames;
  private boolean headerRead;
  private boolean worked;
  private @Nullable String failure;

  private Encoder(List<String> trackArguments, int queueLength) throws IOException {
    List<String> arguments = new ArrayList<>(formatArguments("-nostdin -nostats -probesize 32"));
    arguments.addAll(trackArguments);
    arguments.addAll(
        formatArguments("-f flv -flvflags no_duration_filesize -flush_packets 1 pipe:1"));
    process = new FfmpegProcess("ffmpeg", arguments);
    output = new DataInputStream(process.getStandardOutput());
    frames = new Channel<>(queueLength);
    frames.startProducer("encoder-output", this::readTag);
  }

  /** Takes 4:2:0 pictures of the format's size. A live encoder has no lookahead. */
  static Encoder startVideo(
      VideoFormat format, int rendition, int framesPerSecond, boolean live, boolean fragmented)
      throws IOException {
    int width = format.getWidth(rendition);
    int height = format.getHeight(rendition);
    int threadCount = 1 + width * height / (PIXELS_PER_THREAD_SECOND / framesPerSecond);
    int kbps =
        VideoFormat.getVideoKbps(
            format.stream().renditionKbps().get(rendition), VideoFormat.AUDIO_KBPS);
    List<String> arguments =
        new ArrayList<>(
            formatArguments(
                "-f rawvideo -pix_fmt yuv420p -s %dx%d -framerate %d -i pipe:0 -filter_threads 1"
                    + " -vf setparams=range=tv:colorspace=bt709:color_primaries=bt709"
                    + ":color_trc=bt709,scale=%d:%d,setsar=1",
                format.width(), format.height(), framesPerSecond, width, height));
    // A rate buffer of 250 ms bounds the key frame, and thereby the key layer.
    arguments.addAll(
        formatArguments(
            "-c:v libx264 -preset %s -threads %d -g %d -sc_threshold 0 -bf 0"
                + " -color_range tv -colorspace bt709 -color_primaries bt709 -color_trc bt709"
                + " -b:v %dk -maxrate %<dk -bufsize %dk -x264-params repeat-headers=1",
            format.draft() ? "ultrafast" : "veryfast",
            Math.min(threadCount, MAX_THREAD_COUNT),
            format.stream().gopMs() * framesPerSecond / 1000,
            kbps,
            kbps / 4));
    arguments.addAll(live ? List.of("-tune", "zerolatency") : List.of());
    // The queue outlasts any wait for audio. Once it is full, a slow consumer stops the decoder.
    long queueSeconds =
        (fragmented ? Synchroniser.MAX_AUDIO_LAG_US : Synchroniser.MAX_INTERLEAVED_AUDIO_LAG_US)
                / 1_000_000
            + 2;
    return new Encoder(arguments, (int) queueSeconds * framesPerSecond);
  }

  /**
   * Takes the {@link Decoder}'s PCM. The raw demuxer would wait for up to 100 ms of it. A {@code
   * fragmented} source has long video queues, so this queue stops its decoder instead.
   */
  static Encoder startAudio(boolean fragmented) throws IOException {
    Encoder encoder =
        new Encoder(
            formatArguments(
                "-f wav -ignore_length 1 -max_size 1024 -i pipe:0 -c:a aac -b:a %dk",
                VideoFormat.AUDIO_KBPS),
            fragmented ? FRAGMENTED_AUDIO_QUEUE_LENGTH : Integer.MAX_VALUE);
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

  @Override
  public byte @Nullable [] readFrame() throws IOException {
    byte[] frame = frames.takeItem();
    worked |= frame != null;
    if (frame == null) {
      failure = process.awaitFailure();
    }
    return frame;
  }

  /** Throws if {@link #readFrame} has returned null because the process failed. */
  void checkFailure() throws IOException {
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
      if ((type == FLV_AUDIO_TAG || type == FLV_VIDEO_TAG) && data[1] != FLV_END_OF_SEQUENCE) {
        return Arrays.copyOfRange(data, type == FLV_AUDIO_TAG ? 2 : 5, data.length);
      }
    }
  }
}

package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.MalformedMediaException;
import org.gareplay.media.Packager;
import org.gareplay.media.VideoSource;
import org.jspecify.annotations.Nullable;

/** Encodes raw pictures once per rendition and raw audio once. One thread writes, one reads. */
final class EncoderLadder implements AutoCloseable {
  private static final int PICTURE_QUEUE_LENGTH = 8;

  private final VideoFormat format;
  private final int framesPerSecond;

  /** The audio encoder, then one encoder per rendition. */
  private final List<Encoder> encoders = new ArrayList<>();

  private final List<Channel<byte[]>> pictureQueues = new ArrayList<>();
  private @Nullable Packager packager;

  EncoderLadder(VideoFormat format, int framesPerSecond, boolean live, boolean fragmented)
      throws IOException {
    this.format = format;
    this.framesPerSecond = framesPerSecond;
    try {
      encoders.add(Encoder.startAudio(fragmented));
      for (int index = 0; index < format.stream().getRenditionCount(); index++) {
        Encoder encoder = Encoder.startVideo(format, index, framesPerSecond, live, fragmented);
        encoders.add(encoder);
        Channel<byte[]> queue = new Channel<>(PICTURE_QUEUE_LENGTH);
        pictureQueues.add(queue);
        Thread writer = new Thread(() -> writePictures(queue, encoder), "encoder-input");
        writer.setDaemon(true);
        writer.start();
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  OutputStream getAudioInput() {
    return encoders.get(0).getInput();
  }

  /** Blocks while an encoder is far behind. {@code picture} is retained and must not change. */
  void writePicture(byte[] picture) {
    pictureQueues.forEach(queue -> queue.addItem(picture));
  }

  /** Makes the encoders return their remaining frames. */
  void endInput() {
    pictureQueues.forEach(Channel::endItems);
    try {
      getAudioInput().close();
    } catch (IOException brokenPipe) {
      // The encoder has exited, which readChunk reports.
    }
  }

  /** Returns null after the last chunk, which closes its segment. */
  @Nullable CaptureChunk readChunk() throws IOException {
    CaptureChunk chunk;
    try {
      if (packager == null) {
        packager = createPackager();
      }
      chunk = packager == null ? null : packager.readChunk();
    } catch (MalformedMediaException e) {
      throw new FfmpegMissingException("ffmpeg's output is unsupported (" + e.getMessage() + ")");
    }
    if (chunk == null) {
      for (Encoder encoder : encoders) {
        encoder.checkFailure();
      }
    }
    return chunk;
  }

  @Override
  public void close() {
    pictureQueues.forEach(Channel::close);
    encoders.forEach(Encoder::close);
  }

  /** A picture takes many refills of a pipe, so one writer for all would add up their waits. */
  private static void writePictures(Channel<byte[]> queue, Encoder encoder) {
    try (OutputStream input = encoder.getInput()) {
      for (byte[] picture = queue.takeItem(); picture != null; picture = queue.takeItem()) {
        input.write(picture);
        input.flush();
      }
    } catch (IOException brokenPipe) {
      // The encoder has exited, which readChunk reports.
      queue.close();
    }
  }

  private @Nullable Packager createPackager() throws IOException {
    List<VideoSource> renditions = new ArrayList<>();
    for (Encoder encoder : getVideoEncoders()) {
      byte[] decoderConfig = encoder.readFrame();
      if (decoderConfig == null) {
        return null;
      }
      renditions.add(new VideoSource(decoderConfig, encoder));
    }
    Encoder audio = encoders.get(0);
    byte[] fixedConfig = audio.readFrame();
    byte[] primingFrame = fixedConfig == null ? null : audio.readFrame();
    return primingFrame == null
        ? null
        : new Packager(format.stream(), framesPerSecond, renditions, audio);
  }

  private List<Encoder> getVideoEncoders() {
    return encoders.subList(1, encoders.size());
  }
}

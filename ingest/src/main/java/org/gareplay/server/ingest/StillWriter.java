package org.gareplay.server.ingest;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.gareplay.media.Packager;

/**
 * Forwards audio, and repeats a picture in step with it. The encoders' queues are bounded, so
 * neither track of a long still period may be written as a whole before the other.
 */
final class StillWriter extends FilterOutputStream {
  private final Synchroniser.PictureSink pictures;
  private final byte[] picture;
  private final int bytesPerPicture;
  private int remainingCount;
  private int leadBytes;

  StillWriter(
      OutputStream audio,
      Synchroniser.PictureSink pictures,
      int framesPerSecond,
      byte[] picture,
      int repeatCount) {
    super(audio);
    this.pictures = pictures;
    this.picture = picture;
    bytesPerPicture = Packager.SAMPLE_RATE * Decoder.BYTES_PER_SAMPLE / framesPerSecond;
    remainingCount = repeatCount;
  }

  @Override
  public void write(byte[] samples, int offset, int length) throws IOException {
    out.write(samples, offset, length);
    for (leadBytes += length;
        remainingCount > 0 && leadBytes >= bytesPerPicture;
        leadBytes -= bytesPerPicture) {
      writePicture();
    }
  }

  /** Flushes the audio, and writes the repetitions that it has not covered. */
  void finishStill() throws IOException {
    flush();
    while (remainingCount > 0) {
      writePicture();
    }
  }

  private void writePicture() throws IOException {
    flush();
    pictures.writePicture(picture);
    remainingCount--;
  }
}

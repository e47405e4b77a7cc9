package org.gareplay.server.ingest;

import java.io.InputStream;

/** A part whose bytes a {@link ByteStreamSource} writes while they are decoded. */
final class PipedPart implements Part {
  private final Input input;
  private final int number;
  private final BytePipe pipe = new BytePipe();
  private volatile long cutUs = DecoderLog.NO_TIMESTAMP;
  private volatile boolean replaced;
  private volatile boolean audioExpected;

  /** {@code number} counts a {@link PartSplitter}'s parts from 1, and is 0 for a whole stream. */
  PipedPart(Input input, int number, boolean audioExpected) {
    this.input = input;
    this.number = number;
    this.audioExpected = audioExpected;
  }

  BytePipe getPipe() {
    return pipe;
  }

  /** Declares that the container has announced audio since this part started. */
  void markAudioExpected() {
    audioExpected = true;
  }

  /** Declares that another part follows. Must precede the end of the bytes. */
  void markReplaced(long nextCutUs) {
    cutUs = nextCutUs;
    replaced = true;
  }

  @Override
  public Input getInput() {
    return input;
  }

  @Override
  public InputStream openContent() {
    return pipe.openReader();
  }

  @Override
  public void releaseContent() {
    pipe.releaseBytes();
  }

  @Override
  public boolean continuesTimestamps() {
    return number > 1;
  }

  @Override
  public boolean isSplit() {
    return number > 0;
  }

  @Override
  public boolean expectsAudio() {
    return audioExpected;
  }

  @Override
  public boolean isReplaced() {
    return replaced;
  }

  @Override
  public long getCutUs() {
    return cutUs;
  }
}

package org.gareplay.server.ingest;

import java.io.InputStream;
import org.gareplay.server.ingest.Demuxer.Packet;

/** A part whose bytes a {@link ByteStreamSource} writes while they are decoded. */
final class PipedPart implements Part {
  private final Input input;
  private final int number;
  private final BytePipe pipe = new BytePipe();
  private volatile long cutUs = DecoderLog.NO_TIMESTAMP;
  private volatile boolean replaced;
  private volatile boolean audioExpected;
  private volatile boolean audioRecorded;
  private volatile boolean wholeStart;
  private volatile boolean wholeEnd;
  private long videoUnitCount;
  private boolean entryPointRecorded;

  /** The lowest timestamp of the video packets since the latest audio packet, if there are any. */
  private volatile long audioSuccessorUs = DecoderLog.NO_TIMESTAMP;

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

  /** Must precede the write of {@code packet} to the pipe. */
  void recordPacket(Packet packet) {
    if (!packet.track().video()) {
      audioSuccessorUs = DecoderLog.NO_TIMESTAMP;
      audioRecorded = true;
      return;
    }
    videoUnitCount += packet.startsUnit() ? 1 : 0;
    entryPointRecorded |= packet.entryPoint();
    wholeEnd = packet.endsPicture();
    if (videoUnitCount == 1) {
      wholeStart = entryPointRecorded && packet.endsPicture();
    }
    long successorUs = audioSuccessorUs;
    long decodingUs = packet.decodingUs();
    if (decodingUs != DecoderLog.NO_TIMESTAMP
        && (successorUs == DecoderLog.NO_TIMESTAMP
            || PesHeader.subtractUs(decodingUs, successorUs) < 0)) {
      audioSuccessorUs = decodingUs;
    }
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
  public boolean hasAudioAfter(long pictureUs) {
    long successorUs = audioSuccessorUs;
    return audioRecorded
        && (successorUs == DecoderLog.NO_TIMESTAMP
            || PesHeader.subtractUs(pictureUs, successorUs) < 0);
  }

  @Override
  public boolean hasWholeStart() {
    return wholeStart;
  }

  @Override
  public boolean hasWholeEnd() {
    return wholeEnd;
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

package org.gareplay.emulator.channel;

/** The start of a transmission, or the end of one of its frames. */
record AirEvent(long timeUs, Transmission transmission, int frameIndex) {
  static final int START = -1;

  boolean isStart() {
    return frameIndex == START;
  }

  boolean isEnd() {
    return transmission.isLastFrame(frameIndex);
  }

  /** Returns the following event of the same transmission. Requires {@code !isEnd()}. */
  AirEvent createNext() {
    return new AirEvent(transmission.getFrameEndUs(frameIndex + 1), transmission, frameIndex + 1);
  }
}

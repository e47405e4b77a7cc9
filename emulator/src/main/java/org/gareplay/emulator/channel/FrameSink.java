package org.gareplay.emulator.channel;

/** Receives the frames that the phones of one partition decode, in time order. */
@FunctionalInterface
public interface FrameSink {
  /** Delivers {@code frame}, whose last symbol ended at {@code timeUs}. */
  void onFrame(int receiver, long timeUs, Frame frame, float rssiDbm);
}

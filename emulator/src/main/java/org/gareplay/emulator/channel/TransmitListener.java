package org.gareplay.emulator.channel;

/** Observes the frames that go on the air, in time order. */
@FunctionalInterface
public interface TransmitListener {
  /** Reports one frame of a transmission. Not called while the sender's transmitter is cut. */
  void onTransmit(int sender, long startUs, Frame frame);
}

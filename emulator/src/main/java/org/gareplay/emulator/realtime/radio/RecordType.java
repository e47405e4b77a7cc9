package org.gareplay.emulator.realtime.radio;

/** The records of a {@link DatagramLink} batch. Times are the medium's {@link System#nanoTime}. */
final class RecordType {
  /** To the medium: the sender's clock. From the medium: that value and the medium's clock. */
  static final int CLOCK_PROBE = 0;

  /** To the medium: phone, frame sequence, send time, rate, power, frame. */
  static final int FRAME = 1;

  /** From the medium: phone, frame sequence, start time of the transmission. */
  static final int TRANSMISSION = 2;

  /** From the medium: receive time, frame, and each receiver with its RSSI in 0.01 dBm. */
  static final int DELIVERY = 3;

  private RecordType() {}
}

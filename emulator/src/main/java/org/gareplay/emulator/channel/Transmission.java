package org.gareplay.emulator.channel;

/**
 * One signal on the air: a preamble with one or more aggregated frames, or an interferer's burst,
 * which has neither. The frames share one checksum, so a receiver gets all or none. Immutable, so
 * all partitions can read it.
 */
final class Transmission {
  /** The duration of the preamble and the L-SIG field. */
  static final int HEADER_US = 20;

  /**
   * What a station radiates.
   *
   * @param curveOffset the error curve of the rate in use
   * @param widthFactor the data rate relative to a 20 MHz channel
   */
  @SuppressWarnings("ArrayRecordComponent") // A parameter object that is never compared.
  record Waveform(
      Frame[] frames, int durationUs, double powerMw, int curveOffset, int widthFactor) {}

  /** A small index that no other transmission uses while this one is in the {@link EventLog}. */
  final int signalIndex;

  /** The index whose signal may still hold the powers of an equal {@link #powerKey}. */
  final int previousSignalIndex;

  final PowerKey powerKey;

  /** Mutable; only the MAC uses it. */
  final Station station;

  final int sender;
  final long startUs;
  final long endUs;
  final float xM;
  final float yM;
  final float zM;
  final int linkKey;
  final double powerMw;
  final int curveOffset;
  final int widthFactor;
  final Frame[] frames;

  /** The airtime that counts as control traffic. */
  final int controlUs;

  private final long randomKey;

  Transmission(
      Environment environment, int signalIndex, Station station, long startUs, Waveform waveform) {
    this.signalIndex = signalIndex;
    this.station = station;
    this.sender = station.node;
    this.startUs = startUs;
    this.xM = station.bank.xM[station.bankIndex];
    this.yM = station.bank.yM[station.bankIndex];
    this.zM = station.bank.zM[station.bankIndex];
    this.linkKey = station.bank.linkKeys[station.bankIndex];
    this.powerMw = waveform.powerMw();
    this.previousSignalIndex = station.latestSignalIndex;
    this.powerKey =
        new PowerKey(
            sender,
            powerMw,
            environment.propagation.getFadingBlock(startUs),
            environment.rangeVersion);
    this.curveOffset = waveform.curveOffset();
    this.widthFactor = waveform.widthFactor();
    this.frames = waveform.frames();
    this.endUs = startUs + waveform.durationUs();
    this.randomKey =
        CounterRandom.hash(
            CounterRandom.Stream.TRANSMISSION.createKey(environment.config.seed(), sender),
            startUs);
    double controlBytes = 0;
    int sizeBytes = 0;
    for (Frame frame : frames) {
      controlBytes += frame.controlBytes();
      sizeBytes += frame.sizeBytes();
    }
    this.controlUs = (int) Math.round((endUs - startUs) * controlBytes / Math.max(1, sizeBytes));
  }

  int getPayloadDurationUs() {
    return (int) (endUs - startUs) - HEADER_US;
  }

  /** Returns the key of the per-receiver draws of whether this signal destroys another's header. */
  long getHeaderKey() {
    return CounterRandom.hash(randomKey, -1);
  }

  /** Returns the key of the per-receiver draws of whether the payload arrives. */
  long getPayloadKey() {
    return getFrameKey(0);
  }

  /** Returns the key of the per-receiver draws for the faults of one delivered frame. */
  long getFrameKey(int frameIndex) {
    return CounterRandom.hash(randomKey, frameIndex);
  }
}

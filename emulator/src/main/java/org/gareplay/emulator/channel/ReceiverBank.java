package org.gareplay.emulator.channel;

import java.util.Arrays;

/**
 * The physical layer of a set of receivers, as a struct of arrays: total power, preamble detection,
 * capture, half duplex and error accumulation.
 *
 * <p>A receiver's state depends only on the sequence of {@link AirEvent}s, not on the bank that
 * holds it. The MAC therefore runs ahead on a copy of its contending nodes, and the partitions later
 * reach the same states.
 */
final class ReceiverBank {
  /** The time that preamble detection and carrier sense need to notice a new signal. */
  static final int DETECTION_US = 4;

  static final int NONE = -1;

  private static final int LSIG_US = 4;
  private static final long NEVER_US = Long.MIN_VALUE / 2;

  /** One transmission as the receivers of this bank see it. */
  static final class Signal {
    final double[] powersMw;

    /** The receivers at which the signal is at or above the detection threshold. */
    final int[] heardIndexes;

    int heardCount;

    Signal(int capacity) {
      powersMw = new double[capacity];
      heardIndexes = new int[capacity];
    }
  }

  int size;
  final int[] nodes;
  final float[] xM;
  final float[] yM;
  final long[] linkKeys;

  private final Environment environment;
  private final boolean[] enabled;
  private final boolean[] transmitting;
  private final double[] totalMw;
  private final long[] errorEndUs;
  private final long[] receiveUs;

  // A receiver is locked while it is synchronised to a transmission.
  private final int[] lockedSignals;
  private final long[] lockStartUs;
  private final double[] lockInverseMw;
  private final int[] curveOffsets;
  private final float[] hazards;
  private final long[] hazardTimeUs;

  private Signal[] signals = new Signal[0];

  ReceiverBank(Environment environment, int capacity) {
    this.environment = environment;
    nodes = new int[capacity];
    xM = new float[capacity];
    yM = new float[capacity];
    linkKeys = new long[capacity];
    enabled = new boolean[capacity];
    transmitting = new boolean[capacity];
    totalMw = new double[capacity];
    errorEndUs = new long[capacity];
    receiveUs = new long[capacity];
    lockedSignals = new int[capacity];
    lockStartUs = new long[capacity];
    lockInverseMw = new double[capacity];
    curveOffsets = new int[capacity];
    hazards = new float[capacity];
    hazardTimeUs = new long[capacity];
  }

  /** Appends an idle receiver. */
  void addReceiver(int node, double x, double y) {
    int index = size++;
    nodes[index] = node;
    setPosition(index, x, y);
    linkKeys[index] = CounterRandom.Stream.LINK.createKey(environment.config.seed(), node);
    enabled[index] = true;
    errorEndUs[index] = NEVER_US;
    lockedSignals[index] = NONE;
  }

  /** Appends a copy of a receiver of {@code source}, with its view of the given signals. */
  void copyReceiver(ReceiverBank source, int sourceIndex, int[] signalIndexes) {
    int index = size++;
    nodes[index] = source.nodes[sourceIndex];
    xM[index] = source.xM[sourceIndex];
    yM[index] = source.yM[sourceIndex];
    linkKeys[index] = source.linkKeys[sourceIndex];
    enabled[index] = source.enabled[sourceIndex];
    transmitting[index] = source.transmitting[sourceIndex];
    totalMw[index] = source.totalMw[sourceIndex];
    errorEndUs[index] = source.errorEndUs[sourceIndex];
    lockedSignals[index] = source.lockedSignals[sourceIndex];
    lockStartUs[index] = source.lockStartUs[sourceIndex];
    lockInverseMw[index] = source.lockInverseMw[sourceIndex];
    curveOffsets[index] = source.curveOffsets[sourceIndex];
    hazards[index] = source.hazards[sourceIndex];
    hazardTimeUs[index] = source.hazardTimeUs[sourceIndex];
    for (int signalIndex : signalIndexes) {
      getSignal(signalIndex).powersMw[index] = source.getSignal(signalIndex).powersMw[sourceIndex];
    }
  }

  void setPosition(int index, double x, double y) {
    xM[index] = (float) x;
    yM[index] = (float) y;
  }

  /** A disabled receiver neither decodes nor senses the carrier. */
  void setEnabled(int index, boolean isEnabled, long nowUs) {
    enabled[index] = isEnabled;
    if (!isEnabled) {
      releaseLock(index, nowUs);
    }
  }

  boolean isEnabled(int index) {
    return enabled[index];
  }

  boolean isBusy(int index) {
    return transmitting[index]
        || lockedSignals[index] != NONE
        || (enabled[index] && totalMw[index] >= environment.thresholds.busyMw());
  }

  boolean isLocked(int index, Transmission transmission) {
    return lockedSignals[index] == transmission.signalIndex;
  }

  /** Returns the end of the last reception if it had a payload error, else a time long past. */
  long getErrorEndUs(int index) {
    return errorEndUs[index];
  }

  long getReceiveUs(int index) {
    return receiveUs[index];
  }

  Signal getSignal(int signalIndex) {
    if (signalIndex >= signals.length) {
      int oldLength = signals.length;
      signals = Arrays.copyOf(signals, signalIndex + 1);
      for (int index = oldLength; index < signals.length; index++) {
        signals[index] = new Signal(nodes.length);
      }
    }
    return signals[signalIndex];
  }

  /** Applies the start of {@code transmission}, whose sender is {@code senderIndex} or NONE. */
  Signal startSignal(Transmission transmission, int senderIndex) {
    Signal signal = getSignal(transmission.signalIndex);
    double[] powersMw = signal.powersMw;
    environment.propagation.computePowers(transmission, this, powersMw);
    if (senderIndex != NONE) {
      powersMw[senderIndex] = 0;
      transmitting[senderIndex] = true;
      releaseLock(senderIndex, transmission.startUs);
    }
    double noiseMw = environment.thresholds.noiseMw();
    double detectionMw =
        transmission.frames.length == 0 ? Double.MAX_VALUE : environment.thresholds.detectionMw();
    long detectionBits = Double.doubleToRawLongBits(detectionMw) - 1;
    int[] heardIndexes = signal.heardIndexes;
    int heardCount = 0;
    for (int index = 0; index < size; index++) {
      accumulateHazard(index, transmission.startUs, noiseMw);
      totalMw[index] += powersMw[index];
      // Branch-free append if powersMw[index] >= detectionMw; fading makes a branch unpredictable.
      heardIndexes[heardCount] = index;
      heardCount += (int) ((detectionBits - Double.doubleToRawLongBits(powersMw[index])) >>> 63);
    }
    signal.heardCount = heardCount;
    for (int heard = 0; heard < heardCount; heard++) {
      detectPreamble(heardIndexes[heard], transmission, powersMw[heardIndexes[heard]]);
    }
    if (transmission.startUs - lastStartUs < Transmission.HEADER_US) {
      checkHeaders(transmission);
    }
    lastStartUs = transmission.startUs;
    return signal;
  }

  /** The start of the latest transmission; a copy of a bank inherits it. */
  long lastStartUs = NEVER_US;

  /**
   * Ends one frame at a receiver that is locked to its transmission.
   *
   * @param uniform the receiver's draw for this frame
   * @return whether the frame decoded
   */
  boolean finishFrame(int index, AirEvent event, double uniform) {
    accumulateHazard(index, event.timeUs(), environment.thresholds.noiseMw());
    boolean decoded =
        ErrorModel.isDecoded(hazards[index] * event.transmission().widthFactor, uniform);
    hazards[index] = 0;
    if (event.isEnd()) {
      errorEndUs[index] = decoded ? NEVER_US : event.timeUs();
      releaseLock(index, event.timeUs());
    }
    return decoded;
  }

  /** Applies the end of {@code transmission}, after {@link #finishFrame} for its last frame. */
  void endSignal(Transmission transmission, int senderIndex) {
    double[] powersMw = getSignal(transmission.signalIndex).powersMw;
    double noiseMw = environment.thresholds.noiseMw();
    for (int index = 0; index < size; index++) {
      accumulateHazard(index, transmission.endUs, noiseMw);
      totalMw[index] -= powersMw[index];
    }
    if (senderIndex != NONE) {
      transmitting[senderIndex] = false;
    }
  }

  /** Closes the current interval of constant SINR. Adds zero at a receiver that is not locked. */
  private void accumulateHazard(int index, long nowUs, double noiseMw) {
    int durationUs = Math.max(0, (int) (nowUs - hazardTimeUs[index]));
    hazardTimeUs[index] += durationUs;
    double inverseSinr = (totalMw[index] + noiseMw) * lockInverseMw[index] - 1;
    hazards[index] += durationUs * ErrorModel.getHazardPerUs(curveOffsets[index], inverseSinr);
  }

  private void detectPreamble(int index, Transmission transmission, double powerMw) {
    if (!enabled[index] || transmitting[index] || !hasPreambleSinr(index, powerMw)) {
      return;
    }
    long nowUs = transmission.startUs;
    if (lockedSignals[index] != NONE) {
      boolean isDetecting = nowUs - lockStartUs[index] < DETECTION_US;
      if (!isDetecting && powerMw * lockInverseMw[index] < environment.thresholds.captureRatio()) {
        return;
      }
      releaseLock(index, nowUs);
    }
    lockedSignals[index] = transmission.signalIndex;
    lockStartUs[index] = nowUs;
    lockInverseMw[index] = 1 / powerMw;
    curveOffsets[index] = transmission.curveOffset;
    hazards[index] = 0;
    hazardTimeUs[index] = nowUs + Transmission.HEADER_US;
  }

  /** Aborts the receptions whose preamble or L-SIG field {@code interferer} destroys. */
  private void checkHeaders(Transmission interferer) {
    long randomKey = interferer.getRandomKey(AirEvent.START);
    double noiseMw = environment.thresholds.noiseMw();
    for (int index = 0; index < size; index++) {
      long ageUs = interferer.startUs - lockStartUs[index];
      if (ageUs >= Transmission.HEADER_US
          || lockedSignals[index] == NONE
          || hasPreambleSinr(index, signals[lockedSignals[index]].powersMw[index])) {
        continue;
      }
      double inverseSinr = (totalMw[index] + noiseMw) * lockInverseMw[index] - 1;
      double hazard = LSIG_US * ErrorModel.getHazardPerUs(0, inverseSinr);
      if (ageUs < DETECTION_US
          || !ErrorModel.isDecoded(hazard, CounterRandom.drawUniform(randomKey, nodes[index]))) {
        releaseLock(index, interferer.startUs);
      }
    }
  }

  private boolean hasPreambleSinr(int index, double powerMw) {
    double interferenceMw = totalMw[index] - powerMw + environment.thresholds.noiseMw();
    return powerMw >= Thresholds.PREAMBLE_SINR * interferenceMw;
  }

  private void releaseLock(int index, long nowUs) {
    if (lockedSignals[index] != NONE) {
      receiveUs[index] += nowUs - lockStartUs[index];
      lockedSignals[index] = NONE;
      lockInverseMw[index] = 0;
    }
  }
}

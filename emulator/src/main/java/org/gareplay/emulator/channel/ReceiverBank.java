package org.gareplay.emulator.channel;

import java.util.Arrays;
import org.gareplay.protocol.radio.Rate;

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
  private static final int LSIG_CURVE_OFFSET = ErrorModel.getCurveOffset(Rate.MBPS_6);
  private static final long NEVER_US = Long.MIN_VALUE / 2;

  /** One transmission as the receivers of this bank see it. */
  static final class Signal {
    final double[] powersMw;

    /** The receivers that synchronised to the signal; some may have lost it since. */
    private final IndexList locked;

    /** The receivers that count for the collision share; filled by the partition. */
    final IndexList near;

    Signal(int capacity) {
      powersMw = new double[capacity];
      locked = new IndexList(capacity);
      near = new IndexList(capacity);
    }
  }

  int size;
  final int[] nodes;
  final float[] xM;
  final float[] yM;
  final int[] linkKeys;
  final Propagation.Buffers buffers;

  /** After {@link #startSignal}: the receivers at or above the detection threshold. */
  final IndexList heard;

  /** After {@link #finishFrame}: the receivers that decoded the frame. */
  final IndexList decoded;

  private final Environment environment;
  private final boolean[] enabled;
  private final boolean[] transmitting;
  private final double[] totalMw;
  private final long[] errorEndUs;
  private final long[] receiveUs;

  // A receiver is locked while it is synchronised to a transmission.
  private final int[] lockedSignals;
  private final long[] lockStartUs;
  private final double[] lockPowerMw;

  /** The maximum of {@link #totalMw} during the current frame. */
  private final double[] peakMw;

  /** The receivers whose worst SINR during a frame allows errors. */
  private final IndexList marginal;

  private final HazardIntegrator integrator;
  private Signal[] signals = new Signal[0];

  ReceiverBank(Environment environment, int capacity) {
    this.environment = environment;
    nodes = new int[capacity];
    xM = new float[capacity];
    yM = new float[capacity];
    linkKeys = new int[capacity];
    buffers = new Propagation.Buffers(capacity);
    heard = new IndexList(capacity);
    decoded = new IndexList(capacity);
    enabled = new boolean[capacity];
    transmitting = new boolean[capacity];
    totalMw = new double[capacity];
    errorEndUs = new long[capacity];
    receiveUs = new long[capacity];
    lockedSignals = new int[capacity];
    lockStartUs = new long[capacity];
    lockPowerMw = new double[capacity];
    peakMw = new double[capacity];
    marginal = new IndexList(capacity);
    integrator = new HazardIntegrator(capacity);
  }

  /** Appends an idle receiver. */
  void addReceiver(int node, double x, double y) {
    int index = size++;
    nodes[index] = node;
    setPosition(index, x, y);
    linkKeys[index] = (int) CounterRandom.Stream.LINK.createKey(environment.config.seed(), node);
    enabled[index] = true;
    errorEndUs[index] = NEVER_US;
    lockedSignals[index] = NONE;
  }

  void removeReceivers() {
    size = 0;
    for (Signal signal : signals) {
      signal.locked.size = 0;
    }
  }

  /** Appends a copy of a receiver of {@code source}, with its view of the logged signals. */
  void copyReceiver(ReceiverBank source, int sourceIndex) {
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
    lockPowerMw[index] = source.lockPowerMw[sourceIndex];
    peakMw[index] = source.peakMw[sourceIndex];
    if (lockedSignals[index] != NONE) {
      getSignal(lockedSignals[index]).locked.add(index);
    }
    EventLog log = environment.eventLog;
    for (int signal = log.findSignalIndex(0); signal >= 0; signal = log.findSignalIndex(signal + 1)) {
      getSignal(signal).powersMw[index] = source.getSignal(signal).powersMw[sourceIndex];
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

  /** Applies the start of a transmission whose sender is {@code senderIndex} or {@link #NONE}. */
  void startSignal(int eventIndex, int senderIndex) {
    Transmission transmission = environment.eventLog.getEvent(eventIndex).transmission();
    Signal signal = getSignal(transmission.signalIndex);
    environment.propagation.computePowers(transmission, this, signal.powersMw);
    if (senderIndex != NONE) {
      signal.powersMw[senderIndex] = 0;
      transmitting[senderIndex] = true;
      releaseLock(senderIndex, transmission.startUs);
    }
    addPowers(signal.powersMw);
    updatePeaks();
    heard.size = transmission.frames.length == 0 ? 0 : selectHeard(signal.powersMw);
    detectPreambles(transmission, signal);
    for (int earlier = eventIndex - 1; earlier >= 0; earlier--) {
      AirEvent event = environment.eventLog.getEvent(earlier);
      if (transmission.startUs - event.timeUs() >= Transmission.HEADER_US) {
        break;
      } else if (event.isStart()) {
        checkHeaders(event.transmission(), transmission);
      }
    }
  }

  /** Decides which of the receivers that are locked to a frame decode it. */
  void finishFrame(int eventIndex) {
    AirEvent event = environment.eventLog.getEvent(eventIndex);
    Transmission transmission = event.transmission();
    Signal signal = getSignal(transmission.signalIndex);
    removeUnlocked(signal.locked, transmission.signalIndex);
    classifyByWorstSinr(signal, ErrorModel.getErrorFreeSinr(transmission.curveOffset));
    boolean isEnd = event.isEnd();
    for (int position = 0; isEnd && position < signal.locked.size; position++) {
      errorEndUs[signal.locked.indexes[position]] = NEVER_US;
      releaseLock(signal.locked.indexes[position], event.timeUs());
    }
    if (marginal.size > 0) {
      integrateHazards(eventIndex, signal.powersMw);
    }
    long randomKey = transmission.getRandomKey(event.frameIndex());
    for (int position = 0; position < marginal.size; position++) {
      int index = marginal.indexes[position];
      double uniform = CounterRandom.drawUniform(randomKey, nodes[index]);
      if (ErrorModel.isDecoded(integrator.getHazard(position), uniform)) {
        decoded.add(index);
      } else if (isEnd) {
        errorEndUs[index] = event.timeUs();
      }
    }
  }

  /** Applies the end of {@code transmission}, after {@link #finishFrame} for its last frame. */
  void endSignal(Transmission transmission, int senderIndex) {
    double[] powersMw = getSignal(transmission.signalIndex).powersMw;
    for (int index = 0; index < size; index++) {
      totalMw[index] -= powersMw[index];
    }
    if (senderIndex != NONE) {
      transmitting[senderIndex] = false;
    }
  }

  private void addPowers(double[] powersMw) {
    for (int index = 0; index < size; index++) {
      totalMw[index] += powersMw[index];
    }
  }

  private void updatePeaks() {
    for (int index = 0; index < size; index++) {
      peakMw[index] = Math.max(peakMw[index], totalMw[index]);
    }
  }

  private int selectHeard(double[] powersMw) {
    double detectionMw = environment.thresholds.detectionMw();
    int count = 0;
    for (int index = 0; index < size; index++) {
      heard.indexes[count] = index;
      count += 1 - getSignBit(powersMw[index] - detectionMw);
    }
    return count;
  }

  private void removeUnlocked(IndexList locked, int signalIndex) {
    int[] indexes = locked.indexes;
    int count = 0;
    for (int position = 0; position < locked.size; position++) {
      int index = indexes[position];
      indexes[count] = index;
      count += lockedSignals[index] == signalIndex ? 1 : 0;
    }
    locked.size = count;
  }

  /** Splits the locked receivers into {@link #decoded} and {@link #marginal}. */
  private void classifyByWorstSinr(Signal signal, double errorFreeSinr) {
    double noiseMw = environment.thresholds.noiseMw();
    double maxTotalRatio = 1 + 1 / errorFreeSinr;
    int[] indexes = signal.locked.indexes;
    int lockedCount = signal.locked.size;
    int decodedCount = 0;
    for (int position = 0; position < lockedCount; position++) {
      int index = indexes[position];
      decoded.indexes[decodedCount] = index;
      marginal.indexes[position - decodedCount] = index;
      decodedCount += getSignBit(peakMw[index] + noiseMw - signal.powersMw[index] * maxTotalRatio);
      peakMw[index] = totalMw[index];
    }
    decoded.size = decodedCount;
    marginal.size = lockedCount - decodedCount;
  }

  /** Replays a frame's intervals of constant SINR backwards, for the marginal receivers. */
  private void integrateHazards(int eventIndex, double[] powersMw) {
    AirEvent frameEnd = environment.eventLog.getEvent(eventIndex);
    Transmission transmission = frameEnd.transmission();
    long endUs = frameEnd.timeUs();
    long startUs = endUs - transmission.getFrameDurationUs(frameEnd.frameIndex());
    integrator.startFrame(marginal, powersMw, totalMw, environment.thresholds.noiseMw());
    for (int earlier = eventIndex - 1; earlier >= 0; earlier--) {
      AirEvent event = environment.eventLog.getEvent(earlier);
      if (event.timeUs() <= startUs) {
        break;
      } else if (event.isStart() || event.isEnd()) {
        integrator.addInterval(transmission, (int) (endUs - event.timeUs()));
        integrator.addPowers(
            marginal, getSignal(event.transmission().signalIndex).powersMw, event.isStart() ? -1 : 1);
        endUs = event.timeUs();
      }
    }
    integrator.addInterval(transmission, (int) (endUs - startUs));
  }

  private void detectPreambles(Transmission transmission, Signal signal) {
    long nowUs = transmission.startUs;
    double captureRatio = environment.thresholds.captureRatio();
    signal.locked.size = 0;
    for (int position = 0; position < heard.size; position++) {
      int index = heard.indexes[position];
      double powerMw = signal.powersMw[index];
      if (!enabled[index] || transmitting[index] || !hasPreambleSinr(index, powerMw)) {
        continue;
      }
      if (lockedSignals[index] == NONE
          || nowUs - lockStartUs[index] < DETECTION_US
          || powerMw >= captureRatio * lockPowerMw[index]) {
        releaseLock(index, nowUs);
        lockedSignals[index] = transmission.signalIndex;
        lockStartUs[index] = nowUs;
        lockPowerMw[index] = powerMw;
        peakMw[index] = totalMw[index];
        signal.locked.add(index);
      }
    }
  }

  /** Aborts the receptions of {@code target} whose preamble or L-SIG {@code interferer} destroys. */
  private void checkHeaders(Transmission target, Transmission interferer) {
    long randomKey = interferer.getRandomKey(AirEvent.START);
    IndexList locked = getSignal(target.signalIndex).locked;
    for (int position = 0; position < locked.size; position++) {
      int index = locked.indexes[position];
      if (lockedSignals[index] != target.signalIndex || hasPreambleSinr(index, lockPowerMw[index])) {
        continue;
      }
      double inverseSinr = (totalMw[index] + environment.thresholds.noiseMw()) / lockPowerMw[index] - 1;
      double hazard = LSIG_US * ErrorModel.getHazardPerUs(LSIG_CURVE_OFFSET, inverseSinr);
      if (interferer.startUs - target.startUs < DETECTION_US
          || !ErrorModel.isDecoded(hazard, CounterRandom.drawUniform(randomKey, nodes[index]))) {
        releaseLock(index, interferer.startUs);
      }
    }
  }

  private static int getSignBit(double value) {
    return (int) (Double.doubleToRawLongBits(value) >>> 63);
  }

  private boolean hasPreambleSinr(int index, double powerMw) {
    double interferenceMw = totalMw[index] - powerMw + environment.thresholds.noiseMw();
    return powerMw >= Thresholds.PREAMBLE_SINR * interferenceMw;
  }

  private void releaseLock(int index, long nowUs) {
    if (lockedSignals[index] != NONE) {
      receiveUs[index] += nowUs - lockStartUs[index];
      lockedSignals[index] = NONE;
    }
  }
}

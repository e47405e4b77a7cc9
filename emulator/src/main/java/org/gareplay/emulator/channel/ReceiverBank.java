package org.gareplay.emulator.channel;

import static org.gareplay.emulator.channel.BitMasks.createMask;
import static org.gareplay.emulator.channel.BitMasks.getBit;
import static org.gareplay.emulator.channel.BitMasks.getLowestIndex;
import static org.gareplay.emulator.channel.BitMasks.getSignBit;
import static org.gareplay.emulator.channel.BitMasks.getWordCount;
import static org.gareplay.emulator.channel.BitMasks.setBit;

import java.util.Arrays;
import org.gareplay.protocol.radio.Rate;

/**
 * The physical layer of a set of receivers, as a struct of arrays: total power, preamble detection,
 * capture, half duplex and error accumulation.
 *
 * <p>A receiver's state depends only on the sequence of {@link AirEvent}s, not on the bank that
 * holds it. The MAC therefore runs ahead on a copy of its contending nodes, and the partitions
 * later reach the same states.
 */
final class ReceiverBank {
  /** The time that preamble detection and carrier sense need to notice a new signal. */
  static final int DETECTION_US = 4;

  static final int NONE = -1;

  private static final float NEAR_DISTANCE_M = 25;
  private static final int LSIG_US = 4;
  private static final int LSIG_CURVE_OFFSET = ErrorModel.getCurveOffset(Rate.MBPS_6);
  private static final long NEVER_US = Long.MIN_VALUE / 2;

  int size;
  final int[] nodes;
  final float[] xM;
  final float[] yM;
  final float[] zM;

  /** The linear gain of each receiver's body loss. */
  final float[] bodyGains;

  final int[] linkKeys;
  final Propagation.Buffers buffers;

  /** After {@link #startSignal}: the receivers at or above the detection threshold. */
  final long[] heard;

  /** After {@link #finishFrame}: the receivers that decoded the transmission. */
  final long[] decoded;

  final Environment environment;
  private final long[] enabled;
  private final long[] transmitting;
  private final double[] totalMw;
  private final long[] errorEndUs;
  private final long[] receiveUs;

  // A receiver is locked while it is synchronised to a transmission.
  private final long[] lockedMask;
  private final int[] lockedSignals;
  private final long[] lockStartUs;
  private final double[] lockPowerMw;

  /** The maximum of {@link #totalMw} during the current reception. */
  private final double[] peakMw;

  private final HazardIntegrator integrator;
  private Signal[] signals = new Signal[0];

  ReceiverBank(Environment environment, int capacity) {
    this.environment = environment;
    nodes = new int[capacity];
    xM = new float[capacity];
    yM = new float[capacity];
    zM = new float[capacity];
    bodyGains = new float[capacity];
    linkKeys = new int[capacity];
    buffers = new Propagation.Buffers(capacity);
    heard = createMask(capacity);
    decoded = createMask(capacity);
    enabled = createMask(capacity);
    transmitting = createMask(capacity);
    totalMw = new double[capacity];
    errorEndUs = new long[capacity];
    receiveUs = new long[capacity];
    lockedMask = createMask(capacity);
    lockedSignals = new int[capacity];
    lockStartUs = new long[capacity];
    lockPowerMw = new double[capacity];
    peakMw = new double[capacity];
    integrator = new HazardIntegrator();
  }

  /** Appends an idle receiver. */
  void addReceiver(int node, double x, double y) {
    int index = size++;
    nodes[index] = node;
    setPosition(index, x, y);
    bodyGains[index] = 1;
    linkKeys[index] = (int) CounterRandom.Stream.LINK.createKey(environment.config.seed(), node);
    setBit(enabled, index, true);
    errorEndUs[index] = NEVER_US;
    lockedSignals[index] = NONE;
  }

  /** Appends a copy of a receiver of {@code source}, with its view of the logged signals. */
  void appendCopy(ReceiverBank source, int sourceIndex) {
    copyReceiver(source, sourceIndex, size++);
  }

  /** Removes a receiver and moves the last one to its index. */
  void removeReceiver(int index) {
    int lastIndex = --size;
    clearLock(index);
    if (index < lastIndex) {
      copyReceiver(this, lastIndex, index);
      clearLock(lastIndex);
    }
    setBit(enabled, lastIndex, false);
    setBit(transmitting, lastIndex, false);
  }

  private void copyReceiver(ReceiverBank source, int sourceIndex, int index) {
    for (Signal signal : signals) {
      signal.powerKey = null;
    }
    nodes[index] = source.nodes[sourceIndex];
    xM[index] = source.xM[sourceIndex];
    yM[index] = source.yM[sourceIndex];
    zM[index] = source.zM[sourceIndex];
    bodyGains[index] = source.bodyGains[sourceIndex];
    linkKeys[index] = source.linkKeys[sourceIndex];
    setBit(enabled, index, source.isEnabled(sourceIndex));
    setBit(transmitting, index, getBit(source.transmitting, sourceIndex));
    totalMw[index] = source.totalMw[sourceIndex];
    errorEndUs[index] = source.errorEndUs[sourceIndex];
    lockedSignals[index] = source.lockedSignals[sourceIndex];
    lockStartUs[index] = source.lockStartUs[sourceIndex];
    lockPowerMw[index] = source.lockPowerMw[sourceIndex];
    peakMw[index] = source.peakMw[sourceIndex];
    if (lockedSignals[index] != NONE) {
      setBit(getSignal(lockedSignals[index]).locked, index, true);
      setBit(lockedMask, index, true);
    }
    EventLog log = environment.eventLog;
    for (int signal = log.findSignalIndex(0);
        signal >= 0;
        signal = log.findSignalIndex(signal + 1)) {
      getSignal(signal).powersMw[index] = source.getSignal(signal).powersMw[sourceIndex];
    }
  }

  void setPosition(int index, double x, double y) {
    xM[index] = (float) x;
    yM[index] = (float) y;
  }

  /** A disabled receiver neither decodes nor senses the carrier. */
  void setEnabled(int index, boolean isEnabled, long nowUs) {
    setBit(enabled, index, isEnabled);
    if (!isEnabled) {
      releaseLock(index, nowUs);
    }
  }

  boolean isEnabled(int index) {
    return getBit(enabled, index);
  }

  boolean isBusy(int index) {
    return (selectBusy(index / Long.SIZE) & (1L << index)) != 0;
  }

  /** Returns one word of the mask of receivers that sense a busy medium. */
  long selectBusy(int word) {
    return transmitting[word]
        | lockedMask[word]
        | (enabled[word] & selectAtLeast(word, totalMw, environment.thresholds.busyMw()));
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
    Signal previous = getSignal(transmission.previousSignalIndex);
    if (!transmission.powerKey.equals(previous.powerKey)) {
      computeLinks(transmission, senderIndex, signal);
    } else if (previous != signal) {
      signal.copyLinks(previous);
    }
    if (senderIndex != NONE) {
      setBit(transmitting, senderIndex, true);
      releaseLock(senderIndex, transmission.startUs);
    }
    addPowers(signal.powersMw, totalMw, peakMw, size);
    for (int word = 0; word < getWordCount(size); word++) {
      heard[word] = signal.audible[word] & enabled[word];
      long detected = selectDetected(word, heard[word] & ~transmitting[word], signal.powersMw);
      for (long bits = detected; bits != 0; bits &= bits - 1) {
        acquireLock(getLowestIndex(word, bits), transmission, signal);
      }
    }
    for (int earlier = eventIndex - 1; earlier >= 0; earlier--) {
      AirEvent event = environment.eventLog.getEvent(earlier);
      if (transmission.startUs - event.timeUs() >= Transmission.HEADER_US) {
        break;
      } else if (event.isStart()) {
        checkHeaders(event.transmission(), transmission);
      }
    }
  }

  private void computeLinks(Transmission transmission, int senderIndex, Signal signal) {
    environment.propagation.computePowers(transmission, this, signal.powersMw);
    if (senderIndex != NONE) {
      signal.powersMw[senderIndex] = 0;
    }
    signal.powerKey = transmission.powerKey;
    for (int word = 0; word < getWordCount(size); word++) {
      long audible =
          transmission.frames.length == 0
              ? 0
              : selectAtLeast(word, signal.powersMw, environment.thresholds.detectionMw());
      long far = 0;
      for (long bits = audible; bits != 0; bits &= bits - 1) {
        int index = getLowestIndex(word, bits);
        far |=
            getSignBit(NEAR_DISTANCE_M * NEAR_DISTANCE_M - buffers.squaredDistances[index])
                << index;
      }
      signal.audible[word] = audible;
      signal.audibleNear[word] = audible & ~far;
    }
  }

  /** Decides which of the receivers that are locked to a transmission decode its payload. */
  void finishFrame(int eventIndex) {
    AirEvent event = environment.eventLog.getEvent(eventIndex);
    Signal signal = getSignal(event.transmission().signalIndex);
    boolean hasIntervals = false;
    for (int word = 0; word < getWordCount(size); word++) {
      long locked = signal.locked[word];
      decoded[word] = locked == 0 ? 0 : selectErrorFree(word, locked, event.transmission());
      long marginal = locked & ~decoded[word];
      if (marginal != 0) {
        if (!hasIntervals) {
          loadIntervals(eventIndex);
          hasIntervals = true;
        }
        decoded[word] |= drawDecoded(word, marginal, event);
      }
      completeReceptions(word, signal, event.transmission());
    }
  }

  /** Applies the end of {@code transmission}, after {@link #finishFrame}. */
  void endSignal(Transmission transmission, int senderIndex) {
    subtractPowers(getSignal(transmission.signalIndex).powersMw, totalMw, size);
    if (senderIndex != NONE) {
      setBit(transmitting, senderIndex, false);
    }
  }

  private static void addPowers(double[] powersMw, double[] totalMw, double[] peakMw, int count) {
    for (int index = 0; index < count; index++) {
      double sumMw = totalMw[index] + powersMw[index];
      totalMw[index] = sumMw;
      peakMw[index] = Math.max(peakMw[index], sumMw);
    }
  }

  private static void subtractPowers(double[] powersMw, double[] totalMw, int count) {
    for (int index = 0; index < count; index++) {
      totalMw[index] -= powersMw[index];
    }
  }

  /** Returns the receivers whose power is at least {@code thresholdMw}. */
  private long selectAtLeast(int word, double[] powersMw, double thresholdMw) {
    int firstIndex = word * Long.SIZE;
    long below = -1;
    for (int index = Math.min(size, firstIndex + Long.SIZE) - 1; index >= firstIndex; index--) {
      below = 2 * below + getSignBit(powersMw[index] - thresholdMw);
    }
    return ~below;
  }

  private long selectDetected(int word, long candidates, double[] powersMw) {
    long masked = 0;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = getLowestIndex(word, bits);
      masked |= getSignBit(getPreambleMarginMw(index, powersMw[index])) << index;
    }
    return candidates & ~masked;
  }

  /** Returns the receivers whose worst SINR was error-free. */
  private long selectErrorFree(int word, long locked, Transmission transmission) {
    double noiseMw = environment.thresholds.noiseMw();
    double maxTotalRatio = 1 + 1 / ErrorModel.getErrorFreeSinr(transmission.curveOffset);
    long errorFree = 0;
    for (long bits = locked; bits != 0; bits &= bits - 1) {
      int index = getLowestIndex(word, bits);
      errorFree |=
          getSignBit(peakMw[index] + noiseMw - lockPowerMw[index] * maxTotalRatio) << index;
    }
    return errorFree;
  }

  /** Replays the log backwards to find a payload's intervals of constant SINR. */
  private void loadIntervals(int eventIndex) {
    AirEvent frameEnd = environment.eventLog.getEvent(eventIndex);
    Transmission transmission = frameEnd.transmission();
    float widthFactor = transmission.widthFactor;
    long endUs = frameEnd.timeUs();
    long startUs = endUs - transmission.getPayloadDurationUs();
    integrator.clearIntervals();
    for (int earlier = eventIndex - 1; earlier >= 0; earlier--) {
      AirEvent event = environment.eventLog.getEvent(earlier);
      if (event.timeUs() <= startUs) {
        break;
      }
      integrator.addInterval(
          widthFactor * (endUs - event.timeUs()),
          getSignal(event.transmission().signalIndex).powersMw,
          event.isStart() ? -1 : 1);
      endUs = event.timeUs();
    }
    integrator.addInterval(
        widthFactor * (endUs - startUs), getSignal(transmission.signalIndex).powersMw, -1);
  }

  private long drawDecoded(int word, long marginal, AirEvent frameEnd) {
    double noiseMw = environment.thresholds.noiseMw();
    int curveOffset = frameEnd.transmission().curveOffset;
    long randomKey = frameEnd.transmission().getPayloadKey();
    long result = 0;
    for (long bits = marginal; bits != 0; bits &= bits - 1) {
      int index = getLowestIndex(word, bits);
      double interferenceMw = totalMw[index] - lockPowerMw[index] + noiseMw;
      float hazard =
          integrator.computeHazard(index, curveOffset, lockPowerMw[index], interferenceMw);
      if (hazard < ErrorModel.MAX_HAZARD
          && ErrorModel.isDecoded(hazard, CounterRandom.drawUniform(randomKey, nodes[index]))) {
        result |= 1L << index;
      }
    }
    return result;
  }

  private void completeReceptions(int word, Signal signal, Transmission transmission) {
    long durationUs = transmission.endUs - transmission.startUs;
    for (long bits = signal.locked[word]; bits != 0; bits &= bits - 1) {
      int index = getLowestIndex(word, bits);
      receiveUs[index] += durationUs;
      lockedSignals[index] = NONE;
      errorEndUs[index] = NEVER_US;
    }
    for (long bits = signal.locked[word] & ~decoded[word]; bits != 0; bits &= bits - 1) {
      errorEndUs[getLowestIndex(word, bits)] = transmission.endUs;
    }
    lockedMask[word] &= ~signal.locked[word];
    signal.locked[word] = 0;
  }

  /** Locks a receiver to a detected preamble if it is free, still detecting, or captured. */
  private void acquireLock(int index, Transmission transmission, Signal signal) {
    double powerMw = signal.powersMw[index];
    if (lockedSignals[index] == NONE
        || transmission.startUs - lockStartUs[index] < DETECTION_US
        || powerMw >= environment.thresholds.captureRatio() * lockPowerMw[index]) {
      releaseLock(index, transmission.startUs);
      lockedSignals[index] = transmission.signalIndex;
      lockStartUs[index] = transmission.startUs;
      lockPowerMw[index] = powerMw;
      peakMw[index] = totalMw[index];
      setBit(signal.locked, index, true);
      setBit(lockedMask, index, true);
    }
  }

  /**
   * Aborts the receptions of {@code target} whose preamble or L-SIG {@code interferer} destroys.
   */
  private void checkHeaders(Transmission target, Transmission interferer) {
    long randomKey = interferer.getHeaderKey();
    Signal signal = getSignal(target.signalIndex);
    for (int word = 0; word < getWordCount(size); word++) {
      long masked =
          signal.locked[word] & ~selectDetected(word, signal.locked[word], signal.powersMw);
      for (long bits = masked; bits != 0; bits &= bits - 1) {
        int index = getLowestIndex(word, bits);
        double inverseSinr =
            (totalMw[index] + environment.thresholds.noiseMw()) / lockPowerMw[index] - 1;
        double hazard = LSIG_US * ErrorModel.getHazardPerUs(LSIG_CURVE_OFFSET, inverseSinr);
        if (interferer.startUs - target.startUs < DETECTION_US
            || !ErrorModel.isDecoded(hazard, CounterRandom.drawUniform(randomKey, nodes[index]))) {
          releaseLock(index, interferer.startUs);
        }
      }
    }
  }

  /** Returns a negative value if the SINR is too low for preamble detection. */
  private double getPreambleMarginMw(int index, double powerMw) {
    double interferenceMw = totalMw[index] - powerMw + environment.thresholds.noiseMw();
    return powerMw - Thresholds.PREAMBLE_SINR * interferenceMw;
  }

  private void releaseLock(int index, long nowUs) {
    if (lockedSignals[index] != NONE) {
      receiveUs[index] += nowUs - lockStartUs[index];
      clearLock(index);
    }
  }

  private void clearLock(int index) {
    if (lockedSignals[index] != NONE) {
      setBit(signals[lockedSignals[index]].locked, index, false);
      setBit(lockedMask, index, false);
      lockedSignals[index] = NONE;
    }
  }
}

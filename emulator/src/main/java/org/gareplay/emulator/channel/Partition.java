package org.gareplay.emulator.channel;

import static org.gareplay.emulator.channel.BitMasks.getLowestIndex;

import org.gareplay.protocol.radio.RadioProfile;

/**
 * The parallel phase of a window for a range of consecutive nodes: resolves their receptions,
 * applies base loss and keeps their counters. Partitions share no mutable state.
 */
final class Partition {
  // Negative, because a frame's key is also hashed with each receiver's node number.
  private static final int BASE_LOSS_COUNTER = -2;
  private static final int FAULT_COUNTER = -3;

  final ReceiverBank receivers;
  final BaseLoss baseLoss;
  final FrameFaults faults = new FrameFaults();
  final IntervalUnion heardTime;
  final IntervalUnion controlTime;
  final float[] rssiBiasesDb;
  long queueDropCount;
  long deliveryCount;
  long nearReceptionCount;
  long collisionCount;

  private final Environment environment;
  private final int firstNode;

  /** The receivers that get the frames of the transmission that just ended. */
  private final long[] delivered;

  Partition(Environment environment, int firstNode, double[] xM, double[] yM) {
    this.environment = environment;
    this.firstNode = firstNode;
    receivers = new ReceiverBank(environment, xM.length);
    for (int index = 0; index < xM.length; index++) {
      receivers.addReceiver(firstNode + index, xM[index], yM[index]);
    }
    baseLoss = new BaseLoss(environment.config.seed(), firstNode, xM.length);
    heardTime = new IntervalUnion(xM.length);
    controlTime = new IntervalUnion(xM.length);
    rssiBiasesDb = new float[xM.length];
    delivered = BitMasks.createMask(xM.length);
  }

  void runWindow(long endUs, FrameSink sink) {
    EventLog log = environment.eventLog;
    for (int eventIndex = log.getWindowStartIndex();
        eventIndex < log.getEventCount();
        eventIndex++) {
      AirEvent event = log.getEvent(eventIndex);
      deliverLateFrames(event.timeUs(), sink);
      Transmission transmission = event.transmission();
      int senderIndex = transmission.sender - firstNode;
      if (senderIndex < 0 || senderIndex >= receivers.size) {
        senderIndex = ReceiverBank.NONE;
      }
      if (event.isStart()) {
        receivers.startSignal(eventIndex, senderIndex);
        recordHeard(transmission);
      } else {
        receivers.finishFrame(eventIndex);
        deliverDecoded(transmission, sink);
        receivers.endSignal(transmission, senderIndex);
      }
    }
    deliverLateFrames(endUs, sink);
  }

  private void recordHeard(Transmission transmission) {
    long startUs = transmission.startUs;
    Signal signal = receivers.getSignal(transmission.signalIndex);
    for (int word = 0; word < signal.near.length; word++) {
      signal.near[word] = receivers.heard[word] & signal.audibleNear[word];
    }
    heardTime.addInterval(receivers.heard, startUs, transmission.endUs);
    controlTime.addInterval(receivers.heard, startUs, startUs + transmission.controlUs);
  }

  private void deliverDecoded(Transmission transmission, FrameSink sink) {
    Signal signal = receivers.getSignal(transmission.signalIndex);
    long lossKey = CounterRandom.hash(transmission.getPayloadKey(), BASE_LOSS_COUNTER);
    for (int word = 0; word < signal.near.length; word++) {
      long kept =
          (receivers.decoded[word] | signal.near[word]) == 0
              ? 0
              : ~baseLoss.getLostMask(word, transmission.endUs, lossKey);
      countCollisions(transmission, word, signal.near[word] & kept, signal.powersMw);
      delivered[word] = receivers.decoded[word] & kept;
    }
    for (int frameIndex = 0; frameIndex < transmission.frames.length; frameIndex++) {
      long faultKey = CounterRandom.hash(transmission.getFrameKey(frameIndex), FAULT_COUNTER);
      deliverFrame(
          transmission.frames[frameIndex],
          transmission.endUs,
          signal.powersMw,
          faults.wrapSink(sink, environment.settings, faultKey));
    }
  }

  private void deliverFrame(Frame frame, long timeUs, double[] powersMw, FrameSink sink) {
    boolean hasRssi = environment.profile.rssi();
    for (int word = 0; word < delivered.length; word++) {
      deliveryCount += Long.bitCount(delivered[word]);
      for (long bits = delivered[word]; bits != 0; bits &= bits - 1) {
        int index = getLowestIndex(word, bits);
        float rssiDbm =
            hasRssi
                ? Decibels.fromLinear(powersMw[index]) + rssiBiasesDb[index]
                : RadioProfile.NO_RSSI;
        sink.onFrame(firstNode + index, timeUs, frame, rssiDbm);
      }
    }
  }

  private void countCollisions(
      Transmission transmission, int word, long candidates, double[] powersMw) {
    long frameCount = transmission.frames.length;
    nearReceptionCount += frameCount * Long.bitCount(candidates & receivers.decoded[word]);
    for (long bits = candidates & ~receivers.decoded[word]; bits != 0; bits &= bits - 1) {
      int index = getLowestIndex(word, bits);
      if (receivers.isEnabled(index) && decodesAlone(transmission, index, powersMw[index])) {
        nearReceptionCount += frameCount;
        collisionCount += frameCount;
      }
    }
  }

  /** Returns whether the payload decodes against noise alone, with the receiver's own draw. */
  private boolean decodesAlone(Transmission transmission, int index, double powerMw) {
    double inverseSnr = environment.thresholds.noiseMw() / powerMw;
    if (inverseSnr * ErrorModel.getErrorFreeSinr(transmission.curveOffset) < 1) {
      return true;
    }
    double hazardPerUs = ErrorModel.getHazardPerUs(transmission.curveOffset, inverseSnr);
    return ErrorModel.isDecoded(
        hazardPerUs * transmission.getPayloadDurationUs() * transmission.widthFactor,
        CounterRandom.drawUniform(transmission.getPayloadKey(), firstNode + index));
  }

  private void deliverLateFrames(long beforeUs, FrameSink sink) {
    while (faults.getNextLateUs() < beforeUs) {
      FrameFaults.Delivery late = faults.takeLateDelivery();
      if (receivers.isEnabled(late.receiver() - firstNode)) {
        sink.onFrame(late.receiver(), late.timeUs(), late.frame(), late.rssiDbm());
      }
    }
  }
}

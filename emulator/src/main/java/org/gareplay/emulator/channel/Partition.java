package org.gareplay.emulator.channel;

import java.util.Arrays;

/**
 * The parallel phase of a window for a range of consecutive nodes: resolves their receptions,
 * applies base loss and keeps their counters. Partitions share no mutable state.
 */
final class Partition {
  private static final float NEAR_DISTANCE_M = 25;

  // Negative, because a frame's key is also hashed with each receiver's node number.
  private static final int BASE_LOSS_COUNTER = -2;
  private static final int FAULT_COUNTER = -3;

  final ReceiverBank receivers;
  final BaseLoss baseLoss;
  final FrameFaults faults = new FrameFaults();
  final IntervalUnion heardTime;
  final IntervalUnion controlTime;
  long queueDropCount;
  long deliveryCount;
  long nearReceptionCount;
  long collisionCount;

  private final Environment environment;
  private final int firstNode;
  private final boolean[] isDecoded;

  Partition(Environment environment, int firstNode, double[] xM, double[] yM) {
    this.environment = environment;
    this.firstNode = firstNode;
    receivers = new ReceiverBank(environment, xM.length);
    for (int index = 0; index < xM.length; index++) {
      receivers.addReceiver(firstNode + index, xM[index], yM[index]);
    }
    baseLoss = new BaseLoss(environment.config.seed(), firstNode, xM.length);
    isDecoded = new boolean[xM.length];
    heardTime = new IntervalUnion(xM.length);
    controlTime = new IntervalUnion(xM.length);
  }

  void runWindow(long endUs, FrameSink sink) {
    EventLog log = environment.eventLog;
    for (int eventIndex = log.getWindowStartIndex(); eventIndex < log.getEventCount(); eventIndex++) {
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
        countCollisions(event);
        deliverDecoded(event, sink);
        if (event.isEnd()) {
          receivers.endSignal(transmission, senderIndex);
        }
      }
    }
    deliverLateFrames(endUs, sink);
  }

  private void recordHeard(Transmission transmission) {
    long startUs = transmission.startUs;
    IndexList near = receivers.getSignal(transmission.signalIndex).near;
    near.size = 0;
    for (int position = 0; position < receivers.heard.size; position++) {
      int index = receivers.heard.indexes[position];
      if (receivers.isEnabled(index)) {
        heardTime.addInterval(index, startUs, transmission.endUs);
        controlTime.addInterval(index, startUs, startUs + transmission.controlUs);
        if (receivers.buffers.squaredDistances[index] <= NEAR_DISTANCE_M * NEAR_DISTANCE_M) {
          near.add(index);
        }
      }
    }
  }

  private void countCollisions(AirEvent event) {
    ReceiverBank.Signal signal = receivers.getSignal(event.transmission().signalIndex);
    if (signal.near.size == 0) {
      return;
    }
    Arrays.fill(isDecoded, false);
    for (int position = 0; position < receivers.decoded.size; position++) {
      isDecoded[receivers.decoded.indexes[position]] = true;
    }
    long lossKey = getFrameKey(event, BASE_LOSS_COUNTER);
    for (int position = 0; position < signal.near.size; position++) {
      int index = signal.near.indexes[position];
      int keptCount = baseLoss.countKept(index, event.timeUs(), lossKey);
      if (isDecoded[index]) {
        nearReceptionCount += keptCount;
      } else if (receivers.isEnabled(index) && decodesAlone(event, index, signal.powersMw[index])) {
        nearReceptionCount += keptCount;
        collisionCount += keptCount;
      }
    }
  }

  /** Returns whether the frame decodes against noise alone, with the receiver's own draw. */
  private boolean decodesAlone(AirEvent event, int index, double powerMw) {
    Transmission transmission = event.transmission();
    double inverseSnr = environment.thresholds.noiseMw() / powerMw;
    double hazardPerUs = ErrorModel.getHazardPerUs(transmission.curveOffset, inverseSnr);
    int durationUs = transmission.getFrameDurationUs(event.frameIndex());
    return ErrorModel.isDecoded(
        hazardPerUs * durationUs * transmission.widthFactor,
        CounterRandom.drawUniform(transmission.getRandomKey(event.frameIndex()), firstNode + index));
  }

  private void deliverDecoded(AirEvent event, FrameSink sink) {
    IndexList decoded = receivers.decoded;
    if (decoded.size == 0) {
      return;
    }
    long timeUs = event.timeUs();
    baseLoss.removeLost(decoded, timeUs, getFrameKey(event, BASE_LOSS_COUNTER));
    deliveryCount += decoded.size;
    Frame frame = event.transmission().frames[event.frameIndex()];
    double[] powersMw = receivers.getSignal(event.transmission().signalIndex).powersMw;
    FrameSink target = faults.wrapSink(sink, environment.settings, getFrameKey(event, FAULT_COUNTER));
    for (int position = 0; position < decoded.size; position++) {
      int index = decoded.indexes[position];
      target.onFrame(firstNode + index, timeUs, frame, Decibels.fromLinear(powersMw[index]));
    }
  }

  private static long getFrameKey(AirEvent event, int counter) {
    return CounterRandom.hash(event.transmission().getRandomKey(event.frameIndex()), counter);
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

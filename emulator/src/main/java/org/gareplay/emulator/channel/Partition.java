package org.gareplay.emulator.channel;

import java.util.List;

/**
 * The parallel phase of a window for a range of consecutive nodes: resolves their receptions,
 * applies base loss and keeps their counters. Partitions share no mutable state.
 */
final class Partition {
  private static final float NEAR_DISTANCE_M = 25;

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
  }

  void runWindow(List<AirEvent> events, long endUs, FrameSink sink) {
    for (AirEvent event : events) {
      deliverLateFrames(event.timeUs(), sink);
      Transmission transmission = event.transmission();
      int senderIndex = transmission.sender - firstNode;
      if (senderIndex < 0 || senderIndex >= receivers.size) {
        senderIndex = ReceiverBank.NONE;
      }
      if (event.isStart()) {
        countHeardTime(transmission, receivers.startSignal(transmission, senderIndex));
      } else {
        finishFrame(event, sink);
        if (event.isEnd()) {
          receivers.endSignal(transmission, senderIndex);
        }
      }
    }
    deliverLateFrames(endUs, sink);
  }

  private void countHeardTime(Transmission transmission, ReceiverBank.Signal signal) {
    long startUs = transmission.startUs;
    for (int heard = 0; heard < signal.heardCount; heard++) {
      int index = signal.heardIndexes[heard];
      if (receivers.isEnabled(index)) {
        heardTime.addInterval(index, startUs, transmission.endUs);
        controlTime.addInterval(index, startUs, startUs + transmission.controlUs);
      }
    }
  }

  private void finishFrame(AirEvent event, FrameSink sink) {
    Transmission transmission = event.transmission();
    ReceiverBank.Signal signal = receivers.getSignal(transmission.signalIndex);
    if (signal.heardCount == 0) {
      return;
    }
    Frame frame = transmission.frames[event.frameIndex()];
    long errorKey = transmission.getRandomKey(event.frameIndex());
    long lossKey = CounterRandom.hash(errorKey, -2);
    long faultKey = CounterRandom.hash(errorKey, -3);
    boolean hasFaults = FrameFaults.isEnabled(environment.settings);
    for (int heard = 0; heard < signal.heardCount; heard++) {
      int index = signal.heardIndexes[heard];
      int node = firstNode + index;
      double uniform = CounterRandom.drawUniform(errorKey, node);
      boolean decoded =
          receivers.isLocked(index, transmission) && receivers.finishFrame(index, event, uniform);
      if (baseLoss.isLost(index, event.timeUs(), lossKey)) {
        continue;
      }
      double powerMw = signal.powersMw[index];
      if (isNear(index, transmission)
          && (decoded || (receivers.isEnabled(index) && decodesAlone(event, powerMw, uniform)))) {
        nearReceptionCount++;
        collisionCount += decoded ? 0 : 1;
      }
      if (decoded) {
        deliveryCount++;
        float rssiDbm = Decibels.fromLinear(powerMw);
        if (hasFaults) {
          FrameFaults.Delivery delivery =
              new FrameFaults.Delivery(node, event.timeUs(), frame, rssiDbm);
          faults.deliverFrame(delivery, environment.settings, faultKey, sink);
        } else {
          sink.onFrame(node, event.timeUs(), frame, rssiDbm);
        }
      }
    }
  }

  private boolean isNear(int index, Transmission transmission) {
    float deltaX = receivers.xM[index] - transmission.xM;
    float deltaY = receivers.yM[index] - transmission.yM;
    return deltaX * deltaX + deltaY * deltaY <= NEAR_DISTANCE_M * NEAR_DISTANCE_M;
  }

  /** Returns whether the frame decodes against noise alone, with the same draw. */
  private boolean decodesAlone(AirEvent event, double powerMw, double uniform) {
    Transmission transmission = event.transmission();
    double inverseSnr = environment.thresholds.noiseMw() / powerMw;
    double hazardPerUs = ErrorModel.getHazardPerUs(transmission.curveOffset, inverseSnr);
    int durationUs = transmission.getFrameDurationUs(event.frameIndex());
    return ErrorModel.isDecoded(hazardPerUs * durationUs * transmission.widthFactor, uniform);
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

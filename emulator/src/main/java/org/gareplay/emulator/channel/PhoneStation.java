package org.gareplay.emulator.channel;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;

/** A phone's transmitter: a bounded FIFO queue, aggregation, and the rate and power limits. */
final class PhoneStation extends Station {
  private record QueuedFrame(Frame frame, long readyUs) {}

  boolean isPowered = true;
  boolean isTransmitCut;
  boolean isReceiveCut;
  long transmitUs;
  RadioImpairments impairments = RadioImpairments.NONE;

  private final Environment environment;
  private final ArrayDeque<QueuedFrame> queue = new ArrayDeque<>(0);

  /** One start time per dequeued frame. The MAC runs up to one window ahead of the phone. */
  private final ArrayDeque<Long> startTimesUs = new ArrayDeque<>(0);

  private long readyUs = NEVER_US;
  private boolean isScanning;

  // The frames that one transmission can aggregate, if queued at one instant, share one delay.
  private long jitterDrawnAtUs;
  private int jitterFrameCount;
  private long jitterDrawCount;
  private long jitterUs;

  PhoneStation(Environment environment, ReceiverBank bank, int bankIndex) {
    super(environment.config.seed(), bank, bankIndex);
    this.environment = environment;
  }

  void enqueueFrame(Frame frame, long frameReadyUs) {
    if (queue.isEmpty()) {
      readyUs = frameReadyUs;
    }
    queue.add(new QueuedFrame(frame, frameReadyUs));
  }

  /** Returns the extra delay to the MAC of a frame that is sent at {@code nowUs}. */
  long drawJitterUs(long nowUs) {
    if (impairments.sendJitterMs() == 0) {
      return 0;
    }
    if (jitterFrameCount == 0 || nowUs != jitterDrawnAtUs) {
      long key = CounterRandom.Stream.SEND_JITTER.createKey(environment.config.seed(), node);
      jitterUs =
          Math.round(
              1000
                  * impairments.sendJitterMs()
                  * CounterRandom.drawUniform(key, jitterDrawCount++));
      jitterDrawnAtUs = nowUs;
      jitterFrameCount = environment.profile.getAggregation();
    }
    jitterFrameCount--;
    return jitterUs;
  }

  boolean isScanning() {
    return isScanning;
  }

  /** Holds the queue during a scan; the frames contend afresh when it ends. */
  void setScanning(boolean scanning, long nowUs) {
    isScanning = scanning;
    readyUs = Math.max(readyUs, nowUs);
    resetAccess(bank.isBusy(bankIndex));
  }

  /** Returns the power that leaves the phone's body for a nominal power. */
  double getRadiatedMw(double powerDbm) {
    return Decibels.toLinear(powerDbm + impairments.txBiasDb() - impairments.bodyLossDb());
  }

  int getQueuedFrameCount(long nowUs) {
    while (!startTimesUs.isEmpty() && startTimesUs.getFirst() <= nowUs) {
      startTimesUs.removeFirst();
    }
    return queue.size() + startTimesUs.size();
  }

  void clearQueue() {
    queue.clear();
    startTimesUs.clear();
    readyUs = NEVER_US;
    resetAccess(bank.isBusy(bankIndex));
  }

  @Override
  long getReadyUs() {
    return isScanning ? NEVER_US : readyUs;
  }

  @Override
  boolean usesCarrierSense() {
    return true;
  }

  @Override
  Transmission.Waveform takeWaveform(long nowUs) {
    RadioProfile profile = environment.profile;
    Frame first = queue.getFirst().frame();
    Rate rate = profile.limitRate(first.rate());
    Frame[] frames = new Frame[profile.getAggregation()];
    int frameCount = 0;
    int psduBytes = 0;
    do {
      Frame frame = queue.removeFirst().frame();
      psduBytes += frame.sizeBytes() + environment.config.headerBytes();
      frames[frameCount++] = frame;
      startTimesUs.add(nowUs);
      readyUs = queue.isEmpty() ? NEVER_US : Math.max(nowUs, queue.getFirst().readyUs());
    } while (frameCount < frames.length
        && readyUs == nowUs
        && profile.limitRate(queue.getFirst().frame().rate()) == rate
        && limitPowerDbm(queue.getFirst().frame()) == limitPowerDbm(first));
    int durationUs = profile.getAirtimeUs(rate, psduBytes);
    transmitUs += durationUs;
    return new Transmission.Waveform(
        Arrays.copyOf(frames, frameCount),
        durationUs,
        isTransmitCut ? 0 : getRadiatedMw(limitPowerDbm(first)),
        ErrorModel.getCurveOffset(rate),
        profile.getWidthFactor());
  }

  private double limitPowerDbm(Frame frame) {
    double maxPowerDbm = environment.settings.maxPowerDbm();
    return environment.settings.powerControl()
        ? Math.min(frame.powerDbm(), maxPowerDbm)
        : maxPowerDbm;
  }
}

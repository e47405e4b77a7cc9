package org.gareplay.emulator.channel;

/** The transmitter of an {@link Interferer}. */
final class InterfererStation extends Station {
  /** Bursts are radiated in contiguous pieces, so that fading and removal apply during a burst. */
  private static final int MAX_PIECE_US = 2000;

  private final Interferer interferer;
  private final long firstBurstUs;
  private long readyUs;
  private long nextBurstUs;
  private long remainingUs;

  InterfererStation(long seed, ReceiverBank bank, Interferer interferer, long firstBurstUs) {
    super(seed, bank, 0);
    this.interferer = interferer;
    this.firstBurstUs = firstBurstUs;
    this.readyUs = interferer.onUs() == 0 ? NEVER_US : firstBurstUs;
  }

  void stopBursts() {
    readyUs = NEVER_US;
    resetAccess(false);
  }

  @Override
  long getReadyUs() {
    return readyUs;
  }

  @Override
  boolean usesCarrierSense() {
    return interferer.carrierSense() && remainingUs == 0;
  }

  @Override
  Transmission.Waveform takeWaveform(long nowUs) {
    if (remainingUs == 0) {
      remainingUs = interferer.onUs();
      nextBurstUs = nowUs + interferer.periodUs() - (nowUs - firstBurstUs) % interferer.periodUs();
    }
    int durationUs = (int) Math.min(remainingUs, MAX_PIECE_US);
    remainingUs -= durationUs;
    readyUs = remainingUs > 0 ? nowUs + durationUs : Math.max(nowUs + durationUs, nextBurstUs);
    return new Transmission.Waveform(
        new Frame[0], durationUs, Decibels.toLinear(interferer.powerDbm()), 0, 1);
  }
}

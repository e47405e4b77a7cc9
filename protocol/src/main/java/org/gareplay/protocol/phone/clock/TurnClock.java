package org.gareplay.protocol.phone.clock;

/**
 * Aligns the turns of neighbours on the latest clock that two senders show, as offsets from the
 * local clock. Queueing and send jitter only ever make a clock look early, so a maximum filters
 * them out. See journal/turn-clock.md.
 */
final class TurnClock {
  /** Exceeds the 200 ppm between two oscillators, yet loses under 1 ms between good samples. */
  private static final double DECAY = 500e-6;

  private int firstSenderId;
  private double firstUs = Double.NEGATIVE_INFINITY;
  private double secondUs = Double.NEGATIVE_INFINITY;
  private long updatedAtUs;

  void addOffset(long nowUs, int senderId, double offsetUs) {
    firstUs = decay(nowUs, firstUs);
    secondUs = decay(nowUs, secondUs);
    updatedAtUs = nowUs;
    if (senderId != firstSenderId) {
      secondUs = Math.max(secondUs, Math.min(firstUs, offsetUs));
    }
    firstSenderId = offsetUs > firstUs ? senderId : firstSenderId;
    firstUs = Math.max(firstUs, offsetUs);
  }

  private double decay(long nowUs, double offsetUs) {
    return offsetUs - DECAY * (nowUs - updatedAtUs);
  }

  /** Returns the offset to show in frames. One sender alone cannot raise it. */
  double getShownOffsetUs(long nowUs, double provenUs) {
    return Math.max(provenUs, decay(nowUs, secondUs));
  }

  /** Returns the offset that all listeners find: the second highest, or else the only sender's. */
  double getAgreedOffsetUs(long nowUs, double provenUs) {
    double agreedUs = Double.isInfinite(secondUs) ? firstUs : secondUs;
    return Double.isInfinite(agreedUs) ? provenUs : decay(nowUs, agreedUs);
  }
}

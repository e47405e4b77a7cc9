package org.gareplay.emulator.channel;

/**
 * The DCF state machine of one transmitter. Broadcast frames are never acknowledged, so the
 * contention window stays at its minimum.
 */
abstract class Station {
  static final long NEVER_US = Long.MAX_VALUE;
  static final int SLOT_US = 9;
  static final int DIFS_US = 34;
  static final int EIFS_US = 94;

  private static final int CONTENTION_WINDOW = 15;
  private static final int NO_BACKOFF = -1;

  final int node;

  /** The bank that holds this node's receiver, at {@link #bankIndex}. */
  final ReceiverBank bank;

  final int bankIndex;

  /** This station's index in {@link MediumAccess}, if it takes part. */
  int accessIndex = ReceiverBank.NONE;

  /** Whether {@link MediumAccess} reloads this station in the next window. */
  boolean isChanged;

  /** The signal index of this station's latest transmission, or 0. */
  int latestSignalIndex;

  private final long backoffKey;
  private long backoffCount;
  private int backoffSlots = NO_BACKOFF;
  private long countdownStartUs;
  private boolean isMediumBusy;
  private boolean isContending;

  Station(long seed, ReceiverBank bank, int bankIndex) {
    this.node = bank.nodes[bankIndex];
    this.bank = bank;
    this.bankIndex = bankIndex;
    this.backoffKey = CounterRandom.Stream.BACKOFF.createKey(seed, node);
  }

  /** Returns when the next waveform is available to the MAC, or {@link #NEVER_US}. */
  abstract long getReadyUs();

  /** Returns whether the next waveform must contend for the medium. */
  abstract boolean usesCarrierSense();

  /** Removes the next waveform from the queue. */
  abstract Transmission.Waveform takeWaveform(long nowUs);

  /** Returns when {@link #tryAccess} is due, unless the carrier state changes first. */
  final long getNextActionUs() {
    if (!isContending) {
      return getReadyUs();
    }
    return isMediumBusy ? NEVER_US : getBackoffEndUs();
  }

  /**
   * Handles the arrival of a waveform or the expiry of the backoff.
   *
   * @return whether the transmission starts at {@code nowUs}
   */
  final boolean tryAccess(long nowUs, long errorEndUs) {
    if (isContending || !usesCarrierSense()) {
      isContending = false;
      isMediumBusy = true;
      drawBackoff();
      return true;
    }
    isContending = true;
    if (!hasBackoff(nowUs)) {
      if (isMediumBusy) {
        drawBackoff();
      } else {
        backoffSlots = 0;
        startCountdown(nowUs, errorEndUs);
      }
    }
    return false;
  }

  /** Freezes or resumes the backoff if the carrier state has changed. */
  final void updateCarrier(long nowUs, boolean isBusy, long errorEndUs) {
    if (isBusy == isMediumBusy) {
      return;
    }
    long lastIdleUs = nowUs + ReceiverBank.DETECTION_US - 1;
    if (!isBusy) {
      startCountdown(nowUs, errorEndUs);
    } else if (hasBackoff(lastIdleUs)) {
      backoffSlots -= (int) (Math.max(0, lastIdleUs - countdownStartUs) / SLOT_US);
    } else if (isContending) {
      return; // The backoff expires before the signal is detected: a collision.
    } else {
      backoffSlots = NO_BACKOFF;
    }
    isMediumBusy = isBusy;
  }

  final boolean isMediumBusy() {
    return isMediumBusy;
  }

  /** Discards the DCF state; for a station that becomes active or loses its queue. */
  final void resetAccess(boolean isBusy) {
    isContending = false;
    isMediumBusy = isBusy;
    backoffSlots = NO_BACKOFF;
  }

  /** Returns whether the queue is empty and the post-transmission backoff has expired. */
  final boolean isIdle(long nowUs) {
    return getReadyUs() == NEVER_US && !hasBackoff(nowUs);
  }

  private boolean hasBackoff(long nowUs) {
    return backoffSlots != NO_BACKOFF && (isMediumBusy || getBackoffEndUs() > nowUs);
  }

  private long getBackoffEndUs() {
    return countdownStartUs + (long) backoffSlots * SLOT_US;
  }

  private void startCountdown(long nowUs, long errorEndUs) {
    countdownStartUs = Math.max(nowUs + DIFS_US, errorEndUs + EIFS_US);
  }

  private void drawBackoff() {
    backoffSlots = (int) (CounterRandom.hash(backoffKey, backoffCount++) & CONTENTION_WINDOW);
  }
}

package org.gareplay.protocol.radio;

import java.util.List;

/** A head's periodic transmit window on the protocol clock. */
public record Turn(int cycleUs, int offsetUs, int lengthUs) {

  /** Returns the start of the window that contains {@code timeUs}, or else of the next window. */
  public long getStartUs(long timeUs) {
    long phaseUs = Math.floorMod(timeUs - offsetUs, (long) cycleUs);
    return timeUs - phaseUs + (phaseUs < lengthUs ? 0 : cycleUs);
  }

  /**
   * Returns the start of the one of {@code turns} that contains {@code timeUs}, or of the next one.
   */
  public static long findStartUs(List<Turn> turns, long timeUs) {
    long startUs = Long.MAX_VALUE;
    for (Turn turn : turns) {
      startUs = Math.min(startUs, turn.getStartUs(timeUs));
    }
    return startUs;
  }
}

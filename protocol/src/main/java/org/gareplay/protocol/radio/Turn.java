package org.gareplay.protocol.radio;

/** A head's periodic transmit window on the protocol clock. */
public record Turn(int cycleUs, int offsetUs, int lengthUs) {

  /** Returns the start of the window that contains {@code timeUs}, or else of the next window. */
  public long getStartUs(long timeUs) {
    long phaseUs = Math.floorMod(timeUs - offsetUs, (long) cycleUs);
    return timeUs - phaseUs + (phaseUs < lengthUs ? 0 : cycleUs);
  }
}

package org.gareplay.protocol.tower;

/** A phone's role in its cluster, as the phone and its edge each track it. */
public enum Duty {
  MEMBER,
  /** Reports the senders that it hears, and starts when one of them is lost. */
  STANDBY,
  /** Transmits at the position of a head, until that head serves again or is replaced by it. */
  STAND_IN,
  /** Holds a position in the turns. */
  HEAD;

  /** Returns whether a phone in this role transmits in its cluster's turns. */
  public boolean isTransmitting() {
    return this == STAND_IN || this == HEAD;
  }
}

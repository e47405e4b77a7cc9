package org.gareplay.protocol.tower;

/** A phone's role in its cluster, as the phone and its edge each track it. */
public enum Duty {
  MEMBER,
  /** Watches the leases, and takes over one that expires. */
  STANDBY,
  /** A standby that has taken over. It transmits beside the holder until the edge decides. */
  DEPUTY,
  /** Holds a lease. */
  HEAD,
  /** Has handed its lease over, and transmits until its successor does. */
  RETIRING;

  /** Returns whether a phone in this role transmits in its cluster's turns. */
  public boolean isTransmitting() {
    return this != MEMBER && this != STANDBY;
  }

  /** Returns whether this role may be followed by {@code next}. */
  public boolean canBecome(Duty next) {
    return switch (next) {
      case MEMBER, HEAD -> true;
      case STANDBY -> this != STANDBY;
      case DEPUTY -> this == STANDBY;
      case RETIRING -> this == HEAD;
    };
  }
}

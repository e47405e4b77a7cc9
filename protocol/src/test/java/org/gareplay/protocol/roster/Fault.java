package org.gareplay.protocol.roster;

/** The faults of a modelled phone. A pause is a crash that ends. */
enum Fault {
  CRASH,
  TRANSMITTER,
  RECEIVER,
  TOWER;

  /** Returns whether the phone still transmits, and must detect the fault by a timeout. */
  boolean isLinkFault() {
    return this == RECEIVER || this == TOWER;
  }
}

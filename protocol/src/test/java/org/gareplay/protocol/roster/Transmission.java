package org.gareplay.protocol.roster;

/** What a modelled sender puts on the air. A receiver gets all of it or nothing. */
enum Transmission {
  TURN(1),
  /** The video that a new sender transmits at once, out of turn. */
  START(0.5),
  /** A short frame without video; its airtime is an estimate. */
  BEACON(0.04);

  final double airtimeInTurns;

  Transmission(double airtimeInTurns) {
    this.airtimeInTurns = airtimeInTurns;
  }
}

package org.gareplay.protocol.tower;

/** Where a phone is relative to heads, judged by the frames that it receives. */
public enum Placement {
  /** Nothing contradicts the venue map. */
  EXPECTED(0),
  /** Close to the heads of a block that is distant on the map: this phone or they have walked. */
  DISPLACED(1),
  /** The radio receives frames, but heads deliver too little of the video. */
  REMOTE(2);

  final int code;

  Placement(int code) {
    this.code = code;
  }

  /** Returns the placement with the wire {@code code}; an unknown one counts as expected. */
  static Placement fromCode(int code) {
    return code == DISPLACED.code ? DISPLACED : code == REMOTE.code ? REMOTE : EXPECTED;
  }
}

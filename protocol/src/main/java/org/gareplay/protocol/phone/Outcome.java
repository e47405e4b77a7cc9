package org.gareplay.protocol.phone;

/** How a live segment was played, best first. */
public enum Outcome {
  /** The whole segment in the top rendition. */
  FULL,
  /** The whole segment in a lower rendition. */
  REDUCED,
  KEY_ONLY,
  SKIPPED;

  /** Returns whether all frames of the segment were played. */
  public boolean isWhole() {
    return this == FULL || this == REDUCED;
  }
}

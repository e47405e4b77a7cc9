package org.gareplay.protocol.phone;

/** How a live segment was played. */
public enum Outcome {
  FULL,
  KEY_ONLY,
  SKIPPED
}

package org.gareplay.protocol.access;

/**
 * When content keys change. The origin releases a key to the edges, and encrypts with it one
 * activation delay later. Releases are at least that delay apart, so video that is captured two
 * delays after a revocation is under a key that the revoked ticket never got.
 */
public final class KeySchedule {
  /** Covers two status intervals of a phone, and leaves 10 s of a revocation's 60 s for playout. */
  public static final long ACTIVATION_DELAY_MS = 25_000;

  /**
   * Bounds the use of a content key that somebody publishes. Each change costs a phone without a
   * tower link two radio frames; see journal/content-keys.md.
   */
  public static final long MAX_KEY_AGE_MS = 300_000;

  private KeySchedule() {}
}

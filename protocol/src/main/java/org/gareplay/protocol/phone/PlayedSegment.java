package org.gareplay.protocol.phone;

/**
 * The one outcome of a live segment.
 *
 * @param rendition the rendition of {@code bytes}; 0 if the outcome is FULL or SKIPPED
 * @param keyFrame whether {@code bytes} start with a key frame, and so need no earlier segment
 * @param bytes the source's segment if FULL or REDUCED, its key layer if KEY_ONLY, otherwise empty
 * @param verifiedAtUs when the outcome was decided, on the phone's monotonic clock
 */
@SuppressWarnings("ArrayRecordComponent") // The bytes are immutable and never compared.
public record PlayedSegment(
    String stream,
    int number,
    Outcome outcome,
    int rendition,
    boolean keyFrame,
    byte[] bytes,
    long verifiedAtUs) {
  private static final byte[] NO_BYTES = {};

  public static PlayedSegment createSkipped(String stream, int number, long nowUs) {
    return new PlayedSegment(stream, number, Outcome.SKIPPED, 0, false, NO_BYTES, nowUs);
  }
}

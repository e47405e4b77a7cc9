package org.gareplay.server.message;

/**
 * The lower half of a publisher's id is random for each run. Its upper half repeats the lower half
 * of the last run that had a segment of the same spool acknowledged, if there was one.
 */
public final class PublisherIds {
  private PublisherIds() {}

  public static long createSuccessorId(long previousId, long randomBits) {
    return previousId << Integer.SIZE | Integer.toUnsignedLong((int) randomBits);
  }

  /** Returns whether both ids name one run, or consecutive runs on one spool. */
  public static boolean continuesRun(long id, long previousId) {
    return id == previousId || id == createSuccessorId(previousId, id);
  }
}

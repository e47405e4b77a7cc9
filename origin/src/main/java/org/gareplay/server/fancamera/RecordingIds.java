package org.gareplay.server.fancamera;

/** The id of a feed's recording is the match time of its start, followed by its replica's id. */
public final class RecordingIds {
  private static final int REPLICA_BITS = 2;

  /** Holds 34 minutes in milliseconds, which is twice a feed's limit. */
  private static final int POSITION_BITS = 21;

  private RecordingIds() {}

  public static long createId(long startedAtMs, int replicaId) {
    return startedAtMs << REPLICA_BITS | replicaId;
  }

  static long getStartedAtMs(long recordingId) {
    return recordingId >> REPLICA_BITS;
  }

  static long getRecordingId(long segmentToken) {
    return segmentToken >>> POSITION_BITS;
  }

  /** Is equal on all replicas, so the origin saves a segment once, whoever transcodes it. */
  public static long getSegmentToken(long recordingId, long positionMs) {
    return recordingId << POSITION_BITS | positionMs;
  }
}

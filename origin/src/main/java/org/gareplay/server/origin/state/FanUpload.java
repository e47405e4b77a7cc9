package org.gareplay.server.origin.state;

import org.gareplay.server.origin.entry.UploadChange;

/**
 * A fan's upload before its publication.
 *
 * @param changedAtMs the match time of its latest piece, claim or stage
 * @param claim the latest claim of this stage; its stream id is 0 if there is none
 * @param attemptCount how often replicas have claimed this stage
 * @param abandonedCount how many of those were lost or restarted during their claim
 * @param error why it is {@link Stage#REFUSED} or why its latest attempt failed, otherwise empty
 */
public record FanUpload(
    UploadChange.Start start,
    Stage stage,
    int storedBytes,
    long changedAtMs,
    UploadChange.Claim claim,
    int attemptCount,
    int abandonedCount,
    String error) {
  /** Uploads share the disk with the match, and must leave it several minutes of live video. */
  public static final long MIN_FREE_BYTES = 256 << 20;

  /** The segments of 64 s, which stay in the log after the check. */
  static final long STORED_PREVIEW_BYTES = 8 << 20;

  /** In the job's directory and in the log. */
  private static final long PREVIEW_BYTES = 2 * STORED_PREVIEW_BYTES;

  private static final long RENDITIONS_BYTES = 256 << 20;

  private static final long MIN_RETRY_DELAY_MS = 1000;
  private static final long MAX_RETRY_DELAY_MS = 300_000;
  private static final long MIN_ABANDONED_DELAY_MS = 30_000;

  /** From {@link #PENDING} on, the upload has a pending clip whose segments are its preview. */
  public enum Stage {
    RECEIVING,
    /** Stored whole. A replica decodes all of it, and thereby makes the preview. */
    CHECKING,
    REFUSED,
    PENDING,
    /** Approved. A replica encodes all renditions. If that keeps failing, it is pending again. */
    TRANSCODING
  }

  static FanUpload createUnclaimed(
      UploadChange.Start start, Stage stage, int storedBytes, long timeMs, String error) {
    return new FanUpload(start, stage, storedBytes, timeMs, createEmptyClaim(start), 0, 0, error);
  }

  private static UploadChange.Claim createEmptyClaim(UploadChange.Start start) {
    return new UploadChange.Claim(start.clipName(), 0, UploadChange.Claim.NO_REPLICA, 0);
  }

  public String getName() {
    return start.clipName();
  }

  public boolean needsTranscoder() {
    return stage == Stage.CHECKING || stage == Stage.TRANSCODING;
  }

  public boolean isClaimed() {
    return claim.replicaId() != UploadChange.Claim.NO_REPLICA;
  }

  /** Returns the disk space that the job of this stage takes. */
  public long getJobBytes() {
    return start.sizeBytes() + (stage == Stage.TRANSCODING ? RENDITIONS_BYTES : PREVIEW_BYTES);
  }

  /**
   * Returns the time from a release to the next claim. A second abandoned claim suggests that the
   * job ends its replica's process, so from then on the delay grows faster and has no practical
   * limit.
   */
  public long getRetryDelayMs() {
    if (attemptCount == 0) {
      return 0;
    }
    long delayMs =
        Math.min(MIN_RETRY_DELAY_MS << Math.min(attemptCount - 1, 20), MAX_RETRY_DELAY_MS);
    return abandonedCount < 2
        ? delayMs
        : Math.max(delayMs, MIN_ABANDONED_DELAY_MS << (2 * Math.min(abandonedCount - 2, 10)));
  }

  FanUpload withRelease(UploadChange.Release release, long timeMs) {
    if (release.unapproved()) {
      return createUnclaimed(start, Stage.PENDING, storedBytes, timeMs, release.reason());
    }
    return new FanUpload(
        start,
        stage,
        storedBytes,
        timeMs,
        createEmptyClaim(start),
        attemptCount,
        abandonedCount + (release.abandoned() ? 1 : 0),
        release.reason());
  }

  FanUpload withStage(Stage newStage, long timeMs) {
    return createUnclaimed(start, newStage, storedBytes, timeMs, "");
  }

  FanUpload withClaim(UploadChange.Claim newClaim, long timeMs) {
    int count = attemptCount + (newClaim.replicaId() == UploadChange.Claim.NO_REPLICA ? 0 : 1);
    return new FanUpload(start, stage, storedBytes, timeMs, newClaim, count, abandonedCount, error);
  }
}

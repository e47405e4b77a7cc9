package org.gareplay.server.origin.state;

import org.gareplay.server.origin.entry.UploadChange;

/**
 * A fan's upload before its publication.
 *
 * @param changedAtMs the match time of its latest piece, claim or stage
 * @param claim the latest claim of this stage; its stream id is 0 if there is none
 * @param attemptCount how often replicas have claimed this stage
 * @param refusal why it is {@link Stage#REFUSED}, otherwise empty
 */
public record FanUpload(
    UploadChange.Start start,
    Stage stage,
    int storedBytes,
    long changedAtMs,
    UploadChange.Claim claim,
    int attemptCount,
    String refusal) {

  /** From {@link #PENDING} on, the upload has a pending clip whose segments are its preview. */
  public enum Stage {
    RECEIVING,
    /** Stored whole. A replica decodes all of it, and thereby makes the preview. */
    CHECKING,
    REFUSED,
    PENDING,
    /** Approved. A replica encodes all renditions. */
    TRANSCODING
  }

  static FanUpload createUnclaimed(
      UploadChange.Start start, Stage stage, int storedBytes, long timeMs, String refusal) {
    UploadChange.Claim none =
        new UploadChange.Claim(start.clipName(), 0, UploadChange.Claim.NO_REPLICA, 0);
    return new FanUpload(start, stage, storedBytes, timeMs, none, 0, refusal);
  }

  public String getName() {
    return start.clipName();
  }

  public boolean needsTranscoder() {
    return stage == Stage.CHECKING || stage == Stage.TRANSCODING;
  }

  FanUpload withStage(Stage newStage, long timeMs) {
    return createUnclaimed(start, newStage, storedBytes, timeMs, "");
  }

  FanUpload withClaim(UploadChange.Claim newClaim, long timeMs) {
    int count = attemptCount + (newClaim.replicaId() == UploadChange.Claim.NO_REPLICA ? 0 : 1);
    return new FanUpload(start, stage, storedBytes, timeMs, newClaim, count, refusal);
  }
}

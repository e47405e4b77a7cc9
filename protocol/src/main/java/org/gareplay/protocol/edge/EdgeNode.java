package org.gareplay.protocol.edge;

import java.util.List;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;

/**
 * An edge as a state machine without I/O. The driver serialises all calls, passes match time in
 * microseconds, which never decreases, as {@code nowUs}, and reads {@link #getNextTimerUs} after
 * each call. Byte arrays are immutable and may be retained.
 */
public interface EdgeNode {
  /** Handles a message from a phone. {@code connectionId} is any value unique to the connection. */
  void onPhoneMessage(long nowUs, int connectionId, byte[] message);

  /** Reports a closed connection. Silent failures are detected without this call. */
  void onPhoneDisconnected(long nowUs, int connectionId);

  /** Handles a live generation whose segment may not be published yet. Duplicates are harmless. */
  void onGeneration(long nowUs, SignedRecord announcement, byte[] content);

  /**
   * Handles a manifest, directory, clip entry or key rotation. After each (re)connection the origin
   * feed repeats all rotations, the directory, the clip entries and the live manifests of the last
   * 10 s (at least the latest of each stream). The edge fetches selected generations that it
   * missed.
   */
  void onRecord(long nowUs, SignedRecord record);

  /** Handles the newest content key and new revocations. It precedes the records that use it. */
  void onAccessUpdate(long nowUs, AccessUpdate update);

  /** Answers {@link EdgeHost#fetchSegment}; {@code contents} follows the manifest's order. */
  void onStoredSegment(long nowUs, SignedRecord manifest, List<byte[]> contents);

  /** Handles a message of {@link EdgeHost#sendToEdges}. */
  default void onEdgeMessage(long nowUs, byte[] message) {}

  /** Answers one cut of {@link EdgeHost#requestCuts}. */
  default void onCutResult(long batchId, FanCut cut, CutResult result) {}

  /** Returns the live video that the origin is to push. The driver reads it after each call. */
  default FeedSelection getFeedSelection() {
    return FeedSelection.ALL;
  }

  void onTimer(long nowUs);

  long getNextTimerUs();

  /** Applies the operator's new radio or tower settings. */
  void setCapacity(long nowUs, EdgeConfig.Capacity capacity);

  EdgeStatus getStatus(long nowUs);

  /** Returns what was counted for the match report since the previous call. */
  default AudienceSample takeAudience(long nowUs) {
    return AudienceSample.NONE;
  }

  /** Reports that the samples up to the one of {@code sampledAtUs} are durable. */
  default void onAudienceStored(long sampledAtUs) {}
}

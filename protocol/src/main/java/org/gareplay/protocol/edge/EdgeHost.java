package org.gareplay.protocol.edge;

import java.util.List;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FanCut;

/** The facilities that an {@link EdgeNode} uses. No method blocks or calls back. */
public interface EdgeHost {
  /** Addresses every edge, the sender included. */
  int ALL_EDGES = -1;

  /** Sends a message in order; it is lost silently if the connection is down. */
  void sendToPhone(int connectionId, byte[] message);

  /** Sends a stripe like {@link #sendToPhone}. A host may serialise it later, on any thread. */
  default void sendStripe(int connectionId, DownlinkMessage.Stripe stripe) {
    sendToPhone(connectionId, stripe.toBytes());
  }

  /** Asks the origin for a saved segment. The answer may never come; the edge retries. */
  void fetchSegment(SegmentId segment);

  /**
   * Sends up to 64 kB through the origin to {@code edgeId} or {@link #ALL_EDGES}. The message may
   * be lost silently.
   */
  default void sendToEdges(int edgeId, byte[] message) {}

  /** Asks the origin for fans' cuts. Each answer, if it comes, repeats {@code batchId}. */
  default void requestCuts(long batchId, List<FanCut> cuts) {}

  /** Returns how long a phone's message may have waited on this machine without being handled. */
  default long getInputLagUs() {
    return 0;
  }

  /** Returns whether new connections wait so long for their handshakes that none should follow. */
  default boolean hasHandshakeBacklog() {
    return false;
  }

  /**
   * Runs a long computation. It is the one call that may leave the edge's thread, or run at once.
   */
  default void runInBackground(Runnable task) {
    task.run();
  }

  /** Returns whether the driver stores samples, and calls {@link EdgeNode#onAudienceStored}. */
  default boolean storesAudience() {
    return false;
  }

  /** Reports that a phone became a head at this edge. */
  default void onHeadAppointed(int phoneId) {}

  /** Reports whose share the head {@code phoneId} takes over, when it is appointed or later. */
  default void onHeadReplaced(int phoneId, int replacedPhoneId) {}

  /** Reports that a head lost its role, in a planned handover or because it appeared to fail. */
  default void onHeadRemoved(int phoneId, boolean planned) {}
}

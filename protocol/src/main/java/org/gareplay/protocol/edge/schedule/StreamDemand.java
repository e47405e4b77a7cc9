package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.edge.lease.Head;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.time.Times;

/**
 * The live streams that a cluster relays: those that its phones watch, and those that clusters in
 * range watch, because their phones depend on this cluster's turns too.
 */
final class StreamDemand {
  /** The streams named by an adopted head count as watched until the members have enrolled. */
  private static final long CLAIM_LIFETIME_US = 15_000_000;

  private int claimedMask;
  private long claimExpiresAtUs = Times.NEVER_US;
  private int watchedMask;
  private List<Integer> streamIds = Collections.emptyList();

  /** Returns the streams that the cluster's own phones watch; bit {@code i} is rank {@code i}. */
  int getWatchedMask() {
    return watchedMask;
  }

  /** Returns the streams to relay, in rank order. */
  List<Integer> getStreamIds() {
    return streamIds;
  }

  void addClaim(long nowUs, int mask) {
    claimedMask |= mask;
    claimExpiresAtUs = nowUs + CLAIM_LIFETIME_US;
  }

  void updateDemand(long nowUs, Directory directory, List<Session> sessions, List<Head> heads) {
    watchedMask = nowUs < claimExpiresAtUs ? claimedMask : 0;
    for (Session session : sessions) {
      int rank = directory.getRank(session.status.streamId());
      watchedMask |= rank < 0 ? 0 : 1 << rank;
    }
    int relayedMask = watchedMask;
    for (Head head : heads) {
      relayedMask |= head.neighbourhood.watchedMask();
    }
    streamIds = new ArrayList<>();
    for (int rank = 0; rank < directory.streams().size(); rank++) {
      Directory.Entry stream = directory.streams().get(rank);
      if (!stream.stopped() && (relayedMask >> rank & 1) != 0) {
        streamIds.add(stream.streamId());
      }
    }
  }
}

package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.time.Times;

/** The live streams that the phones of one cluster watch. */
final class StreamDemand {
  /** The streams named by an adopted head count as watched until the members have enrolled. */
  private static final long CLAIM_LIFETIME_US = 15_000_000;

  private int claimedMask;
  private long claimExpiresAtUs = Times.NEVER_US;
  private int watchedMask;
  private List<Integer> viewerCounts = Collections.emptyList();

  /** Returns the streams that the cluster's own phones watch; bit {@code i} is rank {@code i}. */
  int getWatchedMask() {
    return watchedMask;
  }

  /** Returns the phones that watch each stream, by rank. */
  List<Integer> getViewerCounts() {
    return viewerCounts;
  }

  void addClaim(long nowUs, int mask) {
    claimedMask |= mask;
    claimExpiresAtUs = nowUs + CLAIM_LIFETIME_US;
  }

  void updateDemand(long nowUs, Directory directory, List<Session> sessions) {
    watchedMask = nowUs < claimExpiresAtUs ? claimedMask : 0;
    viewerCounts = new ArrayList<>(Collections.nCopies(directory.streams().size(), 0));
    for (Session session : sessions) {
      int rank = directory.getRank(session.getStatus().streamId());
      if (rank >= 0) {
        watchedMask |= 1 << rank;
        viewerCounts.set(rank, viewerCounts.get(rank) + 1);
      }
    }
  }
}

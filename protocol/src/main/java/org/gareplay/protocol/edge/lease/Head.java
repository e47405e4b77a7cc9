package org.gareplay.protocol.edge.lease;

import java.util.List;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.Times;

/** The holder of a lease, and what it and its peers have reported about it. */
public final class Head {
  public final Session session;
  final long appointedAtUs;

  /** Whether it holds a downloader slot. Until then it relays only what it has overheard. */
  public boolean supplied;

  /** Stripes sent before this time have been transmitted and heard. */
  public long transmittedUpToUs;

  /** The progress that it claimed at {@code claimedAtUs}; it counts once a peer hears it again. */
  long claimedUpToUs;

  long claimedAtUs = Times.NEVER_US;

  /** For how many of its heartbeats peers had heard it within a lease. */
  int heardHeartbeatCount;

  /** Whether it has reported that it acts as a head. */
  boolean confirmed;

  /** Whether it was a downloader at the cluster's previous edge. */
  boolean adopted;

  /** For how long its radio had received nothing at its newest heartbeat. */
  long silenceUs;

  int accusedPhoneId = -1;

  /** Frames that peers must still hear for the symbols that it was sent, and since when. */
  double owedFrameCount;

  long owedSinceUs = Times.FOREVER_US;

  /** When peers last heard all the frames that it owed. */
  long paidAtUs = Times.NEVER_US;

  Head(Session session, long nowUs) {
    this.session = session;
    appointedAtUs = nowUs;
    transmittedUpToUs = nowUs;
    claimedUpToUs = nowUs;
    session.relayedSymbolCount = 0;
  }

  public static boolean isAnySupplied(List<Head> heads) {
    for (Head head : heads) {
      if (head.supplied) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the downlinks of most of {@code heads} lag by more than {@code lagUs}. */
  public static boolean areMostLagging(long nowUs, List<Head> heads, long lagUs) {
    return 2 * heads.stream().filter(head -> head.getQueueDelayUs(nowUs) > lagUs).count()
        > heads.size();
  }

  /** Returns how far the downlink lags beyond the shortest round trip of the link. */
  public long getQueueDelayUs(long nowUs) {
    return nowUs
        - Math.max(appointedAtUs, session.confirmedAtUs)
        - session.roundTrip.getMinimumUs();
  }
}

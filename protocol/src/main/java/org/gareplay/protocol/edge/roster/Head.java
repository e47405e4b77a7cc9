package org.gareplay.protocol.edge.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/** A sender as the scheduler sees it: its progress with the stripes that it is sent. */
public final class Head {
  /** A queue this long in the tower uses up a third of the default playout delay. */
  static final long MAX_QUEUE_DELAY_US = 600_000;

  /**
   * The share of its tower symbols that a head's peers must hear. They lose 30 %, and on an
   * overloaded channel most symbols expire in the queue.
   */
  private static final double MIN_DELIVERED_SHARE = 0.125;

  public final Session session;
  final Candidate candidate;
  final long appointedAtUs;
  final AudienceMeter audience;

  /** Whether it was a downloader at the cluster's previous edge. */
  final boolean adopted;

  /** Whether it holds a downloader permit. Until then it relays only what it has overheard. */
  public boolean supplied;

  /** Whether it has started for a loss, and has not been sent the newest records yet. */
  public boolean lacksRecords;

  /** Stripes sent before this time have been transmitted and heard, or given to other heads. */
  public long transmittedUpToUs;

  /** The progress that it claimed at {@code claimedAtUs}; it counts once a peer hears it again. */
  private long claimedUpToUs;

  private long claimedAtUs = Times.NEVER_US;

  /** When it last began or resumed to report as a head. */
  long activeSinceUs;

  /** The share of the standbys' recent reports that name it; see {@link AudienceMonitor}. */
  double audienceShare = 1;

  /** When it, or a head that heard it, last had a sufficient {@link #audienceShare}. */
  long connectedAtUs;

  /** When its heartbeats began to arrive without a gap, and when the newest one did. */
  private long reportingSinceUs;

  private long heartbeatAtUs = Times.NEVER_US;
  private long queuedAtUs = Times.NEVER_US;
  private int reportedPolluterId = -1;
  private long countedSymbolCount;
  private long stripedAtUs = Times.NEVER_US;

  /** Frames that peers must still hear for the symbols that it was sent, and since when. */
  private double unconfirmedFrameCount;

  private long unconfirmedSinceUs = Times.FOREVER_US;
  private long framesConfirmedAtUs = Times.NEVER_US;

  Head(Candidate candidate, long nowUs, boolean adopted) {
    this.candidate = candidate;
    this.adopted = adopted;
    session = candidate.session;
    appointedAtUs = nowUs;
    audience = new AudienceMeter(nowUs);
    transmittedUpToUs = nowUs;
    countedSymbolCount = session.getRelayedSymbolCount();
  }

  /**
   * Returns whether it was appointed, or has resumed after a silence, within {@code durationUs}.
   */
  public boolean hasStartedWithin(long nowUs, long durationUs) {
    return nowUs - Math.max(appointedAtUs, activeSinceUs) < durationUs;
  }

  public static boolean isAnySupplied(List<Head> heads) {
    return countHeads(heads, head -> head.supplied) > 0;
  }

  private static int countHeads(List<Head> heads, Predicate<Head> condition) {
    int count = 0;
    for (Head head : heads) {
      count += condition.test(head) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether the downlinks of most of {@code heads} lag by more than {@code lagUs}. */
  public static boolean areMostLagging(long nowUs, List<Head> heads, long lagUs) {
    return 2 * countHeads(heads, head -> head.getQueueDelayUs(nowUs) > lagUs) > heads.size();
  }

  /**
   * Returns whether most of {@code heads} have reported without a gap, and lag by more than {@code
   * lagUs}. A stall or a longer path delays both directions, and does not count.
   */
  public static boolean areMostQueued(List<Head> heads, long lagUs) {
    return 2 * countHeads(heads, head -> head.isQueued(lagUs)) > heads.size();
  }

  /**
   * Returns whether its downlink lags by {@code lagUs} although one of {@code heads} has relayed
   * stripes since without any queue. Its own link is then at fault, even if most heads share that
   * fault.
   */
  public boolean hasBlockedDownlink(List<Head> heads, long lagUs) {
    long sinceUs = session.getConfirmedAtUs();
    return isQueued(lagUs)
        && countHeads(
                heads,
                peer ->
                    peer.appointedAtUs < sinceUs
                        && peer.framesConfirmedAtUs > sinceUs
                        && sinceUs - peer.queuedAtUs > 3 * FailoverBudget.LIMIT_US)
            > 0;
  }

  /** Returns those of one cluster's {@code heads} that have no blocked downlink. */
  public static List<Head> listUnblocked(List<Head> heads) {
    List<Head> unblocked = new ArrayList<>(heads);
    unblocked.removeIf(head -> head.hasBlockedDownlink(heads, MAX_QUEUE_DELAY_US / 2));
    return unblocked;
  }

  /**
   * Returns for how long its heartbeats show that a message sent at {@code sentAtUs} has waited in
   * its downlink. That is 0 if the message has arrived.
   */
  long getBackloggedUs(long sentAtUs) {
    return session.getConfirmedAtUs() < sentAtUs ? getWaitUs(sentAtUs) : 0;
  }

  private boolean isQueued(long lagUs) {
    return getWaitUs(session.getConfirmedAtUs()) > lagUs;
  }

  /** Returns the time from {@code sinceUs} to its newest heartbeat, without stalls and the path. */
  private long getWaitUs(long sinceUs) {
    long pathUs = 2 * (heartbeatAtUs - candidate.getReportedAtUs());
    long roundTripUs = session.roundTrip.getMinimumUs();
    return heartbeatAtUs - Math.max(reportingSinceUs, sinceUs) - Math.max(roundTripUs, pathUs);
  }

  /**
   * Returns how far the downlink lags beyond the round trip of the link. A rise of the path delay
   * shows in the uplink too, but no path is slower than the failover limit.
   */
  public long getQueueDelayUs(long nowUs) {
    long lagUs =
        nowUs
            - Math.max(
                Math.max(appointedAtUs, session.getLostUpToUs()), session.getConfirmedAtUs());
    long pathUs =
        lagUs < FailoverBudget.LIMIT_US
            ? 2 * (session.getHeardAtUs() - candidate.getReportedAtUs())
            : 0;
    return lagUs - Math.max(session.roundTrip.getMinimumUs(), Math.min(lagUs, pathUs));
  }

  void onHeartbeat(Heartbeat heartbeat) {
    long nowUs = session.getHeardAtUs();
    reportingSinceUs = nowUs - heartbeatAtUs > FailoverBudget.SILENCE_US ? nowUs : reportingSinceUs;
    heartbeatAtUs = nowUs;
    queuedAtUs = isQueued(MAX_QUEUE_DELAY_US / 2) ? nowUs : queuedAtUs;
    reportedPolluterId = heartbeat.polluterId();
    if (candidate.getWitnessedAtUs() >= claimedAtUs) {
      transmittedUpToUs = Math.max(transmittedUpToUs, claimedUpToUs);
      claimedUpToUs =
          Math.min(unconfirmedSinceUs, session.getConfirmedAtUs() - 1000L * heartbeat.backlogMs());
      claimedAtUs = candidate.getReportedAtUs();
    }
  }

  /** Returns whether this head has repeatedly received wrong symbols from {@code other}. */
  boolean reportsPollutionBy(Head other) {
    return other != this && reportedPolluterId == other.session.phoneId;
  }

  /** Adds the symbols sent since the last call, and subtracts the heard frames. */
  void updateUnconfirmedFrames(long nowUs, double heardFrameCount, int maxUnconfirmedSymbolCount) {
    unconfirmedFrameCount +=
        MIN_DELIVERED_SHARE * (session.getRelayedSymbolCount() - countedSymbolCount);
    stripedAtUs = session.getRelayedSymbolCount() > countedSymbolCount ? nowUs : stripedAtUs;
    countedSymbolCount = session.getRelayedSymbolCount();
    framesConfirmedAtUs =
        unconfirmedFrameCount > 0 && unconfirmedFrameCount <= heardFrameCount
            ? nowUs
            : framesConfirmedAtUs;
    unconfirmedFrameCount =
        Math.max(
            0,
            Math.min(
                MIN_DELIVERED_SHARE * maxUnconfirmedSymbolCount,
                unconfirmedFrameCount - heardFrameCount));
    unconfirmedSinceUs =
        unconfirmedFrameCount == 0 ? Times.FOREVER_US : Math.min(unconfirmedSinceUs, nowUs);
  }

  /** Returns when a heartbeat last showed a queue in its downlink. */
  long getQueuedAtUs() {
    return queuedAtUs;
  }

  /** Returns when it was last sent symbols, to within a peer's heartbeat. */
  long getStripedAtUs() {
    return stripedAtUs;
  }

  long getUnconfirmedSinceUs() {
    return unconfirmedSinceUs;
  }

  /** Returns when peers last heard all the frames that were expected of it. */
  long getFramesConfirmedAtUs() {
    return framesConfirmedAtUs;
  }
}

package org.gareplay.server.origin.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps match time on one replica, and confirms the leadership with a majority at the timeline's
 * pace.
 *
 * <p>Match time starts at the first leader's wall-clock time and then follows only monotonic
 * clocks. Followers, edges and publishers track the leader's. A replica that restarts takes it from
 * any of these witnesses. If none is left, the leader resumes at the horizon: {@link
 * MatchClock#HORIZON_MS} after the last log entry, which no signed time has exceeded. After a
 * longer outage it resumes where the wall clocks put the time, because phones have skipped that
 * far.
 */
public final class MatchTimeService {
  /** No phone skips further than this after the last log entry. */
  private static final long MAX_JUMP_MS = MatchClock.HORIZON_MS + Timeline.MAX_AGE_MS;

  /**
   * A leader without a clock waits for a witness during this many pings, which cover a client's
   * longest reconnection delay. A timeout could expire while a long log blocks the replica.
   */
  private static final int WITNESS_PING_COUNT = 10;

  /** For this long after a leader starts, a witness that is ahead moves its clock forward. */
  private static final long CORRECTION_WINDOW_US = 5_000_000;

  /** Shorter than the silence after which the followers elect another leader. */
  private static final long CONFIRMATION_TIMEOUT_US = 400_000;

  private static final long PING_INTERVAL_US = 1000L * Timeline.INTERVAL_MS;
  private static final long NEVER_US = Long.MIN_VALUE / 2;
  private static final Logger logger = LoggerFactory.getLogger(MatchTimeService.class);

  private final OriginHost host;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final DeadlineStore deadlineStore;
  private final MatchClock clock = new MatchClock();

  /** The last known wall-clock time minus match time of each replica. */
  private final Map<Integer, Long> wallOffsetsMs = new TreeMap<>();

  /** The median of {@link #wallOffsetsMs} on the leader, against which skew is measured. */
  private long referenceWallOffsetMs;

  private long correctionEndUs = Long.MAX_VALUE;
  private long nextPingUs;

  /** How far each follower's wall clock was ahead, while no replica knew the match time. */
  private final Map<Integer, Long> wallLeadsMsByReplicaId = new TreeMap<>();

  private long pingCount;

  /** Earlier pings belong to another term or carry a time that has been corrected since. */
  private long firstPingUs;

  /** The local time of the latest ping that a majority answered in this term. */
  private long confirmedAtUs = NEVER_US;

  private long confirmedTimeMs;
  private long roundTripUs;
  private long servedUs;

  /** The latest term in which this replica was catching up, perhaps from an empty or old disk. */
  private int recoveryTerm;

  /** The followers that have reported their deadlines to this leader. */
  private final Set<Integer> reportedPeerIds = new HashSet<>();

  private boolean deadlinesKnown;
  private long lastEventUs;

  public MatchTimeService(Replica replica, DeadlineStore deadlineStore) {
    this.deadlineStore = deadlineStore;
    host = replica.host();
    context = replica.context();
    log = replica.log();
    state = replica.state();
  }

  public long getNowMs() {
    return getNowUs() / 1000;
  }

  private long getNowUs() {
    return clock.toMatchUs(context.getNowUs());
  }

  public long getWallClockMs() {
    return (context.getNowUs() + host.getWallClockOffsetUs()) / 1000;
  }

  /** Returns how far this replica's wall clock is ahead of the median replica's. */
  public long getWallClockSkewMs() {
    return clock.isRunning() ? getWallClockMs() - getNowMs() - referenceWallOffsetMs : 0;
  }

  public long getWallOffsetMs() {
    return referenceWallOffsetMs;
  }

  /** Returns whether this replica leads and knows the time, so that it may append to the log. */
  public boolean canPropose() {
    return log.isLeader() && clock.isRunning();
  }

  /** Returns whether this replica may sign the current time and answer clients as the leader. */
  public boolean isServing() {
    return canPropose()
        && state.getDirectoryRecord() != null
        && !state.getAccess().hasCarriedAccess()
        && log.findPendingRestoreId() == 0
        && context.getNowUs() - confirmedAtUs < CONFIRMATION_TIMEOUT_US
        && getNowMs() < state.getLastEntryTimeMs() + MatchClock.HORIZON_MS;
  }

  /**
   * Returns for how long this leader has answered clients in its term. Its own pauses and outages
   * are left out, so that they do not count as a client's silence.
   */
  public long getServedUs() {
    return servedUs;
  }

  /** Returns a match time at which no later leader existed yet. Requires {@link #isServing}. */
  public long getConfirmedTimeMs() {
    return confirmedTimeMs;
  }

  /** Returns the latest round trip to the faster follower. */
  long getRoundTripUs() {
    return roundTripUs;
  }

  /** Returns the leader's answer to a client's heartbeat. */
  public OriginMessage.LeaderReply createReply(long echoedUs, OriginMessage.CommitReceipt receipt) {
    return new OriginMessage.LeaderReply(
        context.getConfig().replicaId(), echoedUs, getNowUs(), referenceWallOffsetMs, receipt);
  }

  /** Returns the number of pings in this leader's term, which leaves out its own pauses. */
  long getPingCount() {
    return pingCount;
  }

  public boolean isClockRunning() {
    return clock.isRunning();
  }

  public OriginMessage.StaleReply createStaleReply(long echoedUs) {
    return new OriginMessage.StaleReply(echoedUs, getNowUs());
  }

  /**
   * A client's reading counts only until this replica has followed a leader, and early in a term.
   */
  public void onWitness(long witnessUs) {
    if (context.getNowUs() < correctionEndUs) {
      advanceClock(witnessUs);
    }
  }

  private void advanceClock(long matchUs) {
    if (matchUs < 0) {
      return;
    }
    if (clock.isRunning() && matchUs <= getNowUs() + MatchClock.MAX_WITNESS_ERROR_US) {
      clock.addLowerBound(context.getNowUs(), matchUs);
    } else {
      stepClock(matchUs);
    }
  }

  /** Starts the clock, or moves it forward by so much that the earlier pings are useless. */
  private void stepClock(long matchUs) {
    long nowUs = context.getNowUs();
    clock.addLowerBound(nowUs, matchUs);
    if (log.isLeader()) {
      correctionEndUs = Math.min(correctionEndUs, nowUs + CORRECTION_WINDOW_US);
    }
    wallOffsetsMs.clear();
    referenceWallOffsetMs = getWallClockMs() - getNowMs();
    restartConfirmation();
  }

  private void restartConfirmation() {
    confirmedAtUs = NEVER_US;
    firstPingUs = context.getNowUs();
    nextPingUs = firstPingUs;
  }

  public void onLeadershipChanged() {
    pingCount = 0;
    servedUs = 0;
    reportedPeerIds.clear();
    deadlinesKnown = false;
    restartConfirmation();
    wallOffsetsMs.clear();
    if (log.isLeader() && clock.isRunning()) {
      clock.becomeReference(context.getNowUs());
      correctionEndUs = context.getNowUs() + CORRECTION_WINDOW_US;
    }
  }

  public void runDueTasks() {
    if (!log.isCaughtUp()) {
      recoveryTerm = log.getTerm();
    }
    if (!log.isLeader()) {
      return;
    }
    resumeClock();
    long nowUs = context.getNowUs();
    if (isServing()) {
      servedUs += Math.min(nowUs - lastEventUs, PING_INTERVAL_US);
    }
    lastEventUs = nowUs;
    if (nowUs < nextPingUs) {
      return;
    }
    nextPingUs = nowUs + PING_INTERVAL_US;
    pingCount++;
    long timeMs = clock.isRunning() ? getNowMs() : MatchClock.UNKNOWN;
    if (clock.isRunning()) {
      updateWallOffset(context.getConfig().replicaId(), getWallClockMs() - timeMs);
    }
    if (context.getConfig().replicaCount() == 1) {
      confirmLeadership(nowUs, timeMs);
    }
    log.broadcastControlMessage(
        out ->
            PeerMessageKind.PING
                .writeTo(out)
                .writeInt32(log.getTerm())
                .writeInt64(nowUs)
                .writeInt64(timeMs)
                .writeList(state.listUnrecordedDeadlines(), SegmentDeadline::writeDeadline));
  }

  public long getNextTimerUs() {
    return log.isLeader() ? nextPingUs : Long.MAX_VALUE;
  }

  /** Starts the leader's clock if no witness did, or if the witness precedes the log. */
  private void resumeClock() {
    long lastEntryUs = 1000 * state.getLastEntryTimeMs();
    if (clock.isRunning() && getNowUs() + MatchClock.MAX_WITNESS_ERROR_US >= lastEntryUs) {
      return;
    }
    if (state.getDirectoryRecord() == null) {
      stepClock(context.getNowUs() + host.getWallClockOffsetUs());
    } else if (clock.isRunning() || pingCount > WITNESS_PING_COUNT) {
      logger.info("No running server knows the match time; resuming after the last log entry");
      List<Long> leadsMs = new ArrayList<>(wallLeadsMsByReplicaId.values());
      leadsMs.add(0L);
      Collections.sort(leadsMs);
      // Resuming too late costs only unused segment numbers, so the latest wall clock counts.
      long outageMs =
          getWallClockMs()
              + leadsMs.get(leadsMs.size() - 1)
              - state.getLastWallOffsetMs()
              - state.getLastEntryTimeMs();
      // Clocks that precede the last entry were reset, so the outage may have had any length.
      boolean reset =
          outageMs < 0 && state.getLastWallOffsetMs() != MatchEntry.UNKNOWN_WALL_OFFSET_MS;
      long jumpMs =
          reset ? MAX_JUMP_MS : Math.max(MatchClock.HORIZON_MS, Math.min(outageMs, MAX_JUMP_MS));
      stepClock(lastEntryUs + 1000 * jumpMs);
      // The next entry's wall offset gives the size of the jump; see ClockJumps.
      referenceWallOffsetMs += leadsMs.get(leadsMs.size() / 2);
    }
  }

  public void onPing(int replicaId, WireReader in) {
    int term = in.readInt32();
    long sentUs = in.readInt64();
    long timeMs = OriginMessage.readTime(in);
    List<SegmentDeadline> deadlines = in.readList(Integer.MAX_VALUE, SegmentDeadline::readFrom);
    long nowUs = context.getNowUs();
    if (term == log.getTerm()) {
      deadlines.forEach(state::addFinalDeadline);
      // The next leader's majority includes a replica that has seen each signed time.
      advanceClock(1000 * timeMs);
      log.sendControlMessage(
          replicaId,
          out -> {
            PeerMessageKind.PONG
                .writeTo(out)
                .writeInt32(term)
                .writeInt64(sentUs)
                .writeInt64(timeMs);
            out.writeInt64(nowUs).writeInt64(clock.getWitnessUs(nowUs));
            out.writeInt64(getWallClockMs() - getNowMs());
            deadlineStore.writeReport(out);
            out.writeBoolean(state.getAccess().hasCarriedAccess());
            out.writeBoolean(!log.isCaughtUp() || recoveryTerm == term);
          });
    }
  }

  public void onPong(int replicaId, WireReader in) {
    int term = in.readInt32();
    long pingSentUs = in.readInt64();
    long pingTimeMs = in.readInt64();
    long pongSentUs = in.readInt64();
    long witnessUs = OriginMessage.readTime(in);
    long wallOffsetMs = in.readInt64();
    deadlineStore.readReport(in);
    boolean accessCarried = in.readBoolean();
    boolean recovering = in.readBoolean();
    if (!log.isLeader() || term != log.getTerm()) {
      return;
    }
    if (context.getNowUs() - pingSentUs < CONFIRMATION_TIMEOUT_US) {
      log.markLeadershipConfirmed();
    }
    onWitness(witnessUs);
    if (witnessUs != MatchClock.UNKNOWN) {
      updateWallOffset(replicaId, wallOffsetMs);
    } else if (!clock.isRunning()) {
      wallLeadsMsByReplicaId.put(replicaId, pongSentUs / 1000 + wallOffsetMs - getWallClockMs());
    }
    onDeadlineReport(replicaId, recovering);
    // Edges get no key before the log holds the revocations that a majority carries.
    if (!accessCarried && deadlinesKnown) {
      confirmLeadership(pingSentUs, pingTimeMs);
    }
    if (isServing()) {
      log.sendControlMessage(
          replicaId,
          out ->
              PeerMessageKind.CLOCK_SAMPLE
                  .writeTo(out)
                  .writeInt32(term)
                  .writeInt64(pongSentUs)
                  .writeInt64(getNowUs())
                  .writeInt64(referenceWallOffsetMs));
    }
  }

  /**
   * A recovering follower may have lost the deadlines that it stored, so the leader also waits for
   * the other one. If that stays silent, two replicas have failed.
   */
  private void onDeadlineReport(int replicaId, boolean recovering) {
    reportedPeerIds.add(replicaId);
    deadlinesKnown |=
        !recovering
            || state.getUnrecordedSegments().isEmpty()
            || reportedPeerIds.size() == context.getConfig().replicaCount() - 1
            || pingCount > WITNESS_PING_COUNT;
  }

  public void onClockSample(WireReader in) {
    if (in.readInt32() == log.getTerm() && !log.isLeader()) {
      clock.addSample(in.readInt64(), context.getNowUs(), OriginMessage.readTime(in));
      referenceWallOffsetMs = in.readInt64();
      correctionEndUs = Math.min(correctionEndUs, context.getNowUs());
    }
  }

  /** The leader and one follower are a majority, because there are at most three replicas. */
  private void confirmLeadership(long pingSentUs, long pingTimeMs) {
    if (pingTimeMs != MatchClock.UNKNOWN && pingSentUs >= Math.max(firstPingUs, confirmedAtUs)) {
      roundTripUs = pingSentUs > confirmedAtUs ? context.getNowUs() - pingSentUs : roundTripUs;
      confirmedAtUs = pingSentUs;
      confirmedTimeMs = pingTimeMs;
    }
  }

  /** Of two offsets, the one closer to the previous reference counts as the median. */
  private void updateWallOffset(int replicaId, long wallOffsetMs) {
    wallOffsetsMs.put(replicaId, wallOffsetMs);
    List<Long> offsetsMs = new ArrayList<>(wallOffsetsMs.values());
    if (offsetsMs.size() == 2) {
      offsetsMs.add(referenceWallOffsetMs);
    }
    if (offsetsMs.size() >= context.getConfig().replicaCount()) {
      Collections.sort(offsetsMs);
      referenceWallOffsetMs = offsetsMs.get(offsetsMs.size() / 2);
    }
  }
}

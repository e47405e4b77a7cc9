package org.gareplay.server.origin.replica;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;

/**
 * Makes the leader's deadlines final: durable on a majority, so that every later leader keeps them.
 *
 * <p>A log entry can wait behind seconds of video, so deadlines take the control channel to each
 * replica's {@link DeadlineStore}. A new leader serves only after a follower's pong, which reports
 * that follower's store.
 */
public final class DeadlineReplicator {
  private static final long MIN_RETRY_INTERVAL_US = 100_000;

  /** Deadlines that were proposed together. The leader and one follower are a majority. */
  private static final class Round {
    final List<SegmentDeadline> deadlines;
    final long startUs;
    long retryAtUs;
    boolean durableOnLeader;
    boolean durableOnFollower;

    Round(List<SegmentDeadline> deadlines, long startUs) {
      this.startUs = startUs;
      this.deadlines = deadlines;
    }
  }

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final DeadlineStore store;
  private final Map<Long, Round> roundsByNumber = new LinkedHashMap<>();
  private long roundCount;
  private long lastDurationUs;

  public DeadlineReplicator(Replica replica, MatchTimeService time, DeadlineStore store) {
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.store = store;
  }

  public void onLeadershipChanged() {
    roundsByNumber.clear();
  }

  /** Returns the deadline that an earlier leader may have signed, or 0 if none can have. */
  public long findEarlierDeadlineMs(SegmentId segment) {
    return state.hasKnownDeadline(segment)
        ? state.getDeadlineMs(segment)
        : store.findProposedDeadlineMs(segment);
  }

  /**
   * Predicts how long the next deadline takes to become final: a round trip and a sync, after the
   * rest of a running sync if the disks are busy.
   */
  public long estimateDurationMs() {
    long syncUs = context.estimateSyncDurationUs();
    long idleDurationUs = syncUs + time.getRoundTripUs();
    return Math.max(idleDurationUs, Math.min(lastDurationUs, idleDurationUs + syncUs)) / 1000;
  }

  /** {@link MatchState#hasKnownDeadline} becomes true for each, unless the leadership ends. */
  public void proposeDeadlines(List<SegmentDeadline> deadlines) {
    Round round = new Round(deadlines, context.getNowUs());
    round.durableOnFollower = context.getConfig().replicaCount() == 1;
    roundsByNumber.put(++roundCount, round);
    sendProposal(roundCount, round);
  }

  private void sendProposal(long roundNumber, Round round) {
    int term = log.getTerm();
    round.retryAtUs = context.getNowUs() + MIN_RETRY_INTERVAL_US + 2000 * estimateDurationMs();
    if (!round.durableOnLeader) {
      store.storeProposals(term, round.deadlines, () -> round.durableOnLeader = true);
    }
    if (!round.durableOnFollower) {
      log.broadcastControlMessage(
          out ->
              PeerMessageKind.DEADLINE_PROPOSAL
                  .writeTo(out)
                  .writeInt32(term)
                  .writeInt64(roundNumber)
                  .writeList(round.deadlines, SegmentDeadline::writeDeadline));
    }
  }

  public void onProposal(int leaderId, WireReader in) {
    int term = in.readInt32();
    long roundNumber = in.readInt64();
    List<SegmentDeadline> deadlines = in.readList(Integer.MAX_VALUE, SegmentDeadline::readFrom);
    if (term == log.getTerm()) {
      store.storeProposals(
          term,
          deadlines,
          () ->
              log.sendControlMessage(
                  leaderId,
                  out ->
                      PeerMessageKind.DEADLINE_STORED
                          .writeTo(out)
                          .writeInt32(term)
                          .writeInt64(roundNumber)));
    }
  }

  public void onProposalStored(WireReader in) {
    int term = in.readInt32();
    Round round = roundsByNumber.get(in.readInt64());
    if (round != null && term == log.getTerm()) {
      round.durableOnFollower = true;
    }
  }

  /**
   * Passes final deadlines to the match's state, and repeats overdue proposals. The leader's pings
   * provide the timer.
   */
  public void advanceRounds() {
    for (var iterator = roundsByNumber.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Long, Round> entry = iterator.next();
      Round round = entry.getValue();
      if (round.durableOnLeader && round.durableOnFollower) {
        round.deadlines.forEach(state::addFinalDeadline);
        lastDurationUs = context.getNowUs() - round.startUs;
        iterator.remove();
      } else if (context.getNowUs() >= round.retryAtUs) {
        sendProposal(entry.getKey(), round);
      }
    }
  }
}

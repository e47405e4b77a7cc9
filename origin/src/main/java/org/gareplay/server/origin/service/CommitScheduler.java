package org.gareplay.server.origin.service;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.service.PublisherSession.CompleteSegment;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentBuilder;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each complete segment starts to replicate.
 *
 * <p>Disks and links serve segments in arrival order, so a rank takes effect only by keeping lower
 * ranks out of those queues. While a stream is delayed, all streams below it share one segment in
 * flight. Their limit then grows with time and with quick commits, until that stream is delayed
 * again.
 */
final class CommitScheduler {
  /**
   * No further segment starts to replicate while this much is uncommitted. Overload then delays the
   * acknowledgements, and thereby the publishers, instead of filling the links between replicas.
   */
  private static final int MAX_REPLICATING_BYTES = 8 << 20;

  /** A stream is delayed if a commit takes this much longer than its syncs. */
  private static final long MAX_QUEUE_DELAY_US = 700_000;

  /** The file's and the entry's syncs, and those that run when the leader or a follower writes. */
  private static final int SYNCS_PER_COMMIT = 5;

  /** The limit of the lower ranks grows by 250 kB per second. */
  private static final int LIMIT_GROWTH_US_PER_BYTE = 4;

  /** Twice this still ends before the next of the shortest segments does. */
  private static final long QUICK_COMMIT_US = 100_000;

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final EntryWriter entries;

  CommitScheduler(Replica replica, MatchTimeService time, EntryWriter entries) {
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.entries = entries;
  }

  void startReplication(Collection<PublisherSession> sessions) {
    if (sessions.stream().allMatch(session -> session.waiting.isEmpty())) {
      // All windows may be in flight. The delay must still limit the segments that follow them.
      sessions.forEach(this::noteDelay);
      return;
    }
    List<PublisherSession> ranked =
        sessions.stream().sorted(Comparator.comparingInt(this::getRank)).toList();
    // Both values cover the current session and all of a lower rank.
    int replicatingBytes = ranked.stream().mapToInt(PublisherSession::getReplicatingBytes).sum();
    long limitBytes = MAX_REPLICATING_BYTES;
    for (PublisherSession session : ranked) {
      while (replicatingBytes < limitBytes && hasDueSegment(session)) {
        CompleteSegment segment = session.waiting.remove();
        session.replicating.add(segment);
        session.replicationStartsUs.add(context.getNowUs());
        SegmentBuilder.Result result = segment.result();
        replicatingBytes += segment.getCostBytes();
        result.replicateContents(
            log,
            blob -> entries.proposeChange(new Change(segment.token(), result.segment()), blob));
      }
      noteDelay(session);
      replicatingBytes -= session.getReplicatingBytes();
      limitBytes =
          Math.min(
              limitBytes - session.getReplicatingBytes(),
              1 + (context.getNowUs() - session.delayedAtUs) / LIMIT_GROWTH_US_PER_BYTE);
    }
  }

  /**
   * Ends the replication of the oldest segment of {@code owner}. A quick commit shows that the
   * queues are short, so the limits then double with each round trip, as in TCP's slow start.
   */
  void endReplication(PublisherSession owner, Collection<PublisherSession> sessions) {
    CompleteSegment segment = owner.replicating.remove();
    owner.published.add(segment);
    if (context.getNowUs() - owner.replicationStartsUs.remove() <= QUICK_COMMIT_US) {
      long creditUs = (long) segment.getCostBytes() * LIMIT_GROWTH_US_PER_BYTE;
      sessions.forEach(session -> session.delayedAtUs -= creditUs);
    }
  }

  private int getRank(PublisherSession session) {
    Directory.Entry stream = state.getDirectory().findStream(session.stream);
    return stream == null ? Integer.MAX_VALUE : state.getDirectory().getRank(stream.streamId());
  }

  /**
   * A segment that was cut short waits for the end of its interval, so that no deadline precedes
   * the signed schedule.
   */
  private boolean hasDueSegment(PublisherSession session) {
    return !session.waiting.isEmpty() && getOverdueUs(session.waiting.element()) >= 0;
  }

  private void noteDelay(PublisherSession session) {
    if (isDelayed(session)) {
      session.delayedAtUs = context.getNowUs();
    }
  }

  private boolean isDelayed(PublisherSession session) {
    long maxDelayUs = MAX_QUEUE_DELAY_US + SYNCS_PER_COMMIT * context.getSyncDurationUs();
    return isOverdue(session.getOldestSegment(), maxDelayUs)
        || (isOverdue(session.getNewestSegment(), 0) && session.isWindowFull());
  }

  /** A stream keeps up while each commit ends before the next segment does, whatever its size. */
  private boolean isOverdue(@Nullable CompleteSegment segment, long maxDelayUs) {
    return segment != null
        && getOverdueUs(segment)
            > Math.max(maxDelayUs, 1000L * segment.result().segment().interval().segmentMs());
  }

  /** Returns the time since the segment could have started to replicate. */
  private long getOverdueUs(CompleteSegment segment) {
    return Math.min(
        context.getNowUs() - segment.receivedAtUs(),
        1000 * (time.getNowMs() - segment.result().segment().interval().getEndMs()));
  }
}

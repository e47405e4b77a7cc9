package org.gareplay.server.origin.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.origin.entry.CaptureInterval;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.replica.DeadlineReplicator;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.OriginHost;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentIndex;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Publishes what the log has committed: it signs the deadlines of live segments, and the timeline.
 *
 * <p>A deadline is chosen after the commit, and signed only once it is final, so a segment never
 * has two. A leader that crashes in between shortens that segment's playout delay.
 */
public final class PublicationService {
  /** Half of the 100 ms by which an outcome may follow the publication plus the playout delay. */
  private static final long MAX_EARLINESS_MS = 50;

  /** Has either a record or a live segment. */
  private record PendingChange(
      int logIndex, @Nullable SignedRecord record, @Nullable SegmentId segment) {}

  private final OriginHost host;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final EntryWriter entries;
  private final DeadlineReplicator deadlines;
  private final EdgeFeedService feed;

  /** In log order, the committed changes that this leader has not published yet. */
  private final ArrayDeque<PendingChange> changes = new ArrayDeque<>();

  /** The live segments among these changes that this leader has not given a deadline yet. */
  private final ArrayDeque<SegmentId> unscheduledSegments = new ArrayDeque<>();

  /** The deadlines of the other ones. */
  private final Map<SegmentId, Long> proposedDeadlinesMs = new HashMap<>();

  /** The times of publication that those deadlines assume, unless an earlier leader chose them. */
  private final Map<SegmentId, Long> expectedPublicationsMs = new HashMap<>();

  /** The segments that an earlier leader committed, and possibly published. */
  private final Set<SegmentId> inheritedSegments = new HashSet<>();

  private final Consumer<SegmentId> segmentListener;
  private long timelineMs;

  /** {@code segmentListener} receives each live segment that this leader has committed. */
  public PublicationService(
      Replica replica,
      MatchTimeService time,
      EntryWriter entries,
      DeadlineReplicator deadlines,
      EdgeFeedService feed,
      Consumer<SegmentId> segmentListener) {
    host = replica.host();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.entries = entries;
    this.deadlines = deadlines;
    this.feed = feed;
    this.segmentListener = segmentListener;
  }

  public void onLeadershipChanged() {
    changes.clear();
    unscheduledSegments.clear();
    proposedDeadlinesMs.clear();
    expectedPublicationsMs.clear();
    inheritedSegments.clear();
    if (log.isLeader()) {
      inheritedSegments.addAll(state.getUnrecordedSegments());
      state.getUnrecordedSegments().forEach(this::addSegment);
    }
    updateWithheldIndex();
    feed.resetPosition();
  }

  public void onChangeApplied(int logIndex, Change change) {
    SignedRecord record = change.record();
    SavedSegment segment = change.segment();
    boolean isLiveSegment = segment != null && segment.live();
    if (record != null) {
      host.onPublished(record);
    }
    // The next push, at the latest that of a timeline, carries a change of access.
    if (record != null || isLiveSegment || change.access() != null) {
      feed.onEntryApplied(logIndex);
    }
    if (!log.isLeader()) {
      return;
    }
    if (segment != null && isLiveSegment) {
      addSegment(segment.getId());
    } else if (record != null) {
      changes.add(new PendingChange(logIndex, record, null));
    }
    updateWithheldIndex();
  }

  private void addSegment(SegmentId segment) {
    changes.add(new PendingChange(state.getLogIndex(segment), null, segment));
    unscheduledSegments.add(segment);
  }

  private void updateWithheldIndex() {
    feed.setWithheldIndex(changes.isEmpty() ? Integer.MAX_VALUE : changes.element().logIndex);
  }

  public void publishChanges() {
    if (!time.isServing()) {
      return;
    }
    proposeDeadlines();
    List<SignedRecord> records = new ArrayList<>();
    while (!changes.isEmpty() && isPublishable(changes.element())) {
      PendingChange change = changes.remove();
      if (change.segment == null) {
        records.add(Objects.requireNonNull(change.record));
      } else {
        records.addAll(publishSegment(change.segment));
      }
    }
    updateWithheldIndex();
    if (time.getConfirmedTimeMs() > timelineMs) {
      timelineMs = time.getConfirmedTimeMs();
      records.add(state.getSigner().signRecord(createTimeline(), timelineMs));
    }
    if (!records.isEmpty()) {
      feed.pushRecords(records);
    }
  }

  /** A deadline that is final sooner than expected would otherwise lengthen the playout delay. */
  private boolean isPublishable(PendingChange change) {
    return change.segment == null
        || (state.hasKnownDeadline(change.segment)
            && time.getNowMs() + MAX_EARLINESS_MS
                >= expectedPublicationsMs.getOrDefault(change.segment, 0L));
  }

  private void proposeDeadlines() {
    List<SegmentDeadline> proposals = new ArrayList<>();
    while (!unscheduledSegments.isEmpty()) {
      SegmentId segment = unscheduledSegments.remove();
      long publicationMs =
          time.getNowMs()
              + Math.min(state.getDirectory().playoutDelayMs(), deadlines.estimateDurationMs());
      long earlierMs =
          inheritedSegments.contains(segment) ? deadlines.findEarlierDeadlineMs(segment) : 0;
      long deadlineMs = chooseDeadlineMs(segment, earlierMs, publicationMs);
      proposedDeadlinesMs.put(segment, deadlineMs);
      if (earlierMs == 0) {
        expectedPublicationsMs.put(segment, publicationMs);
      }
      proposals.add(new SegmentDeadline(segment, deadlineMs));
      if (!inheritedSegments.contains(segment)) {
        segmentListener.accept(segment);
      }
    }
    if (!proposals.isEmpty()) {
      deadlines.proposeDeadlines(proposals);
    }
  }

  private List<SignedRecord> publishSegment(SegmentId segment) {
    proposedDeadlinesMs.remove(segment);
    expectedPublicationsMs.remove(segment);
    inheritedSegments.remove(segment);
    // The next leader publishes each segment whose deadline the log lacks.
    entries.addDeadline(new SegmentDeadline(segment, state.getDeadlineMs(segment)));
    List<SignedRecord> manifests = state.signManifests(segment);
    manifests.forEach(host::onPublished);
    return manifests;
  }

  /**
   * The playout delay counts from the expected publication. The deadlines of a stream increase
   * strictly, also after a change of that delay. This never moves a signed one, because segments
   * are published in order.
   */
  private long chooseDeadlineMs(SegmentId segment, long earlierMs, long publicationMs) {
    SegmentIndex index = state.getIndex(segment.streamId());
    int previousIndex = index.countBelow(segment.number()) - 1;
    long previousMs =
        previousIndex < 0 ? 0 : getDeadlineMs(segment.withNumber(index.getNumber(previousIndex)));
    int delayMs = state.getDirectory().playoutDelayMs();
    return Math.max(previousMs + 1, earlierMs != 0 ? earlierMs : publicationMs + delayMs);
  }

  private long getDeadlineMs(SegmentId segment) {
    return proposedDeadlinesMs.getOrDefault(segment, state.getDeadlineMs(segment));
  }

  /**
   * Returns the segment that the timeline lists as the latest. Phones request the manifest of a
   * listed one, so a pending segment is left out while its deadline allows that; see {@link
   * Timeline#getEarliestDeadlineMs}.
   */
  private @Nullable SavedSegment findListedSegment(int streamId) {
    SegmentIndex index = state.getIndex(streamId);
    long promisedMs = timelineMs + state.getDirectory().playoutDelayMs();
    for (int position = index.getCount() - 1; position >= 0; position--) {
      SegmentId segment = new SegmentId(streamId, index.getNumber(position));
      if (inheritedSegments.contains(segment)
          || proposedDeadlinesMs.getOrDefault(segment, 0L) < promisedMs) {
        return position == index.getCount() - 1
            ? index.getLatest()
            : state.readDescription(segment);
      }
    }
    return null;
  }

  /** See {@link Timeline.Stream#backlogNumber}. */
  private int findBacklogNumber(SegmentIndex index, SavedSegment latest) {
    CaptureInterval interval = latest.interval();
    int delayMs = state.getDirectory().playoutDelayMs();
    int backlogNumber = Timeline.Stream.NO_BACKLOG;
    for (int position = index.countBelow(interval.number()); position >= 0; position--) {
      int number = index.getNumber(position);
      long deadlineMs = getDeadlineMs(latest.getId().withNumber(number));
      if (deadlineMs <= timelineMs) {
        break;
      }
      long scheduledEndMs =
          interval.getEndMs() - (long) (interval.number() - number) * interval.segmentMs();
      backlogNumber = deadlineMs - delayMs - scheduledEndMs > delayMs / 2 ? number : backlogNumber;
    }
    return backlogNumber;
  }

  private Timeline createTimeline() {
    List<Timeline.Stream> streams = new ArrayList<>();
    for (Directory.Entry entry : state.getDirectory().streams()) {
      SegmentIndex index = state.getIndex(entry.streamId());
      SavedSegment latest = findListedSegment(entry.streamId());
      if (latest != null) {
        CaptureInterval interval = latest.interval();
        streams.add(
            new Timeline.Stream(
                entry.streamId(),
                interval.number(),
                latest.last(),
                interval.epochMs(),
                interval.segmentMs(),
                findBacklogNumber(index, latest),
                index.listGaps().stream()
                    .filter(gap -> gap.nextNumber() <= interval.number())
                    .toList()));
      }
    }
    return new Timeline(
        timelineMs,
        state.getDirectory().playoutDelayMs(),
        streams,
        state.getAccess().getReleasedEpoch());
  }
}

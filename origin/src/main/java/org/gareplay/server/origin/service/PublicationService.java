package org.gareplay.server.origin.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.entry.SegmentSlot;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.OriginHost;
import org.gareplay.server.origin.replica.PeerMessageKind;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentIndex;
import org.gareplay.server.replication.ReplicatedLog;

/**
 * Publishes what the log has committed: it signs the deadlines of live segments, and the timeline.
 *
 * <p>A deadline is chosen after the commit. Its entry is written before the manifest leaves, and
 * the followers hear of it at once, so the next leader keeps it. A segment that no leader is known
 * to have published gets the whole playout delay from the next one.
 */
public final class PublicationService {
  private final OriginHost host;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final EntryWriter entries;
  private final FeedService feed;

  /** The committed changes that this leader has not published yet. */
  private final ArrayDeque<Change> changes = new ArrayDeque<>();

  /** Segments that an earlier leader committed, possibly without publishing them. */
  private final ArrayDeque<SegmentId> inheritedSegments = new ArrayDeque<>();

  private final Consumer<SegmentId> segmentListener;
  private long timelineMs;

  /** {@code segmentListener} receives each live segment that this leader has committed. */
  public PublicationService(
      Replica replica,
      MatchTimeService time,
      EntryWriter entries,
      FeedService feed,
      Consumer<SegmentId> segmentListener) {
    host = replica.host();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.entries = entries;
    this.feed = feed;
    this.segmentListener = segmentListener;
  }

  public void onLeadershipChanged() {
    changes.clear();
    inheritedSegments.clear();
    if (log.isLeader()) {
      inheritedSegments.addAll(state.getUnrecordedSegments());
    }
    feed.resetPosition();
  }

  public void onChangeApplied(int logIndex, Change change) {
    if (change.record() != null) {
      host.onPublished(change.record());
    }
    if (change.access() != null) {
      // The next push, at the latest that of a timeline, carries it.
      feed.onEntryApplied(logIndex);
    }
    if (change.record() != null || (change.segment() != null && change.segment().live())) {
      feed.onEntryApplied(logIndex);
      if (log.isLeader()) {
        changes.add(change);
      }
    }
  }

  public void publishChanges() {
    if (!time.isServing()) {
      return;
    }
    // Edges that lack an inherited segment get it in the replay that their position triggers.
    List<SegmentDeadline> deadlines = new ArrayList<>();
    while (!inheritedSegments.isEmpty()) {
      SegmentId segment = inheritedSegments.remove();
      long knownMs = Math.max(state.getDeadlineMs(segment), feed.findPushedDeadlineMs(segment));
      publishSegment(segment, knownMs != 0 ? knownMs : chooseDeadlineMs(segment), deadlines);
    }
    List<SignedRecord> records = new ArrayList<>();
    while (!changes.isEmpty()) {
      Change change = changes.remove();
      if (change.segment() == null) {
        records.add(Objects.requireNonNull(change.record()));
      } else {
        SegmentId segment = change.segment().getId();
        records.addAll(publishSegment(segment, chooseDeadlineMs(segment), deadlines));
        segmentListener.accept(segment);
      }
    }
    if (time.getConfirmedTimeMs() > timelineMs) {
      timelineMs = time.getConfirmedTimeMs();
      records.add(state.getSigner().signRecord(createTimeline(), timelineMs));
    }
    for (SegmentDeadline deadline : deadlines) {
      entries.addDeadline(deadline);
      log.broadcastControlMessage(
          out -> SegmentDeadline.writeDeadline(PeerMessageKind.DEADLINE.writeTo(out), deadline));
    }
    entries.proposeDueEntries();
    if (!records.isEmpty()) {
      feed.pushRecords(records);
    }
  }

  private List<SignedRecord> publishSegment(
      SegmentId segment, long deadlineMs, List<SegmentDeadline> deadlines) {
    SegmentDeadline deadline = new SegmentDeadline(segment, deadlineMs);
    state.raiseUnrecordedDeadline(deadline);
    deadlines.add(deadline);
    List<SignedRecord> manifests = state.signManifests(segment);
    manifests.forEach(host::onPublished);
    return manifests;
  }

  /** The deadlines of a stream increase strictly, also after a change of the playout delay. */
  private long chooseDeadlineMs(SegmentId segment) {
    SegmentIndex index = state.getIndex(segment.streamId());
    int previousIndex = index.countBelow(segment.number()) - 1;
    long previousMs =
        previousIndex < 0
            ? 0
            : state.getDeadlineMs(segment.withNumber(index.getNumber(previousIndex)));
    return Math.max(previousMs + 1, time.getNowMs() + state.getDirectory().playoutDelayMs());
  }

  /** See {@link Timeline.Stream#backlogNumber}. */
  private int findBacklogNumber(SegmentIndex index, SavedSegment latest) {
    SegmentSlot slot = latest.slot();
    int delayMs = state.getDirectory().playoutDelayMs();
    int backlogNumber = Timeline.Stream.NO_BACKLOG;
    for (int position = index.getCount() - 1; position >= 0; position--) {
      int number = index.getNumber(position);
      long deadlineMs = state.getDeadlineMs(latest.getId().withNumber(number));
      if (deadlineMs <= timelineMs) {
        break;
      }
      long scheduledEndMs = slot.getEndMs() - (long) (slot.number() - number) * slot.segmentMs();
      backlogNumber = deadlineMs - delayMs - scheduledEndMs > delayMs / 2 ? number : backlogNumber;
    }
    return backlogNumber;
  }

  private Timeline createTimeline() {
    List<Timeline.Stream> streams = new ArrayList<>();
    for (Directory.Entry entry : state.getDirectory().streams()) {
      SegmentIndex index = state.getIndex(entry.streamId());
      SavedSegment latest = index.getLatest();
      if (latest != null) {
        SegmentSlot slot = latest.slot();
        streams.add(
            new Timeline.Stream(
                entry.streamId(),
                slot.number(),
                latest.last(),
                slot.epochMs(),
                slot.segmentMs(),
                findBacklogNumber(index, latest),
                index.listGaps()));
      }
    }
    return new Timeline(
        timelineMs,
        state.getDirectory().playoutDelayMs(),
        streams,
        state.getAccess().getReleasedEpoch());
  }
}

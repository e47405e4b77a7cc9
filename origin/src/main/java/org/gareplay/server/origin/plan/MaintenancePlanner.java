package org.gareplay.server.origin.plan;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.state.MatchState;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes that follow from earlier ones or from time. Each is derived from the committed
 * state, so the next leader finishes what this one began. They precede all waiting commands.
 */
public final class MaintenancePlanner {
  /**
   * A camera without a publisher has ended after this long, which covers the publisher's restart.
   */
  private static final long PUBLISHER_ABSENCE_MS = 30_000;

  /**
   * Phones can recover an ended fan camera's segments for this long, unless its entry is needed.
   */
  private static final long FEED_RETENTION_MS = 900_000;

  private static final long STREAM_CHECK_INTERVAL_MS = 100;

  private final MatchState state;
  private final MatchTimeService time;
  private final StreamPlanner streams;
  private final ChangePlanner changes;
  private final UploadPlanner uploads;
  private final Predicate<String> hasPublisher;
  private final Map<Integer, Long> publisherSeenAtMsByStreamId = new HashMap<>();
  private boolean catalogueChecked;
  private long nextStreamCheckMs;

  public MaintenancePlanner(
      MatchState state,
      MatchTimeService time,
      StreamPlanner streams,
      ChangePlanner changes,
      UploadPlanner uploads,
      Predicate<String> hasPublisher) {
    this.state = state;
    this.time = time;
    this.streams = streams;
    this.changes = changes;
    this.uploads = uploads;
    this.hasPublisher = hasPublisher;
  }

  public void onLeadershipChanged() {
    publisherSeenAtMsByStreamId.clear();
    uploads.onLeadershipChanged();
    onStateChanged();
  }

  public void onStateChanged() {
    catalogueChecked = false;
    nextStreamCheckMs = 0;
  }

  /** Returns the next change to propose, or null if none is due. */
  public @Nullable Change pollChange(LongSupplier requestIds) {
    if (!catalogueChecked) {
      Clip orphan = state.getCatalogue().findReplayOfWithdrawnFeed();
      if (orphan != null) {
        return changes.storeClip(requestIds.getAsLong(), orphan.withState(Clip.State.WITHDRAWN));
      }
      Clip expiring = state.getCatalogue().findExpiringReplay();
      if (expiring != null) {
        return new Change(requestIds.getAsLong(), changes.signClipEntry(expiring), null);
      }
      catalogueChecked = true;
    }
    if (time.getNowMs() >= nextStreamCheckMs) {
      nextStreamCheckMs = time.getNowMs() + STREAM_CHECK_INTERVAL_MS;
      for (Directory.Entry stream : state.getDirectory().streams()) {
        SignedRecord directory = updateStream(stream);
        if (directory != null) {
          return new Change(requestIds.getAsLong(), directory, null);
        }
      }
    }
    UploadChange timeout = uploads.pollChange();
    return timeout == null
        ? null
        : new Change(requestIds.getAsLong(), null, null).withRecording(timeout);
  }

  private @Nullable SignedRecord updateStream(Directory.Entry stream) {
    Clip feed = streams.findFeed(stream.name());
    boolean feedEnded = feed != null && feed.state() == Clip.State.ENDED;
    if (state.getCatalogue().isWithdrawnFeed(stream.streamId())
        || (feedEnded && streams.canArchive(stream, FEED_RETENTION_MS))) {
      return streams.removeStream(stream);
    }
    long nowMs = time.getNowMs();
    if (hasPublisher.test(stream.name())) {
      publisherSeenAtMsByStreamId.put(stream.streamId(), nowMs);
    }
    long absenceMs =
        nowMs - publisherSeenAtMsByStreamId.computeIfAbsent(stream.streamId(), id -> nowMs);
    boolean ended = hasEnded(stream, feedEnded || absenceMs >= PUBLISHER_ABSENCE_MS);
    return ended == stream.ended() ? null : streams.replaceStream(stream.withEnded(ended));
  }

  /** Viewers stay until the last segment has played, and only new video undoes an end. */
  private boolean hasEnded(Directory.Entry stream, boolean abandoned) {
    SavedSegment latest = state.getIndex(stream.streamId()).getLatest();
    if (latest == null) {
      return abandoned || stream.ended();
    }
    long deadlineMs = state.getDeadlineMs(latest.getId());
    boolean played = deadlineMs != 0 && time.getNowMs() >= deadlineMs + latest.durationMs();
    return played && (latest.last() || abandoned || stream.ended());
  }
}

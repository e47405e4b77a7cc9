package org.gareplay.protocol.phone.relay;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/** Decides which generation a relay transmits next. See journal/replay-start.md. */
final class SendOrder {
  private static final long CONGESTION_BACKLOG_US = 200_000;

  /** A waiting replay gets a frame after this many live frames, before dependent layers. */
  private static final int REPLAY_INTERVAL = 16;

  /** Live video yields to replays only with this playout delay, and only up to this backlog. */
  private static final int MIN_YIELDING_PLAYOUT_DELAY_MS = 1500;

  private static final long MAX_YIELDING_BACKLOG_US = 450_000;

  private enum Priority {
    KEY,
    DEPENDENT,
    /**
     * Repair beyond a normal amount, or while new video waits: feedback that is forged or cannot be
     * met.
     */
    EXCESS_REPAIR
  }

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Locality locality;
  private final Supplier<Directory> directory;
  private final List<SendEntry> entries;
  private int framesSinceReplay;
  private boolean replayRepairSentLast;
  private long frameSequence;

  /** Creates the order for {@code entries}, which the caller keeps sorted from the oldest. */
  SendOrder(
      LocalTimer timer,
      SplittableRandom random,
      Locality locality,
      Supplier<Directory> directory,
      List<SendEntry> entries) {
    this.timer = timer;
    this.random = random;
    this.locality = locality;
    this.directory = directory;
    this.entries = entries;
  }

  /** Returns how long the oldest live stripe has been waiting. */
  long getBacklogUs() {
    long backlogUs = 0;
    for (SendEntry entry : entries) {
      if (entry.live && entry.quota > 0) {
        backlogUs = Math.max(backlogUs, timer.getNowUs() - entry.queuedAtUs);
      }
    }
    return backlogUs;
  }

  @Nullable SendEntry selectEntry() {
    long backlogUs = getBacklogUs();
    boolean congested = backlogUs > CONGESTION_BACKLOG_US + 3 * locality.getSymbolGapUs();
    SendEntry live = selectLiveEntry(congested);
    SendEntry replay = selectReplayEntry();
    if (live == null || replay == null) {
      return live == null ? replay : live;
    }
    int replayInterval =
        switch (getPriority(live, congested)) {
          case KEY -> Integer.MAX_VALUE;
          // Only quota counts: the edge fits it into spare airtime, whereas feedback can be forged.
          case DEPENDENT -> replay.quota > 0 && canLiveYield(backlogUs) ? 1 : REPLAY_INTERVAL;
          case EXCESS_REPAIR -> 2;
        };
    return framesSinceReplay >= replayInterval ? replay : live;
  }

  /** Notes a frame of {@code entry}, before it is subtracted from the quota. */
  void recordFrame(SendEntry entry) {
    entry.sentSequence = ++frameSequence;
    framesSinceReplay = entry.live ? framesSinceReplay + 1 : 0;
    replayRepairSentLast = entry.live ? replayRepairSentLast : entry.quota == 0;
  }

  /**
   * Returns whether live video may alternate with a replay. A generation that lasts twice as long
   * needs less repair after bursts of loss, and no phone waits for a segment that is still being
   * captured.
   */
  private boolean canLiveYield(long backlogUs) {
    return backlogUs < MAX_YIELDING_BACKLOG_US
        && directory.get().playoutDelayMs() >= MIN_YIELDING_PLAYOUT_DELAY_MS
        && entries.stream()
            .noneMatch(
                entry ->
                    entry.live
                        && entry.generation.segment.manifestRecord != null
                        && entry.hasWork(timer.getNowUs()));
  }

  /** The generations of the oldest segment alternate, which spreads a burst of loss over them. */
  private @Nullable SendEntry selectLiveEntry(boolean congested) {
    SendEntry best = null;
    Priority bestPriority = Priority.EXCESS_REPAIR;

    for (SendEntry entry : entries) {
      if (entry.live && entry.hasWork(timer.getNowUs())) {
        Priority priority = getPriority(entry, congested);
        if (best == null || priority.compareTo(bestPriority) < 0) {
          best = entry;
          bestPriority = priority;

        } else if (priority == bestPriority
            && entry.generation.segment == best.generation.segment
            && entry.sentSequence < best.sentSequence) {
          best = entry;
        }
      }
    }
    return best;
  }

  private static Priority getPriority(SendEntry entry, boolean congested) {
    if (entry.generation.info.keyLayer()) {
      return entry.quota > 0 || entry.repairCount < 2 * entry.getNormalRepairCount()
          ? Priority.KEY
          : Priority.EXCESS_REPAIR;
    }
    return entry.quota > 0 || (!congested && entry.repairCount < entry.getNormalRepairCount())
        ? Priority.DEPENDENT
        : Priority.EXCESS_REPAIR;
  }

  /** Repair and quota alternate, so that forged feedback cannot stop a replay. */
  private @Nullable SendEntry selectReplayEntry() {
    SendEntry repair = null;
    for (SendEntry entry : entries) {
      if (!entry.live
          && entry.quota == 0
          && entry.isRepairing(timer.getNowUs())
          && (repair == null || entry.sentSequence < repair.sentSequence)) {
        repair = entry;
      }
    }
    SendEntry proactive = repair == null || replayRepairSentLast ? drawFromEarliestSegment() : null;
    return proactive == null ? repair : proactive;
  }

  /**
   * Draws a generation of the earliest segment of the stream that has waited longest, in proportion
   * to the remaining quotas. The generations of a segment thus share its whole transmission time.
   */
  private @Nullable SendEntry drawFromEarliestSegment() {
    SendEntry drawn = null;
    int quotaSum = 0;
    for (SendEntry entry : entries) {
      if (entry.live || entry.quota == 0) {
        continue;
      }
      SegmentId segment = entry.generation.segment.id;
      if (drawn == null || segment.precedes(drawn.generation.segment.id)) {
        drawn = entry;
        quotaSum = entry.quota;
      } else if (segment.equals(drawn.generation.segment.id)) {
        quotaSum += entry.quota;
        drawn = random.nextInt(quotaSum) < entry.quota ? entry : drawn;
      }
    }
    return drawn;
  }
}

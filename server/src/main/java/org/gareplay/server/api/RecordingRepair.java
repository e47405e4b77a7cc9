package org.gareplay.server.api;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.runtime.OriginReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the recordings of approved feeds to a replica that has started without them. It counts
 * towards their majority as soon as it has the log, also after a restore or on a new disk.
 */
final class RecordingRepair implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RecordingRepair.class);
  private static final long RETRY_INTERVAL_MS = 500;

  /** A peer whose API is unreachable keeps this replica unhealthy for only so many attempts. */
  private static final int MAX_BLOCKING_ATTEMPT_COUNT = 10;

  private final OriginReplica replica;
  private final RecordingReplicator replicator;
  private final List<String> storedFeedNames;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("feed-repair", true));
  private volatile boolean blocking = true;
  private int attemptCount;

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  RecordingRepair(OriginReplica replica, RecordingReplicator replicator) {
    this.replica = replica;
    this.replicator = replicator;
    storedFeedNames =
        replicator.getStore().listRecordings().stream().map(StoredRecording::getFeedName).toList();
    thread.scheduleWithFixedDelay(
        this::collectRecordings, 0, RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns whether a reachable peer may have a recording that this replica still lacks. */
  boolean isCopying() {
    return blocking && !listMissingFeeds().isEmpty();
  }

  private List<String> listMissingFeeds() {
    return replica
        .queryMatch(match -> match.getCatalogue().listClips(Clip::isApprovedFeed))
        .stream()
        .map(Clip::name)
        .filter(name -> !storedFeedNames.contains(name))
        .toList();
  }

  private void collectRecordings() {
    try {
      replica.awaitCurrent();
      if (++attemptCount > MAX_BLOCKING_ATTEMPT_COUNT) {
        blocking = false;
      }
      boolean allReachable =
          replica.getStatus().replica().reachablePeerIds().size() + 1
              == replica.getOptions().venue().origins().size();
      List<String> feedNames = listMissingFeeds();
      feedNames.forEach(name -> replicator.collectRecordings(name, /* all= */ true));
      blocking = false;
      if (allReachable || feedNames.isEmpty()) {
        thread.shutdown();
      }
    } catch (RuntimeException e) {
      logger.debug("cannot collect the recordings now", e);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}

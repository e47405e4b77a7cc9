package org.gareplay.server.fancamera;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.gareplay.server.fancamera.MissingRecordings.Source;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the {@link MissingRecordings} from the peers. */
final class RecordingRepair implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RecordingRepair.class);
  private static final long RETRY_INTERVAL_MS = 500;

  private final RecordingReplicator replicator;
  private final MissingRecordings missing;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("feed-repair", true));

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  RecordingRepair(RecordingReplicator replicator) {
    this.replicator = replicator;
    missing = replicator.getMissingRecordings();
    thread.scheduleWithFixedDelay(
        this::collectRecordings, 0, RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns which recordings this replica may lack and what ends that, or null if it has all. */
  @Nullable String findProblem() {
    List<Source> sources;
    try {
      sources = missing.listRequiredSources();
    } catch (CommandException catchingUp) {
      return ReplicatedLog.COPYING_PROBLEM;
    }
    return sources.isEmpty()
        ? null
        : ("%s: replicas %s may have the only copy of video from the fans' cameras %s; keep their"
                + " disks, start them and check their http_port; start one whose disk is lost for"
                + " good on an empty directory")
            .formatted(
                ReplicatedLog.COPYING_PROBLEM,
                sources.stream().map(Source::peerId).distinct().sorted().toList(),
                sources.stream().map(Source::feedName).distinct().toList());
  }

  private void collectRecordings() {
    try {
      List<Source> sources = missing.listSources();
      missing.updateMarker();
      if (sources.isEmpty()) {
        thread.shutdown();
      }
      replicator.collectCopies(sources);
    } catch (RuntimeException e) {
      logger.debug("cannot collect the recordings now", e);
    }
  }

  @Override
  public void close() {
    thread.shutdown();
    try {
      missing.updateMarker();
    } catch (RuntimeException e) {
      logger.debug("cannot update the marker of missing recordings", e);
    }
  }
}

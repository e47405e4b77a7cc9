package org.gareplay.server.fancamera;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the feeds of which this replica may have lost pieces, because it started on an empty
 * directory or an old copy. The log does not name the pieces, so that holds for each feed that was
 * approved before the start, until both peers have sent their copies. Thread-safe.
 */
final class MissingRecordings {
  private static final Logger logger = LoggerFactory.getLogger(MissingRecordings.class);
  private static final String MARKER_FILE = "recordings-incomplete";

  /** A peer's copies of the recordings of one feed. */
  record Source(String feedName, int peerId) {}

  private final OriginReplica replica;
  private final Path directory;
  private final List<Integer> peerIds;
  private final boolean markedAtStart;

  /** Null until the replica has caught up. */
  private @Nullable Set<Source> pendingSources;

  /** Whether the replica had heard both peers when it set {@link #pendingSources}. */
  private volatile boolean caughtUpWithAllPeers;

  MissingRecordings(OriginReplica replica, RecordingStore store) {
    this.replica = replica;
    OriginOptions options = replica.getOptions();
    directory = options.dataDirectory();
    peerIds =
        IntStream.range(0, options.venue().origins().size())
            .filter(id -> id != options.replicaId())
            .boxed()
            .toList();
    markedAtStart = isMarked(directory);
    // A new directory needs its marker before its log has caught up.
    if (store.listRecordings().isEmpty()) {
      setMarked(true);
    }
  }

  /** Returns whether the replica of {@code dataDirectory} stopped with recordings missing. */
  static boolean isMarked(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(MARKER_FILE));
  }

  /**
   * Returns the copies of open feeds that this replica has not received since its start.
   *
   * @throws CommandException while the replica is catching up
   */
  synchronized List<Source> listSources() {
    Set<Source> pending = pendingSources;
    if (pending == null || !pending.isEmpty()) {
      List<Source> open =
          replica.queryMatch(match -> match.getCatalogue().listClips(Clip::isApprovedFeed)).stream()
              .flatMap(clip -> peerIds.stream().map(id -> new Source(clip.name(), id)))
              .toList();
      if (pending == null) {
        caughtUpWithAllPeers = replica.hasHeardAllPeers();
        pending = new LinkedHashSet<>(open);
        pendingSources = pending;
      }
      pending.retainAll(open);
    }
    return List.copyOf(pending);
  }

  synchronized void markReceived(Source source) {
    Objects.requireNonNull(pendingSources).remove(source);
  }

  /**
   * Returns those of {@link #listSources} that may hold the only copy of a piece. A replica catches
   * up without a peer only if its disk counts as current; then only the marker shows a loss.
   */
  List<Source> listRequiredSources() {
    List<Source> sources = listSources();
    return sources.isEmpty() || markedAtStart || caughtUpWithAllPeers ? sources : List.of();
  }

  /** Returns whether this replica has each piece of the feed that it has ever acknowledged. */
  boolean isComplete(String feedName) {
    return listRequiredSources().stream().noneMatch(source -> source.feedName().equals(feedName));
  }

  /** Stores for the next start, and for a backup, whether any recording is missing. */
  void updateMarker() {
    setMarked(!listRequiredSources().isEmpty());
  }

  private void setMarked(boolean marked) {
    Path marker = directory.resolve(MARKER_FILE);
    try {
      if (!marked) {
        Files.deleteIfExists(marker);
      } else if (!isMarked(directory)) {
        DirectoryMarkers.writeFile(marker, new byte[0]);
      }
    } catch (IOException e) {
      logger.warn("Cannot update {}: {}", marker, e.toString());
    }
  }
}

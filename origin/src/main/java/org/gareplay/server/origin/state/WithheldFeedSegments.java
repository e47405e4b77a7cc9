package org.gareplay.server.origin.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.replication.ReplicatedLog;

/**
 * The segments of fans' cameras that wait for an operator's decision. Each is a blob of the log,
 * and outlasts its feed, unless that is withdrawn or removed.
 */
public final class WithheldFeedSegments {
  private final ReplicatedLog log;
  private final Map<String, SortedMap<Long, Integer>> logIndexesByFeed = new TreeMap<>();

  /** Outlasts the feed too, because a former host may return with a spool at any time. */
  private final Map<String, Set<Long>> deletedTokensByFeed = new HashMap<>();

  WithheldFeedSegments(ReplicatedLog log) {
    this.log = log;
  }

  /** Replaces any segment that has the same token. */
  void addSegment(int logIndex, RecordingChange.Withhold change) {
    Integer replacedIndex =
        logIndexesByFeed
            .computeIfAbsent(change.clipName(), name -> new TreeMap<>())
            .put(change.token(), logIndex);
    if (replacedIndex != null) {
      log.deleteBlob(replacedIndex);
    }
  }

  void deleteFeeds(Predicate<String> discarded) {
    for (String feedName : List.copyOf(logIndexesByFeed.keySet())) {
      if (discarded.test(feedName)) {
        getLogIndexes(feedName).values().forEach(log::deleteBlob);
        logIndexesByFeed.remove(feedName);
      }
    }
  }

  /** Earlier releases kept the segments of a withdrawn feed until such a change. */
  void deleteSegment(RecordingChange.DeleteWithheld change) {
    if (!containsSegment(change.clipName(), change.token())) {
      return;
    }
    SortedMap<Long, Integer> logIndexes = getLogIndexes(change.clipName());
    log.deleteBlob(getLogIndex(change.clipName(), change.token()));
    logIndexes.remove(change.token());
    deletedTokensByFeed
        .computeIfAbsent(change.clipName(), name -> new HashSet<>())
        .add(change.token());
    if (logIndexes.isEmpty()) {
      logIndexesByFeed.remove(change.clipName());
    }
  }

  public boolean containsSegment(String feedName, long token) {
    return getLogIndexes(feedName).containsKey(token);
  }

  /** Returns whether the segment is withheld, or was until an operator deleted it. */
  public boolean wasWithheld(String feedName, long token) {
    return containsSegment(feedName, token)
        || deletedTokensByFeed.getOrDefault(feedName, Set.of()).contains(token);
  }

  /** Returns whether no replica has the file that {@link #readFile} cannot read. */
  public boolean isFileLost(String feedName, long token) {
    return log.isBlobLost(getLogIndex(feedName, token));
  }

  /** Returns the tokens in the order of capture. */
  public List<Long> listTokens(String feedName) {
    return List.copyOf(getLogIndexes(feedName).keySet());
  }

  public List<WithheldSegments> listCounts() {
    return logIndexesByFeed.entrySet().stream()
        .map(
            feed ->
                new WithheldSegments(
                    feed.getKey(), WithheldSegments.REPLICATED, feed.getValue().size()))
        .toList();
  }

  /** Returns the segment's spool file. */
  public byte[] readFile(String feedName, long token) {
    WireReader blob = log.readBlob(getLogIndex(feedName, token));
    if (blob == null) {
      throw new CommandException(
          CommandResult.Status.UNAVAILABLE,
          "this replica lacks the file of withheld segment " + token);
    }
    return blob.readBytes(blob.getRemaining());
  }

  private int getLogIndex(String feedName, long token) {
    Integer logIndex = getLogIndexes(feedName).get(token);
    if (logIndex == null) {
      throw new CommandException(
          CommandResult.Status.NOT_FOUND,
          "stream \"%s\" has no withheld segment %d".formatted(feedName, token));
    }
    return logIndex;
  }

  private SortedMap<Long, Integer> getLogIndexes(String feedName) {
    return logIndexesByFeed.getOrDefault(feedName, new TreeMap<>());
  }
}

package org.gareplay.server.replication;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one log from the valid records of several damaged ones. A term and an index identify an
 * entry and all its predecessors, so the newest log can be followed backwards through any of them.
 */
public final class LogMerger {
  private record Location(Disk disk, String name, long offset, int frameBytes) {}

  private final Map<LogPosition, Location> locations = new HashMap<>();
  private final Map<LogPosition, Integer> previousTerms = new HashMap<>();

  /** {@link DamagedLog#getMaxCommitIndex} of each replica that has a trusted log. */
  private final Map<Integer, Long> maxCommitIndexesByReplicaId = new HashMap<>();

  private LogDamage damage = LogDamage.NONE;
  private LogReader.@Nullable State state;
  private boolean outdated;

  /** Reads the log and the quarantined logs of a stopped replica. */
  public void addDirectory(Disk disk) {
    outdated |= DirectoryMarkers.isOutdated(disk);
    boolean superseded = false;
    for (String name : DamagedLog.listLogFiles(disk)) {
      DamagedLog log = new DamagedLog(disk, name);
      damage = damage.mergeWith(log.getDamage());
      if (log.getDataSetId() != 0) {
        LogReader.State last = Objects.requireNonNull(log.getState());
        addState(last);
        // Only the newest trusted log shows all that the replica has confirmed.
        if (last.trusted() && !log.isEndUnreadable() && !superseded) {
          maxCommitIndexesByReplicaId.merge(last.replicaId(), log.getMaxCommitIndex(), Math::max);
        }
        superseded |= last.trusted();
      }
      superseded |= log.isEndUnreadable();
      addEntries(disk, name);
    }
  }

  private void addState(LogReader.State next) {
    if (state != null && state.getRunningId() != next.getRunningId()) {
      throw new StorageFormatException("the data directories hold different matches or restores");
    }
    if (state == null || next.term() > state.term()) {
      state = next;
    }
  }

  private void addEntries(Disk disk, String name) {
    NavigableMap<Long, Integer> termsByIndex = new TreeMap<>();
    long commitIndex = 0;
    long expectedOffset = 0;
    LogReader reader = new LogReader(disk, name);
    LogReader.LogRecord record;
    while ((record = reader.readNextRecord()) != null) {
      if (record.offset() != expectedOffset) {
        // A lost record may have replaced any uncommitted entry.
        termsByIndex.tailMap(commitIndex, false).clear();
      }
      expectedOffset = record.offset() + record.frameBytes();
      if (record.type() == LogReader.COMMIT_RECORD) {
        commitIndex = RaftCodec.readIndex(record.fields());
      } else if (record.type() == LogReader.ENTRY_RECORD) {
        LogPosition position = LogPosition.readFrom(record.fields());
        locations.put(position, new Location(disk, name, record.offset(), record.frameBytes()));
        Integer previousTerm = termsByIndex.get(position.index() - 1);
        if (previousTerm != null && previousTerm != position.term()) {
          previousTerms.put(position, previousTerm);
        }
        termsByIndex.tailMap(position.index(), true).clear();
        termsByIndex.put(position.index(), position.term());
      }
    }
  }

  /** Returns whether the logs come from a majority, and show no commit beyond the merged end. */
  public boolean isComplete() {
    long currentCount =
        maxCommitIndexesByReplicaId.values().stream()
            .filter(index -> index >= damage.committed().index())
            .count();
    return state != null
        && !outdated
        && currentCount > state.replicaCount() / 2
        && damage.isCommitCoveredBy(damage.end());
  }

  /** Returns whether a log or a client's receipt may show a commit beyond {@code index}. */
  public boolean hasCommitAfter(long index) {
    return outdated || damage.committed().index() > index;
  }

  /** Writes the merged log to the new {@code file}, which the caller must sync before any use. */
  public void writeLog(Path file) throws IOException {
    if (state == null) {
      throw new StorageFormatException("the logs are damaged or empty: no record names the match");
    }
    LogReader.State merged =
        new LogReader.State(
            state.replicaId(),
            state.replicaCount(),
            Math.max(state.term(), damage.end().term()),
            state.replicaId(),
            state.dataSetId(),
            /* trusted= */ true,
            state.restoreId());
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))) {
      long size =
          writeRecord(output, merged.writeTo(LogStore.startRecord(LogReader.STATE_RECORD, 0)));
      for (Location location : listLocations()) {
        byte[] frame = location.disk.readBytes(location.name, location.offset, location.frameBytes);
        WireReader fields =
            Objects.requireNonNull(LogReader.parseRecord(frame, location.offset, location.offset))
                .fields();
        size +=
            writeRecord(
                output,
                LogStore.startRecord(LogReader.ENTRY_RECORD, size)
                    .writeBytes(fields.readBytes(fields.getRemaining())));
      }
    }
  }

  private Iterable<Location> listLocations() {
    ArrayDeque<Location> ordered = new ArrayDeque<>();
    LogPosition position = damage.end();
    while (position.index() > 0) {
      Location location = locations.get(position);
      if (location == null) {
        throw new StorageFormatException(
            "log entry "
                + position.index()
                + " is damaged or missing in every given directory;"
                + " add the other replicas' directories with --data");
      }
      ordered.addFirst(location);
      position =
          new LogPosition(
              previousTerms.getOrDefault(position, position.term()), position.index() - 1);
    }
    return ordered;
  }

  private static int writeRecord(OutputStream output, WireWriter record) throws IOException {
    byte[] frame = Frames.encodeFrame(record.toByteArray());
    output.write(frame);
    return frame.length;
  }
}

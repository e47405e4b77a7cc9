package org.gareplay.server.origin.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.server.origin.entry.AuditNote;
import org.gareplay.server.origin.entry.MatchEntry;

/** The operators' changes of this match, in the order of their commits. */
public final class AuditLog {
  /**
   * One change.
   *
   * @param sequence 1, 2, 3 and so on
   * @param timeMs wall-clock time
   */
  public record Entry(int sequence, long timeMs, AuditNote note) {}

  private final List<Entry> entries = new ArrayList<>();

  AuditLog() {}

  void applyEntry(MatchEntry entry) {
    AuditNote note = entry.change().audit();
    if (note != null) {
      entries.add(new Entry(entries.size() + 1, entry.timeMs() + entry.wallOffsetMs(), note));
    }
  }

  /** Returns up to {@code limit} entries with a sequence below {@code before}, newest first. */
  public List<Entry> listEntries(int before, int limit) {
    return IntStream.iterate(
            Math.min(before - 1, entries.size()),
            sequence -> sequence > 0,
            sequence -> sequence - 1)
        .limit(limit)
        .mapToObj(sequence -> entries.get(sequence - 1))
        .toList();
  }
}

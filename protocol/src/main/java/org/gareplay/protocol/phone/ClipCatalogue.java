package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** A phone's copy of the newest part of the clip catalogue, plus clips looked up by name. */
final class ClipCatalogue {
  private static final int MAX_CLIP_COUNT = 1024;

  private final NavigableMap<Integer, SignedRecord> recentRecords = new TreeMap<>();
  private final Map<String, ClipEntry> clipsByName = new LinkedHashMap<>();

  /** No entry up to this sequence is still expected. */
  private int sequence;

  /** Forgets the catalogue of an earlier match. */
  void clear() {
    recentRecords.clear();
    clipsByName.clear();
    sequence = 0;
  }

  int getSequence() {
    return sequence;
  }

  @Nullable ClipEntry findClip(String name) {
    return clipsByName.get(name);
  }

  @Nullable SignedRecord findRecord(int entrySequence) {
    return recentRecords.get(entrySequence);
  }

  /** Old entries are accepted only as the answer to a lookup: any other could undo a withdrawal. */
  boolean isNew(ClipEntry clip, boolean lookedUp) {
    return !recentRecords.containsKey(clip.sequence())
        && (clip.sequence() > sequence || (lookedUp && !clipsByName.containsKey(clip.name())));
  }

  /** Adds a verified entry, and returns whether it is the current one for its name. */
  boolean addEntry(ClipEntry clip, SignedRecord record, Consumer<ClipEntry> delistingListener) {
    recentRecords.put(clip.sequence(), record);
    int oldestExcluded = recentRecords.lastKey() - ClipEntry.SYNCHRONISED_COUNT;
    if (sequence < oldestExcluded) {
      // The skipped entries may have withdrawn any older clip.
      for (ClipEntry older : new ArrayList<>(clipsByName.values())) {
        if (!older.withdrawn() && older.sequence() <= oldestExcluded) {
          clipsByName.remove(older.name());
          delistingListener.accept(
              new ClipEntry(
                  older.matchId(),
                  older.sequence(),
                  older.name(),
                  older.title(),
                  true,
                  older.durationMs(),
                  older.firstSegment(),
                  older.segmentHashes()));
        }
      }
      sequence = oldestExcluded;
    }
    recentRecords.headMap(oldestExcluded, true).clear();
    while (recentRecords.containsKey(sequence + 1)) {
      sequence++;
    }
    ClipEntry current = clipsByName.get(clip.name());
    if (current != null && current.sequence() > clip.sequence()) {
      return false;
    }
    clipsByName.put(clip.name(), clip);
    if (clipsByName.size() > MAX_CLIP_COUNT) {
      clipsByName.remove(clipsByName.keySet().iterator().next());
    }
    return true;
  }
}

package org.gareplay.protocol.phone.store;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** A phone's copy of the newest part of the clip catalogue, plus clips looked up by name. */
public final class ClipCatalogue {
  private static final int MAX_CLIP_COUNT = 1024;

  private final NavigableMap<Integer, SignedRecord> recentRecords = new TreeMap<>();
  private final Map<String, ClipEntry> clipsByName = new LinkedHashMap<>();

  /** By descending sequence, the listed clips that a missed entry may have withdrawn. */
  private final Map<Integer, String> unconfirmedNames = new TreeMap<>(Comparator.reverseOrder());

  /** No entry up to this sequence is still expected. */
  private int sequence;

  /** Forgets the catalogue of an earlier match. */
  public void clear() {
    recentRecords.clear();
    clipsByName.clear();
    unconfirmedNames.clear();
    sequence = 0;
  }

  public int getSequence() {
    return sequence;
  }

  /** Returns the current entry of a clip, or null if it is unknown or unconfirmed. */
  public @Nullable ClipEntry findClip(String name) {
    ClipEntry clip = clipsByName.get(name);
    return clip == null || unconfirmedNames.containsKey(clip.sequence()) ? null : clip;
  }

  public @Nullable SignedRecord findRecord(int entrySequence) {
    return recentRecords.get(entrySequence);
  }

  /** Returns the sequences above {@code heldSequence} that are missing below the newest entry. */
  public IntStream listMissingSequences(int heldSequence) {
    return IntStream.range(
            Math.max(sequence, heldSequence) + 1,
            recentRecords.isEmpty() ? 0 : recentRecords.lastKey())
        .filter(missing -> !recentRecords.containsKey(missing));
  }

  /** Returns a view of the names that need a lookup, newest clip first. */
  public Collection<String> getUnconfirmedNames() {
    return unconfirmedNames.values();
  }

  /** Old entries are accepted only as the answer to a lookup: any other could undo a withdrawal. */
  public boolean isNew(ClipEntry clip, boolean lookedUp) {
    return (clip.sequence() > sequence && !recentRecords.containsKey(clip.sequence()))
        || (lookedUp && findClip(clip.name()) == null);
  }

  /**
   * Adds a verified entry, and returns whether it is newer than the one held for its name.
   *
   * @param unconfirmedListener receives each clip that the entry shows to be unconfirmed
   */
  public boolean addEntry(
      ClipEntry clip, SignedRecord record, Consumer<String> unconfirmedListener) {
    recentRecords.put(clip.sequence(), record);
    int oldestExcluded = recentRecords.lastKey() - ClipEntry.SYNCHRONISED_COUNT;
    if (sequence < oldestExcluded) {
      for (ClipEntry older : clipsByName.values()) {
        if (!older.withdrawn()
            && older.sequence() <= oldestExcluded
            && unconfirmedNames.put(older.sequence(), older.name()) == null) {
          unconfirmedListener.accept(older.name());
        }
      }
      sequence = oldestExcluded;
    }
    recentRecords.headMap(oldestExcluded, true).clear();
    while (recentRecords.containsKey(sequence + 1)) {
      sequence++;
    }
    ClipEntry current = clipsByName.get(clip.name());
    if (current != null && current.sequence() <= clip.sequence()) {
      unconfirmedNames.remove(current.sequence());
    }
    if (current != null && current.sequence() >= clip.sequence()) {
      return false;
    }
    clipsByName.remove(clip.name()); // Eviction follows the latest entry.
    clipsByName.put(clip.name(), clip);
    if (clipsByName.size() > MAX_CLIP_COUNT) {
      ClipEntry oldest = clipsByName.values().iterator().next();
      clipsByName.remove(oldest.name());
      unconfirmedNames.remove(oldest.sequence());
    }
    return true;
  }
}

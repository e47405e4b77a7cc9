package org.gareplay.protocol.phone.store;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** A phone's copy of the newest part of the clip catalogue, plus clips looked up by name. */
public final class ClipCatalogue {
  private static final int MAX_CLIP_COUNT = 1024;

  private final NavigableMap<Integer, SignedRecord> recentRecords = new TreeMap<>();
  private final Map<String, SignedRecord> recordsByName = new LinkedHashMap<>();

  /** The clips whose entries may be forged. Only a request looks them up, to spare the tower. */
  private final Set<String> revokedNames = new HashSet<>();

  /** By descending sequence, the listed clips that a missed entry may have withdrawn. */
  private final Map<Integer, String> unconfirmedNames = new TreeMap<>(Comparator.reverseOrder());

  /** Entries that were fetched by sequence after their time. Only the scan applies them. */
  private final Map<Integer, SignedRecord> olderRecords = new LinkedHashMap<>();

  /**
   * The next entry of the scan, which descends from the newest one. Its first entry for a name is
   * the current one, whoever has relayed it.
   */
  private int scanSequence = Integer.MAX_VALUE;

  /** No entry up to this sequence is still expected. */
  private int sequence;

  /** Forgets the catalogue of an earlier match. */
  public void clear() {
    recentRecords.clear();
    recordsByName.clear();
    revokedNames.clear();
    unconfirmedNames.clear();
    olderRecords.clear();
    sequence = 0;
    restartScan();
  }

  public int getSequence() {
    return sequence;
  }

  /** Returns the current entry of a clip, or null if it is unknown or unconfirmed. */
  public @Nullable ClipEntry findClip(String name) {
    SignedRecord record = recordsByName.get(name);
    return record == null
            || revokedNames.contains(name)
            || unconfirmedNames.containsKey(getClip(record).sequence())
        ? null
        : getClip(record);
  }

  private static ClipEntry getClip(SignedRecord record) {
    return (ClipEntry) record.getBody();
  }

  public @Nullable SignedRecord findRecord(int entrySequence) {
    return recentRecords.getOrDefault(entrySequence, olderRecords.get(entrySequence));
  }

  /** Returns whether the held entry of a clip has a revoked signing key. */
  public boolean isRevoked(String name) {
    return revokedNames.contains(name);
  }

  /** Stores a verified entry below the synchronised range, for the scan or for a neighbour's. */
  public void addOlderEntry(SignedRecord record) {
    olderRecords.put(getClip(record).sequence(), record);
    if (olderRecords.size() > ClipEntry.SYNCHRONISED_COUNT) {
      olderRecords.remove(olderRecords.keySet().iterator().next());
    }
  }

  /** Advances the scan to the current entry of a revoked name; null if it lacks an entry first. */
  public @Nullable SignedRecord pollScannedEntry() {
    if (recentRecords.isEmpty()) {
      return null;
    }
    scanSequence = Math.min(scanSequence, recentRecords.lastKey());
    for (SignedRecord record; (record = findRecord(scanSequence)) != null; ) {
      scanSequence--;
      if (isRevoked(getClip(record).name())) {
        return record;
      }
    }
    return null;
  }

  /** Returns the sequences that the scan lacks among its next {@code count}. */
  public IntStream listScanSequences(int count) {
    int firstSequence = Math.min(scanSequence, getNewestSequence());
    return IntStream.rangeClosed(Math.max(1, firstSequence - count + 1), firstSequence)
        .filter(next -> findRecord(next) == null);
  }

  private void restartScan() {
    scanSequence = Integer.MAX_VALUE;
  }

  private int getNewestSequence() {
    return recentRecords.isEmpty() ? 0 : recentRecords.lastKey();
  }

  /** Returns the sequences above {@code heldSequence} that are missing below the newest entry. */
  public IntStream listMissingSequences(int heldSequence) {
    return IntStream.range(Math.max(sequence, heldSequence) + 1, getNewestSequence())
        .filter(missing -> !recentRecords.containsKey(missing));
  }

  /** Returns a view of the names that need a lookup, newest clip first. */
  public Collection<String> getUnconfirmedNames() {
    return unconfirmedNames.values();
  }

  /**
   * Returns whether a lookup that an edge answered at {@code catalogueSequence} is conclusive: any
   * later entry is one that this phone synchronises.
   */
  public boolean isAnswerCurrent(int catalogueSequence) {
    return catalogueSequence >= getNewestSequence() - ClipEntry.SYNCHRONISED_COUNT;
  }

  /**
   * Old entries are accepted only as the answer to a lookup, or under a later key than the one held
   * for their sequence: any other could undo a withdrawal.
   */
  public boolean isNew(SignedRecord record, boolean lookedUp) {
    ClipEntry clip = getClip(record);
    SignedRecord held = recentRecords.get(clip.sequence());
    return (held == null ? clip.sequence() > sequence : record.getKeyIndex() > held.getKeyIndex())
        || (lookedUp && findClip(clip.name()) == null);
  }

  /**
   * Adds a verified entry, and returns whether it replaces another one for its name.
   *
   * @param unconfirmedListener receives each clip that the entry evicts, or shows to be unconfirmed
   */
  public boolean addEntry(SignedRecord record, Consumer<String> unconfirmedListener) {
    ClipEntry clip = getClip(record);
    // A forged sequence can exceed the true one, but only the answer to a lookup proves that.
    boolean replacesRevoked = revokedNames.contains(clip.name()) && !isNew(record, false);
    recentRecords.put(clip.sequence(), record);
    advanceSequence(unconfirmedListener);
    SignedRecord held = recordsByName.get(clip.name());
    ClipEntry current = held == null ? null : getClip(held);
    if (current != null && current.sequence() > clip.sequence() && !replacesRevoked) {
      if (isRevoked(clip.name())) {
        restartScan(); // It may have passed this sequence, and must not confirm an earlier entry.
      }
      return false;
    }
    clearUnconfirmed(held);
    if (!clip.equals(current)) {
      recordsByName.remove(clip.name()); // Eviction follows the latest entry.
    }
    recordsByName.put(clip.name(), record);
    if (recordsByName.size() > MAX_CLIP_COUNT) {
      evictOldestClip(unconfirmedListener);
    }
    return !clip.equals(current);
  }

  /** An evicted clip is unconfirmed, because a missed withdrawal would no longer be looked up. */
  private void evictOldestClip(Consumer<String> unconfirmedListener) {
    ClipEntry evicted =
        recordsByName.values().stream()
            .map(ClipCatalogue::getClip)
            .min(Comparator.comparing(clip -> clip.rank() == ClipEntry.Rank.PINNED))
            .orElseThrow(IllegalStateException::new);
    clearUnconfirmed(recordsByName.remove(evicted.name()));
    if (!evicted.withdrawn()) {
      unconfirmedListener.accept(evicted.name());
    }
  }

  private void clearUnconfirmed(@Nullable SignedRecord record) {
    if (record != null && !revokedNames.remove(getClip(record).name())) {
      unconfirmedNames.remove(getClip(record).sequence());
    }
  }

  private void advanceSequence(Consumer<String> unconfirmedListener) {
    int oldestExcluded = recentRecords.lastKey() - ClipEntry.SYNCHRONISED_COUNT;
    if (sequence < oldestExcluded) {
      for (SignedRecord record : recordsByName.values()) {
        ClipEntry older = getClip(record);
        if (!older.withdrawn()
            && older.sequence() <= oldestExcluded
            && !revokedNames.contains(older.name())
            && unconfirmedNames.put(older.sequence(), older.name()) == null) {
          unconfirmedListener.accept(older.name());
        }
      }
      sequence = oldestExcluded;
      restartScan();
    }
    recentRecords.headMap(oldestExcluded, true).clear();
    while (recentRecords.containsKey(sequence + 1)) {
      sequence++;
    }
  }

  /** Distrusts the entries that a leaked key may have signed, and expects their sequences again. */
  public void revokeEntries(
      Predicate<SignedRecord> isRevoked, Consumer<String> unconfirmedListener) {
    recordsByName.forEach(
        (name, record) -> {
          if (isRevoked.test(record) && revokedNames.add(name)) {
            unconfirmedNames.remove(getClip(record).sequence(), name);
            unconfirmedListener.accept(name);
          }
        });
    olderRecords.values().removeIf(isRevoked);
    restartScan();
    if (recentRecords.values().removeIf(isRevoked)) {
      sequence = 0;
      if (!recentRecords.isEmpty()) {
        advanceSequence(unconfirmedListener);
      }
    }
  }
}

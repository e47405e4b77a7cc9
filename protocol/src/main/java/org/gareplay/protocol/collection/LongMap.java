package org.gareplay.protocol.collection;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map with {@code long} keys that iterates in insertion order. An entry takes about 21 bytes, or
 * 12 if its value holds its key, and no object of its own; see journal/packed-segments.md.
 */
public final class LongMap<V> {
  private static final int MIN_CAPACITY = 4;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Receives entries, and must not modify the map. */
  public interface Visitor<V> {
    /** Returns whether the iteration continues. */
    boolean visitEntry(long key, V value);
  }

  /** If set, it replaces {@link #keys}, which stays empty. */
  private final @Nullable ToLongFunction<V> keyFunction;

  // The entries in insertion order. A removed one has a null value until the next compaction.
  private long[] keys;
  private @Nullable Object[] values = new Object[MIN_CAPACITY];

  /**
   * A hash table with linear probing. A free slot is 0. The others hold an entry's index plus 1,
   * and above it bits of the key's hash, so that a probe seldom reads another key's entry.
   */
  private int[] slots = createSlots(MIN_CAPACITY);

  private int startIndex;
  private int endIndex;

  public LongMap() {
    keyFunction = null;
    keys = new long[MIN_CAPACITY];
  }

  /** Creates a map that stores no keys, because {@code keyFunction} returns each value's key. */
  public LongMap(ToLongFunction<V> keyFunction) {
    this.keyFunction = keyFunction;
    keys = new long[0];
  }

  public boolean containsKey(long key) {
    return slots[findSlot(key)] != 0;
  }

  public @Nullable V get(long key) {
    int index = getIndex(findSlot(key));
    return index < 0 ? null : getValue(index);
  }

  /** Adds the newest entry, or replaces a value without changing the order. */
  public void put(long key, V value) {
    int slot = findSlot(key);
    if (slots[slot] == 0) {
      if (endIndex == values.length) {
        compactEntries();
        slot = findSlot(key);
      }
      setKey(endIndex, key);
      slots[slot] = getTag(key) + ++endIndex;
    }
    values[getIndex(slot)] = value;
  }

  public @Nullable V remove(long key) {
    int index = getIndex(findSlot(key));
    if (index < 0) {
      return null;
    }
    V value = getValue(index);
    values[index] = null;
    while (startIndex < endIndex && values[startIndex] == null) {
      startIndex++;
    }
    return value;
  }

  /** Removes the oldest entry, if there is one. */
  public void removeOldest() {
    if (startIndex < endIndex) {
      remove(getKey(startIndex));
    }
  }

  /** Visits the entries, oldest first. */
  public void visitEntries(Visitor<V> visitor) {
    for (int index = startIndex; index < endIndex; index++) {
      V value = getValue(index);
      if (value != null && !visitor.visitEntry(getKey(index), value)) {
        return;
      }
    }
  }

  public void forEachValue(Consumer<V> action) {
    visitEntries(
        (key, value) -> {
          action.accept(value);
          return true;
        });
  }

  @SuppressWarnings("unchecked") // Only put stores values.
  private @Nullable V getValue(int index) {
    return (V) values[index];
  }

  /** Returns the key of an entry that has not been removed. */
  private long getKey(int index) {
    return keyFunction == null
        ? keys[index]
        : keyFunction.applyAsLong(Objects.requireNonNull(getValue(index)));
  }

  private void setKey(int index, long key) {
    if (keyFunction == null) {
      keys[index] = key;
    }
  }

  /** Returns the index of the entry in {@code slot}, or -1. */
  private int getIndex(int slot) {
    return (slots[slot] & getIndexMask()) - 1;
  }

  private int getIndexMask() {
    return -1 >>> Integer.numberOfLeadingZeros(slots.length);
  }

  private int getTag(long key) {
    return (int) ((key * HASH_MULTIPLIER) >>> 16) & ~getIndexMask();
  }

  /** Returns the slot of {@code key}, or the free one that it would take. */
  private int findSlot(long key) {
    int slot = (int) ((((key * HASH_MULTIPLIER) >>> 32) * slots.length) >>> 32);
    int tag = getTag(key);
    while (slots[slot] != 0
        && ((slots[slot] & ~getIndexMask()) != tag
            || values[getIndex(slot)] == null
            || getKey(getIndex(slot)) != key)) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  /** Drops the removed entries, and leaves room for at least a fifth as many as remain. */
  private void compactEntries() {
    int count = 0;
    for (int index = startIndex; index < endIndex; index++) {
      if (values[index] != null) {
        setKey(count, getKey(index));
        values[count++] = values[index];
      }
    }
    Arrays.fill(values, count, endIndex, null);
    startIndex = 0;
    endIndex = count;
    int capacity = MIN_CAPACITY + count + count / 3;
    if (values.length <= count + count / 5 || values.length > 2 * capacity) {
      keys = keyFunction == null ? Arrays.copyOf(keys, capacity) : keys;
      values = Arrays.copyOf(values, capacity);
      slots = createSlots(capacity);
    } else {
      Arrays.fill(slots, 0);
    }
    for (int index = 0; index < count; index++) {
      long key = getKey(index);
      slots[findSlot(key)] = getTag(key) + index + 1;
    }
  }

  private static int[] createSlots(int capacity) {
    return new int[capacity + capacity / 2];
  }
}

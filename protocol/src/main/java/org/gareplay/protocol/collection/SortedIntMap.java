package org.gareplay.protocol.collection;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A map with a few {@code int} keys in ascending order. A lookup reads two arrays and no node. */
public final class SortedIntMap<V> {
  private int[] keys = new int[4];
  private @Nullable Object[] values = new Object[4];
  private int size;

  public int size() {
    return size;
  }

  public @Nullable V get(int key) {
    int index = Arrays.binarySearch(keys, 0, size, key);
    return index < 0 ? null : getValueAt(index);
  }

  /** Returns the value of the key that {@code index} lower keys precede. */
  @SuppressWarnings("unchecked") // Only put stores values.
  public V getValueAt(int index) {
    return (V) Objects.requireNonNull(values[index]);
  }

  public void put(int key, V value) {
    int index = Arrays.binarySearch(keys, 0, size, key);
    if (index < 0) {
      index = ~index;
      if (size == keys.length) {
        keys = Arrays.copyOf(keys, 2 * size);
        values = Arrays.copyOf(values, 2 * size);
      }
      moveEntries(index, index + 1);
      keys[index] = key;
    }
    values[index] = value;
  }

  public void remove(int key) {
    int index = Arrays.binarySearch(keys, 0, size, key);
    if (index >= 0) {
      removeAt(index);
    }
  }

  public void removeAt(int index) {
    moveEntries(index + 1, index);
    values[size] = null;
  }

  /** Moves the entries from {@code sourceIndex} to the end. */
  private void moveEntries(int sourceIndex, int targetIndex) {
    System.arraycopy(keys, sourceIndex, keys, targetIndex, size - sourceIndex);
    System.arraycopy(values, sourceIndex, values, targetIndex, size - sourceIndex);
    size += targetIndex - sourceIndex;
  }
}

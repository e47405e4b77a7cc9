package org.gareplay.protocol.access;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The content keys of one match, up to the newest that has been added. */
public final class KeyRing {
  /** Derivation keeps every key at this interval, which bounds the hashes of a later lookup. */
  private static final int CHECKPOINT_INTERVAL = 256;

  private final NavigableMap<Integer, ContentKey> keysByEpoch = new TreeMap<>();

  public void addKey(ContentKey key) {
    keysByEpoch.put(key.epoch(), key);
  }

  public void clear() {
    keysByEpoch.clear();
  }

  /** Returns 0 if the ring is empty. */
  public int getNewestEpoch() {
    return keysByEpoch.isEmpty() ? 0 : keysByEpoch.lastKey();
  }

  /** Returns the key of {@code epoch}, or null if that is newer than every key held. */
  public @Nullable ContentKey deriveKey(int epoch) {
    if (epoch == 0) {
      return ContentKey.NONE;
    }
    Map.Entry<Integer, ContentKey> nearest = keysByEpoch.ceilingEntry(epoch);
    if (nearest == null) {
      return null;
    }
    ContentKey key = nearest.getValue();
    while (key.epoch() > epoch) {
      int checkpoint = (key.epoch() - 1) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL;
      key = key.deriveKey(Math.max(epoch, checkpoint));
      addKey(key);
    }
    return key;
  }
}

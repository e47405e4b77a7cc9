package org.gareplay.protocol.phone;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Storage for verified generations, keyed by generation identifier, and for small checkpoints of
 * the match's schedule and the mobile data used. The phone decides what to evict, and verifies
 * again whatever it finds after a restart, so a store may lose or tear entries.
 */
public interface ContentStore {
  void putContent(long generationId, byte[] content);

  byte @Nullable [] getContent(long generationId);

  void removeContent(long generationId);

  /** Returns the size in bytes of each entry, oldest first. */
  Map<Long, Integer> listContents();
}

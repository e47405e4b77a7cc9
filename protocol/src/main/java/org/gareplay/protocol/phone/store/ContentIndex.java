package org.gareplay.protocol.phone.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.gareplay.protocol.collection.LongMap;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.record.GenerationInfo;
import org.jspecify.annotations.Nullable;

/** Writes to a {@link ContentStore}, and knows the sizes and the order of its entries. */
final class ContentIndex {
  private final ContentStore store;
  private final long limitBytes;

  /** The entries from before the start, which are older than all others. */
  private final LongMap<Integer> restoredSizes = new LongMap<>();

  private final LongMap<GenerationInfo> written = new LongMap<>(GenerationInfo::id);
  private long totalBytes;

  ContentIndex(ContentStore store, long limitBytes) {
    this.store = store;
    this.limitBytes = limitBytes;
    store.listContents().forEach(restoredSizes::put);
    restoredSizes.forEachValue(size -> totalBytes += size);
  }

  boolean containsContent(long generationId) {
    return written.containsKey(generationId) || restoredSizes.containsKey(generationId);
  }

  /** Returns the generation, if its content was written since the start. */
  @Nullable GenerationInfo findWritten(long generationId) {
    return written.get(generationId);
  }

  byte @Nullable [] getContent(long generationId) {
    return store.getContent(generationId);
  }

  void putContent(GenerationInfo generation, byte[] content) {
    removeEntry(generation.id());
    store.putContent(generation.id(), content);
    written.put(generation.id(), generation);
    totalBytes += generation.length();
  }

  void removeContent(long generationId) {
    if (removeEntry(generationId)) {
      store.removeContent(generationId);
    }
  }

  private boolean removeEntry(long generationId) {
    Integer restoredSize = restoredSizes.remove(generationId);
    GenerationInfo generation = written.remove(generationId);
    totalBytes -= restoredSize == null ? 0 : restoredSize;
    totalBytes -= generation == null ? 0 : generation.length();
    return restoredSize != null || generation != null;
  }

  /** Returns the oldest unneeded entries without which the others fit the limit. */
  List<Long> listExcess(LongPredicate isNeeded) {
    List<Long> excessIds = new ArrayList<>();
    long[] excessBytes = {totalBytes - limitBytes};
    LongMap.Visitor<Integer> visitor =
        (generationId, size) -> {
          if (excessBytes[0] > 0 && !isNeeded.test(generationId)) {
            excessIds.add(generationId);
            excessBytes[0] -= size;
          }
          return excessBytes[0] > 0;
        };
    if (excessBytes[0] > 0) {
      restoredSizes.visitEntries(visitor);
      written.visitEntries((id, generation) -> visitor.visitEntry(id, generation.length()));
    }
    return excessIds;
  }
}

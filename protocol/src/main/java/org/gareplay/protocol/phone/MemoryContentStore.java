package org.gareplay.protocol.phone;

import java.util.LinkedHashMap;
import java.util.Map;
import org.gareplay.protocol.collection.LongMap;
import org.jspecify.annotations.Nullable;

/** A {@link ContentStore} on the heap. */
public final class MemoryContentStore implements ContentStore {
  private final LongMap<byte[]> contents = new LongMap<>();

  @Override
  public void putContent(long generationId, byte[] content) {
    contents.put(generationId, content);
  }

  @Override
  public byte @Nullable [] getContent(long generationId) {
    return contents.get(generationId);
  }

  @Override
  public void removeContent(long generationId) {
    contents.remove(generationId);
  }

  @Override
  public Map<Long, Integer> listContents() {
    Map<Long, Integer> sizes = new LinkedHashMap<>();
    contents.visitEntries(
        (generationId, content) -> {
          sizes.put(generationId, content.length);
          return true;
        });
    return sizes;
  }
}

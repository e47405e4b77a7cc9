package org.gareplay.emulator.content;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.gareplay.protocol.content.ContentPool;
import org.gareplay.protocol.record.GenerationInfo;

/** Maps each generation to one shared copy of its verified content, for as long as it is in use. */
final class ContentRegistry implements ContentPool {
  private static final long RETAINED_BYTES = 128L << 20;

  /** Per thread, the arrays that shared copies have replaced, indexed by a hash of their length. */
  private static final ThreadLocal<byte[][]> SPARE_ARRAYS =
      ThreadLocal.withInitial(() -> new byte[13][]);

  private final Cache<GenerationInfo, byte[]> contents =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  /** Keeps content reachable whose symbols are in flight after its last holder has crashed. */
  private final ArrayDeque<byte[]> recentContents = new ArrayDeque<>();

  private long recentBytes;
  private volatile boolean retentionEnabled;

  void enableRetention() {
    retentionEnabled = true;
  }

  /** Returns the shared array that equals the verified {@code content}. */
  byte[] internContent(GenerationInfo generation, byte[] content) {
    return contents.get(generation, key -> retentionEnabled ? retainContent(content) : content);
  }

  @Override
  public byte[] allocateContent(int length) {
    byte[][] spareArrays = SPARE_ARRAYS.get();
    byte[] spare = spareArrays[length % spareArrays.length];
    if (spare == null || spare.length != length) {
      return new byte[length];
    }
    spareArrays[length % spareArrays.length] = null;
    Arrays.fill(spare, (byte) 0); // No phone may inherit bytes that another has decoded.
    return spare;
  }

  @Override
  public byte[] exchangeContent(GenerationInfo generation, byte[] content) {
    byte[] shared = internContent(generation, content);
    if (shared != content) {
      byte[][] spareArrays = SPARE_ARRAYS.get();
      spareArrays[content.length % spareArrays.length] = content;
    }
    return shared;
  }

  byte[] getContent(GenerationInfo generation) {
    byte[] content = contents.getIfPresent(generation);
    if (content == null) {
      throw new IllegalStateException("no payload engine has encoded " + generation);
    }
    return content;
  }

  private synchronized byte[] retainContent(byte[] content) {
    recentContents.add(content);
    recentBytes += content.length;
    while (recentBytes > RETAINED_BYTES) {
      recentBytes -= recentContents.remove().length;
    }
    return content;
  }
}

package org.gareplay.emulator.content;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayDeque;
import org.gareplay.protocol.record.GenerationInfo;

/** Maps each generation to one shared copy of its verified content, for as long as it is in use. */
final class ContentRegistry {
  private static final long RETAINED_BYTES = 128L << 20;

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

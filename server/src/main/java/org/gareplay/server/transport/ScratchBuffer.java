package org.gareplay.server.transport;

import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;

/** One reusable direct buffer per thread, which stays in the processor's cache. */
final class ScratchBuffer {
  private final FastThreadLocal<ByteBuffer> buffers = new FastThreadLocal<>();

  /** Returns this thread's buffer, cleared and with a capacity of at least {@code sizeBytes}. */
  ByteBuffer reserveBytes(int sizeBytes) {
    ByteBuffer buffer = buffers.get();
    if (buffer == null || buffer.capacity() < sizeBytes) {
      buffer = ByteBuffer.allocateDirect(2 * sizeBytes);
      buffers.set(buffer);
    }
    return buffer.clear();
  }
}

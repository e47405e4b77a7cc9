package org.gareplay.server.transport;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * A message that an I/O thread serialises directly into its output buffer.
 *
 * @param writer appends exactly {@code sizeBytes}; the data that it reads must never change
 */
public record OutboundMessage(int sizeBytes, Consumer<ByteBuffer> writer) {
  OutboundMessage(byte[] bytes) {
    this(bytes.length, output -> output.put(bytes));
  }
}

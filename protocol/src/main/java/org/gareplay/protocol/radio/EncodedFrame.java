package org.gareplay.protocol.radio;

import org.gareplay.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a received frame, which are parsed and checked once for all receivers that share the
 * instance. It is thread-safe.
 */
public final class EncodedFrame {
  private final byte[] bytes;

  /** Racing threads store equal values, whose final fields make them safe to publish. */
  private @Nullable Frame frame;

  /** Retains {@code bytes}, which must not change. */
  public EncodedFrame(byte[] bytes) {
    this.bytes = bytes;
  }

  public byte[] getBytes() {
    return bytes;
  }

  /**
   * Returns the parsed frame, which the caller must not modify.
   *
   * @throws MalformedMessageException if the bytes are not a valid frame
   */
  public Frame parseFrame() {
    Frame parsed = frame;
    if (parsed == null) {
      parsed = Frame.parseFrame(bytes);
      frame = parsed;
    }
    return parsed;
  }
}

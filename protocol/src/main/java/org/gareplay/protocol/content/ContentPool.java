package org.gareplay.protocol.content;

import org.gareplay.protocol.record.GenerationInfo;

/** Provides the arrays into which generations are decoded. By default, each one is new. */
public interface ContentPool {
  /** Returns an array of zeros that only the caller uses. */
  default byte[] allocateContent(int length) {
    return new byte[length];
  }

  /**
   * Takes back an array from {@link #allocateContent} that now has the hash of {@code generation},
   * and returns an immutable array with the same bytes.
   */
  default byte[] exchangeContent(GenerationInfo generation, byte[] content) {
    return content;
  }
}

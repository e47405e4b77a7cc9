package org.gareplay.media;

import java.util.Arrays;

final class ByteArrays {
  private ByteArrays() {}

  static byte[] concatenateBytes(byte[] first, byte[] second) {
    byte[] result = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, result, first.length, second.length);
    return result;
  }
}

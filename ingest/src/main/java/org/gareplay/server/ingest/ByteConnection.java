package org.gareplay.server.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;

/** The undecoded bytes of one connection or file. One thread reads; any thread may close it. */
interface ByteConnection extends Closeable {
  static ByteConnection ofStream(InputStream stream) {
    return new ByteConnection() {
      @Override
      public int readBytes(byte[] buffer, int offset, int length) throws IOException {
        return stream.read(buffer, offset, length);
      }

      @Override
      public void close() throws IOException {
        stream.close();
      }
    };
  }

  /** See {@link InputStream#read(byte[], int, int)}. */
  int readBytes(byte[] buffer, int offset, int length) throws IOException;

  /** Returns the length that an HTTP server has declared, or 0. Valid after the first read. */
  default long getDeclaredByteCount() {
    return 0;
  }

  /** Returns whether an HTTP server accepts ranges. Valid after the first read. */
  default boolean isSeekable() {
    return false;
  }
}

package org.gareplay.server.storage;

import java.util.List;

/**
 * A flat directory of append-only files. Writes are readable at once, and durable only after a sync
 * that began later has completed. Failures are thrown as {@link java.io.UncheckedIOException}.
 */
public interface Disk extends AutoCloseable {
  /** Returns the file names in ascending order. */
  List<String> listFiles();

  /** Returns 0 if the file does not exist. */
  long getSize(String name);

  byte[] readBytes(String name, long offset, int length);

  /**
   * Creates the file if necessary. The next sync covers all of it, even if {@code bytes} is empty.
   */
  void appendBytes(String name, byte[] bytes);

  void truncateFile(String name, long size);

  /** Does nothing if the file does not exist. */
  void deleteFile(String name);

  long getFreeBytes();

  /** Selects all writes so far for the next {@link #completeSync}. */
  void beginSync();

  /** Blocks until the selected writes are durable. May run concurrently with the other methods. */
  void completeSync();

  @Override
  void close();
}

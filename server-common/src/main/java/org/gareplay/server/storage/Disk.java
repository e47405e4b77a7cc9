package org.gareplay.server.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A flat directory of append-only files. Writes are readable at once, and durable only after a sync
 * that began later has completed. Failures are thrown as {@link java.io.UncheckedIOException}.
 */
public interface Disk extends AutoCloseable {
  /** Stands for a file system that allocates inodes on demand. */
  long UNLIMITED_INODE_COUNT = Integer.MAX_VALUE;

  /** Returns the file names in ascending order. */
  List<String> listFiles();

  /** Like {@link #listFiles}, in any order, and without holding all names in memory. */
  default void visitFiles(Consumer<String> visitor) {
    listFiles().forEach(visitor);
  }

  default boolean hasFile(String name) {
    return listFiles().contains(name);
  }

  /** Returns 0 if the file does not exist. */
  long getSize(String name);

  byte[] readBytes(String name, long offset, int length);

  /** Returns the CRC-32C of what {@link #readBytes} would return. */
  default int computeChecksum(String name, long offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(readBytes(name, offset, length));
    return (int) checksum.getValue();
  }

  /**
   * Creates the file if necessary. The next sync covers all of it, even if {@code bytes} is empty.
   */
  void appendBytes(String name, byte[] bytes);

  /**
   * Writes the file's content from {@code offset} to its end again, in place. Linux marks pages as
   * clean when their write-back fails, so they stay readable, but no later sync stores them.
   */
  void rewriteFile(String name, long offset);

  void truncateFile(String name, long size);

  /** Replaces {@code newName}. After a power loss, the file has exactly one of the two names. */
  void renameFile(String name, String newName);

  /** Does nothing if the file does not exist. */
  void deleteFile(String name);

  long getFreeBytes();

  /** Returns how many further files the file system can hold, however small they are. */
  default long getFreeInodeCount() {
    return UNLIMITED_INODE_COUNT;
  }

  /** Selects all writes so far for the next {@link #completeSync}. */
  void beginSync();

  /** Blocks until the selected writes are durable. May run concurrently with the other methods. */
  void completeSync();

  /** Returns a counter that rises whenever {@link #completeSync} has finished one file. */
  default int getSyncedFileCount() {
    return 0;
  }

  @Override
  void close();
}

package org.gareplay.client.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Gives one client the use of a cache directory. Not thread-safe. */
final class DirectoryLock implements Closeable {
  /** Closing a second channel of a lock file would release this process's POSIX lock. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private FileChannel channel;

  /** Creates {@code path} if it is absent, and fails if it is in use. */
  DirectoryLock(Path path) throws IOException {
    directory = Files.createDirectories(path).toRealPath();
    if (!LOCKED_DIRECTORIES.add(directory)) {
      throw createInUseError(directory);
    }
    try {
      channel = lockFile(directory);
    } catch (IOException e) {
      LOCKED_DIRECTORIES.remove(directory);
      throw e;
    }
  }

  /** Creates and locks the directory again if the system has deleted it. */
  void restoreDirectory() throws IOException {
    if (!Files.exists(directory.resolve("lock"))) {
      FileChannel previous = channel;
      channel = lockFile(Files.createDirectories(directory));
      previous.close();
    }
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      LOCKED_DIRECTORIES.remove(directory);
    }
  }

  private static FileChannel lockFile(Path directory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw createInUseError(directory);
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private static IOException createInUseError(Path directory) {
    return new IOException("cache directory " + directory + " is in use by another phone");
  }
}

package org.gareplay.server.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Lets a replica's classes load a directory without changing it: every write is discarded. */
public final class ReadOnlyDisk implements Disk {
  private final Path directory;
  private final Set<String> deletedNames = new HashSet<>();

  public ReadOnlyDisk(Path directory) {
    this.directory = directory;
  }

  /** Returns whether {@link #deleteFile} was called with {@code name}. */
  public boolean isDeleted(String name) {
    return deletedNames.contains(name);
  }

  @Override
  public List<String> listFiles() {
    return Stream.of(Objects.requireNonNull(directory.toFile().list())).sorted().toList();
  }

  @Override
  public long getSize(String name) {
    return directory.resolve(name).toFile().length();
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) {
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "I/O error on " + directory.resolve(name) + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void appendBytes(String name, byte[] bytes) {}

  @Override
  public void truncateFile(String name, long size) {}

  @Override
  public void deleteFile(String name) {
    deletedNames.add(name);
  }

  @Override
  public long getFreeBytes() {
    return 0;
  }

  @Override
  public void beginSync() {}

  @Override
  public void completeSync() {}

  @Override
  public void close() {}
}

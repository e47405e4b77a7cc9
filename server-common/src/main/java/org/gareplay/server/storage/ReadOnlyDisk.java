package org.gareplay.server.storage;

import java.io.IOException;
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
    return FileDisk.readSize(directory.resolve(name));
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) {
    try {
      return FileDisk.readRange(directory.resolve(name), offset, length);
    } catch (IOException e) {
      throw FileDisk.wrapFailure(directory.resolve(name), e);
    }
  }

  @Override
  public void appendBytes(String name, byte[] bytes) {}

  @Override
  public void rewriteFile(String name, long offset) {}

  @Override
  public void truncateFile(String name, long size) {}

  @Override
  public void renameFile(String name, String newName) {}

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

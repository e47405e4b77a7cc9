package org.gareplay.server.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A {@link Disk} in a directory that only one process at a time, and only its owner, may use. */
public final class FileDisk implements Disk {
  private static final String LOCK_FILE = "lock";

  private interface FileOperation<T> {
    T run() throws IOException;
  }

  private final Path directory;
  private final FileChannel lockChannel;
  private Set<Path> modifiedPaths = new LinkedHashSet<>();
  private volatile Set<Path> syncingPaths = Set.of();

  /** Creates {@code directory} if necessary, and locks it. */
  public FileDisk(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    // Each directory entry that is created here must also survive a power loss.
    for (Path path = this.directory; path != null; path = path.getParent()) {
      modifiedPaths.add(path);
      if (Files.exists(path)) {
        break;
      }
    }
    Files.createDirectories(directory);
    lockChannel = openForAppend(LOCK_FILE);
    if (!tryLockDirectory()) {
      lockChannel.close();
      throw new IOException("directory " + directory + " is in use by another process");
    }
  }

  private boolean tryLockDirectory() throws IOException {
    try {
      return lockChannel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private FileChannel openForAppend(String name) throws IOException {
    return FileChannel.open(
        directory.resolve(name),
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  @Override
  public List<String> listFiles() {
    return runOperation(
        "",
        () -> {
          try (Stream<Path> paths = Files.list(directory)) {
            return paths
                .map(path -> path.getFileName().toString())
                .filter(name -> !name.equals(LOCK_FILE))
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public long getSize(String name) {
    return directory.resolve(name).toFile().length();
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) {
    return runOperation(
        name,
        () -> {
          try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
            byte[] bytes = new byte[length];
            readFully(channel, offset, ByteBuffer.wrap(bytes));
            return bytes;
          }
        });
  }

  @Override
  public void appendBytes(String name, byte[] bytes) {
    modifiedPaths.add(directory.resolve(name));
    if (bytes.length == 0 || getSize(name) == 0) {
      modifiedPaths.add(directory);
    }
    runOperation(
        name,
        () -> {
          try (FileChannel channel = openForAppend(name)) {
            writeFully(channel, ByteBuffer.wrap(bytes));
            return true;
          }
        });
  }

  @Override
  public void truncateFile(String name, long size) {
    modifiedPaths.add(directory.resolve(name));
    runOperation(
        name,
        () -> {
          try (FileChannel channel = openForAppend(name)) {
            return channel.truncate(size);
          }
        });
  }

  @Override
  public void deleteFile(String name) {
    if (runOperation(name, () -> Files.deleteIfExists(directory.resolve(name)))) {
      modifiedPaths.add(directory);
    }
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public void beginSync() {
    syncingPaths = modifiedPaths;
    modifiedPaths = new LinkedHashSet<>();
  }

  @Override
  public void completeSync() {
    for (Path path : syncingPaths) {
      try (FileChannel channel = FileChannel.open(path)) {
        channel.force(true);
      } catch (NoSuchFileException ignored) {
        // The file was deleted after it was written.
      } catch (IOException e) {
        throw new UncheckedIOException("cannot fsync " + path + ": " + e.getMessage(), e);
      }
    }
  }

  @Override
  public void close() {
    runOperation(
        LOCK_FILE,
        () -> {
          lockChannel.close();
          return true;
        });
  }

  private <T> T runOperation(String name, FileOperation<T> operation) {
    try {
      return operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "I/O error on " + directory.resolve(name) + ": " + e.getMessage(), e);
    }
  }

  private static void readFully(FileChannel channel, long offset, ByteBuffer buffer)
      throws IOException {
    int start = buffer.position();
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position() - start) < 0) {
        throw new EOFException("file ends " + buffer.remaining() + " bytes early");
      }
    }
  }

  private static void writeFully(FileChannel channel, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }
}

package org.gareplay.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Disk} in a directory that only one process at a time, and only its owner, may use. Any
 * thread may list and read its files.
 */
public final class FileDisk implements Disk {
  public static final String LOCK_FILE = "lock";

  /** Exists while {@code match new} moves the files of a mounted directory. */
  public static final String INCOMPLETE_ROTATION_FILE = "match-new-incomplete";

  /** Few, because a disk that shares its time lengthens each call, which would pass for a stall. */
  public static final int SYNC_THREAD_COUNT = 4;

  private static final boolean RUNS_AS_ROOT = "root".equals(System.getProperty("user.name"));
  private static final int REWRITE_CHUNK_BYTES = 1 << 20;

  /** Stays in the processor's cache between the read and the checksum. */
  private static final int CHECKSUM_BUFFER_BYTES = 256 << 10;

  /** Bounds the descriptors of a sync that follows a hung one. Further files are opened again. */
  private static final int MAX_OPEN_FILE_COUNT = 256;

  private interface FileOperation<T> {
    T run() throws IOException;
  }

  private final Path directory;
  private final FileChannel lockChannel;
  private @Nullable ByteBuffer checksumBuffer;
  private Set<Path> modifiedPaths = new LinkedHashSet<>();
  private volatile Set<Path> syncingPaths = Set.of();

  /**
   * A descriptor of each modified file, opened before the first write. Linux can evict an inode
   * that nothing holds open, and with it the write-back error that fsync must report.
   */
  private Map<Path, FileChannel> modifiedChannels = new HashMap<>();

  private volatile Map<Path, FileChannel> syncingChannels = Map.of();
  private final AtomicInteger syncedFileCount = new AtomicInteger();

  /** Concurrent fsync calls share the file system's journal commits and the device's latency. */
  private final ExecutorService syncThreads =
      Executors.newFixedThreadPool(SYNC_THREAD_COUNT, new DefaultThreadFactory("fsync", true));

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
    InterruptionMarkers.checkComplete(directory);
    Files.createDirectories(directory);
    lockChannel = lockForWriting(directory);
  }

  /** Excludes all other users from {@code directory} until the result is closed. */
  public static FileChannel lockForWriting(Path directory) throws IOException {
    return lockFile(directory.resolve(LOCK_FILE));
  }

  /** Creates {@code file} if necessary. Fails if another process has locked it. */
  public static FileChannel lockFile(Path file) throws IOException {
    return acquireLock(file.resolveSibling(""), openForAppend(file), /* shared= */ false);
  }

  /**
   * Excludes writers from {@code directory} until the result is closed, and needs no write access.
   * A directory without a lock file is not in use, and is not locked.
   */
  public static Closeable lockForReading(Path directory) throws IOException {
    Path file = directory.resolve(LOCK_FILE);
    return Files.notExists(file)
        ? () -> {}
        : acquireLock(directory, FileChannel.open(file), /* shared= */ true);
  }

  private static FileChannel acquireLock(Path directory, FileChannel channel, boolean shared)
      throws IOException {
    if (!tryLockFile(channel, shared)) {
      channel.close();
      throw new IOException("directory " + directory + " is in use by another process");
    }
    return channel;
  }

  private static boolean tryLockFile(FileChannel channel, boolean shared) throws IOException {
    try {
      return channel.tryLock(0, Long.MAX_VALUE, shared) != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private static FileChannel openForAppend(Path file) throws IOException {
    if (RUNS_AS_ROOT && Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      openOrCreate(file).close();
      // The service account that owns the directory must be able to use it afterwards.
      Files.getFileAttributeView(file, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
          .setOwner(Files.getOwner(file.toAbsolutePath().getParent()));
    }
    return openOrCreate(file);
  }

  private static FileChannel openOrCreate(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  @Override
  public List<String> listFiles() {
    List<String> names = new ArrayList<>();
    visitFiles(names::add);
    return names.stream().sorted().toList();
  }

  @Override
  public void visitFiles(Consumer<String> visitor) {
    runOperation(
        "",
        () -> {
          try (Stream<Path> paths = Files.list(directory)) {
            paths
                .map(path -> path.getFileName().toString())
                .filter(name -> !name.equals(LOCK_FILE))
                .forEach(visitor);
            return true;
          }
        });
  }

  @Override
  public boolean hasFile(String name) {
    return Files.exists(directory.resolve(name));
  }

  @Override
  public long getSize(String name) {
    return readSize(directory.resolve(name));
  }

  /** Unlike {@link java.io.File#length}, returns 0 only for an empty or missing file. */
  static long readSize(Path file) {
    try {
      return Files.size(file);
    } catch (NoSuchFileException e) {
      return 0;
    } catch (IOException e) {
      throw wrapFailure(file, e);
    }
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) {
    return runOperation(name, () -> readRange(directory.resolve(name), offset, length));
  }

  @Override
  public int computeChecksum(String name, long offset, int length) {
    if (checksumBuffer == null) {
      checksumBuffer = ByteBuffer.allocateDirect(CHECKSUM_BUFFER_BYTES);
    }
    ByteBuffer buffer = checksumBuffer;
    return runOperation(
        name,
        () -> {
          CRC32C checksum = new CRC32C();
          try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
            for (int start = 0; start < length; start += CHECKSUM_BUFFER_BYTES) {
              buffer.clear().limit(Math.min(CHECKSUM_BUFFER_BYTES, length - start));
              readFully(channel, offset + start, buffer);
              checksum.update(buffer.flip());
            }
          }
          return (int) checksum.getValue();
        });
  }

  static byte[] readRange(Path file, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] bytes = new byte[length];
      readFully(channel, offset, ByteBuffer.wrap(bytes));
      return bytes;
    }
  }

  @Override
  public void appendBytes(String name, byte[] bytes) {
    if (bytes.length == 0 || getSize(name) == 0) {
      modifiedPaths.add(directory);
    }
    runOperation(
        name,
        () -> {
          try (FileChannel channel = openForAppend(directory.resolve(name))) {
            markModified(directory.resolve(name));
            writeFully(channel, ByteBuffer.wrap(bytes));
            return true;
          }
        });
  }

  @Override
  public void rewriteFile(String name, long offset) {
    Path file = directory.resolve(name);
    modifiedPaths.add(directory);
    runOperation(
        name,
        () -> {
          try (FileChannel channel =
              FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            markModified(file);
            long size = channel.size();
            for (long start = offset; start < size; start += REWRITE_CHUNK_BYTES) {
              ByteBuffer chunk =
                  ByteBuffer.allocate((int) Math.min(REWRITE_CHUNK_BYTES, size - start));
              readFully(channel, start, chunk);
              writeFully(channel.position(start), chunk.flip());
            }
            return true;
          }
        });
  }

  private void markModified(Path file) throws IOException {
    modifiedPaths.add(file);
    if (!modifiedChannels.containsKey(file) && modifiedChannels.size() < MAX_OPEN_FILE_COUNT) {
      modifiedChannels.put(file, FileChannel.open(file));
    }
  }

  /** Closes the descriptor of a file that has lost its name. */
  private void releaseChannel(Path file) {
    closeChannel(file, modifiedChannels.remove(file));
  }

  private static void closeChannel(Path file, @Nullable FileChannel channel) {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw wrapFailure(file, e);
    }
  }

  @Override
  public void renameFile(String name, String newName) {
    Path source = directory.resolve(name);
    Path target = directory.resolve(newName);
    runOperation(name, () -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
    if (modifiedPaths.remove(source)) {
      modifiedPaths.add(target);
    }
    releaseChannel(target);
    FileChannel channel = modifiedChannels.remove(source);
    if (channel != null) {
      modifiedChannels.put(target, channel);
    }
  }

  @Override
  public void truncateFile(String name, long size) {
    runOperation(
        name,
        () -> {
          try (FileChannel channel = openForAppend(directory.resolve(name))) {
            markModified(directory.resolve(name));
            return channel.truncate(size);
          }
        });
  }

  @Override
  public void deleteFile(String name) {
    releaseChannel(directory.resolve(name));
    if (runOperation(name, () -> Files.deleteIfExists(directory.resolve(name)))) {
      modifiedPaths.add(directory);
    }
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public long getFreeInodeCount() {
    return Inodes.countFreeInodes(directory);
  }

  @Override
  public void beginSync() {
    syncingChannels = modifiedChannels;
    modifiedChannels = new HashMap<>();
    syncingPaths = modifiedPaths;
    modifiedPaths = new LinkedHashSet<>();
  }

  @Override
  public void completeSync() {
    try {
      CompletableFuture.allOf(
              syncingPaths.stream()
                  .map(path -> CompletableFuture.runAsync(() -> syncPath(path), syncThreads))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void syncPath(Path path) {
    FileChannel heldChannel = syncingChannels.get(path);
    try (FileChannel channel = heldChannel != null ? heldChannel : FileChannel.open(path)) {
      channel.force(true);
      syncedFileCount.incrementAndGet();
    } catch (NoSuchFileException ignored) {
      // The file was deleted after it was written.
    } catch (IOException e) {
      throw new UncheckedIOException("cannot fsync " + path + ": " + e.getMessage(), e);
    }
  }

  @Override
  public int getSyncedFileCount() {
    return syncedFileCount.get();
  }

  @Override
  public void close() {
    syncThreads.shutdown();
    modifiedChannels.forEach(FileDisk::closeChannel);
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
      throw wrapFailure(directory.resolve(name), e);
    }
  }

  static UncheckedIOException wrapFailure(Path file, IOException failure) {
    String reason =
        failure instanceof AccessDeniedException ? "permission denied" : failure.getMessage();
    return new UncheckedIOException("I/O error on " + file + ": " + reason, failure);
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

package org.gareplay.client.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.protocol.phone.ContentStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A write-behind {@link ContentStore} with one file per generation, named {@code SEQUENCE-ID.v1}.
 * Writes and deletions run on an executor and are never synced: the phone verifies what it finds.
 * What a slow or failing disk does not take stays in bounded memory. The only synchronous I/O is
 * the read of one generation that has already been written.
 */
public final class DiskContentStore implements ContentStore, Closeable {
  static final int MAX_UNWRITTEN_BYTES = 8 << 20;

  /** The longest clip at 4 Mbit/s, and the live video beside its download. */
  static final int MAX_MEMORY_BYTES = 40 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskContentStore.class);
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{12})-([0-9a-f]{16})\\.v1");

  private static final class Entry {
    final long sequence;
    final long generationId;
    final int sizeBytes;
    volatile byte @Nullable [] unwrittenContent;

    Entry(long sequence, long generationId, int sizeBytes) {
      this.sequence = sequence;
      this.generationId = generationId;
      this.sizeBytes = sizeBytes;
    }
  }

  private final Path directory;
  private final Executor diskExecutor;
  private final DirectoryLock lock;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private final AtomicLong unwrittenBytes = new AtomicLong();

  /** The newest entries. Only these keep content that has not reached the disk. */
  private final Deque<Entry> recentEntries = new ArrayDeque<>();

  private long recentBytes;
  private long nextSequence;
  private boolean lastWriteFailed;

  /** Opens or creates the store. {@code diskExecutor} must run its tasks in order. */
  public DiskContentStore(Path directory, Executor diskExecutor) throws IOException {
    this.directory = directory;
    this.diskExecutor = diskExecutor;
    lock = new DirectoryLock(directory);
    try {
      Files.delete(Files.write(directory.resolve("write-test"), new byte[0]));
      loadEntries();
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public void putContent(long generationId, byte[] content) {
    removeContent(generationId);

    Entry entry = new Entry(nextSequence++, generationId, content.length);
    entry.unwrittenContent = content;
    entries.put(generationId, entry);
    if (unwrittenBytes.get() < MAX_UNWRITTEN_BYTES) {
      unwrittenBytes.addAndGet(content.length);
      diskExecutor.execute(() -> writeFile(entry, content));
    }
    recentEntries.add(entry);
    recentBytes += content.length;
    while (recentBytes > MAX_MEMORY_BYTES) {
      Entry oldest = recentEntries.remove();
      recentBytes -= oldest.sizeBytes;
      if (oldest.unwrittenContent != null && oldest.equals(entries.get(oldest.generationId))) {
        removeContent(oldest.generationId);
      }
    }
  }

  @Override
  public byte @Nullable [] getContent(long generationId) {
    Entry entry = entries.get(generationId);
    if (entry == null) {
      return null;
    }
    try {
      byte[] content = entry.unwrittenContent;
      return content != null ? content : Files.readAllBytes(resolveFile(entry));
    } catch (IOException e) {
      removeContent(generationId);
      return null;
    }
  }

  @Override
  public void removeContent(long generationId) {
    Entry entry = entries.remove(generationId);
    if (entry != null) {
      diskExecutor.execute(() -> deleteFile(entry));
    }
  }

  @Override
  public Map<Long, Integer> listContents() {
    Map<Long, Integer> sizes = new LinkedHashMap<>();
    entries.forEach((generationId, entry) -> sizes.put(generationId, entry.sizeBytes));
    return sizes;
  }

  /** Waits for queued writes and releases the directory. */
  @Override
  public void close() throws IOException {
    CompletableFuture.runAsync(() -> {}, diskExecutor).join();
    lock.close();
  }

  private void loadEntries() throws IOException {
    Set<Path> files = new TreeSet<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      stream.forEach(files::add);
    }
    for (Path file : files) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        Entry entry =
            new Entry(
                Long.parseLong(name.group(1)),
                Long.parseUnsignedLong(name.group(2), 16),
                (int) Files.size(file));
        removeContent(entry.generationId);
        entries.put(entry.generationId, entry);
        nextSequence = entry.sequence + 1;
      }
    }
  }

  private Path resolveFile(Entry entry) {
    return directory.resolve(
        String.format(Locale.ROOT, "%012d-%016x.v1", entry.sequence, entry.generationId));
  }

  private void writeFile(Entry entry, byte[] content) {
    try {
      lock.restoreDirectory();
      // Files.write would make one system call per 8 KiB.
      try (OutputStream output = Files.newOutputStream(resolveFile(entry))) {
        output.write(content);
      }
      entry.unwrittenContent = null;
      lastWriteFailed = false;
    } catch (IOException e) {
      if (!lastWriteFailed) {
        LOGGER.warn("cannot write to cache directory {}: {}", directory, e.toString());
      }
      lastWriteFailed = true;
      deleteFile(entry);
    }
    unwrittenBytes.addAndGet(-content.length);
  }

  private void deleteFile(Entry entry) {
    try {
      Files.deleteIfExists(resolveFile(entry));
    } catch (IOException e) {
      LOGGER.debug("cannot delete a cache file", e);
    }
  }
}

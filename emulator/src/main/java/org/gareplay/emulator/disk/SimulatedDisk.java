package org.gareplay.emulator.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gareplay.server.storage.Disk;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Disk} that can lose power, fill up or fail. The content lives in one unlinked temporary
 * file, so the heap stays flat in long simulations. Not thread-safe.
 */
public final class SimulatedDisk implements Disk {
  /** One append. Extents are immutable, so a file's last extent is a snapshot of the file. */
  private record Extent(@Nullable Extent previous, long start, long end, long backingOffset) {}

  /** The durable files at one moment. It is valid only for the disk that it was taken of. */
  public static final class Snapshot {
    public static final Snapshot EMPTY = new Snapshot(Map.of());

    private final Map<String, Extent> files;

    private Snapshot(Map<String, Extent> files) {
      this.files = files;
    }
  }

  private final RandomAccessFile backingFile;
  private final Map<String, Extent> files = new TreeMap<>();
  private final Map<String, Extent> durableFiles = new TreeMap<>();
  private final Set<String> modifiedNames = new TreeSet<>();
  private final Map<String, Optional<Extent>> syncingFiles = new TreeMap<>();
  private final Map<String, Long> unreadableOffsets = new TreeMap<>();

  /** The extents of failed syncs, which only the page cache holds. */
  private final List<Extent> unwrittenExtents = new ArrayList<>();

  private boolean nextSyncFailing;
  private int syncedFileCount;
  private int remainingSyncStepCount;
  private long backingBytes;
  private long freeBytes = Long.MAX_VALUE / 2;
  private long inodeCount = UNLIMITED_INODE_COUNT;

  public SimulatedDisk() {
    try {
      Path path = Files.createTempFile("gareplay-disk", null);
      backingFile = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Loses every write that is not durable. */
  public void cutPower() {
    try {
      for (Extent extent : unwrittenExtents) {
        backingFile.seek(extent.backingOffset);
        backingFile.write(new byte[(int) (extent.end - extent.start)]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    unwrittenExtents.clear();
    files.clear();
    files.putAll(durableFiles);
    modifiedNames.clear();
    syncingFiles.clear();
  }

  /** Loses, keeps or tears the unsynced writes of each file independently. */
  public void cutPower(SplittableRandom random) {
    modifiedNames.addAll(syncingFiles.keySet());
    for (String name : List.copyOf(modifiedNames)) {
      Extent durable = durableFiles.get(name);
      long durableSize = durable == null ? 0 : durable.end;
      if (random.nextInt(3) == 0) {
        continue;
      }
      if (random.nextBoolean() && getSize(name) > durableSize) {
        truncateFile(name, random.nextLong(durableSize, getSize(name)));
        byte[] garbage = new byte[(int) Math.min(freeBytes, random.nextInt(16))];
        random.nextBytes(garbage);
        appendBytes(name, garbage);
      }
      durableFiles.compute(name, (key, previous) -> files.get(key));
    }
    cutPower();
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(Map.copyOf(durableFiles));
  }

  /** Replaces all files, as a restore from a backup does. */
  public void restoreSnapshot(Snapshot snapshot) {
    durableFiles.clear();
    durableFiles.putAll(snapshot.files);
    cutPower();
  }

  /** As on Linux, the writes of the failed sync stay readable until a power loss zeroes them. */
  public void failNextSync() {
    nextSyncFailing = true;
  }

  /** Makes every read of the file fail until it is deleted or replaced. */
  public void failReads(String name) {
    failReads(name, 0);
  }

  /** Like {@link #failReads(String)}, for the bytes from {@code offset} on. */
  public void failReads(String name, long offset) {
    unreadableOffsets.put(name, offset);
  }

  public void setFreeInodeCount(long freeInodeCount) {
    inodeCount = files.size() + freeInodeCount;
  }

  @Override
  public long getFreeInodeCount() {
    return inodeCount - files.size();
  }

  public void setFreeBytes(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public long getSize(String name) {
    Extent last = files.get(name);
    return last == null ? 0 : last.end;
  }

  @Override
  public byte[] readBytes(String name, long offset, int length) {
    Objects.checkFromIndexSize(offset, length, getSize(name));
    byte[] bytes = new byte[length];
    try {
      if (offset + length > unreadableOffsets.getOrDefault(name, Long.MAX_VALUE)) {
        throw new IOException("Input/output error");
      }
      for (Extent extent = files.get(name);
          extent != null && extent.end > offset;
          extent = extent.previous) {
        long start = Math.max(extent.start, offset);
        long end = Math.min(extent.end, offset + length);
        if (start < end) {
          backingFile.seek(extent.backingOffset + start - extent.start);
          backingFile.readFully(bytes, (int) (start - offset), (int) (end - start));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  @Override
  public void appendBytes(String name, byte[] bytes) {
    try {
      if (bytes.length > freeBytes || (getFreeInodeCount() <= 0 && !files.containsKey(name))) {
        throw new IOException("No space left on device");
      }
      long size = getSize(name);
      files.put(name, new Extent(files.get(name), size, size + bytes.length, backingBytes));
      backingFile.seek(backingBytes);
      backingFile.write(bytes);
      backingBytes += bytes.length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    freeBytes -= bytes.length;
    modifiedNames.add(name);
  }

  @Override
  public void truncateFile(String name, long size) {
    Extent last = files.get(name);
    while (last != null && last.start > size) {
      last = last.previous;
    }
    if (last != null && size < getSize(name)) {
      freeBytes += getSize(name) - size;
      files.put(name, new Extent(last.previous, last.start, size, last.backingOffset));
      modifiedNames.add(name);
    }
  }

  @Override
  public void rewriteFile(String name, long offset) {
    byte[] tail = readBytes(name, offset, (int) (getSize(name) - offset));
    truncateFile(name, offset);
    appendBytes(name, tail);
  }

  @Override
  public void renameFile(String name, String newName) {
    files.put(newName, Objects.requireNonNull(files.remove(name), name));
    Extent durable = durableFiles.remove(name);
    durableFiles.compute(newName, (key, previous) -> durable);
    boolean modified = modifiedNames.remove(name);
    syncingFiles.remove(newName);
    if (syncingFiles.remove(name) != null || modified) {
      modifiedNames.add(newName);
    }
    Long unreadableOffset = unreadableOffsets.remove(name);
    unreadableOffsets.compute(newName, (key, previous) -> unreadableOffset);
  }

  @Override
  public void deleteFile(String name) {
    unreadableOffsets.remove(name);
    freeBytes += getSize(name);
    files.remove(name);
    modifiedNames.add(name);
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  @Override
  public void beginSync() {
    modifiedNames.forEach(name -> syncingFiles.put(name, Optional.ofNullable(files.get(name))));
    remainingSyncStepCount = (int) modifiedNames.stream().filter(files::containsKey).count();
    modifiedNames.clear();
  }

  public int getRemainingSyncStepCount() {
    return remainingSyncStepCount;
  }

  /** Reports files of the running sync as finished. Returns whether further ones remain. */
  public boolean advanceSync(int fileCount) {
    syncedFileCount += fileCount;
    remainingSyncStepCount -= fileCount;
    return remainingSyncStepCount > 0;
  }

  @Override
  public int getSyncedFileCount() {
    return syncedFileCount;
  }

  @Override
  public void completeSync() {
    if (nextSyncFailing) {
      nextSyncFailing = false;
      syncingFiles.forEach((name, last) -> addUnwrittenExtents(name, last.orElse(null)));
      syncingFiles.clear();
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
    syncingFiles.forEach(
        (name, last) -> durableFiles.compute(name, (key, previous) -> last.orElse(null)));
    syncingFiles.clear();
  }

  private void addUnwrittenExtents(String name, @Nullable Extent last) {
    Extent durable = durableFiles.get(name);
    for (Extent extent = last;
        extent != null && (durable == null || extent.start >= durable.end);
        extent = extent.previous) {
      unwrittenExtents.add(extent);
    }
  }

  @Override
  public void close() {
    try {
      backingFile.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package org.gareplay.server.replication;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one checksummed file per blob. A file gets its name only after a successful sync, so a
 * restart knows which files may exist only in the page cache.
 */
final class BlobFiles {
  static final String FILE_PREFIX = "segment-";

  private static final String UNSYNCED_PREFIX = "unsynced-";
  private static final Pattern NAME_PATTERN =
      Pattern.compile("(?:" + FILE_PREFIX + "|" + UNSYNCED_PREFIX + ")([0-9a-f]{16})");
  private static final int FORMAT_VERSION = 1;
  private static final Logger logger = LoggerFactory.getLogger(BlobFiles.class);

  private final ReplicaContext context;
  private final Disk disk;

  /** The number of the write that created each file that still has its temporary name, by hash. */
  private final Map<Long, Long> unsyncedWrites = new HashMap<>();

  private long writeCount;
  private int adoptingCount;

  BlobFiles(ReplicaContext context) {
    this.context = context;
    disk = context.getDisk();
  }

  /**
   * A power loss may revert a rename, so an earlier run's valid unsynced file may be a confirmed
   * copy. It is found at its first use, because listing millions of files would delay the start.
   */
  private void adoptUnsyncedFile(BlobId id) {
    String name = getUnsyncedName(id.hash());
    boolean valid;
    try {
      if (disk.getSize(name) == 0) {
        return;
      }
      valid = readCheckedFile(id, name) != null;
    } catch (UncheckedIOException e) {
      logReadError(e);
      return;
    }
    if (valid) {
      disk.rewriteFile(name, 0);
      renameAfterSync(id.hash());
      adoptingCount++;
      context.runAfterSync(() -> adoptingCount--);
    } else {
      disk.deleteFile(name);
    }
  }

  /** Returns whether an earlier run's file may still exist only in the page cache. */
  boolean isAdoptingFiles() {
    return adoptingCount > 0;
  }

  static byte[] encodeFile(long hash, List<byte[]> parts) {
    WireWriter payload = new WireWriter(9 + parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(payload.writeInt8(FORMAT_VERSION).writeInt64(hash)::writeBytes);
    return Frames.encodeFrame(payload.toByteArray());
  }

  /** Returns null if {@code file} is not the blob {@code id}. */
  static @Nullable WireReader openContent(BlobId id, byte[] file) {
    WireReader reader = Frames.openFrame(file, 0, BlobId.MAX_FILE_BYTES);
    boolean valid =
        reader != null
            && reader.getRemaining() >= 9
            && reader.readUint8() == FORMAT_VERSION
            && reader.readInt64() == id.hash();
    return valid ? reader : null;
  }

  /**
   * Never replaces a valid file, because it may be a copy that this replica has confirmed. An
   * unreadable one may be valid too, so it stays until the new one is durable.
   */
  void writeFile(BlobId id, byte[] file) {
    if (!rewriteIfValid(id)) {
      disk.deleteFile(getUnsyncedName(id.hash()));
      disk.appendBytes(getUnsyncedName(id.hash()), file);
      renameAfterSync(id.hash());
    }
  }

  /** Makes the next sync store the file. Returns false if it is missing, corrupt or unreadable. */
  boolean rewriteIfValid(BlobId id) {
    boolean valid = readValidFile(id) != null;
    if (valid && !unsyncedWrites.containsKey(id.hash())) {
      disk.rewriteFile(id.getFileName(), 0);
    }
    return valid;
  }

  private void renameAfterSync(long hash) {
    long writeNumber = ++writeCount;
    unsyncedWrites.put(hash, writeNumber);
    context.runAfterSync(
        () -> {
          if (unsyncedWrites.remove(hash, writeNumber)) {
            disk.renameFile(getUnsyncedName(hash), getSyncedName(hash));
          }
        });
  }

  int getUnsyncedCount() {
    return unsyncedWrites.size();
  }

  void deleteFile(long hash) {
    disk.deleteFile(getUnsyncedName(hash));
    disk.deleteFile(getSyncedName(hash));
    unsyncedWrites.remove(hash);
  }

  /** Returns 0 if the file is missing or inaccessible. */
  long getSize(BlobId id) {
    String name = getCurrentName(id);
    try {
      return disk.getSize(name);
    } catch (UncheckedIOException e) {
      logReadError(e);
      return 0;
    }
  }

  /** Returns null if the file is missing, corrupt or unreadable. */
  byte @Nullable [] readValidFile(BlobId id) {
    return readValidFile(id, getCurrentName(id));
  }

  /** Like {@link #readValidFile(BlobId)} on any thread, but it finds no unsynced file. */
  byte @Nullable [] readSyncedFile(BlobId id) {
    return readValidFile(id, id.getFileName());
  }

  /** Returns the content of a file that {@link #openContent} has accepted. */
  static WireReader openValidFile(byte[] file) {
    return new WireReader(file, Frames.HEADER_BYTES + 9, file.length);
  }

  /** Returns whether the file is provably missing or corrupt. A read error proves neither. */
  boolean isLost(BlobId id) {
    try {
      return readCheckedFile(id, id.getFileName()) == null
          && readCheckedFile(id, getUnsyncedName(id.hash())) == null;
    } catch (UncheckedIOException unreadable) {
      return false;
    }
  }

  @Nullable String findValidName(BlobId id) {
    return readValidFile(id) == null ? null : getCurrentName(id);
  }

  private byte @Nullable [] readValidFile(BlobId id, String name) {
    try {
      return readCheckedFile(id, name);
    } catch (UncheckedIOException e) {
      logReadError(e);
      return null;
    }
  }

  /** Returns null if the file is missing or corrupt, and throws if it is unreadable. */
  private byte @Nullable [] readCheckedFile(BlobId id, String name) {
    if (disk.getSize(name) != id.fileBytes()) {
      return null;
    }
    byte[] file = disk.readBytes(name, 0, id.fileBytes());
    return openContent(id, file) == null ? null : file;
  }

  private static void logReadError(UncheckedIOException error) {
    logger.warn("A segment file is unavailable: {}", error.getMessage());
  }

  private String getCurrentName(BlobId id) {
    if (!unsyncedWrites.containsKey(id.hash())) {
      adoptUnsyncedFile(id);
    }
    return unsyncedWrites.containsKey(id.hash()) ? getUnsyncedName(id.hash()) : id.getFileName();
  }

  /** Returns the hash in {@code name}, unless that is not the name of a blob's file. */
  static OptionalLong parseHash(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  static String getSyncedName(long hash) {
    return FILE_PREFIX + HexFormat.of().toHexDigits(hash);
  }

  private static String getUnsyncedName(long hash) {
    return UNSYNCED_PREFIX + HexFormat.of().toHexDigits(hash);
  }
}

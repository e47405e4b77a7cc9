package org.gareplay.server.replication;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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
  private static final int FORMAT_VERSION = 1;
  private static final Logger logger = LoggerFactory.getLogger(BlobFiles.class);

  private final ReplicaContext context;
  private final Disk disk;

  /** The number of the write that created each file that still has its temporary name. */
  private final Map<BlobId, Long> unsyncedWrites = new HashMap<>();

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
    String name = getUnsyncedName(id);
    if (disk.getSize(name) == 0) {
      return;
    }
    if (readValidFile(id, name) == null) {
      disk.deleteFile(name);
    } else {
      disk.rewriteFile(name, 0);
      renameAfterSync(id);
      adoptingCount++;
      context.runAfterSync(() -> adoptingCount--);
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

  /** Never replaces a valid file, because it may be a copy that this replica has confirmed. */
  void writeFile(BlobId id, byte[] file) {
    if (!rewriteIfValid(id)) {
      deleteFile(id);
      disk.appendBytes(getUnsyncedName(id), file);
      renameAfterSync(id);
    }
  }

  /** Makes the next sync store the file. Returns false if it is missing or corrupt. */
  boolean rewriteIfValid(BlobId id) {
    boolean valid = readValidFile(id) != null;
    if (valid && !unsyncedWrites.containsKey(id)) {
      disk.rewriteFile(id.getFileName(), 0);
    }
    return valid;
  }

  private void renameAfterSync(BlobId id) {
    long writeNumber = ++writeCount;
    unsyncedWrites.put(id, writeNumber);
    context.runAfterSync(
        () -> {
          if (unsyncedWrites.remove(id, writeNumber)) {
            disk.renameFile(getUnsyncedName(id), id.getFileName());
          }
        });
  }

  void deleteFile(BlobId id) {
    disk.deleteFile(getCurrentName(id));
    unsyncedWrites.remove(id);
  }

  /** Returns 0 if the file is missing. */
  long getSize(BlobId id) {
    return disk.getSize(getCurrentName(id));
  }

  /** Returns null if the file is missing, corrupt or unreadable. */
  @Nullable WireReader readContent(BlobId id) {
    return openContent(id, readFile(id, getCurrentName(id)));
  }

  /** Returns null if the file is missing, corrupt or unreadable. */
  byte @Nullable [] readValidFile(BlobId id) {
    return readValidFile(id, getCurrentName(id));
  }

  @Nullable String findValidName(BlobId id) {
    return readContent(id) == null ? null : getCurrentName(id);
  }

  private byte @Nullable [] readValidFile(BlobId id, String name) {
    byte[] file = readFile(id, name);
    return openContent(id, file) == null ? null : file;
  }

  private byte[] readFile(BlobId id, String name) {
    try {
      if (disk.getSize(name) == id.fileBytes()) {
        return disk.readBytes(name, 0, id.fileBytes());
      }
    } catch (UncheckedIOException e) {
      logger.warn("Treating {} as corrupt: {}", name, e.getMessage());
    }
    return new byte[0];
  }

  private String getCurrentName(BlobId id) {
    if (!unsyncedWrites.containsKey(id)) {
      adoptUnsyncedFile(id);
    }
    return unsyncedWrites.containsKey(id) ? getUnsyncedName(id) : id.getFileName();
  }

  private static String getUnsyncedName(BlobId id) {
    return UNSYNCED_PREFIX + HexFormat.of().toHexDigits(id.hash());
  }
}

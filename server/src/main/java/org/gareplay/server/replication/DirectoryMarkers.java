package org.gareplay.server.replication;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.Disk;

/**
 * Files in which the {@code match} command leaves the operator's intention. Without them, an empty
 * directory beside a full one would always mean a lost disk, and be filled with the old match.
 */
public final class DirectoryMarkers {
  /** Holds the id of the data set that the directory must not copy from a peer. */
  public static final String RETIRED_FILE = "new-match";

  /**
   * Holds the random id of a restore. Overrules the peers' {@link #RETIRED_FILE} until they have
   * copied this data set.
   */
  static final String RESTORED_FILE = "restored";

  private DirectoryMarkers() {}

  public static void writeRetiredMarker(Path directory, long dataSetId) throws IOException {
    writeFile(
        directory.resolve(RETIRED_FILE),
        ByteBuffer.allocate(Long.BYTES).putLong(dataSetId).array());
  }

  /** Returns 0 if no data set is retired. */
  public static long readRetiredId(Disk disk) {
    return disk.getSize(RETIRED_FILE) == Long.BYTES
        ? ByteBuffer.wrap(disk.readBytes(RETIRED_FILE, 0, Long.BYTES)).getLong()
        : 0;
  }

  public static void writeRestoredMarker(Path directory) throws IOException {
    writeFile(
        directory.resolve(RESTORED_FILE),
        ByteBuffer.allocate(Long.BYTES).putLong(new SecureRandom().nextLong() | 1).array());
  }

  private static void writeFile(Path file, byte[] content) throws IOException {
    Files.write(file, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC);
    Directories.syncPath(file.resolveSibling(""));
  }

  /** Returns 0 without a marker. That of 1b9a51d0 has a single byte. */
  static long readRestoreId(Disk disk) {
    int size = (int) Math.min(Long.BYTES, disk.getSize(RESTORED_FILE));
    return size == 0 ? 0 : new BigInteger(disk.readBytes(RESTORED_FILE, 0, size)).longValue();
  }
}

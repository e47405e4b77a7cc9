package org.gareplay.server.replication;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.Disk;

/**
 * Files in which the {@code match} command leaves the operator's intention. Without them, an empty
 * directory beside a full one would always mean a lost disk, and be filled with the old match.
 */
public final class DirectoryMarkers {
  /** Lists the retired matches, oldest first, until the replica has joined the next one. */
  public static final String RETIRED_FILE = "new-match";

  /** The name of {@link #RETIRED_FILE} afterwards, so that the next list extends this one. */
  static final String HISTORY_FILE = "retired-matches";

  /**
   * Holds the random id of a restore. Overrules the peers' {@link #RETIRED_FILE} until they have
   * copied this data set.
   */
  static final String RESTORED_FILE = "restored";

  /** Records that a client has proved this directory to be an old copy. */
  static final String OUTDATED_FILE = "outdated";

  private DirectoryMarkers() {}

  static boolean isOutdated(Disk disk) {
    return disk.getSize(OUTDATED_FILE) > 0;
  }

  public static void writeRetiredMarker(Path directory, List<Long> retiredIds) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(Long.BYTES * retiredIds.size());
    retiredIds.forEach(content::putLong);
    writeFile(directory.resolve(RETIRED_FILE), content.array());
  }

  /** Returns the matches that were retired in this directory's place, oldest first. */
  public static List<Long> readRetiredIds(Disk disk) {
    String name = disk.getSize(RETIRED_FILE) > 0 ? RETIRED_FILE : HISTORY_FILE;
    int count = (int) (disk.getSize(name) / Long.BYTES);
    if (count == 0) {
      return List.of();
    }
    ByteBuffer content = ByteBuffer.wrap(disk.readBytes(name, 0, Long.BYTES * count));
    return Stream.generate(content::getLong).limit(count).toList();
  }

  public static void writeRestoredMarker(Path directory) throws IOException {
    writeFile(
        directory.resolve(RESTORED_FILE),
        ByteBuffer.allocate(Long.BYTES).putLong(new SecureRandom().nextLong() | 1).array());
  }

  /** Creates {@code file} durably. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    Files.write(file, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC);
    Directories.syncPath(file.resolveSibling(""));
  }

  /** Returns 0 without a marker. That of 1b9a51d0 has a single byte. */
  static long readRestoreId(Disk disk) {
    int size = (int) Math.min(Long.BYTES, disk.getSize(RESTORED_FILE));
    return size == 0 ? 0 : new BigInteger(disk.readBytes(RESTORED_FILE, 0, size)).longValue();
  }
}

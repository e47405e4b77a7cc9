package org.gareplay.server.backup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.ReadOnlyDisk;

/** Makes room for a new match: renames data directories and spools, and leaves fresh ones. */
public final class DirectoryRotation {
  private DirectoryRotation() {}

  /**
   * Appends {@code suffix} to the name of each directory that is not empty. Changes nothing if one
   * is in use or does not belong to an origin or a publisher.
   *
   * @param listener receives each old and new path
   */
  public static void rotateDirectories(
      List<Path> directories, String suffix, BiConsumer<Path, Path> listener) throws IOException {
    List<Path> sources = new ArrayList<>();
    List<FileDisk> locks = new ArrayList<>();
    try {
      for (Path directory : directories) {
        // A symbolic link keeps pointing to the disk that it selects.
        Path source = directory.toRealPath();
        if (!sources.contains(source)
            && !Directories.isEmptyDirectory(source)
            && !holdsOnlyMarker(source)) {
          checkDirectory(source, Path.of(source + suffix));
          locks.add(new FileDisk(source));
          sources.add(source);
        }
      }
      for (Path source : sources) {
        List<Long> retiredIds = listRetiredIds(source);
        Path target = Files.move(source, Path.of(source + suffix), StandardCopyOption.ATOMIC_MOVE);
        listener.accept(source, target);
        // Copies the owner and the mode, but no entry.
        Files.copy(target, source, StandardCopyOption.COPY_ATTRIBUTES);
        if (!retiredIds.isEmpty()) {
          DirectoryMarkers.writeRetiredMarker(source, retiredIds);
        }
        Directories.syncPath(source.resolveSibling(""));
      }
    } finally {
      locks.forEach(FileDisk::close);
    }
  }

  /** Returns whether no replica has used {@code directory} since its rotation. */
  static boolean holdsOnlyMarker(Path directory) {
    return Arrays.equals(directory.toFile().list(), new String[] {DirectoryMarkers.RETIRED_FILE});
  }

  /** Returns the matches that the next replica in {@code directory} must not copy. */
  private static List<Long> listRetiredIds(Path directory) {
    ReadOnlyDisk disk = new ReadOnlyDisk(directory);
    List<Long> retiredIds = new ArrayList<>(DirectoryMarkers.readRetiredIds(disk));
    long dataSetId = StoredLog.readReplicatedDataSetId(disk);
    if (dataSetId != 0) {
      retiredIds.add(dataSetId);
    }
    return retiredIds;
  }

  private static void checkDirectory(Path source, Path target) throws IOException {
    if (!Files.isRegularFile(source.resolve("lock"))
        && !Files.isRegularFile(source.resolve(StoredLog.FILE_NAME))) {
      throw new IOException(source + " is neither an origin's data directory nor a spool");
    }
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(target.toString());
    }
  }
}

package org.gareplay.server.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.StagedPath;

/**
 * A directory that cannot be renamed, so that its match moves into a subdirectory. That takes one
 * rename per file. Until the last one is durable, a marker keeps servers from starting.
 */
final class MountedDirectory {
  private static final String ARCHIVE_PREFIX = "match";
  private static final String INCOMPLETE_SUFFIX = ".incomplete";

  private MountedDirectory() {}

  static Path getArchive(Path directory, String suffix) {
    return directory.resolve(ARCHIVE_PREFIX + suffix);
  }

  /** Returns whether {@code entry} stays in its directory when a new match starts. */
  static boolean isPermanent(Path entry) {
    String name = entry.getFileName().toString();
    return StagedPath.isIgnoredEntry(entry)
        || name.equals(FileDisk.INCOMPLETE_ROTATION_FILE)
        || (name.startsWith(ARCHIVE_PREFIX + ".") && Files.isDirectory(entry));
  }

  /** Moves the match's files to {@code archive}, and those of {@code fresh} beside it. */
  static void replaceEntries(Path archive, Path fresh) throws IOException {
    Path directory = archive.resolveSibling("");
    Path incomplete = Path.of(archive + INCOMPLETE_SUFFIX);
    Path marker = directory.resolve(FileDisk.INCOMPLETE_ROTATION_FILE);
    DirectoryMarkers.writeFile(marker, new byte[0]);
    Directories.syncPath(directory);
    Files.copy(directory, incomplete, StandardCopyOption.COPY_ATTRIBUTES);
    moveEntries(directory, incomplete);
    moveEntries(fresh, directory);
    Files.move(incomplete, archive, StandardCopyOption.ATOMIC_MOVE);
    removeMarker(directory);
  }

  /** Moves the files of an interrupted {@link #replaceEntries} back, if there is one. */
  static void undoInterruptedRotation(Path directory) throws IOException {
    for (Path entry : Directories.listEntries(directory)) {
      if (isPermanent(entry) && entry.toString().endsWith(INCOMPLETE_SUFFIX)) {
        // The caller holds the lock of the file that this one would replace.
        Files.deleteIfExists(entry.resolve(FileDisk.LOCK_FILE));
        moveEntries(entry, directory);
        Files.delete(entry);
      }
    }
    removeMarker(directory);
  }

  private static void removeMarker(Path directory) throws IOException {
    Directories.syncPath(directory);
    Files.deleteIfExists(directory.resolve(FileDisk.INCOMPLETE_ROTATION_FILE));
    Directories.syncPath(directory);
  }

  private static void moveEntries(Path source, Path target) throws IOException {
    for (Path entry : Directories.listEntries(source)) {
      if (!isPermanent(entry)) {
        Files.move(entry, target.resolve(entry.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    for (Path directory : List.of(target, source)) {
      Directories.syncPath(directory);
    }
  }
}

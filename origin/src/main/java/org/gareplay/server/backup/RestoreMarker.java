package org.gareplay.server.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.InterruptionMarkers;
import org.gareplay.server.storage.StagedPath;

/**
 * Keeps servers out of an existing directory while a restore fills it, one rename per file. All
 * that the directory gains meanwhile is a copy of a backup, and is deleted unless the restore ends.
 */
final class RestoreMarker implements AutoCloseable {
  private final Path directory;
  private final Path file;
  private final FileChannel lock;
  private boolean committed;

  /** Deletes what an interrupted restore has left. Fails if {@code directory} has been used. */
  RestoreMarker(Path directory) throws IOException {
    if (!isInterrupted(directory) && !DirectoryRotation.isUnused(directory)) {
      throw new FileAlreadyExistsException(directory.toString());
    }
    this.directory = directory;
    file = directory.resolve(InterruptionMarkers.RESTORE_FILE);
    lock = FileDisk.lockFile(file);
    try {
      Directories.syncPath(directory);
      deleteCopies();
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  static boolean isInterrupted(Path directory) {
    return Files.exists(directory.resolve(InterruptionMarkers.RESTORE_FILE));
  }

  /** Declares that the directory's files are complete and durable. */
  void commitRestore() {
    committed = true;
  }

  private void deleteCopies() throws IOException {
    for (Path entry : Directories.listEntries(directory)) {
      boolean isTemporary = entry.getFileName().toString().startsWith(StagedPath.TEMPORARY_PREFIX);
      if (isTemporary || !(entry.equals(file) || DirectoryRotation.isLeftByRotation(entry))) {
        Directories.deleteRecursively(entry);
      }
    }
    Directories.syncPath(directory);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (!committed) {
        deleteCopies();
      }
      Files.delete(file);
      Directories.syncPath(directory);
    }
  }
}

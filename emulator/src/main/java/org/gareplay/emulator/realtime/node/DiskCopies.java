package org.gareplay.emulator.realtime.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.gareplay.server.storage.Directories;

/** Backups of a replica's data directory, kept beside it. */
record DiskCopies(Path dataDirectory) {
  /** Copies twice, so that no file that the running replica's log refers to is missing. */
  void saveCopy(int copyId) throws IOException {
    copyMissingFiles(dataDirectory, getCopyDirectory(copyId));
    copyMissingFiles(dataDirectory, getCopyDirectory(copyId));
  }

  /** Replaces the data directory, with an empty one if the replica was down and saved no copy. */
  void restoreCopy(int copyId) throws IOException {
    Directories.deleteRecursively(dataDirectory);
    if (Files.isDirectory(getCopyDirectory(copyId))) {
      copyMissingFiles(getCopyDirectory(copyId), dataDirectory);
    }
  }

  private Path getCopyDirectory(int copyId) {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + "-copy-" + copyId);
  }

  private static void copyMissingFiles(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(source)) {
      for (Path file : files) {
        Path copy = target.resolve(file.getFileName());
        if (Files.isDirectory(file)) {
          copyMissingFiles(file, copy);
        } else if (!Files.exists(copy)) {
          copyUnlessDeleted(file, copy);
        }
      }
    }
  }

  private static void copyUnlessDeleted(Path file, Path copy) throws IOException {
    try {
      Files.copy(file, copy);
    } catch (NoSuchFileException e) {
      Files.deleteIfExists(copy);
    }
  }
}

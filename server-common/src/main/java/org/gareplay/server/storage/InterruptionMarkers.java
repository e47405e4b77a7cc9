package org.gareplay.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files that exist while a command has left a data directory in an intermediate state. */
public final class InterruptionMarkers {
  /** Exists in a directory while {@code match restore} fills it. */
  public static final String RESTORE_FILE = "restore-incomplete";

  private InterruptionMarkers() {}

  /** Returns the name that the next match's directory has while {@code match new} renames both. */
  public static Path getNextDirectory(Path directory) throws IOException {
    return Path.of(Directories.resolveLinks(directory) + "." + FileDisk.INCOMPLETE_ROTATION_FILE);
  }

  /** Throws if {@code match new} has not finished with {@code directory}, which may be absent. */
  public static void checkRotation(Path directory) throws IOException {
    if (Files.exists(directory.resolve(FileDisk.INCOMPLETE_ROTATION_FILE))
        || Files.exists(getNextDirectory(directory))) {
      throw new IOException("'match new' was interrupted in " + directory + "; run it again");
    }
  }

  /** Throws if any command has not finished with {@code directory}. */
  public static void checkComplete(Path directory) throws IOException {
    checkRotation(directory);
    if (Files.exists(directory.resolve(RESTORE_FILE))) {
      throw new IOException(
          "'match restore' has not finished in "
              + directory
              + "; run it again, or 'match new' to give it up");
    }
  }
}

package org.gareplay.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/**
 * A new file or directory that gets its name only when it is complete and durable. It is written in
 * a temporary directory beside the target, which {@link #close} or a signal removes.
 */
public final class StagedPath implements AutoCloseable {
  /**
   * Starts the name of the temporary directory, which only SIGKILL or a power loss leaves behind.
   */
  public static final String TEMPORARY_PREFIX = ".gareplay-partial-";

  private enum Mode {
    CREATE,
    REPLACE,
    FILL
  }

  private final Path target;
  private final Mode mode;
  private final Path temporaryDirectory;
  private final Thread shutdownHook = new Thread(this::deleteTemporaryDirectory, "shutdown");

  /** Fails if {@code target} exists, or its parent does not. */
  public StagedPath(Path target) throws IOException {
    this(target, Mode.CREATE);
  }

  /**
   * Also accepts a {@code target} that is an empty directory, or a symbolic link to one. If no
   * rename can replace it, as at a mount point, it gets the staged directory's entries one by one.
   */
  public static StagedPath replaceEmptyDirectory(Path target) throws IOException {
    if (!Files.isDirectory(target)
        || !Directories.listEntries(target).stream().allMatch(StagedPath::isIgnoredEntry)) {
      return new StagedPath(target);
    }
    Path directory = target.toRealPath();
    boolean isReplaceable = Directories.isEmptyDirectory(directory) && !isMounted(directory);
    return new StagedPath(directory, isReplaceable ? Mode.REPLACE : Mode.FILL);
  }

  /** Returns whether {@code directory} is a mount point, or its parent is not writable. */
  public static boolean isMounted(Path directory) throws IOException {
    // A bind mount has its parent's device number, so only rename(2) reveals it.
    Path probe = Files.createTempFile(directory, TEMPORARY_PREFIX, "");
    try {
      Files.delete(
          Files.move(
              probe,
              directory.resolveSibling(probe.getFileName()),
              StandardCopyOption.ATOMIC_MOVE));
      return false;
    } catch (IOException e) {
      Files.delete(probe);
      return true;
    }
  }

  /** Returns whether a directory that holds only {@code entry} counts as empty. */
  public static boolean isIgnoredEntry(Path entry) {
    String name = entry.getFileName().toString();
    return name.equals("lost+found") || name.startsWith(TEMPORARY_PREFIX);
  }

  private StagedPath(Path target, Mode mode) throws IOException {
    if (mode == Mode.CREATE && Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    this.mode = mode;
    this.target = target.toAbsolutePath();
    Path parent = mode == Mode.FILL ? this.target : this.target.resolveSibling("");
    if (!Files.isDirectory(parent)) {
      throw new NoSuchFileException(parent.toString());
    }
    temporaryDirectory = Files.createTempDirectory(parent, TEMPORARY_PREFIX);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the path at which the caller creates the file or directory. */
  public Path getPath() {
    return temporaryDirectory.resolve("content");
  }

  /** Renames the content to the target. The caller has synced the files inside a directory. */
  public synchronized void commitContent() throws IOException {
    if (mode == Mode.FILL) {
      commitEntries();
      return;
    }
    Directories.syncPath(getPath());
    if (mode == Mode.REPLACE) {
      // rename(2) fails if the directory is no longer empty.
      Files.move(getPath(), target, StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.move(getPath(), target);
    }
    try {
      Directories.syncPath(target.resolveSibling(""));
    } catch (IOException e) {
      // The name may not be durable, so a later run must not find it.
      Files.move(target, getPath());
      throw e;
    }
  }

  /** Moves the staged directory's synced files beside the temporary directory, or none of them. */
  public synchronized void commitEntries() throws IOException {
    List<Path> moved = new ArrayList<>();
    try {
      for (Path entry : Directories.listEntries(getPath())) {
        moved.add(Files.move(entry, temporaryDirectory.resolveSibling(entry.getFileName())));
      }
      Directories.syncPath(temporaryDirectory.resolveSibling(""));
    } catch (IOException e) {
      for (Path entry : moved) {
        Directories.deleteRecursively(entry);
      }
      throw e;
    }
  }

  private synchronized void deleteTemporaryDirectory() {
    try {
      if (Files.exists(temporaryDirectory)) {
        // After the rename, a writer that is still running cannot add a file.
        Path obsolete = Path.of(temporaryDirectory + "-obsolete");
        Directories.deleteRecursively(Files.move(temporaryDirectory, obsolete));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    deleteTemporaryDirectory();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException ignored) {
      // The JVM is already shutting down.
    }
  }
}

package org.gareplay.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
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

  private final Path target;
  private final boolean fillsDirectory;
  private final Path temporaryDirectory;
  private final Thread shutdownHook = new Thread(this::deleteTemporaryDirectory, "shutdown");

  /** Fails if {@code target} exists, or its parent does not. */
  public StagedPath(Path target) throws IOException {
    this(target, false);
  }

  /**
   * Also accepts a {@code target} that is an empty directory, or a symbolic link to one. That may
   * be a mount point, so it gets the staged directory's entries one by one.
   */
  public static StagedPath replaceEmptyDirectory(Path target) throws IOException {
    boolean isEmpty =
        Files.isDirectory(target)
            && Directories.listEntries(target).stream().allMatch(StagedPath::isIgnoredEntry);
    return new StagedPath(target, isEmpty);
  }

  /** Returns whether a directory that holds only {@code entry} counts as empty. */
  public static boolean isIgnoredEntry(Path entry) {
    String name = entry.getFileName().toString();
    return name.equals("lost+found") || name.startsWith(TEMPORARY_PREFIX);
  }

  private StagedPath(Path target, boolean fillsDirectory) throws IOException {
    if (!fillsDirectory && Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    this.fillsDirectory = fillsDirectory;
    this.target = target.toAbsolutePath();
    Path parent = fillsDirectory ? this.target : this.target.resolveSibling("");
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
    if (fillsDirectory) {
      commitEntries();
      return;
    }
    Directories.syncPath(getPath());
    Files.move(getPath(), target);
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

package org.gareplay.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A new file or directory that gets its name only when it is complete and durable. It is written in
 * a temporary directory beside the target, which {@link #close} or a signal removes.
 */
public final class StagedPath implements AutoCloseable {
  private final Path target;
  private final Path temporaryDirectory;
  private final Thread shutdownHook = new Thread(this::deleteTemporaryDirectory, "shutdown");

  /** Fails if {@code target} exists, or its parent does not. */
  public StagedPath(Path target) throws IOException {
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    this.target = target.toAbsolutePath();
    Path parent = this.target.resolveSibling("");
    if (!Files.isDirectory(parent)) {
      throw new NoSuchFileException(parent.toString());
    }
    temporaryDirectory = Files.createTempDirectory(parent, ".gareplay-partial-");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the path at which the caller creates the file or directory. */
  public Path getPath() {
    return temporaryDirectory.resolve("content");
  }

  /** Renames the content to the target. The caller has synced the files inside a directory. */
  public synchronized void commitContent() throws IOException {
    syncPath(getPath());
    Files.move(getPath(), target);
    syncPath(target.resolveSibling(""));
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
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

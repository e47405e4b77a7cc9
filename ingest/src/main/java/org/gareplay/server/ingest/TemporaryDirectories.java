package org.gareplay.server.ingest;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Directories that only this user can read, and that hold only files. Any thread may close them.
 */
final class TemporaryDirectories implements AutoCloseable {
  private final List<File> directories = new ArrayList<>();
  private boolean closed;

  Path createDirectory() throws IOException {
    return createDirectory(Path.of(System.getProperty("java.io.tmpdir")));
  }

  synchronized Path createDirectory(Path parent) throws IOException {
    if (closed) {
      throw new IOException("the source has been closed");
    }
    Path directory = Files.createTempDirectory(parent, "gareplay-part-");
    directories.add(directory.toFile());
    return directory;
  }

  @Override
  public synchronized void close() {
    closed = true;
    for (File directory : directories) {
      for (File file : Objects.requireNonNullElse(directory.listFiles(), new File[0])) {
        file.delete();
      }
      directory.delete();
    }
  }
}

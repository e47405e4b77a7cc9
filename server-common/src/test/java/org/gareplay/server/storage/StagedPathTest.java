package org.gareplay.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedPathTest {
  /** One rename leaves all files or none, whenever the process is killed. */
  @Test
  void shouldReplaceAnOrdinaryEmptyDirectoryAtOnce(@TempDir Path parent) throws IOException {
    Path output = Files.createDirectory(parent.resolve("output"));

    try (StagedPath staged = StagedPath.replaceEmptyDirectory(output)) {
      Object inode = Files.getAttribute(Files.createDirectory(staged.getPath()), "unix:ino");
      staged.commitContent();
      assertThat(Files.getAttribute(output, "unix:ino")).isEqualTo(inode);
    }
  }

  /** A mount point can neither be renamed over nor receive a file from its parent. */
  @Test
  void shouldFillAnEmptyVolumeFromWithin(@TempDir Path volume) throws IOException {
    Files.createDirectory(volume.resolve("lost+found"));
    Object inode = Files.getAttribute(volume, "unix:ino");

    try (StagedPath staged = StagedPath.replaceEmptyDirectory(volume)) {
      Files.createFile(Files.createDirectory(staged.getPath()).resolve("report"));
      assertThat(staged.getPath()).startsWith(volume);
      staged.commitContent();
    }

    assertThat(volume.toFile().list()).containsExactlyInAnyOrder("lost+found", "report");
    assertThat(Files.getAttribute(volume, "unix:ino")).isEqualTo(inode);
  }
}

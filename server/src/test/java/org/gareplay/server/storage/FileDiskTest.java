package org.gareplay.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @TempDir Path directory;

  /** Each fsync call occupies one thread, whose name ends with its number in the disk's pool. */
  @Test
  void shouldSyncFourFilesAtATime() throws IOException {
    try (FileDisk disk = new FileDisk(directory)) {
      for (int index = 0; index < 16; index++) {
        disk.appendBytes("file" + index, new byte[1]);
      }
      disk.beginSync();
      disk.completeSync();

      assertThat(disk.getSyncedFileCount()).isGreaterThanOrEqualTo(16);
      assertThat(Thread.getAllStackTraces().keySet())
          .map(Thread::getName)
          .filteredOn(name -> name.startsWith("fsync-"))
          .anyMatch(name -> name.endsWith("-4"))
          .noneMatch(name -> name.endsWith("-5"));
    }
  }
}

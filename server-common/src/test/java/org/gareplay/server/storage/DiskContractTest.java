package org.gareplay.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskContractTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldAppendTruncateListAndDelete(boolean simulated) throws IOException {
    try (Disk disk =
        simulated ? new SimulatedDisk() : new FileDisk(directory.resolve("new/data"))) {
      disk.appendBytes("b", new byte[] {1, 2});
      disk.appendBytes("b", new byte[] {3, 4});
      disk.truncateFile("b", 3);
      disk.appendBytes("b", new byte[] {5});
      disk.appendBytes("a", new byte[0]);
      disk.renameFile("b", "c");
      disk.rewriteFile("c", 2);
      disk.renameFile("c", "b");
      assertThat(disk.readBytes("b", 1, 3)).containsExactly(2, 3, 5);
      assertThat(disk.listFiles()).containsExactly("a", "b");

      disk.beginSync();
      disk.deleteFile("b");
      disk.completeSync();
      assertThat(disk.getSize("b")).isZero();
      assertThat(disk.listFiles()).containsExactly("a");
    }
  }

  @Test
  void shouldNotReportAnInaccessibleFileAsEmpty() throws IOException {
    Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));
    try (Disk disk = new FileDisk(directory)) {
      assertThatThrownBy(() -> disk.getSize("loop")).isInstanceOf(UncheckedIOException.class);
    }
  }

  /** A file that has lost its name can be synced only through a descriptor from before. */
  @Test
  void shouldSyncThroughADescriptorFromBeforeTheWrite() throws IOException {
    try (Disk disk = new FileDisk(directory)) {
      disk.appendBytes("a", new byte[] {1});
      disk.beginSync();
      disk.renameFile("a", "b");
      disk.completeSync();

      assertThat(disk.getSyncedFileCount()).as("the file and its directory").isEqualTo(2);
    }
  }

  @Test
  void shouldLoseWritesThatFollowTheStartOfTheLastSync() {
    try (SimulatedDisk disk = new SimulatedDisk()) {
      disk.appendBytes("a", new byte[] {1});
      disk.beginSync();
      disk.appendBytes("a", new byte[] {2});
      disk.appendBytes("b", new byte[] {3});
      disk.completeSync();
      disk.cutPower();
      assertThat(disk.listFiles()).containsExactly("a");
      assertThat(disk.getSize("a")).isEqualTo(1);
    }
  }
}

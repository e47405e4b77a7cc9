package org.gareplay.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskContentStoreTest {
  @TempDir Path directory;

  @Test
  void reopenedStoreListsEntriesOldestFirstAndIgnoresForeignFiles() throws IOException {
    Path foreignFile = Files.writeString(directory.resolve("notes.txt"), "text");
    try (DiskContentStore store = new DiskContentStore(directory, Runnable::run)) {
      store.putContent(9, new byte[] {1});
      store.putContent(-5, new byte[] {2, 3});
      store.putContent(4, new byte[] {4});
      store.putContent(9, new byte[] {5, 6, 7});
      store.removeContent(4);
    }
    try (DiskContentStore store = new DiskContentStore(directory, Runnable::run)) {
      assertThat(store.listContents()).containsExactly(entry(-5L, 2), entry(9L, 3));
      assertThat(store.getContent(-5)).containsExactly(2, 3);
      assertThat(store.getContent(4)).isNull();
    }
    assertThat(foreignFile).hasContent("text");
  }

  @Test
  void stalledDiskServesTheNewestEntriesFromBoundedMemory() throws IOException {
    ManualExecutor disk = new ManualExecutor();
    byte[] content = new byte[DiskContentStore.MAX_UNWRITTEN_BYTES / 8];
    try (DiskContentStore store = new DiskContentStore(directory, disk)) {
      for (int generationId = 0; generationId < 100; generationId++) {
        store.putContent(generationId, content);
      }
      byte[] queuedContent = store.getContent(99);
      disk.resumeExecution();
      store.putContent(100, content);

      assertThat(queuedContent).isSameAs(content);
      assertThat(store.listContents())
          .hasSize(DiskContentStore.MAX_MEMORY_BYTES / content.length)
          .containsKey(100L);
    }
  }

  @Test
  void fileDeletedByTheSystemIsALostEntry() throws IOException {
    try (DiskContentStore store = new DiskContentStore(directory, Runnable::run)) {
      store.putContent(1, new byte[] {1});
      Files.delete(directory.resolve("000000000000-0000000000000001.v1"));

      assertThat(store.getContent(1)).isNull();
      assertThat(store.listContents()).isEmpty();
    }
  }

  @Test
  void secondStoreOnOneDirectoryIsRefused() throws IOException {
    try (DiskContentStore unused = new DiskContentStore(directory, Runnable::run)) {
      assertThatIOException()
          .isThrownBy(() -> new DiskContentStore(directory, Runnable::run))
          .withMessageContaining("in use");
    }
  }

  /** A refused store of this process must not release the lock that excludes other processes. */
  @Test
  void storeOfAnotherProcessIsRefusedUntilTheFirstCloses() throws Exception {
    try (DiskContentStore unused = new DiskContentStore(directory, Runnable::run)) {
      assertThatIOException().isThrownBy(() -> new DiskContentStore(directory, Runnable::run));

      assertThat(openStoreInChildProcess()).contains("is in use by another phone");
    }
    assertThat(openStoreInChildProcess()).endsWith("opened");
  }

  private String openStoreInChildProcess() throws IOException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                StoreOpener.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    return new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  static final class StoreOpener {
    private StoreOpener() {}

    public static void main(String[] arguments) throws IOException {
      new DiskContentStore(Path.of(arguments[0]), Runnable::run).close();
      System.out.print("opened");
    }
  }

  @Test
  void failedWritesAreServedFromMemory() throws IOException {
    Path cache = directory.resolve("cache");
    try (DiskContentStore store = new DiskContentStore(cache, Runnable::run)) {
      Files.move(cache, directory.resolve("moved"));
      Files.createFile(cache);
      store.putContent(1, new byte[] {1});

      assertThat(store.getContent(1)).containsExactly(1);
    }
  }

  @Test
  void deletedDirectoryIsCreatedAndLockedAgain() throws IOException {
    Path cache = directory.resolve("cache");
    try (DiskContentStore store = new DiskContentStore(cache, Runnable::run)) {
      Files.move(cache, directory.resolve("moved"));
      store.putContent(1, new byte[] {1});

      assertThat(cache).isDirectoryContaining("glob:**.v1").isDirectoryContaining("glob:**/lock");
    }
  }

  @Test
  void directoryThatRefusesNewFilesIsRefused() throws IOException {
    // Unlike permissions, this also stops root.
    Files.createDirectories(directory.resolve("write-test/occupied"));

    assertThatIOException().isThrownBy(() -> new DiskContentStore(directory, Runnable::run));
  }
}

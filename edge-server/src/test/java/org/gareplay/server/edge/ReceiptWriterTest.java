package org.gareplay.server.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.feed.ReceiptFile;
import org.gareplay.server.message.OriginMessage.CommitReceipt;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class ReceiptWriterTest {
  private static final CommitReceipt RECEIPT = new CommitReceipt(1, 2, 3, 4, 5);

  @TempDir Path directory;
  private final BlockingQueue<String> errors = new LinkedBlockingQueue<>();

  @SuppressWarnings(
      "NullAway") // A feed without timer calls uses neither its edge nor its transport.
  private final OriginFeed feed = new OriginFeed(0, 1, null, () -> null);

  @Test
  void shouldReportAFullDiskOnceAndStoreTheReceiptWhenItHasSpace() throws Exception {
    feed.addStoredReceipt(RECEIPT);
    BlockingQueue<Integer> attempts = new LinkedBlockingQueue<>();
    AtomicInteger attemptCount = new AtomicInteger();
    ReceiptWriter.DiskOpener opener =
        path -> {
          attempts.add(attemptCount.incrementAndGet());
          if (attemptCount.get() > 2) {
            return new FileDisk(path);
          }
          SimulatedDisk disk = new SimulatedDisk();
          disk.setFreeBytes(4096);
          return disk;
        };

    try (var unused = new ReceiptWriter(directory, feed, opener, errors::add)) {
      assertThat(errors.take()).contains(directory.toString(), "the disk is full");
      assertThat(attempts.take() + attempts.take()).isEqualTo(3);
    }

    assertThat(errors).isEmpty();
    assertThat(readReceipt(directory)).isEqualTo(RECEIPT);
  }

  @Test
  void shouldCreateADeletedDirectoryAgain() throws Exception {
    Path data = directory.resolve("edge");

    try (var unused = new ReceiptWriter(data, feed, FileDisk::new, errors::add)) {
      Files.move(data, directory.resolve("deleted"));
      feed.addStoredReceipt(RECEIPT);
      assertThat(errors.take()).contains(data.toString());
    }

    assertThat(readReceipt(data)).isEqualTo(RECEIPT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"edge", "edge/receipts/child"})
  void shouldRefuseADirectoryThatCannotHoldTheFile(String obstacle) throws Exception {
    Files.createDirectories(directory.resolve(obstacle).getParent());
    Files.createFile(directory.resolve(obstacle));

    assertThatThrownBy(() -> new ReceiptWriter(directory.resolve("edge"), feed))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("pass a writable --data");
  }

  @Test
  void shouldRefuseTheDirectoryOfAnotherEdge() throws Exception {
    try (var first = new ReceiptWriter(directory, feed)) {
      assertThatThrownBy(() -> new ReceiptWriter(directory, feed)).hasMessageContaining("in use");
      assertThat(first.findProblem()).isNull();
    }
  }

  @Test
  void shouldHaveAProblemWhileTheDiskIsFull() throws Exception {
    feed.addStoredReceipt(RECEIPT);
    SimulatedDisk disk = new SimulatedDisk();
    disk.setFreeBytes(4096);

    try (var writer = new ReceiptWriter(directory, feed, path -> disk, errors::add)) {
      assertThat(errors.take()).isEqualTo(writer.findProblem());
    }
  }

  private static CommitReceipt readReceipt(Path data) {
    return new ReceiptFile(new ReadOnlyDisk(data)).getLatest();
  }
}

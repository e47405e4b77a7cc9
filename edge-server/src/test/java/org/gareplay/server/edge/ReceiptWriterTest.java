package org.gareplay.server.edge;

import static org.assertj.core.api.Assertions.assertThat;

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
    feed.addStoredReceipt(RECEIPT);
    ReceiptWriter.DiskOpener opener =
        path -> {
          FileDisk disk = new FileDisk(path);
          if (Files.notExists(directory.resolve("deleted"))) {
            Files.move(path, directory.resolve("deleted"));
          }
          return disk;
        };

    try (var unused = new ReceiptWriter(data, feed, opener, errors::add)) {
      assertThat(errors.take()).contains(data.toString());
    }

    assertThat(readReceipt(data)).isEqualTo(RECEIPT);
  }

  private static CommitReceipt readReceipt(Path data) {
    return new ReceiptFile(new ReadOnlyDisk(data)).getLatest();
  }
}

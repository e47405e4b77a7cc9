package org.gareplay.server.edge;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.feed.ReceiptFile;
import org.gareplay.server.message.OriginMessage.CommitReceipt;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an edge's commit receipt across restarts. It writes on its own thread and only logs
 * failures, because video does not need the edge's disk.
 */
final class ReceiptWriter implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ReceiptWriter.class);
  private static final long WRITE_INTERVAL_MS = 100;
  private static final long READ_TIMEOUT_MS = 10_000;
  private static final long CLOSE_TIMEOUT_MS = 1000;

  interface DiskOpener {
    Disk openDisk(Path directory) throws IOException;
  }

  private final Path directory;
  private final DiskOpener opener;
  private final Consumer<String> errorLog;
  private final OriginFeed feed;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("receipts", true));
  private @Nullable Disk disk;
  private @Nullable ReceiptFile file;
  private boolean failing;

  /** Passes the stored receipt to {@code feed}, which must not have contacted the origin yet. */
  ReceiptWriter(Path directory, OriginFeed feed) {
    this(directory, feed, FileDisk::new, logger::error);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the executor.
  ReceiptWriter(Path directory, OriginFeed feed, DiskOpener opener, Consumer<String> errorLog) {
    this.opener = opener;
    this.errorLog = errorLog;
    this.directory = directory;
    this.feed = feed;
    try {
      feed.addStoredReceipt(
          CompletableFuture.supplyAsync(
                  () -> new ReceiptFile(new ReadOnlyDisk(directory)).getLatest(), thread)
              .orTimeout(READ_TIMEOUT_MS, TimeUnit.MILLISECONDS)
              .join());
    } catch (CompletionException e) {
      logger.error(
          "Cannot read the commit receipt in {}: {}", directory, String.valueOf(e.getCause()));
    }
    thread.scheduleWithFixedDelay(this::writeReceipt, 0, WRITE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void writeReceipt() {
    try {
      if (disk == null || file == null) {
        closeDisk();
        disk = opener.openDisk(directory);
        file = new ReceiptFile(disk);
      }
      CommitReceipt receipt = feed.getReceipt();
      if (file.storeReceipt(receipt)) {
        disk.beginSync();
        disk.completeSync();
        failing = false;
      } else if (receipt.supersedes(file.getLatest())) {
        throw new IOException("the disk is full");
      }
    } catch (IOException | UncheckedIOException e) {
      if (!failing) {
        errorLog.accept(
            ("Cannot store commit receipts in %s, so after a restart this edge cannot reveal old"
                    + " origin disks; pass a writable --data: %s")
                .formatted(directory, e));
      }
      failing = true;
      // Opening both again removes a partial frame, and creates a deleted directory.
      file = null;
    }
  }

  /** Stores the latest receipt, unless the disk hangs. */
  @Override
  public void close() {
    if (thread.isShutdown()) {
      return;
    }
    CompletableFuture<?> closed =
        CompletableFuture.runAsync(
                () -> {
                  writeReceipt();
                  closeDisk();
                },
                thread)
            .completeOnTimeout(null, CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    thread.shutdown();
    closed.join();
  }

  private void closeDisk() {
    Disk previous = disk;
    disk = null;
    if (previous != null) {
      previous.close();
    }
  }
}

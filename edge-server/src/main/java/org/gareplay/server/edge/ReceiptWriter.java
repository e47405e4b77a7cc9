package org.gareplay.server.edge;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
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
 * Keeps an edge's commit receipt across restarts. An unusable directory prevents the start. A disk
 * that fills, fails or hangs later is only a {@linkplain #findProblem problem}, because video does
 * not need it.
 */
final class ReceiptWriter implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ReceiptWriter.class);
  private static final long WRITE_INTERVAL_MS = 100;
  private static final long READ_TIMEOUT_MS = 10_000;
  private static final long WRITE_TIMEOUT_MS = 3000;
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
  private volatile @Nullable String failure;
  private volatile long lastAttemptNs = System.nanoTime();

  /** Passes the stored receipt to {@code feed}, which must not have contacted the origin yet. */
  ReceiptWriter(Path directory, OriginFeed feed) throws IOException {
    this(directory, feed, FileDisk::new, logger::error);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the executor.
  ReceiptWriter(Path directory, OriginFeed feed, DiskOpener opener, Consumer<String> errorLog)
      throws IOException {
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
      CompletableFuture.runAsync(this::openFile, thread)
          .completeOnTimeout(null, WRITE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      thread.execute(this::closeDisk);
      thread.shutdown();
      throw new IOException(describeFailure(String.valueOf(e.getCause())), e);
    }
    thread.scheduleWithFixedDelay(this::writeReceipt, 0, WRITE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns null while receipts are being stored. Any thread may call this. */
  @Nullable String findProblem() {
    return System.nanoTime() - lastAttemptNs >= TimeUnit.MILLISECONDS.toNanos(WRITE_TIMEOUT_MS)
        ? describeFailure("the disk has not answered for " + WRITE_TIMEOUT_MS + " ms")
        : failure;
  }

  private String describeFailure(String cause) {
    return "cannot store the receipts that reveal old origin disks in %s; pass a writable --data: %s"
        .formatted(directory, cause);
  }

  private void openFile() {
    closeDisk();
    try {
      disk = opener.openDisk(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ReceiptFile opened = new ReceiptFile(disk);
    opened.checkWritable();
    file = opened;
  }

  private void writeReceipt() {
    try {
      if (file == null) {
        openFile();
      }
      storeReceipt(Objects.requireNonNull(disk), Objects.requireNonNull(file));
      failure = null;
    } catch (IOException | UncheckedIOException e) {
      String description = describeFailure(e.toString());
      boolean reported = failure != null;
      failure = description;
      if (!reported) {
        errorLog.accept(description);
      }
      // Opening both again removes a partial frame, and creates a deleted directory.
      file = null;
    }
    lastAttemptNs = System.nanoTime();
  }

  private void storeReceipt(Disk openDisk, ReceiptFile openFile) throws IOException {
    CommitReceipt receipt = feed.getReceipt();
    // After a failed sync, the receipt is readable but not durable.
    if (openFile.storeReceipt(receipt) || failure != null) {
      openDisk.beginSync();
      openDisk.completeSync();
    }
    if (receipt.supersedes(openFile.getLatest())) {
      throw new IOException("the disk is full");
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

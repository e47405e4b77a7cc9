package org.gareplay.server.upload;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.gareplay.server.api.SegmentFiles;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.runtime.OriginReplica;

/**
 * Commits the pieces of uploads in the order of their arrival. Each upload has one piece in the
 * queue, so all advance at the same rate. Thread-safe.
 */
final class PieceCommitter implements AutoCloseable {
  /** One piece reaches the leader while another commits. More would queue ahead of live video. */
  private static final int IN_FLIGHT_COUNT = 2;

  private final OriginReplica replica;
  private final FileStore fileStore;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(IN_FLIGHT_COUNT, new DefaultThreadFactory("upload-piece", true));

  PieceCommitter(OriginReplica replica) throws IOException {
    this.replica = replica;
    fileStore = Files.getFileStore(replica.getOptions().dataDirectory());
  }

  /** The result completes once a majority has the piece on its disks. */
  CompletableFuture<Void> commitPiece(String name, int offset, byte[] bytes) {
    AddPiece piece = new AddPiece(name, UploadChange.RECORDING_ID, offset, bytes.length, null);
    return CompletableFuture.runAsync(
        () -> {
          try {
            SegmentFiles.checkFreeSpace(fileStore, "an upload", FanUpload.MIN_FREE_BYTES);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          replica.executeCommand(
              new Command.ChangeRecording(piece, Command.ChangeRecording.ANY_HOST, bytes));
        },
        this::executeTask);
  }

  private void executeTask(Runnable task) {
    try {
      threads.execute(task);
    } catch (RejectedExecutionException e) {
      throw new CommandException(CommandResult.Status.UNAVAILABLE, "the replica is stopping");
    }
  }

  /** Tells the leader that the fan still sends, although no byte is stored. Does not block. */
  void postponeExpiry(String name) {
    AddPiece empty = new AddPiece(name, UploadChange.RECORDING_ID, 0, 0, null);
    var unused = replica.submitCommand(new Command.ChangeRecording(empty));
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}

package org.gareplay.server.api;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.state.Recordings;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.runtime.OriginReplica;

/** Joins the pieces of a recording, one at a time, into a file in which a decoder can seek. */
public final class RecordingReader {
  private static final int REPAIR_ATTEMPT_COUNT = 100;
  private static final long REPAIR_POLL_MS = 20;

  private RecordingReader() {}

  /**
   * Replaces the content of {@code file} by the pieces up to the first that every replica has lost.
   *
   * @return whether the file has all pieces
   * @throws CommandException with {@code UNAVAILABLE} while a piece is missing here but may exist
   *     on a peer, or with {@code CONFLICT} once the recording is deleted, or with {@code
   *     DISK_FULL} if the file would leave less than {@code minFreeBytes}
   */
  public static boolean writeFile(
      OriginReplica replica, StoredRecording recording, Path file, long minFreeBytes)
      throws IOException, InterruptedException {
    try (OutputStream output = Files.newOutputStream(file)) {
      FileStore fileStore = Files.getFileStore(file);
      long remainingBytes = recording.byteCount();
      for (int pieceIndex = 0; pieceIndex < recording.pieceCount(); pieceIndex++) {
        SegmentFiles.checkFreeSpace(fileStore, "a transcoder", minFreeBytes + remainingBytes);
        byte[] piece = awaitPiece(replica, recording, pieceIndex);
        if (piece.length == 0) {
          return false;
        }
        output.write(piece);
        remainingBytes -= piece.length;
      }
    }
    return true;
  }

  /** Returns no bytes if the piece is lost. */
  private static byte[] awaitPiece(OriginReplica replica, StoredRecording recording, int pieceIndex)
      throws InterruptedException {
    for (int attempt = 0; attempt < REPAIR_ATTEMPT_COUNT; attempt++) {
      Optional<byte[]> piece =
          replica.queryAfterPrefetch(
              (match, reader) -> match.getRecordings().prefetchPiece(recording, pieceIndex, reader),
              match -> findPiece(match.getRecordings(), recording, pieceIndex));
      if (piece.isPresent()) {
        return piece.get();
      }
      Thread.sleep(REPAIR_POLL_MS);
    }
    throw new CommandException(
        CommandResult.Status.UNAVAILABLE,
        "this replica has not received piece %d of clip \"%s\" from a peer yet"
            .formatted(pieceIndex, recording.clipName()));
  }

  private static Optional<byte[]> findPiece(
      Recordings recordings, StoredRecording recording, int pieceIndex) {
    byte[] piece = recordings.readPiece(recording, pieceIndex);
    return piece == null && recordings.isPieceLost(recording, pieceIndex)
        ? Optional.of(new byte[0])
        : Optional.ofNullable(piece);
  }
}

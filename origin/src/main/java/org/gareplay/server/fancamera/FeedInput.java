package org.gareplay.server.fancamera;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.zip.CRC32C;
import org.gareplay.server.ingest.UploadCamera;

/**
 * Writes the pieces of one recording to its writer and its transcoder, each once and in order.
 * Thread-safe.
 */
final class FeedInput {
  static final long MAX_BYTES = 1L << 30;

  /** More than a feed of 15 minutes has at four pieces per second. */
  private static final int MAX_REMEMBERED_PIECE_COUNT = 4096;

  /** The outcome of {@link #appendPiece}. */
  enum Result {
    /** The transcoder has the piece, from this request or from an earlier one. */
    ACCEPTED,
    /** The piece neither continues this recording nor repeats one of its pieces. */
    MISMATCHED,
    /** Another piece is being written. */
    BUSY,
    TOO_LARGE,
    ENDED
  }

  private record Piece(long offset, int byteCount, long checksum) {}

  private final UploadCamera camera;
  private final RecordingWriter writer;
  private final Set<Piece> writtenPieces = new LinkedHashSet<>();
  private long writtenBytes;
  private boolean writing;
  private boolean ended;

  FeedInput(UploadCamera camera, RecordingWriter writer) {
    this.writer = writer;
    this.camera = camera;
  }

  /** Blocks while the input is ahead of real time. */
  Result appendPiece(int offset, byte[] bytes) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    Piece piece = new Piece(offset, bytes.length, checksum.getValue());
    synchronized (this) {
      if (ended || writing) {
        return ended ? Result.ENDED : Result.BUSY;
      }
      if (piece.offset() != writtenBytes) {
        return writtenPieces.contains(piece) ? Result.ACCEPTED : Result.MISMATCHED;
      }
      if (writtenBytes + bytes.length > MAX_BYTES) {
        return Result.TOO_LARGE;
      }
      writing = true;
    }
    try {
      writer.commitFullPieces();
      camera.writeInput(bytes);
      writer.addBytes(bytes);
      rememberPiece(piece);
      return Result.ACCEPTED;
    } finally {
      finishWrite();
    }
  }

  synchronized boolean isWriting() {
    return writing;
  }

  synchronized boolean isEmpty() {
    return writtenBytes == 0 && !writing;
  }

  /** Ends the transcoder's input after the piece that is being written. Does not block. */
  synchronized void endInput() {
    ended = true;
    if (!writing) {
      camera.endInput();
    }
  }

  private synchronized void rememberPiece(Piece piece) {
    writtenBytes += piece.byteCount();
    writtenPieces.add(piece);
    if (writtenPieces.size() > MAX_REMEMBERED_PIECE_COUNT) {
      writtenPieces.remove(writtenPieces.iterator().next());
    }
  }

  private synchronized void finishWrite() {
    writing = false;
    if (ended) {
      camera.endInput();
    }
  }
}

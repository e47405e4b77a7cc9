package org.gareplay.server.fancamera;

import io.javalin.http.Context;
import io.javalin.http.ServiceUnavailableResponse;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.gareplay.server.api.Requests;

/** Reads the bodies of feed requests within a share of the heap. Thread-safe. */
final class PieceReader {
  static final int MAX_PIECE_BYTES = 4 << 20;

  /** A lost connection must free its ticket's transfer permit well before the feed times out. */
  private static final long IDLE_TIMEOUT_MS = 4000;

  /** Reading and forwarding each copy a piece, so pieces can take a fifth of the heap. */
  private static final int HEAP_BYTES_PER_PIECE_BYTE = 16;

  /** Handles a request, and must not retain its body. */
  interface BodyHandler {
    void handleBody(byte[] body) throws Exception;
  }

  private final Semaphore freeBytes;

  PieceReader(long heapBytes) {
    long budgetBytes = Math.max(MAX_PIECE_BYTES, heapBytes / HEAP_BYTES_PER_PIECE_BYTE);
    freeBytes = new Semaphore((int) Math.min(Integer.MAX_VALUE, budgetBytes));
  }

  void readPiece(Context context, BodyHandler handler) throws Exception {
    long declaredBytes = context.req().getContentLengthLong();
    Requests.checkBodySize(declaredBytes, MAX_PIECE_BYTES);
    int reservedBytes = declaredBytes < 0 ? MAX_PIECE_BYTES : (int) declaredBytes;
    if (!freeBytes.tryAcquire(reservedBytes)) {
      throw new ServiceUnavailableResponse(
          "the replica has no memory for another piece; repeat it");
    }
    try {
      handler.handleBody(readBody(context));
    } finally {
      freeBytes.release(reservedBytes);
    }
  }

  private static byte[] readBody(Context context) throws IOException {
    EndPoint connection =
        ServletContextRequest.getServletContextRequest(context.req())
            .getServletChannel()
            .getEndPoint();
    long previousTimeoutMs = connection.getIdleTimeout();
    connection.setIdleTimeout(IDLE_TIMEOUT_MS);
    try {
      return Requests.readBody(context, MAX_PIECE_BYTES);
    } catch (IOException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new ServiceUnavailableResponse(
            "no byte of the piece arrived for " + IDLE_TIMEOUT_MS / 1000 + " s; repeat it");
      }
      throw e;
    } finally {
      connection.setIdleTimeout(previousTimeoutMs);
    }
  }
}

package org.gareplay.server.upload;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.RequestTimeoutResponse;
import io.javalin.http.ServiceUnavailableResponse;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.Requests;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;

/**
 * Reads the pieces of uploads without a thread, within a share of the heap. A piece takes seconds
 * on a phone's uplink, and hundreds of phones send at once. Thread-safe.
 */
final class PieceReceiver {
  /** The smallest piece at 17 kbit/s. */
  private static final long TIMEOUT_SECONDS = 120;

  /** A repetition does not wait for the timeout of a lost connection. */
  private static final int MAX_COUNT_PER_TICKET = 2;

  private static final int HEAP_BYTES_PER_PIECE_BYTE = 8;

  private final Map<Integer, Integer> countsByPhoneId = new HashMap<>();
  private long freeBytes;

  PieceReceiver(long heapBytes) {
    freeBytes = heapBytes / HEAP_BYTES_PER_PIECE_BYTE;
  }

  /**
   * Answers the request once the result of {@code handler} completes, and calls {@code
   * failureListener} before an error. Neither may block.
   */
  void receivePiece(
      Context context, Function<byte[], CompletableFuture<Void>> handler, Runnable failureListener)
      throws IOException {
    long sizeBytes = context.req().getContentLengthLong();
    if (sizeBytes < 0) {
      throw new HttpResponseException(
          HttpStatus.LENGTH_REQUIRED.getCode(), "a piece needs the header Content-Length");
    }
    Requests.checkBodySize(sizeBytes, AddPiece.MAX_BYTES);
    int phoneId = ApiRouter.getPhoneId(context);
    ServletInputStream input = context.req().getInputStream();
    // Within the router's permit, so that a stopping replica waits for one or the other.
    if (!tryReserve(phoneId, sizeBytes)) {
      failureListener.run();
      throw createBusyError(context);
    }
    context.future(
        () ->
            readBody(input, (int) sizeBytes)
                .thenCompose(handler)
                .whenComplete(
                    (result, failure) -> {
                      releaseReservation(phoneId, sizeBytes);
                      if (failure != null) {
                        failureListener.run();
                      }
                    }));
  }

  private static ServiceUnavailableResponse createBusyError(Context context) {
    context.header("Retry-After", "1");
    return new ServiceUnavailableResponse("the replica is receiving too many pieces; repeat it");
  }

  private synchronized boolean tryReserve(int phoneId, long sizeBytes) {
    if (sizeBytes > freeBytes || countsByPhoneId.getOrDefault(phoneId, 0) >= MAX_COUNT_PER_TICKET) {
      return false;
    }
    freeBytes -= sizeBytes;
    countsByPhoneId.merge(phoneId, 1, Integer::sum);
    return true;
  }

  private synchronized void releaseReservation(int phoneId, long sizeBytes) {
    freeBytes += sizeBytes;
    countsByPhoneId.computeIfPresent(phoneId, (id, count) -> count == 1 ? null : count - 1);
    notifyAll();
  }

  /** Waits until no piece is in flight, or until {@link System#nanoTime} passes the deadline. */
  synchronized void awaitIdle(long deadlineNs) throws InterruptedException {
    while (!countsByPhoneId.isEmpty() && deadlineNs - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
  }

  private static CompletableFuture<byte[]> readBody(ServletInputStream input, int sizeBytes) {
    BodyListener listener = new BodyListener(input, sizeBytes);
    input.setReadListener(listener);
    return listener
        .result
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            failure -> {
              throw failure instanceof TimeoutException
                  ? new RequestTimeoutResponse("the piece arrived too slowly; repeat it")
                  : new IllegalArgumentException("the request body is incomplete", failure);
            });
  }

  private static final class BodyListener implements ReadListener {
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final ServletInputStream input;
    private final byte[] body;
    private int byteCount;

    BodyListener(ServletInputStream input, int sizeBytes) {
      this.input = input;
      body = new byte[sizeBytes];
    }

    @Override
    public void onDataAvailable() throws IOException {
      while (byteCount < body.length && !input.isFinished() && input.isReady()) {
        byteCount += Math.max(0, input.read(body, byteCount, body.length - byteCount));
      }
      if (byteCount == body.length) {
        result.complete(body);
      }
    }

    @Override
    public void onAllDataRead() throws IOException {
      if (byteCount < body.length) {
        throw new IOException("the body has " + byteCount + " of " + body.length + " bytes");
      }
      result.complete(body);
    }

    @Override
    public void onError(Throwable failure) {
      result.completeExceptionally(failure);
    }
  }
}

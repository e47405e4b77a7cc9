package org.gareplay.server.upload;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.TooManyRequestsResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.RateLimiter;
import org.gareplay.server.ingest.SandboxPolicy;
import org.gareplay.server.origin.state.UploadLimits;
import org.gareplay.server.origin.state.UploadLimits.Refusal;
import org.gareplay.server.runtime.OriginReplica;

/**
 * Refuses an upload before its body arrives, with the HTTP error of the first limit that is
 * reached. The leader checks the {@link UploadLimits} again.
 */
final class UploadAdmission {
  /** About twice what one upload takes while it is transcoded or committed. */
  static final long HEAP_BYTES_PER_TRANSCODER = 112 << 20;

  private final OriginReplica replica;

  /** Refused and cancelled files use no quota. This only keeps a program from filling the log. */
  private final RateLimiter startLimiter = new RateLimiter("transfers", 30, Duration.ofSeconds(10));

  UploadAdmission(OriginReplica replica) {
    this.replica = replica;
  }

  static void checkHeapSize() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (heapBytes < HEAP_BYTES_PER_TRANSCODER) {
      throw new HttpResponseException(
          HttpStatus.INSUFFICIENT_STORAGE.getCode(),
          "uploads need a heap of %d MiB, and this replica has %d MiB"
              .formatted(HEAP_BYTES_PER_TRANSCODER >> 20, heapBytes >> 20));
    }
  }

  void admitUpload(Context context, long sizeBytes) throws IOException {
    checkHeapSize();
    SandboxPolicy.checkFanVideo();
    int phoneId = ApiRouter.getPhoneId(context);
    long nowMs = replica.getMatchTimeMs();
    throwRefusal(
        context,
        replica.queryMatch(
            match -> UploadLimits.findStartRefusal(match, phoneId, sizeBytes, nowMs)));
    startLimiter.acquireToken(context);
  }

  void admitPiece(Context context, String name) {
    throwRefusal(
        context,
        replica.queryMatch(
            match ->
                Optional.ofNullable(match.getUploads().findUpload(name))
                    .flatMap(upload -> UploadLimits.findPieceRefusal(match, upload))));
  }

  private static void throwRefusal(Context context, Optional<Refusal> refusal) {
    if (refusal.isPresent()) {
      context.header("Retry-After", Long.toString(refusal.get().retryAfterSeconds()));
      throw new TooManyRequestsResponse(refusal.get().message());
    }
  }
}

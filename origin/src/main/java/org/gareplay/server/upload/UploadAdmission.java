package org.gareplay.server.upload;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.TooManyRequestsResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.RateLimiter;
import org.gareplay.server.ingest.SandboxPolicy;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.origin.state.FanUploads;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.runtime.OriginReplica;

/** The limits on fans' uploads. Each method throws the HTTP error of the first that is reached. */
final class UploadAdmission {
  /** One page of the API lists all that wait for approval. */
  private static final int MAX_UNPUBLISHED_COUNT = 500;

  /** Counts stored bytes, so that declared sizes block nobody. */
  private static final long MAX_STORED_BYTES = 16L << 30;

  /** About twice what one upload takes while it is transcoded or committed. */
  static final long HEAP_BYTES_PER_TRANSCODER = 112 << 20;

  private record Refusal(String message, long retryAfterSeconds) {}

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

  void admitUpload(Context context) throws IOException {
    checkHeapSize();
    SandboxPolicy.checkFanVideo();
    int phoneId = ApiRouter.getPhoneId(context);
    long nowMs = replica.getMatchTimeMs();
    throwRefusal(context, replica.queryMatch(match -> findRefusal(match, phoneId, nowMs)));
    startLimiter.acquireToken(context);
  }

  void admitPiece(Context context) {
    throwRefusal(
        context, replica.queryMatch(match -> findSpaceRefusal(match.getUploads().listUploads())));
  }

  private static void throwRefusal(Context context, Optional<Refusal> refusal) {
    if (refusal.isPresent()) {
      context.header("Retry-After", Long.toString(refusal.get().retryAfterSeconds()));
      throw new TooManyRequestsResponse(refusal.get().message());
    }
  }

  private static Optional<Refusal> findRefusal(MatchState match, int phoneId, long nowMs) {
    FanUploads uploads = match.getUploads();
    FanUpload latest = uploads.findLatestUpload(phoneId);
    if (latest != null && latest.stage() == Stage.CHECKING) {
      return Optional.of(new Refusal("at most 1 upload per ticket may run at a time", 10));
    }
    long waitMs = uploads.getQuotaWaitMs(phoneId, nowMs);
    if (waitMs > 0) {
      String message =
          "a ticket allows %d uploads, then one every %d s"
              .formatted(FanUploads.QUOTA_COUNT, FanUploads.QUOTA_INTERVAL_MS / 1000);
      return Optional.of(new Refusal(message, waitMs / 1000 + 1));
    }
    List<FanUpload> stored = uploads.listUploads();
    long unlistedCount =
        stored.stream().filter(upload -> upload.stage().compareTo(Stage.PENDING) < 0).count();
    if (unlistedCount + match.getCatalogue().getPendingCount() >= MAX_UNPUBLISHED_COUNT) {
      String message = MAX_UNPUBLISHED_COUNT + " submissions are waiting for approval";
      return Optional.of(new Refusal(message, 60));
    }
    return findSpaceRefusal(stored);
  }

  private static Optional<Refusal> findSpaceRefusal(List<FanUpload> stored) {
    return stored.stream().mapToLong(FanUpload::storedBytes).sum() < MAX_STORED_BYTES
        ? Optional.empty()
        : Optional.of(
            new Refusal((MAX_STORED_BYTES >> 30) + " GiB of uploads are waiting for approval", 60));
  }
}

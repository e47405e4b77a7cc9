package org.gareplay.server.origin.state;

import java.util.List;
import java.util.Optional;
import org.gareplay.server.origin.state.FanUpload.Stage;

/**
 * The limits on fans' uploads. The leader enforces them, and each replica can refuse a request
 * before its body arrives.
 *
 * <p>An upload's first piece reserves its whole size. So an upload with a stored byte can always be
 * completed, and a transfer without one takes no space.
 */
public final class UploadLimits {
  /** One page of the API lists all that wait for approval. */
  public static final int MAX_UNPUBLISHED_COUNT = 500;

  public static final long MAX_RESERVED_BYTES = 16L << 30;

  /** A transfer without a piece counts as a submission for as long as a piece may take. */
  public static final long EMPTY_TRANSFER_MS = 120_000;

  /** A limit that is reached. */
  public record Refusal(String message, long retryAfterSeconds) {}

  private UploadLimits() {}

  public static Optional<Refusal> findStartRefusal(
      MatchState match, int phoneId, long sizeBytes, long nowMs) {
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
    return findVenueRefusal(match, phoneId, sizeBytes, nowMs - EMPTY_TRANSFER_MS);
  }

  /** Returns nothing once {@code upload} has its reservation. */
  public static Optional<Refusal> findPieceRefusal(MatchState match, FanUpload upload) {
    return upload.stage() == Stage.RECEIVING && upload.storedBytes() == 0
        ? findVenueRefusal(
            match, upload.start().phoneId(), upload.start().sizeBytes(), Long.MAX_VALUE)
        : Optional.empty();
  }

  /**
   * Returns the disk space in which {@code newUpload} and all begun uploads can be completed, and
   * their jobs can run one at a time in any order.
   */
  public static long sumRequiredBytes(MatchState match, FanUpload newUpload) {
    long requiredBytes = newUpload.start().sizeBytes();
    long maxJobBytes = newUpload.getJobBytes();
    for (FanUpload upload : match.getUploads().listUploads()) {
      if (upload.storedBytes() > 0 && upload.stage() != Stage.PENDING) {
        requiredBytes += upload.start().sizeBytes() - upload.storedBytes();
        requiredBytes += upload.stage() == Stage.TRANSCODING ? 0 : FanUpload.STORED_PREVIEW_BYTES;
        maxJobBytes = Math.max(maxJobBytes, upload.getJobBytes());
      }
    }
    return requiredBytes + maxJobBytes;
  }

  /**
   * Ignores the ticket's own transfer, which a start replaces, and the empty transfers that began
   * before {@code oldestEmptyMs}.
   */
  private static Optional<Refusal> findVenueRefusal(
      MatchState match, int phoneId, long sizeBytes, long oldestEmptyMs) {
    List<FanUpload> others =
        match.getUploads().listUploads().stream()
            .filter(
                upload -> upload.stage() != Stage.RECEIVING || upload.start().phoneId() != phoneId)
            .toList();
    long unlistedCount =
        others.stream()
            .filter(upload -> upload.stage().compareTo(Stage.PENDING) < 0)
            .filter(upload -> upload.storedBytes() > 0 || upload.changedAtMs() >= oldestEmptyMs)
            .count();
    if (unlistedCount + match.getCatalogue().getPendingCount() >= MAX_UNPUBLISHED_COUNT) {
      String message = MAX_UNPUBLISHED_COUNT + " submissions are waiting for approval";
      return Optional.of(new Refusal(message, 60));
    }
    long reservedBytes =
        others.stream()
            .filter(upload -> upload.storedBytes() > 0)
            .mapToLong(upload -> upload.start().sizeBytes())
            .sum();
    return reservedBytes + sizeBytes <= MAX_RESERVED_BYTES
        ? Optional.empty()
        : Optional.of(
            new Refusal(
                (MAX_RESERVED_BYTES >> 30) + " GiB of uploads are waiting for approval", 60));
  }
}

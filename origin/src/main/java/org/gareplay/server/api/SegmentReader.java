package org.gareplay.server.api;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.runtime.OriginReplica;

/**
 * Reads saved segments for requests. Few are in memory at a time, which also bounds the replica's
 * background reads.
 */
public final class SegmentReader {
  /** Starts the error by which {@link OriginApiClient} recognises a missing file. */
  static final String MISSING_FILE_PREFIX = "this replica has no intact file of segment ";

  private static final int MAX_CONCURRENT_COUNT = 4;
  private static final long WAIT_TIMEOUT_SECONDS = 20;
  private static final int REPAIR_ATTEMPT_COUNT = 20;
  private static final long REPAIR_POLL_MS = 50;

  /** Receives the camera's bytes of one segment, and must not retain them. */
  public interface Sink {
    void acceptSource(byte[] sourceBytes) throws IOException;
  }

  private final OriginReplica replica;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COUNT, true);

  public SegmentReader(OriginReplica replica) {
    this.replica = replica;
  }

  public void readSegments(List<SegmentId> segments, Sink sink)
      throws IOException, InterruptedException {
    if (!permits.tryAcquire(WAIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new CommandException(
          CommandResult.Status.UNAVAILABLE,
          MAX_CONCURRENT_COUNT + " other requests are reading video; try again later");
    }
    try {
      for (SegmentId segment : segments) {
        sink.acceptSource(readSource(segment));
      }
    } finally {
      permits.release();
    }
  }

  /** Waits briefly if the file is being repaired from a peer. */
  private byte[] readSource(SegmentId segment) throws InterruptedException {
    for (int attempt = 0; attempt < REPAIR_ATTEMPT_COUNT; attempt++) {
      Optional<Supplier<byte[]>> stored =
          replica.queryAfterPrefetch(
              (match, reader) -> match.prefetchSegment(segment, reader),
              match -> {
                if (!match.isSaved(segment)) {
                  throw new CommandException(
                      CommandResult.Status.NOT_FOUND,
                      "segment %d is not stored in rendition %d"
                          .formatted(segment.number(), segment.rendition()));
                }
                Supplier<byte[]> source = match.readSource(segment);
                if (source == null && match.isFileLost(segment)) {
                  throw createMissingFileError(segment, "no peer has a copy");
                }
                return Optional.ofNullable(source);
              });
      if (stored.isPresent()) {
        return stored.get().get();
      }
      Thread.sleep(REPAIR_POLL_MS);
    }
    throw createMissingFileError(segment, "could not store a peer's copy");
  }

  private static CommandException createMissingFileError(SegmentId segment, String reason) {
    return new CommandException(
        CommandResult.Status.UNAVAILABLE,
        MISSING_FILE_PREFIX + segment.number() + ", and " + reason);
  }
}

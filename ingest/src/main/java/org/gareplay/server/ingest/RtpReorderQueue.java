package org.gareplay.server.ingest;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts the payloads of RTP packets (RFC 3550) into the order of their sequence numbers. */
final class RtpReorderQueue {
  /** From appendix A.1: a larger step back or ahead is a restart of the sender. */
  private static final int MAX_MISORDER = 100;

  private static final int MAX_DROPOUT = 3000;

  /** The default of ffmpeg's {@code max_delay} for RTP. */
  private static final long REORDERING_TIMEOUT_NS = 100_000_000;

  private final Queue<ByteBuffer> ready = new ArrayDeque<>();
  private final NavigableMap<Long, ByteBuffer> waitingByIndex = new TreeMap<>();
  private @Nullable Integer sourceId;

  /** The next sequence number, extended beyond 16 bits. */
  private long nextIndex;

  private long gapDeadlineNs;

  /**
   * Skips a gap that is still open after a packet whose {@code arrivalNs} exceeds the timeout. So a
   * pause of the sender or of the caller loses no packet.
   */
  void addPayload(int ssrc, int sequenceNumber, ByteBuffer payload, long arrivalNs) {
    if (!hasGap()) {
      // Later gaps share this deadline, so that steady loss adds up to no delay.
      gapDeadlineNs = arrivalNs + REORDERING_TIMEOUT_NS;
    }
    int distance = (short) (sequenceNumber - nextIndex);
    if (sourceId == null
        || sourceId != ssrc
        || distance < -MAX_MISORDER
        || distance > MAX_DROPOUT) {
      skipGaps();
      sourceId = ssrc;
      nextIndex = sequenceNumber;
      distance = 0;
    }
    if (distance >= 0) {
      waitingByIndex.put(nextIndex + distance, payload);
      releasePayloads();
    }
    if (arrivalNs - gapDeadlineNs > 0) {
      skipGaps();
    }
  }

  /** Returns whether payloads wait for a missing predecessor. */
  boolean hasGap() {
    return !waitingByIndex.isEmpty();
  }

  /** Gives up all missing packets. */
  void skipGaps() {
    while (hasGap()) {
      nextIndex = waitingByIndex.firstKey();
      releasePayloads();
    }
  }

  @Nullable ByteBuffer pollPayload() {
    return ready.poll();
  }

  private void releasePayloads() {
    while (waitingByIndex.containsKey(nextIndex)) {
      ready.add(waitingByIndex.remove(nextIndex++));
    }
  }
}

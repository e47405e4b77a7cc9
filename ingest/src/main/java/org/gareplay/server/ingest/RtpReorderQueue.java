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

  private final Queue<ByteBuffer> ready = new ArrayDeque<>();
  private final NavigableMap<Long, ByteBuffer> waitingByIndex = new TreeMap<>();
  private @Nullable Integer sourceId;

  /** The next sequence number, extended beyond 16 bits. */
  private long nextIndex;

  void addPayload(int ssrc, int sequenceNumber, ByteBuffer payload) {
    int distance = (short) (sequenceNumber - nextIndex);
    if (sourceId == null
        || sourceId != ssrc
        || distance < -MAX_MISORDER
        || distance > MAX_DROPOUT) {
      while (hasGap()) {
        skipGap();
      }
      sourceId = ssrc;
      nextIndex = sequenceNumber;
      distance = 0;
    }
    if (distance >= 0) {
      waitingByIndex.put(nextIndex + distance, payload);
      releasePayloads();
    }
  }

  /** Returns whether payloads wait for a missing predecessor. */
  boolean hasGap() {
    return !waitingByIndex.isEmpty();
  }

  /** Gives up the earliest missing packets. Requires {@link #hasGap}. */
  void skipGap() {
    nextIndex = waitingByIndex.firstKey();
    releasePayloads();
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

package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.wire.MalformedMessageException;

/**
 * Which received frames a driver may hold back, as a network adapter throttles its interrupts. The
 * driver passes all held frames, in order and with their receive times, when one of them is due and
 * before any timer. A batch saves wakeups and cache misses; see journal/frame-batches.md.
 */
public enum FrameCoalescing {
  /** Every frame is due at once. */
  NONE,

  /** Holds video, records and beacons, which need no answer. */
  CONTENT,

  /** Also holds the requests and reports that only heads, standbys and known relays answer. */
  CONTENT_AND_REQUESTS;

  /** The time from one batch to the next, and so the longest delay of a frame. */
  public static final long INTERVAL_US = 8000;

  /**
   * Returns the time by which the node must get a frame that arrives at {@code nowUs}.
   *
   * @param batchAtUs when the driver last passed frames to the node
   */
  public long getDueUs(long nowUs, long batchAtUs, EncodedFrame frame) {
    long nextBatchUs = batchAtUs + INTERVAL_US;
    return nextBatchUs > nowUs && this != NONE && canHold(frame) ? nextBatchUs : nowUs;
  }

  private boolean canHold(EncodedFrame frame) {
    FrameBody body;
    try {
      body = frame.parseFrame().body();
    } catch (MalformedMessageException e) {
      return true; // The node only counts it.
    }
    if (body instanceof FrameBody.Data
        || body instanceof FrameBody.RecordCopy
        || body instanceof FrameBody.Beacon) {
      return true;
    }
    return this == CONTENT_AND_REQUESTS
        && (body instanceof FrameBody.Feedback feedback
            ? feedback.relayId() != FrameBody.Feedback.ANY_MEMBER
            : body instanceof FrameBody.ReplayRequest
                || body instanceof FrameBody.ServiceReport
                || body instanceof FrameBody.Probe);
  }
}

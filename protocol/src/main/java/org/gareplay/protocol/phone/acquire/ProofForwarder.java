package org.gareplay.protocol.phone.acquire;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.jspecify.annotations.Nullable;

/**
 * Lets a phone without a tower link carry a neighbour's time request one hop towards an edge, and
 * the answer back. Each hop retries by itself, because losses multiply along a path.
 */
final class ProofForwarder {
  /** A hop towards the heads can lose two frames in three to senders that it cannot hear. */
  private static final int MAX_ATTEMPT_COUNT = 12;

  private static final long RETRY_US = RoundTripEstimator.INITIAL_TIMEOUT_US / 10;

  /** The wait once the next hop has been heard to take the request. */
  private static final long ACKNOWLEDGED_RETRY_US = 4 * RETRY_US;

  /** An answer is kept while the previous hop may still retry. */
  private static final long RETENTION_US = 3 * RoundTripEstimator.INITIAL_TIMEOUT_US;

  /** Ends a forged or misrouted request. Eight hops span any stadium. */
  private static final int MAX_HOP_COUNT = 8;

  private static final class Entry {
    final FrameBody.ForwardedTimeRequest request;
    final long receivedAtUs;
    int attemptCount;
    int askedId;
    long dueUs;
    FrameBody.@Nullable TimeProof proof;

    Entry(FrameBody.ForwardedTimeRequest request, long receivedAtUs) {
      this.request = request;
      this.receivedAtUs = receivedAtUs;
      dueUs = receivedAtUs;
    }
  }

  private final LocalTimer timer;
  private final Consumer<FrameBody> sender;
  private final Map<Long, Entry> entriesByNonce = new LinkedHashMap<>();

  /** The neighbour that brought the latest answer, or -1. */
  private int routeId = -1;

  /** The latest sender of video or records, or -1. Every third attempt uses it. */
  private int alternativeId = -1;

  ProofForwarder(LocalTimer timer, Consumer<FrameBody> sender) {
    this.timer = timer;
    this.sender = sender;
  }

  /** Content flows away from the heads, and a good link delivers more of it than a weak one. */
  void onContentFrame(int senderId) {
    alternativeId = senderId;
  }

  /** Takes a request that names this phone. A repeated one is answered if its proof has arrived. */
  void addRequest(FrameBody.ForwardedTimeRequest request) {
    Entry entry = entriesByNonce.get(request.nonce());
    if (entry == null && alternativeId >= 0 && request.hopCount() < MAX_HOP_COUNT) {
      entriesByNonce.put(request.nonce(), new Entry(request, timer.getNowUs()));
      sendDueRequests();
    } else if (entry != null && entry.proof != null) {
      sender.accept(entry.proof);
    }
  }

  void onRequestOverheard(int senderId, long nonce) {
    Entry entry = entriesByNonce.get(nonce);
    if (entry != null && entry.askedId == senderId) {
      entry.dueUs = timer.getNowUs() + ACKNOWLEDGED_RETRY_US;
    }
  }

  void onProof(int senderId, FrameBody.TimeProof proof) {
    Entry entry = entriesByNonce.get(proof.nonce());

    if (entry != null && entry.proof == null) {
      entry.proof = proof;
      routeId = senderId;
      sender.accept(proof);
    }
  }

  void sendDueRequests() {
    entriesByNonce.values().removeIf(entry -> timer.getNowUs() - entry.receivedAtUs > RETENTION_US);
    for (Entry entry : entriesByNonce.values()) {
      if (entry.proof == null
          && entry.attemptCount < MAX_ATTEMPT_COUNT
          && timer.pollDeadline(entry.dueUs)) {
        boolean alternative = entry.attemptCount++ % 3 == 2 || routeId < 0;
        entry.askedId = alternative ? alternativeId : routeId;
        FrameBody.ForwardedTimeRequest request = entry.request;
        sender.accept(
            new FrameBody.ForwardedTimeRequest(
                entry.askedId,
                request.phoneId(),
                request.ticketBlock(),
                request.nonce(),
                request.hopCount() + 1));
        entry.dueUs = timer.getNowUs() + RETRY_US;
        timer.scheduleTimer(entry.dueUs);
      }
    }
  }
}

package org.gareplay.protocol.edge.lease;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.Counters;

/**
 * Tests the radios of a cluster's best candidates at once, while a suspected head is being probed.
 * Finding a broken radio by appointing its phone would cost another radio timeout per attempt.
 */
final class RadioCheck {
  /** Covers the phones' listening time and a tower round trip, and ends before the probe does. */
  private static final long TIMEOUT_US = 240_000;

  private static final double CHECKS_PER_SECOND = 0.5;
  private static final int MAX_CHECK_BURST = 3;

  /** A check counts as a fraction of one while participants times slots are fewer than this. */
  private static final double FULL_CHECK_SIZE = 100;

  /** A phone that fewer listeners than this did not hear may only have met a burst of loss. */
  private static final int MIN_LISTENER_COUNT = 2;

  private final Downlink downlink;
  private final Counters counters;
  private final CandidatePool pool;
  private final TokenBucket allowance = new TokenBucket();
  private final List<Session> candidates = new ArrayList<>();
  private final Set<Integer> pendingReporterIds = new HashSet<>();
  private final Set<Integer> transmittingIds = new HashSet<>();
  private final Set<Integer> receivingIds = new HashSet<>();
  private long startedAtUs = Times.NEVER_US;

  /** Whether no participant of the previous check was heard. */
  private boolean jammed;

  RadioCheck(Downlink downlink, Counters counters, CandidatePool pool) {
    this.pool = pool;
    this.downlink = downlink;
    this.counters = counters;
  }

  /**
   * Starts a check, unless one is recent or the rate limit, which bounds the airtime, forbids it.
   */
  void requestCheck(
      long nowUs, int slotCount, List<Head> heads, Supplier<List<Session>> candidateSupplier) {
    if (!candidates.isEmpty()) {
      return;
    }
    List<Session> participants = new ArrayList<>(candidateSupplier.get());
    double cost =
        jammed
            ? 1
            : Math.min(1, (participants.size() + heads.size()) * slotCount / FULL_CHECK_SIZE);
    if (participants.isEmpty()
        || !allowance.tryTake(nowUs, cost, CHECKS_PER_SECOND, MAX_CHECK_BURST)) {
      return;
    }
    counters.increment("radio_checks");
    startedAtUs = nowUs;
    candidates.addAll(participants);
    heads.forEach(head -> participants.add(head.session));
    for (Session session : participants) {
      pendingReporterIds.add(session.phoneId);
      downlink.sendMessage(session.connectionId, new DownlinkMessage.RadioCheckRequest());
    }
  }

  /** Records the phones that {@code reporter} heard. Returns false if no report was expected. */
  boolean acceptReport(Session reporter, List<Integer> heardIds) {
    if (!pendingReporterIds.remove(reporter.phoneId)) {
      return false;
    }
    for (int phoneId : heardIds) {
      if (phoneId != reporter.phoneId) {
        transmittingIds.add(phoneId);
        receivingIds.add(reporter.phoneId);
      }
    }
    return true;
  }

  /**
   * Ends a check that is due. A candidate passes if it heard another phone and was heard by one.
   */
  void finishDueCheck(long nowUs) {
    if (candidates.isEmpty() || nowUs - startedAtUs < TIMEOUT_US) {
      return;
    }
    for (Session session : candidates) {
      boolean heard = transmittingIds.contains(session.phoneId);
      boolean receiving = receivingIds.contains(session.phoneId);
      if (heard || !receiving || receivingIds.size() > MIN_LISTENER_COUNT) {
        pool.recordRadioResult(nowUs, session, heard && receiving);
      }
    }
    jammed = transmittingIds.isEmpty();
    candidates.clear();
    pendingReporterIds.clear();
    transmittingIds.clear();
    receivingIds.clear();
  }
}

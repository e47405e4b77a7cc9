package org.gareplay.protocol.phone.acquire;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.store.Need;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** The records that a phone lacks. */
public final class RecordRequests {
  /** Each route has its own limit, so that forged frames cannot displace requests for manifests. */
  private static final int MAX_REQUESTS_PER_ROUTE = 2 * FrameBody.Feedback.MAX_ENTRY_COUNT;

  /**
   * The request of a phone that has no directory. Version 0 keeps it apart from the slow, periodic
   * one for any version.
   */
  static final RecordKey FIRST_DIRECTORY = new RecordKey(RecordKey.Kind.DIRECTORY, 0);

  /** The steps of the escalation that a request takes. */
  enum Route {
    /** For what only an unauthenticated frame suggests, which must not load the tower. */
    RADIO_ONLY,
    /** Tells heads once per renewal interval what a phone without a tower link waits for. */
    INTEREST,
    RADIO_FIRST,
    /** For what heads do not hold unless somebody else has asked. */
    TOWER_FIRST,
    /** For what a neighbour's copy cannot answer, because it may be outdated. */
    TOWER_ONLY,
    /** For what a head fetches on behalf of a neighbour. */
    FORWARDED
  }

  private record Request(Route route, Need need, long readyAtUs, long deadlineUs) {}

  private final LocalTimer timer;
  private final Locality locality;
  private final RepairEscalation escalation;
  private final EdgeSelector edge;
  private final Map<RecordKey, Request> requests = new LinkedHashMap<>();

  public RecordRequests(
      LocalTimer timer, Locality locality, RepairEscalation escalation, EdgeSelector edge) {
    this.timer = timer;
    this.locality = locality;
    this.escalation = escalation;
    this.edge = edge;
  }

  /** Starts a request that lasts one playout delay, unless one for {@code key} is pending. */
  void requestRecord(RecordKey key, Route route) {
    requestRecord(
        key,
        route,
        timer.getNowUs()
            + 4 * escalation.getMaxWaitUs()
            + (route == Route.INTEREST
                ? UplinkMessage.RecordRequest.RENEWAL_INTERVAL_US
                : edge.getRoundTrip().getTimeoutUs()));
  }

  void requestRecord(RecordKey key, Route route, long deadlineUs) {
    if (requests.containsKey(key) || deadlineUs <= timer.getNowUs() || isFull(route)) {
      return;
    }
    // Heads repeat each record unasked, in different turns.
    long delayUs =
        switch (route) {
          case RADIO_ONLY, RADIO_FIRST -> 2 * locality.getSymbolGapUs();
          case INTEREST -> UplinkMessage.RecordRequest.RENEWAL_INTERVAL_US;
          case TOWER_FIRST ->
              edge.isConnected()
                  ? edge.getRoundTrip().getTimeoutUs() + escalation.getMaxWaitUs()
                  : 0;
          case TOWER_ONLY, FORWARDED -> Times.FOREVER_US;
        };
    requests.put(key, new Request(route, new Need(), timer.getNowUs() + delayUs, deadlineUs));
    timer.scheduleTimer(timer.getNowUs());
  }

  private boolean isFull(Route route) {
    int count = 0;
    for (Request request : requests.values()) {
      count += request.route == route ? 1 : 0;
    }
    return count >= MAX_REQUESTS_PER_ROUTE;
  }

  boolean isEdgeConnected() {
    return edge.isConnected();
  }

  boolean isPending(RecordKey key) {
    return requests.containsKey(key);
  }

  void cancelRequest(RecordKey key) {
    requests.remove(key);
  }

  void cancelRequests(Predicate<RecordKey> isSatisfied) {
    requests.keySet().removeIf(isSatisfied);
  }

  /** Notes that this phone or a neighbour has just asked for {@code key} on the radio. */
  void onRequestBroadcast(RecordKey key) {
    Request request = requests.get(key);
    if (request != null && request.route == Route.INTEREST) {
      requests.remove(key);
    } else if (request != null) {
      escalation.recordRadioRequest(request.need, 1);
    }
  }

  /** Sends the requests that are due at the edge, and returns those that are due on the radio. */
  Map<RecordKey, Need> pollRequests() {
    if (requests.isEmpty()) {
      return Collections.emptyMap();
    }
    Map<RecordKey, Need> due = new LinkedHashMap<>();
    requests.values().removeIf(request -> request.deadlineUs <= timer.getNowUs());
    requests.forEach(
        (key, request) -> {
          if (escalation.pollTowerRequest(
              request.need, getTowerStepUs(request), request.deadlineUs, 0)) {
            edge.sendMessage(new UplinkMessage.RecordRequest(key));
          }
          if (timer.pollDeadline(
                  escalation.scheduleRadioRequest(request.need, getRadioStepUs(key, request), 1))
              && due.size() < FrameBody.Feedback.MAX_ENTRY_COUNT) {
            due.put(key, request.need);
          }
        });
    return Collections.unmodifiableMap(due);
  }

  /**
   * Without a tower link and a directory, a phone reports no outcome at all, so its request does
   * not wait while the neighbours' repair uses up the budget.
   */
  private long getRadioStepUs(RecordKey key, Request request) {
    return key.equals(FIRST_DIRECTORY) && edge.isSearching()
        ? request.readyAtUs
        : escalation.admitRequest(request.readyAtUs);
  }

  /** The symbols that a record describes must follow it, so it is due two steps early. */
  private long getTowerStepUs(Request request) {
    return switch (request.route) {
      case RADIO_ONLY, INTEREST -> Times.FOREVER_US;
      case RADIO_FIRST ->
          escalation.getBudget().isClosed()
              ? request.readyAtUs
              : escalation.getTowerStepUs(
                  request.deadlineUs, 2 * escalation.getMaxWaitUs(), request.need.stallCount > 0);
      case TOWER_FIRST, TOWER_ONLY, FORWARDED -> Times.NEVER_US;
    };
  }
}

package org.gareplay.protocol.phone.link;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.ConnectionState;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FeedState;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;

/**
 * Chooses the edge that a phone talks to: its block's preferred edge whenever that answers and is
 * fresh. It compares edges over the same link, and leaves one only for another that answered a
 * later request, so neither a slow tower nor the phone's own link can split a cluster. After an
 * outage of the preferred edge, its blocks return one at a time. See journal/edge-selection.md.
 */
public final class EdgeSelector {
  /** Probes this far apart, and as much silence, fit twice into the failover limit. */
  private static final long PROBE_INTERVAL_US = FailoverBudget.LIMIT_US / 5;

  /** An edge that has just started takes about this long for the TLS handshakes of one block. */
  private static final long RETURN_INTERVAL_US = 300_000;

  /** A member notices a failed edge with its next status, on average after this long anyway. */
  private static final long CONNECT_TIMEOUT_US = 5_000_000;

  /** A member that needs video from its edge pings it at most once in this time. */
  private static final long MAX_SILENCE_US = FailoverBudget.LIMIT_US;

  /** A member's probes slow down to this at a stale edge, which its heads leave for it. */
  private static final long MAX_STALE_PROBE_INTERVAL_US = 2_000_000;

  private static final int NONE = Integer.MAX_VALUE;

  private final PhoneHost host;
  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Counters counters;
  private final Locality locality;
  private final DutyBudget duty;
  private final Runnable selectionListener;
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();

  /** When the newest message was sent that had to wait for a connection. */
  private final Map<Integer, Long> queuedAtUsByEdgeId = new HashMap<>(2);

  private int edgeId;
  private long staleSinceUs = Times.FOREVER_US;

  /** The edge's time in its first stale answer. */
  private long staleAtEdgeUs;

  private boolean searching;
  private long heardAtUs = Times.NEVER_US;
  private long anyHeardAtUs = Times.NEVER_US;

  /** When a stall of the link ended; the own edge has the same time to answer as before. */
  private long resumedAtUs = Times.NEVER_US;

  /** The send times of the newest answered request, and of the first one after any message. */
  private long answeredUpToUs = Times.NEVER_US;

  private long unansweredSinceUs = Times.FOREVER_US;
  private long probedAtUs = Times.NEVER_US;
  private long searchIntervalUs = PROBE_INTERVAL_US;

  /** The best other edge that has answered: its choice index, plus the edge count unless fresh. */
  private int alternativeRank = NONE;

  private long moveDueUs = Times.FOREVER_US;
  private long movedAtUs = Times.NEVER_US;
  private long heartbeatAtUs = Times.NEVER_US;

  /** From then on, a fresh answer of the preferred edge makes the phone return. */
  private long returnDueUs = Times.FOREVER_US;

  /** Creates a selector that runs {@code selectionListener} when the phone must enrol again. */
  public EdgeSelector(
      PhoneHost host,
      LocalTimer timer,
      SplittableRandom random,
      Counters counters,
      Locality locality,
      DutyBudget duty,
      Runnable selectionListener) {
    this.host = host;
    this.timer = timer;
    this.random = random;
    this.counters = counters;
    this.locality = locality;
    this.duty = duty;
    this.selectionListener = selectionListener;
    edgeId = getEdgeId(0);
  }

  private int getEdgeCount() {
    return locality.getVenue().edgesPerSector();
  }

  private int getEdgeId(int choice) {
    return locality.getVenue().getEdgeId(locality.getBlock(), choice % getEdgeCount());
  }

  /** Returns the measured round trip to the edges; callers only read it. */
  public RoundTripEstimator getRoundTrip() {
    return roundTrip;
  }

  /** Returns when any edge last proved that the phone's tower link works. */
  public long getHeardAtUs() {
    return anyHeardAtUs;
  }

  public boolean isConnected() {
    return !searching && heardAtUs != Times.NEVER_US;
  }

  /** Returns whether a request has timed out, and no edge has been selected since. */
  public boolean isSearching() {
    return searching;
  }

  /** Sends a message to the selected edge; it is dropped while no edge answers. */
  public void sendMessage(UplinkMessage message) {
    if (!searching) {
      sendTo(edgeId, message);
    }
  }

  /**
   * Sends a message that the edge must answer. A head, a standby whose last heartbeat is unanswered
   * and a phone at a backup also ping the other edges, which saves a round trip if they must move.
   */
  public void sendRequest(UplinkMessage message) {
    long nowUs = timer.getNowUs();
    if (searching && !(message instanceof UplinkMessage.Heartbeat)) {
      return; // Heartbeats continue, because only the downlink may be congested.
    }
    sendTo(edgeId, message);
    heartbeatAtUs = message instanceof UplinkMessage.Heartbeat ? nowUs : heartbeatAtUs;
    unansweredSinceUs = Math.min(unansweredSinceUs, nowUs);
    if (!searching) {
      timer.scheduleTimer(getSearchDueUs());
    }
    boolean probing =
        message instanceof UplinkMessage.Heartbeat heartbeat
            && (heartbeat.claim() != null
                || nowUs - heardAtUs > UplinkMessage.Heartbeat.STANDBY_INTERVAL_US);
    if ((probing || edgeId != getEdgeId(0)) && nowUs - probedAtUs >= PROBE_INTERVAL_US) {
      sendPings(false);
    }
  }

  /**
   * Pings the selected edge if it has been silent for long. A member would otherwise send its
   * requests to a failed edge until its next status, because a refusal has no answer either.
   */
  public void pingSilentEdge() {
    if (unansweredSinceUs == Times.FOREVER_US && timer.getNowUs() - heardAtUs > MAX_SILENCE_US) {
      sendRequest(new UplinkMessage.Ping(timer.getNowUs(), true));
    }
  }

  private long getSearchDueUs() {
    return unansweredSinceUs + Math.max(PROBE_INTERVAL_US, roundTrip.getTimeoutUs());
  }

  private void sendPings(boolean selectedToo) {
    probedAtUs = timer.getNowUs();
    for (int choice = 0; choice < getEdgeCount(); choice++) {
      if ((selectedToo || getEdgeId(choice) != edgeId) && !hasQueuedMessage(getEdgeId(choice))) {
        sendTo(
            getEdgeId(choice),
            new UplinkMessage.Ping(timer.getNowUs(), getEdgeId(choice) == edgeId));
      }
    }
  }

  /**
   * Returns whether a recent message of a phone without duty still waits for a handshake. Further
   * pings would all arrive with it, at an edge that is already overloaded.
   */
  private boolean hasQueuedMessage(int targetId) {
    long nowUs = timer.getNowUs();
    return host.getConnectionState(targetId) == ConnectionState.ACCEPTED
        && !isOnDuty()
        && nowUs - queuedAtUsByEdgeId.getOrDefault(targetId, Times.NEVER_US) < CONNECT_TIMEOUT_US;
  }

  private boolean isOnDuty() {
    return timer.getNowUs() - heartbeatAtUs <= FailoverBudget.LIMIT_US;
  }

  /** Returns whether the selected edge is cut from the origin. */
  public boolean isStale() {
    return staleSinceUs != Times.FOREVER_US;
  }

  private void sendTo(int targetId, UplinkMessage message) {
    byte[] bytes = message.toBytes();
    duty.addMobileBytes(bytes.length);
    host.sendToEdge(targetId, bytes);
    if (host.getConnectionState(targetId) != ConnectionState.ESTABLISHED) {
      queuedAtUsByEdgeId.put(targetId, timer.getNowUs());
    }
  }

  /** Notes a message from an edge, and returns whether that is the selected one. */
  public boolean onMessage(int senderId, DownlinkMessage message) {
    boolean stalled = timer.getNowUs() - anyHeardAtUs > FailoverBudget.SILENCE_US;
    resumedAtUs = stalled ? timer.getNowUs() : resumedAtUs;
    anyHeardAtUs = timer.getNowUs();
    boolean selected = senderId == edgeId;
    if (message instanceof DownlinkMessage.TimeReply reply) {
      addRoundTrip(senderId, reply.requestSentAtUs());
      if (selected) {
        onSelectedReply(reply);
      } else {
        onOtherReply(senderId, reply);
      }
    }
    if (selected) {
      heardAtUs = timer.getNowUs();
      unansweredSinceUs = Times.FOREVER_US;
      alternativeRank = NONE;
      moveDueUs = Times.FOREVER_US;
      if (searching) {
        selectEdge(edgeId);
      }
    }
    return selected;
  }

  /**
   * A wait for a handshake, or for another edge that was paused, is no delay of the link, and would
   * lengthen every timeout for minutes.
   */
  private void addRoundTrip(int senderId, long sentAtUs) {
    boolean overtaken = senderId != edgeId && answeredUpToUs - sentAtUs > FailoverBudget.LIMIT_US;
    if (!overtaken && sentAtUs > queuedAtUsByEdgeId.getOrDefault(senderId, Times.NEVER_US)) {
      roundTrip.addSample(timer.getNowUs() - sentAtUs);
    }
  }

  private void onSelectedReply(DownlinkMessage.TimeReply reply) {
    answeredUpToUs = Math.max(answeredUpToUs, reply.requestSentAtUs());
    if (reply.feed() == FeedState.STALE) {
      if (!isStale()) {
        staleSinceUs = timer.getNowUs();
        staleAtEdgeUs = reply.edgeTimeUs();
      }
      return;
    }
    staleSinceUs = Times.FOREVER_US;
    searchIntervalUs = PROBE_INTERVAL_US;
    if (edgeId == getEdgeId(0) && !isOnDuty()) {
      // The handshakes that a search has begun would double the work of an enrolment.
      for (int choice = 1; choice < getEdgeCount(); choice++) {
        if (host.getConnectionState(getEdgeId(choice)) != ConnectionState.ESTABLISHED) {
          host.cancelConnection(getEdgeId(choice));
        }
      }
    }
  }

  private void onOtherReply(int senderId, DownlinkMessage.TimeReply reply) {
    boolean fresh = reply.feed() == FeedState.FRESH;
    for (int choice = 0; choice < getEdgeCount(); choice++) {
      if (getEdgeId(choice) != senderId) {
        continue;
      }
      if ((choice == 0 && pollReturn(reply.feed())) || pollFresherEdge(reply)) {
        moveToEdge(senderId);
      } else if (reply.requestSentAtUs() > answeredUpToUs) {
        alternativeRank = Math.min(alternativeRank, choice + (fresh ? 0 : getEdgeCount()));
        // Two edges' answers can pass each other by up to the delay of one direction.
        long graceUs = Math.min(2 * PROBE_INTERVAL_US, roundTrip.getTimeoutUs() / 2);
        moveDueUs =
            Math.min(
                moveDueUs,
                Math.max(timer.getNowUs(), getSilentSinceUs() + PROBE_INTERVAL_US) + graceUs);
      }
    }
  }

  /**
   * Returns the start of the selected edge's silence, without a standby's pause between requests.
   */
  private long getSilentSinceUs() {
    long requestedAtUs = unansweredSinceUs == Times.FOREVER_US ? heardAtUs : unansweredSinceUs;
    return Math.max(
        Math.max(heardAtUs, resumedAtUs), requestedAtUs - UplinkMessage.Heartbeat.INTERVAL_US);
  }

  /**
   * Notes an answer of another edge, and returns whether it proves that one has timelines that the
   * selected one lacks. When the origin fails or returns, the edges' answers pass each other.
   */
  private boolean pollFresherEdge(DownlinkMessage.TimeReply reply) {
    boolean fresh = reply.feed() == FeedState.FRESH;
    if (!isStale() || !(fresh || reply.feed() == FeedState.BUSY)) {
      return false;
    }
    if (reply.requestSentAtUs() - answeredUpToUs > 2 * PROBE_INTERVAL_US) {
      // The selected edge may have recovered too. The end of the backoff brings a second answer.
      staleSinceUs = timer.getNowUs();
      return false;
    }
    // A busy edge describes an earlier time, and a step of match time can reverse the order.
    return (fresh && reply.edgeTimeUs() >= staleAtEdgeUs)
        || timer.getNowUs() - staleSinceUs > FailoverBudget.SILENCE_US;
  }

  /** Notes an answer of the preferred edge, and returns whether the phone returns there now. */
  private boolean pollReturn(FeedState feed) {
    long nowUs = timer.getNowUs();
    if (feed != FeedState.FRESH) {
      // Heads probe once per interval, so a busy edge suspends their countdown.
      returnDueUs =
          feed == FeedState.BUSY
              ? Math.min(Times.FOREVER_US, returnDueUs + PROBE_INTERVAL_US)
              : Times.FOREVER_US;
      return false;
    }
    if (returnDueUs == Times.FOREVER_US) {
      // A phone that has left by mistake splits its cluster, so it returns at once.
      boolean outage = nowUs - movedAtUs > FailoverBudget.LIMIT_US;
      returnDueUs = nowUs + (outage ? countEarlierBlocks() * RETURN_INTERVAL_US : 0);
    }
    return nowUs >= returnDueUs;
  }

  /** Counts the blocks with the same preferred edge that precede the phone's own. */
  private int countEarlierBlocks() {
    int count = 0;
    for (int block = 0; block < locality.getBlock(); block++) {
      count += locality.getVenue().getEdgeId(block, 0) == getEdgeId(0) ? 1 : 0;
    }
    return count;
  }

  /** Moves to the preferred edge of the phone's block, which has changed. */
  public void selectPreferredEdge() {
    if (edgeId != getEdgeId(0)) {
      sendTo(edgeId, new UplinkMessage.Leave(UplinkMessage.Leave.OTHER_BLOCK));
    }
    selectEdge(getEdgeId(0));
  }

  /** Follows the cluster's heads to another edge of the sector. */
  public void onRedirect(DownlinkMessage.Redirect redirect) {
    moveToEdge(getEdgeId(redirect.choice()));
  }

  private void moveToEdge(int nextId) {
    int choice = 0;
    while (getEdgeId(choice) != nextId) {
      choice++;
    }
    sendTo(edgeId, new UplinkMessage.Leave(choice));
    selectEdge(nextId);
  }

  private void selectEdge(int selectedId) {
    if (selectedId != edgeId) {
      staleSinceUs = Times.FOREVER_US;
      movedAtUs = timer.getNowUs();
      returnDueUs = Times.FOREVER_US;
    }
    edgeId = selectedId;
    searching = false;
    answeredUpToUs = timer.getNowUs();
    unansweredSinceUs = Times.FOREVER_US;
    alternativeRank = NONE;
    moveDueUs = Times.FOREVER_US;
    selectionListener.run();
  }

  /**
   * Returns whether the selected edge is probably busy with handshakes, which a search would
   * double. A phone on duty waits only after a return, whose block's handshakes arrive together.
   */
  private boolean isAwaitingHandshake() {
    long nowUs = timer.getNowUs();
    if (searching || nowUs < Math.min(moveDueUs, getSearchDueUs())) {
      return false;
    }
    long returnedUs = edgeId == getEdgeId(0) ? nowUs - movedAtUs : Long.MAX_VALUE;
    return returnedUs < FailoverBudget.LIMIT_US / 2
        || (host.getConnectionState(edgeId) == ConnectionState.ACCEPTED
            && nowUs - unansweredSinceUs < CONNECT_TIMEOUT_US
            && (!isOnDuty() || returnedUs < FailoverBudget.LIMIT_US));
  }

  public void onTimer() {
    if (isAwaitingHandshake()) {
      timer.scheduleTimer(timer.getNowUs() + PROBE_INTERVAL_US);
      return;
    }
    if (timer.pollDeadline(moveDueUs)) {
      moveToEdge(getEdgeId(alternativeRank));
    }
    if (!searching && timer.pollDeadline(getSearchDueUs())) {
      counters.increment("edge_timeouts");
      searching = true;
    }
    if ((searching || isStale()) && timer.pollDeadline(probedAtUs + getProbeIntervalUs())) {
      sendPings(true);
      // A phone whose link returns must be able to replace a head within the failover limit.
      searchIntervalUs = PROBE_INTERVAL_US + Times.drawDelayUs(random, PROBE_INTERVAL_US);
      timer.scheduleTimer(probedAtUs + getProbeIntervalUs());
    }
  }

  /** Backs off at a stale edge, because an outage of the origin makes every phone probe. */
  private long getProbeIntervalUs() {
    if (searching || isOnDuty()) {
      return searchIntervalUs;
    }
    long staleUs = Math.min(MAX_STALE_PROBE_INTERVAL_US, probedAtUs - staleSinceUs);
    return searchIntervalUs * Math.max(1, staleUs / PROBE_INTERVAL_US);
  }
}

package org.gareplay.protocol.phone.link;

import java.util.SplittableRandom;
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
 * later request, so neither a slow tower nor the phone's own link can split a cluster.
 */
public final class EdgeSelector {
  /** Probes this far apart, and as much silence, fit twice into the failover limit. */
  private static final long PROBE_INTERVAL_US = FailoverBudget.LIMIT_US / 5;

  private static final int NONE = Integer.MAX_VALUE;

  private final PhoneHost host;
  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Counters counters;
  private final Locality locality;
  private final DutyBudget duty;
  private final Runnable selectionListener;
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private int edgeId;
  private boolean stale;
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

  private long getSearchDueUs() {
    return unansweredSinceUs + Math.max(PROBE_INTERVAL_US, roundTrip.getTimeoutUs());
  }

  private void sendPings(boolean selectedToo) {
    probedAtUs = timer.getNowUs();
    for (int choice = 0; choice < getEdgeCount(); choice++) {
      if (selectedToo || getEdgeId(choice) != edgeId) {
        sendTo(
            getEdgeId(choice),
            new UplinkMessage.Ping(timer.getNowUs(), getEdgeId(choice) == edgeId));
      }
    }
  }

  private void sendTo(int targetId, UplinkMessage message) {
    byte[] bytes = message.toBytes();
    duty.addMobileBytes(bytes.length);
    host.sendToEdge(targetId, bytes);
  }

  /** Notes a message from an edge, and returns whether that is the selected one. */
  public boolean onMessage(int senderId, DownlinkMessage message) {
    boolean stalled = timer.getNowUs() - anyHeardAtUs > FailoverBudget.SILENCE_US;
    resumedAtUs = stalled ? timer.getNowUs() : resumedAtUs;
    anyHeardAtUs = timer.getNowUs();
    boolean selected = senderId == edgeId;
    if (message instanceof DownlinkMessage.TimeReply reply) {
      roundTrip.addSample(timer.getNowUs() - reply.requestSentAtUs());
      if (selected) {
        answeredUpToUs = Math.max(answeredUpToUs, reply.requestSentAtUs());
        stale = reply.feed() == FeedState.STALE;
        searchIntervalUs = stale ? searchIntervalUs : PROBE_INTERVAL_US;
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

  private void onOtherReply(int senderId, DownlinkMessage.TimeReply reply) {
    boolean fresh = reply.feed() == FeedState.FRESH;
    for (int choice = 0; choice < getEdgeCount(); choice++) {
      if (getEdgeId(choice) != senderId) {
        continue;
      }
      if (fresh && (choice == 0 || stale)) {
        moveToEdge(senderId);
      } else if (reply.requestSentAtUs() > answeredUpToUs) {
        alternativeRank = Math.min(alternativeRank, choice + (fresh ? 0 : getEdgeCount()));
        // Two edges' answers can pass each other by up to the delay of one direction.
        long graceUs = Math.min(2 * PROBE_INTERVAL_US, roundTrip.getTimeoutUs() / 2);
        moveDueUs =
            Math.min(
                moveDueUs,
                Math.max(timer.getNowUs(), Math.max(heardAtUs, resumedAtUs) + PROBE_INTERVAL_US)
                    + graceUs);
      }
    }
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
    stale &= selectedId == edgeId;
    edgeId = selectedId;
    searching = false;
    answeredUpToUs = timer.getNowUs();
    unansweredSinceUs = Times.FOREVER_US;
    alternativeRank = NONE;
    moveDueUs = Times.FOREVER_US;
    selectionListener.run();
  }

  public void onTimer() {
    if (timer.pollDeadline(moveDueUs)) {
      moveToEdge(getEdgeId(alternativeRank));
    }
    if (!searching && timer.pollDeadline(getSearchDueUs())) {
      counters.increment("edge_timeouts");
      searching = true;
    }
    if ((searching || stale) && timer.pollDeadline(probedAtUs + searchIntervalUs)) {
      sendPings(true);
      // A phone whose link returns must be able to replace a head within the failover limit.
      searchIntervalUs = PROBE_INTERVAL_US + Times.drawDelayUs(random, PROBE_INTERVAL_US);
      timer.scheduleTimer(probedAtUs + searchIntervalUs);
    }
  }
}

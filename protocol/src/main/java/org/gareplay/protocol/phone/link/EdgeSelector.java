package org.gareplay.protocol.phone.link;

import java.util.SplittableRandom;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;

/**
 * Chooses the edge that a phone talks to: its block's preferred edge whenever that answers. A
 * backup is used only after it answered a ping that the preferred edge did not, so a phone that
 * merely lost its own link never splits its cluster between edges.
 */
public final class EdgeSelector {
  private static final long MIN_TIMEOUT_US = 200_000;
  private static final long PREFERENCE_GRACE_US = 80_000;
  private static final long MAX_PING_INTERVAL_US = 600_000;

  private final PhoneHost host;
  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Counters counters;
  private final Locality locality;
  private final DutyBudget duty;
  private final Runnable selectionListener;
  private int edgeId;
  private long heardAtUs = Times.NEVER_US;
  private long unansweredSinceUs = Times.FOREVER_US;
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private boolean searching;
  private long pingDueUs = Times.FOREVER_US;
  private long pingIntervalUs;
  private int backupId;
  private long backupDueUs = Times.FOREVER_US;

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
    edgeId = getPreferredId();
  }

  private int getPreferredId() {
    return locality.getVenue().getEdgeId(locality.getBlock(), 0);
  }

  /** Returns the measured round trip to the edges; callers only read it. */
  public RoundTripEstimator getRoundTrip() {
    return roundTrip;
  }

  public long getHeardAtUs() {
    return heardAtUs;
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

  /** Sends a message that the edge must answer, and probes the preferred edge from a backup. */
  public void sendRequest(UplinkMessage message) {
    if (searching && message instanceof UplinkMessage.Heartbeat) {
      sendTo(edgeId, message); // Only the downlink may be congested; the head is still alive.
    } else if (!searching) {
      sendTo(edgeId, message);
      unansweredSinceUs = Math.min(unansweredSinceUs, timer.getNowUs());
      timer.scheduleTimer(unansweredSinceUs + getTimeoutUs());
      if (edgeId != getPreferredId()) {
        sendTo(getPreferredId(), new UplinkMessage.Ping(timer.getNowUs()));
      }
    }
  }

  private void sendTo(int targetId, UplinkMessage message) {
    byte[] bytes = message.toBytes();
    duty.addMobileBytes(bytes.length);
    host.sendToEdge(targetId, bytes);
  }

  private long getTimeoutUs() {
    return Math.max(MIN_TIMEOUT_US, roundTrip.getTimeoutUs());
  }

  /** Notes a message from an edge, and returns whether that is the selected one. */
  public boolean onMessage(int senderId, DownlinkMessage message) {
    if (message instanceof DownlinkMessage.TimeReply reply) {
      roundTrip.addSample(timer.getNowUs() - reply.requestSentAtUs());
      if (senderId == getPreferredId() && senderId != edgeId) {
        sendTo(edgeId, new UplinkMessage.Leave(true));
        selectEdge(senderId);
      } else if (searching && senderId == getPreferredId()) {
        selectEdge(senderId);
      } else if (searching && (backupDueUs == Times.FOREVER_US || senderId < backupId)) {
        backupId = senderId;
        backupDueUs =
            Math.min(
                backupDueUs,
                timer.getNowUs() + Math.max(PREFERENCE_GRACE_US, roundTrip.getMarginUs()));
        timer.scheduleTimer(backupDueUs);
      }
    }
    if (senderId == edgeId) {
      heardAtUs = timer.getNowUs();
      unansweredSinceUs = Times.FOREVER_US;
    }
    return senderId == edgeId;
  }

  /** Moves to the preferred edge of the phone's block, which may have changed. */
  public void selectPreferredEdge() {
    if (edgeId != getPreferredId()) {
      sendTo(edgeId, new UplinkMessage.Leave(false));
    }
    selectEdge(getPreferredId());
  }

  private void selectEdge(int selectedId) {
    edgeId = selectedId;
    searching = false;
    unansweredSinceUs = Times.FOREVER_US;
    pingDueUs = Times.FOREVER_US;
    backupDueUs = Times.FOREVER_US;
    selectionListener.run();
  }

  public void onTimer() {
    if (!searching && timer.pollDeadline(unansweredSinceUs + getTimeoutUs())) {
      counters.increment("edge_timeouts");
      searching = true;
      pingIntervalUs = MIN_TIMEOUT_US;
      pingDueUs = timer.getNowUs();
    }
    if (timer.pollDeadline(backupDueUs)) {
      selectEdge(backupId);
    }
    if (timer.pollDeadline(pingDueUs)) {
      for (int index = 0; index < locality.getVenue().edgesPerSector(); index++) {
        sendTo(
            locality.getVenue().getEdgeId(locality.getBlock(), index),
            new UplinkMessage.Ping(timer.getNowUs()));
      }
      pingDueUs =
          timer.getNowUs() + pingIntervalUs / 2 + Times.drawDelayUs(random, pingIntervalUs / 2);
      pingIntervalUs = Math.min(MAX_PING_INTERVAL_US, 3 * pingIntervalUs / 2);
      timer.scheduleTimer(pingDueUs);
    }
  }
}

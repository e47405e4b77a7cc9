package org.gareplay.protocol.phone;

import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * Chooses the edge that a phone talks to: its block's preferred edge whenever that answers. A
 * backup is used only after it answered a ping that the preferred edge did not, so a phone that
 * merely lost its own link never splits its cluster between edges.
 */
final class EdgeSelector {
  private static final long MIN_TIMEOUT_US = 200_000;
  private static final long PREFERENCE_GRACE_US = 80_000;
  private static final long MAX_PING_INTERVAL_US = 600_000;

  private final PhoneContext context;
  private final Runnable selectionListener;
  private int edgeId;
  private long heardAtUs = PhoneContext.NEVER_US;
  private long unansweredSinceUs = PhoneContext.FOREVER_US;
  private long roundTripUs;
  private boolean searching;
  private long pingDueUs = PhoneContext.FOREVER_US;
  private long pingIntervalUs;
  private int backupId;
  private long backupDueUs = PhoneContext.FOREVER_US;

  /** Creates a selector that runs {@code selectionListener} when the phone must enrol again. */
  EdgeSelector(PhoneContext context, Runnable selectionListener) {
    this.context = context;
    this.selectionListener = selectionListener;
    edgeId = getPreferredId();
  }

  private int getPreferredId() {
    return context.config.venue().getEdgeId(context.getBlock(), 0);
  }

  long getHeardAtUs() {
    return heardAtUs;
  }

  boolean isConnected() {
    return !searching && heardAtUs != PhoneContext.NEVER_US;
  }

  /** Returns whether a request has timed out, and no edge has been selected since. */
  boolean isSearching() {
    return searching;
  }

  /** Sends a message to the selected edge; it is dropped while no edge answers. */
  void sendMessage(UplinkMessage message) {
    if (!searching) {
      sendTo(edgeId, message);
    }
  }

  /** Sends a message that the edge must answer, and probes the preferred edge from a backup. */
  void sendRequest(UplinkMessage message) {
    if (searching && message instanceof UplinkMessage.Heartbeat) {
      sendTo(edgeId, message); // Only the downlink may be congested; the head is still alive.
    } else if (!searching) {
      sendTo(edgeId, message);
      unansweredSinceUs = Math.min(unansweredSinceUs, context.nowUs);
      context.scheduleTimer(unansweredSinceUs + getTimeoutUs());
      if (edgeId != getPreferredId()) {
        sendTo(getPreferredId(), new UplinkMessage.Ping(context.nowUs));
      }
    }
  }

  private void sendTo(int targetId, UplinkMessage message) {
    byte[] bytes = message.toBytes();
    context.mobileBytes += bytes.length;
    context.host.sendToEdge(targetId, bytes);
  }

  private long getTimeoutUs() {
    return Math.max(MIN_TIMEOUT_US, 2 * roundTripUs);
  }

  /** Notes a message from an edge, and returns whether that is the selected one. */
  boolean onMessage(int senderId, DownlinkMessage message) {
    if (message instanceof DownlinkMessage.TimeReply reply) {
      roundTripUs +=
          (Math.min(MAX_PING_INTERVAL_US, context.nowUs - reply.requestSentAtUs()) - roundTripUs)
              / 8;
      if (senderId == getPreferredId() && senderId != edgeId) {
        sendTo(edgeId, new UplinkMessage.Leave(true));
        selectEdge(senderId);
      } else if (searching && senderId == getPreferredId()) {
        selectEdge(senderId);
      } else if (searching && (backupDueUs == PhoneContext.FOREVER_US || senderId < backupId)) {
        backupId = senderId;
        backupDueUs =
            Math.min(backupDueUs, context.nowUs + Math.max(PREFERENCE_GRACE_US, roundTripUs));
        context.scheduleTimer(backupDueUs);
      }
    }
    if (senderId == edgeId) {
      heardAtUs = context.nowUs;
      unansweredSinceUs = PhoneContext.FOREVER_US;
    }
    return senderId == edgeId;
  }

  /** Moves to the preferred edge of the phone's block, which may have changed. */
  void selectPreferredEdge() {
    if (edgeId != getPreferredId()) {
      sendTo(edgeId, new UplinkMessage.Leave(false));
    }
    selectEdge(getPreferredId());
  }

  private void selectEdge(int selectedId) {
    edgeId = selectedId;
    searching = false;
    unansweredSinceUs = PhoneContext.FOREVER_US;
    pingDueUs = PhoneContext.FOREVER_US;
    backupDueUs = PhoneContext.FOREVER_US;
    selectionListener.run();
  }

  void onTimer() {
    if (!searching && context.isDue(unansweredSinceUs + getTimeoutUs())) {
      context.counters.increment("edge_timeouts");
      searching = true;
      pingIntervalUs = MIN_TIMEOUT_US;
      pingDueUs = context.nowUs;
    }
    if (context.isDue(backupDueUs)) {
      selectEdge(backupId);
    }
    if (context.isDue(pingDueUs)) {
      for (int index = 0; index < context.config.venue().edgesPerSector(); index++) {
        sendTo(
            context.config.venue().getEdgeId(context.getBlock(), index),
            new UplinkMessage.Ping(context.nowUs));
      }
      pingDueUs = context.nowUs + pingIntervalUs / 2 + context.drawDelayUs(pingIntervalUs / 2);
      pingIntervalUs = Math.min(MAX_PING_INTERVAL_US, 3 * pingIntervalUs / 2);
      context.scheduleTimer(pingDueUs);
    }
  }
}

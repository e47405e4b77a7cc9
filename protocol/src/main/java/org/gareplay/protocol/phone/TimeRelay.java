package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;

/**
 * Gives a phone that reaches no edge one round trip to an edge through a neighbour. The edge
 * authenticates its time and the phone's nonce with the phone's ticket, so other phones can
 * withhold the answer but cannot change or replay it.
 */
final class TimeRelay {
  /** A later answer would not bound the clock as tightly as deadlines assume. */
  private static final long TIMEOUT_US = ProtocolClock.MAX_RECORD_AGE_US;

  /** The jitter of a retry grows with the square of the attempt count. */
  private static final long BASE_JITTER_US = 10_000;

  private static final long MAX_JITTER_US = 10_000_000;

  /** Forwarding uses at most a tenth of a session's message allowance. */
  private static final long MIN_FORWARD_INTERVAL_US = 50_000;

  private final PhoneContext context;
  private final EdgeSelector edge;
  private final HeadActivity heads;

  /** The neighbour to ask next, or -1 if none has been heard since the last request. */
  private int relayId = -1;

  private int attemptCount;
  private long nonce;
  private long requestedAtUs = PhoneContext.NEVER_US;
  private long requestDueUs = PhoneContext.NEVER_US;
  private long forwardedAtUs = PhoneContext.NEVER_US;

  TimeRelay(PhoneContext context, EdgeSelector edge, HeadActivity heads) {
    this.context = context;
    this.edge = edge;
    this.heads = heads;
  }

  void onFrame(Frame frame, long receivedAtUs) {
    if (frame.body() instanceof FrameBody.TimeRequest request) {
      forwardRequest(frame.senderId(), request);
    } else if (!context.clock.hasRoundTrip()) {
      if (frame.body() instanceof FrameBody.TimeProof proof) {
        acceptProof(proof, receivedAtUs);
      }
      // Every head has a tower link; a member may have one.
      if (frame.fromHead() || !heads.isAudible()) {
        relayId = frame.senderId();
        sendDueRequest();
      }
    }
  }

  private void acceptProof(FrameBody.TimeProof proof, long receivedAtUs) {
    if (proof.nonce() == nonce
        && receivedAtUs - requestedAtUs <= TIMEOUT_US
        && proof.mac() == context.config.ticket().computeTimeMac(nonce, proof.edgeTimeUs())) {
      context.clock.addRoundTrip(requestedAtUs, receivedAtUs, proof.edgeTimeUs());
      context.scheduleTimer(context.nowUs);
    }
  }

  private void forwardRequest(int senderId, FrameBody.TimeRequest request) {
    if (request.relayId() == context.phoneId
        && context.nowUs - forwardedAtUs >= MIN_FORWARD_INTERVAL_US
        && edge.isConnected()
        && context.hasMobileData()) {
      forwardedAtUs = context.nowUs;
      edge.sendMessage(
          new UplinkMessage.TimeProofRequest(senderId, request.ticketBlock(), request.nonce()));
    }
  }

  void broadcastProof(FrameBody.TimeProof proof) {
    sendFrame(proof);
  }

  void sendDueRequest() {
    if (relayId < 0
        || !context.clock.needsRoundTrip()
        || !edge.isSearching()
        || !context.isDue(requestDueUs)) {
      return;
    }
    Ticket ticket = context.config.ticket();
    nonce = context.random.nextLong();
    sendFrame(new FrameBody.TimeRequest(relayId, ticket.block(), nonce));
    context.counters.increment("time_requests_sent");
    relayId = -1;
    requestedAtUs = context.nowUs;
    attemptCount++;
    requestDueUs =
        requestedAtUs
            + TIMEOUT_US
            + context.drawDelayUs(
                Math.min(MAX_JITTER_US, BASE_JITTER_US * attemptCount * attemptCount));
    context.scheduleTimer(requestDueUs);
  }

  /** Sends at full power, because the relay can be any head in range. */
  private void sendFrame(FrameBody body) {
    context.sendControlFrame(body, context.host.getRadioProfile().maxPowerDbm());
  }
}

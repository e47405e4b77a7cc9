package org.gareplay.protocol.phone.acquire;

import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.access.ContentKeys;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.Counters;

/**
 * Gives a phone that reaches no edge one round trip to an edge through a neighbour. The edge
 * authenticates its time and the phone's nonce with the phone's ticket, so other phones can
 * withhold the answer but cannot change or replay it. The answer also carries the content key.
 */
public final class TimeRelay {
  private static final long FIRST_TIMEOUT_US = RoundTripEstimator.INITIAL_TIMEOUT_US / 4;

  /** The wait for an answer grows up to this, the interval at which a member reports. */
  private static final long MAX_TIMEOUT_US = 10_000_000;

  /** Forwarding uses at most a tenth of a session's message allowance. */
  private static final long MIN_FORWARD_INTERVAL_US = 50_000;

  /** Phones that hear the same frame name the same relay, so it saves up a second of forwards. */
  private static final long MAX_BURST_US = 1_000_000;

  private final PhoneConfig config;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SplittableRandom random;
  private final Counters counters;
  private final FrameSender sender;
  private final DutyBudget duty;
  private final EdgeSelector edge;
  private final HeadActivity heads;
  private final ContentKeys keys;
  private final ObjLongConsumer<KeyGrant.Sealed> grantListener;

  /** The neighbour to ask next, or -1 if none has been heard since the last request. */
  private int relayId = -1;

  private long timeoutUs = FIRST_TIMEOUT_US;
  private long nonce;
  private long requestedAtUs = Times.NEVER_US;
  private long requestDueUs = Times.NEVER_US;
  private long forwardedAtUs = Times.NEVER_US;

  public TimeRelay(
      PhoneConfig config,
      LocalTimer timer,
      ProtocolClock clock,
      SplittableRandom random,
      Counters counters,
      FrameSender sender,
      DutyBudget duty,
      EdgeSelector edge,
      HeadActivity heads,
      ContentKeys keys,
      ObjLongConsumer<KeyGrant.Sealed> grantListener) {
    this.config = config;
    this.timer = timer;
    this.clock = clock;
    this.random = random;
    this.counters = counters;
    this.sender = sender;
    this.duty = duty;
    this.edge = edge;
    this.heads = heads;
    this.keys = keys;
    this.grantListener = grantListener;
  }

  public void onFrame(Frame frame, long receivedAtUs) {
    if (frame.body() instanceof FrameBody.TimeRequest request) {
      forwardRequest(frame.senderId(), request);
    } else if (edge.isSearching()) {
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
        && proof.mac() == config.ticket().computeTimeMac(nonce, proof.edgeTimeUs())) {
      KeyGrant.Sealed grant = proof.grant();
      boolean keyDue = keys.isGrantDue();
      if (grant != null) {
        grantListener.accept(grant, nonce);
      }
      clock.addRoundTrip(requestedAtUs, receivedAtUs, proof.edgeTimeUs());
      timeoutUs = keyDue && !keys.isGrantDue() ? FIRST_TIMEOUT_US : timeoutUs;
      timer.scheduleTimer(timer.getNowUs());
    }
  }

  private void forwardRequest(int senderId, FrameBody.TimeRequest request) {
    if (request.relayId() == sender.getPhoneId()
        && timer.getNowUs() - forwardedAtUs >= MIN_FORWARD_INTERVAL_US
        && edge.isConnected()
        && duty.hasMobileData()) {
      forwardedAtUs =
          Math.max(forwardedAtUs + MIN_FORWARD_INTERVAL_US, timer.getNowUs() - MAX_BURST_US);
      edge.sendMessage(
          new UplinkMessage.TimeProofRequest(senderId, request.ticketBlock(), request.nonce()));
    }
  }

  public void broadcastProof(FrameBody.TimeProof proof) {
    sendFrame(proof);
  }

  public void sendDueRequest() {
    if (relayId < 0
        || !(clock.needsRoundTrip() || keys.isGrantDue())
        || !edge.isSearching()
        || !timer.pollDeadline(requestDueUs)) {
      return;
    }
    Ticket ticket = config.ticket();
    nonce = random.nextLong();
    sendFrame(new FrameBody.TimeRequest(relayId, ticket.block(), nonce));
    counters.increment("time_requests_sent");
    relayId = -1;
    requestedAtUs = timer.getNowUs();
    requestDueUs = requestedAtUs + timeoutUs + Times.drawDelayUs(random, timeoutUs / 2);
    timeoutUs = Math.min(MAX_TIMEOUT_US, 5 * timeoutUs / 4);
    timer.scheduleTimer(requestDueUs);
  }

  /** Sends at full power, because the relay can be any head in range. */
  private void sendFrame(FrameBody body) {
    sender.sendControlFrame(body, sender.getProfile().maxPowerDbm());
  }
}

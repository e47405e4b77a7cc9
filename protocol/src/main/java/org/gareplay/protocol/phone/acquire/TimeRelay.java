package org.gareplay.protocol.phone.acquire;

import java.util.SplittableRandom;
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
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;

/**
 * Gives a phone that reaches no edge one round trip to an edge through its neighbours. The edge
 * authenticates its time and the phone's nonce with the phone's ticket, so other phones can
 * withhold the answer but cannot change or replay it. The answer also carries the content key.
 */
public final class TimeRelay {
  private static final long FIRST_TIMEOUT_US = RoundTripEstimator.INITIAL_TIMEOUT_US / 4;

  /** A phone that hears heads asks only them at first, so that requests spread over all of them. */
  private static final long MAX_HEAD_ONLY_TIMEOUT_US = 4 * FIRST_TIMEOUT_US;

  /** The wait for an answer grows up to this, the interval at which a member reports. */
  private static final long MAX_TIMEOUT_US = 10_000_000;

  /** Forwarding uses at most a tenth of a session's message allowance. */
  private static final long MIN_FORWARD_INTERVAL_US = 50_000;

  /** Phones that hear the same frame name the same relay, so it saves up a second of forwards. */
  private static final long MAX_BURST_US = 1_000_000;

  /** A request that a neighbour has passed on is repeated, which recovers a lost answer. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Receives the grant of a proof, and whether its edge was cut from the origin. */
  public interface GrantListener {
    void onGrant(KeyGrant.Sealed grant, long nonce, boolean stale);
  }

  /** What a frame suggests about its sender's path to an edge, weakest first. */
  private enum Evidence {
    NONE,
    /** Video and records flow away from the heads. */
    CONTENT,
    /** A head has a tower link, and the sender of a proof has just reached one. */
    PATH;

    static Evidence fromFrame(Frame frame) {
      FrameBody body = frame.body();
      if (frame.fromHead() || body instanceof FrameBody.TimeProof) {
        return PATH;
      }
      return body instanceof FrameBody.Data || body instanceof FrameBody.RecordCopy
          ? CONTENT
          : NONE;
    }
  }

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
  private final ProofForwarder forwarder;
  private final GrantListener grantListener;

  /** The neighbour to ask next, or -1 if none has been heard since the last request. */
  private int relayId = -1;

  private Evidence relayEvidence = Evidence.NONE;
  private Evidence askedEvidence = Evidence.NONE;

  /** The neighbour that got the current nonce, and whether it was heard to pass it on. */
  private int askedId = -1;

  private boolean underWay;
  private boolean shortened;
  private int attemptCount;

  private long timeoutUs = FIRST_TIMEOUT_US;
  private long nonce;
  private long requestedAtUs = Times.NEVER_US;

  /** The current nonce is outstanding until this time. */
  private long answerDeadlineUs = Times.NEVER_US;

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
      GrantListener grantListener) {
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
    forwarder =
        new ProofForwarder(
            timer,
            body ->
                sender.sendFrame(
                    body,
                    false,
                    sender.getProfile().limitRate(Rate.MBPS_6),
                    sender.getProfile().maxPowerDbm()));
    this.grantListener = grantListener;
  }

  public void onFrame(Frame frame, long receivedAtUs) {
    if (frame.body() instanceof FrameBody.TimeRequest request) {
      forwardRequest(
          new FrameBody.ForwardedTimeRequest(
              request.relayId(), frame.senderId(), request.ticketBlock(), request.nonce(), 0));
    } else if (frame.body() instanceof FrameBody.ForwardedTimeRequest request) {
      if (request.nonce() == nonce && frame.senderId() == askedId && !underWay) {
        underWay = true;
        requestDueUs = Math.min(requestDueUs, timer.getNowUs() + drawTimeoutUs(FIRST_TIMEOUT_US));
      }
      forwarder.onRequestOverheard(frame.senderId(), request.nonce());
      forwardRequest(request);
    } else if (needsNeighbours()) {
      if (frame.body() instanceof FrameBody.TimeProof proof) {
        acceptProof(proof, receivedAtUs);
        forwarder.onProof(frame.senderId(), proof);
      }
      considerRelay(frame);
    }
  }

  private void considerRelay(Frame frame) {
    if (!frame.fromHead() && heads.isAudible() && timeoutUs <= MAX_HEAD_ONLY_TIMEOUT_US) {
      return;
    }
    Evidence evidence = Evidence.fromFrame(frame);
    if (evidence != Evidence.NONE && !(frame.body() instanceof FrameBody.TimeProof)) {
      forwarder.onContentFrame(frame.senderId());
    }
    if (frame.fromHead()
        && askedEvidence == Evidence.PATH
        && timeoutUs > MAX_HEAD_ONLY_TIMEOUT_US) {
      // The link to a head may be weak, so the next attempt asks whoever is heard most.
      evidence = Evidence.CONTENT;
    }
    if (evidence.compareTo(relayEvidence) >= 0
        && (evidence != Evidence.NONE || !heads.isAudible())) {
      relayId = frame.senderId();
      relayEvidence = evidence;
      if (evidence.compareTo(askedEvidence) > 0 && !underWay && !shortened) {
        // The backoff was for a worse relay.
        shortened = true;
        requestDueUs = Math.min(requestDueUs, timer.getNowUs() + drawTimeoutUs(FIRST_TIMEOUT_US));
      }
      sendOwnRequest();
    }
  }

  private long drawTimeoutUs(long minimumUs) {
    return minimumUs + Times.drawDelayUs(random, minimumUs / 2);
  }

  private void acceptProof(FrameBody.TimeProof proof, long receivedAtUs) {
    if (receivedAtUs >= answerDeadlineUs || proof.nonce() != nonce) {
      return;
    }
    boolean stale = proof.mac() == config.ticket().computeTimeMac(nonce, proof.edgeTimeUs(), true);
    if (stale || proof.mac() == config.ticket().computeTimeMac(nonce, proof.edgeTimeUs(), false)) {
      answerDeadlineUs = Times.NEVER_US;
      KeyGrant.Sealed grant = proof.grant();
      boolean keyDue = keys.isGrantDue();
      if (grant != null) {
        grantListener.onGrant(grant, nonce, stale);
      }
      if (!stale || !clock.isAheadOf(requestedAtUs, proof.edgeTimeUs())) {
        clock.addRoundTrip(requestedAtUs, receivedAtUs, proof.edgeTimeUs());
      }
      timeoutUs = keyDue && !keys.isGrantDue() ? FIRST_TIMEOUT_US : timeoutUs;
      underWay = false;
      askedEvidence = Evidence.NONE;
      timer.scheduleTimer(timer.getNowUs());
    }
  }

  private void forwardRequest(FrameBody.ForwardedTimeRequest request) {
    if (request.relayId() != sender.getPhoneId()
        || timer.getNowUs() - forwardedAtUs < MIN_FORWARD_INTERVAL_US) {
      return;
    }
    forwardedAtUs =
        Math.max(forwardedAtUs + MIN_FORWARD_INTERVAL_US, timer.getNowUs() - MAX_BURST_US);
    if (edge.isSearching()) {
      forwarder.addRequest(request);
    } else if (edge.isConnected() && duty.hasMobileData()) {
      edge.sendMessage(
          new UplinkMessage.TimeProofRequest(
              request.phoneId(), request.ticketBlock(), request.nonce()));
    }
  }

  public void broadcastProof(FrameBody.TimeProof proof) {
    sendFrame(proof);
  }

  public void sendDueRequest() {
    if (edge.isSearching()) {
      forwarder.sendDueRequests();
    }
    if (needsNeighbours()) {
      sendOwnRequest();
    }
  }

  /** An edge that is cut from the origin lacks a new key, but a neighbour's edge may have it. */
  private boolean needsNeighbours() {
    return edge.isSearching() || (edge.isStale() && keys.isGrantDue());
  }

  private void sendOwnRequest() {
    boolean repeated = underWay && attemptCount < MAX_ATTEMPT_COUNT;
    if ((relayId < 0 && !repeated)
        || !(clock.needsRoundTrip() || keys.isGrantDue())
        || !timer.pollDeadline(requestDueUs)) {
      return;
    }
    long backoffUs;
    if (repeated) {
      attemptCount++;
      backoffUs = drawTimeoutUs(attemptCount < MAX_ATTEMPT_COUNT ? FIRST_TIMEOUT_US : timeoutUs);
    } else {
      askedId = relayId;
      // Anybody can have a nonce answered in advance, and one output reveals all of the
      // generator's.
      nonce = config.ticket().deriveNonce(random.nextLong());
      answerDeadlineUs = timer.getNowUs() + 2 * MAX_TIMEOUT_US;
      requestedAtUs = timer.getNowUs();
      attemptCount = 1;
      underWay = false;

      relayId = -1;
      askedEvidence = relayEvidence;
      shortened = false;
      relayEvidence = Evidence.NONE;
      backoffUs = drawTimeoutUs(timeoutUs);
      timeoutUs = Math.min(MAX_TIMEOUT_US, 5 * timeoutUs / 4);
    }
    sendFrame(new FrameBody.TimeRequest(askedId, config.ticket().block(), nonce));
    counters.increment("time_requests_sent");
    requestDueUs = timer.getNowUs() + backoffUs;
    timer.scheduleTimer(requestDueUs);
  }

  /** Sends at full power, because the relay can be any head in range. */
  private void sendFrame(FrameBody body) {
    sender.sendControlFrame(body, sender.getProfile().maxPowerDbm());
  }
}

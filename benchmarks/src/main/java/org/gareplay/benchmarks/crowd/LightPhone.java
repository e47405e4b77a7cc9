package org.gareplay.benchmarks.crowd;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.phone.ConnectionState;
import org.gareplay.protocol.phone.MemoryContentStore;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.cut.CutRequester;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.server.transport.ServerClock;
import org.jspecify.annotations.Nullable;

/**
 * The tower side of a phone: the production {@link EdgeSelector} and messages, at the production
 * intervals. It decodes no video, requests no top-up or replay, and never starts by itself.
 */
final class LightPhone implements PhoneHost {
  private static final long FIRST_STATUS_INTERVAL_US = 1_500_000;
  private static final long MAX_STATUS_INTERVAL_US = 10_000_000;
  private static final long DELIVERY_INTERVAL_US = 1_000_000;
  private static final byte LEAVE_TYPE_CODE = new UplinkMessage.Leave(0).toBytes()[0];

  private final CrowdWorker worker;
  private final BlockRadio radio;
  private final Ticket ticket;
  private final int streamRank;
  private final SplittableRandom random;
  private final double deliveryRatio;
  private final LocalTimer timer = new LocalTimer();
  private final EdgeSelector selector;
  private final CutRequester cuts;
  private final Map<Integer, EdgeLink> linksByEdgeId = new HashMap<>();

  /** Null for a member. */
  private @Nullable HeadDuty duty;

  private @Nullable Future<?> scheduledTimer;
  private long scheduledUs = Times.FOREVER_US;
  private long statusDueUs;
  private long statusIntervalUs = FIRST_STATUS_INTERVAL_US;
  private long deliveryDueUs;
  private long requestedAtEdgeUs;
  private int reportedStreamId;
  private boolean reportedClaim;
  private int keyEpoch;
  private boolean enrolled;
  private long statusSentAtUs = Times.NEVER_US;

  LightPhone(CrowdWorker worker, BlockRadio radio, Ticket ticket, int streamRank) {
    this.worker = worker;
    this.radio = radio;
    this.ticket = ticket;
    this.streamRank = streamRank;
    random = new SplittableRandom(ticket.phoneId());
    deliveryRatio = random.nextDouble(0.75, 0.9);
    selector =
        new EdgeSelector(
            this,
            timer,
            random,
            new Counters(),
            new Locality(worker.venueMap, radio.block),
            new DutyBudget(this, new MemoryContentStore()),
            this::onEdgeSelected);
    cuts = new CutRequester(timer, selector);
  }

  private void onEdgeSelected() {
    statusDueUs = 0;
    cuts.onEdgeSelected();
  }

  /** Presses "Last 10 seconds". */
  void requestCut() {
    timer.setNowUs(ServerClock.getNowUs());
    worker.recordEvent(Kind.CUT_REQUESTED, ticket.phoneId(), 0, 0);
    cuts.submitCut(
        radio.createCut(streamRank),
        result ->
            worker.recordEvent(
                Kind.CUT_ANSWERED, ticket.phoneId(), result.status().getHttpStatus(), 0));
    updateState();
  }

  void start() {
    worker.recordEvent(Kind.STARTED, ticket.phoneId(), 0, 0);
    deliveryDueUs = ServerClock.getNowUs() + random.nextLong(DELIVERY_INTERVAL_US);
    onTimer();
  }

  private void onTimer() {
    scheduledUs = Times.FOREVER_US;
    timer.setNowUs(ServerClock.getNowUs());
    updateState();
  }

  /** Sends what is due, and schedules the next timer. */
  private void updateState() {
    long nowUs = timer.getNowUs();
    timer.resetTimer(Times.FOREVER_US);
    selector.onTimer();
    long dutyTimeoutUs = FailoverBudget.LIMIT_US + selector.getRoundTrip().getTimeoutUs();
    if (nowUs - selector.getHeardAtUs() > dutyTimeoutUs) {
      endDuty();
    }
    UplinkMessage.HeadClaim claim = duty == null ? null : duty.createClaim();
    boolean changed =
        radio.getStreamId(streamRank) != reportedStreamId || (reportedClaim && claim == null);
    if (timer.pollDeadline(statusDueUs) || (changed && selector.isConnected())) {
      sendStatus(nowUs, claim);
    }
    if (timer.pollDeadline(deliveryDueUs)) {
      deliveryDueUs = nowUs + DELIVERY_INTERVAL_US - (nowUs - deliveryDueUs) % DELIVERY_INTERVAL_US;
      timer.scheduleTimer(deliveryDueUs);
      int epoch = UplinkMessage.DeliveryReport.getEpoch(worker.clock.toMatchUs(nowUs)) - 1;
      if (radio.isAudible(epoch)) {
        selector.sendMessage(radio.createDeliveryReport(epoch, deliveryRatio));
      }
    }
    cuts.onTimer();
    if (duty != null) {
      duty.onTimer();
    }
    linksByEdgeId.values().forEach(EdgeLink::flushOutbox);
    if (timer.getNextTimerUs() < scheduledUs) {
      if (scheduledTimer != null) {
        scheduledTimer.cancel(false);
      }
      scheduledUs = timer.getNextTimerUs();
      scheduledTimer =
          radio.loop.schedule(
              () -> CrowdWorker.runOrAbort(this::onTimer),
              scheduledUs - nowUs,
              TimeUnit.MICROSECONDS);
    }
  }

  private void sendStatus(long nowUs, UplinkMessage.@Nullable HeadClaim claim) {
    reportedStreamId = radio.getStreamId(streamRank);
    reportedClaim = claim != null;
    statusSentAtUs = nowUs;
    selector.sendRequest(
        new UplinkMessage.Status(
            nowUs,
            requestedAtEdgeUs,
            ticket,
            radio.block,
            reportedStreamId,
            100,
            true,
            radio.getVersions(reportedStreamId, keyEpoch),
            new UplinkMessage.RadioReport(
                new UplinkMessage.Reach(0, 300, true), Placement.EXPECTED, 0),
            new PlaybackReport(reportedStreamId, List.of(40, 0, 0, 0), 4_000_000),
            claim));
    statusDueUs = nowUs + statusIntervalUs - random.nextLong(statusIntervalUs / 4);
    statusIntervalUs = Math.min(MAX_STATUS_INTERVAL_US, 4 * statusIntervalUs / 3);
    timer.scheduleTimer(statusDueUs);
  }

  private void endDuty() {
    if (duty != null) {
      duty.setHead(false);
      duty = null;
    }
  }

  private void onMessage(int edgeId, byte[] bytes) {
    timer.setNowUs(ServerClock.getNowUs());
    DownlinkMessage message = DownlinkMessage.parseMessage(bytes);
    if (selector.onMessage(edgeId, message)) {
      onSelectedMessage(edgeId, message);
    }
    updateState();
  }

  private void onSelectedMessage(int edgeId, DownlinkMessage message) {
    if (message instanceof DownlinkMessage.TimeReply reply) {
      worker.clock.addReply(timer.getNowUs(), reply);
      if (duty != null) {
        duty.onTimeReply(reply);
      }
      if (!enrolled && reply.requestSentAtUs() == statusSentAtUs) {
        enrolled = true;
        worker.recordEvent(Kind.ENROLLED, ticket.phoneId(), edgeId, 0);
      }
    } else if (message instanceof DownlinkMessage.Stripe stripe) {
      worker.verifyStripe(timer.getNowUs(), stripe);
      if (duty != null) {
        duty.onStripe(stripe);
      }
    } else if (message instanceof DownlinkMessage.RecordDelivery delivery) {
      radio.onRecord(delivery.record());
    } else if (message instanceof DownlinkMessage.HeadAssignment assignment) {
      duty = duty != null ? duty : new HeadDuty(worker, radio, timer, selector, ticket, assignment);
      duty.onAssignment(assignment);
    } else if (message instanceof DownlinkMessage.Dismissal) {
      endDuty();
    } else if (message instanceof DownlinkMessage.StatusRequest request) {
      requestedAtEdgeUs = request.edgeTimeUs();
      statusDueUs = 0;
    } else if (message instanceof DownlinkMessage.CutReply reply) {
      cuts.onReply(reply);
    } else if (message instanceof DownlinkMessage.Redirect redirect) {
      selector.onRedirect(redirect);
    } else if (message instanceof DownlinkMessage.KeyDelivery delivery) {
      KeyGrant grant = delivery.grant().openGrant(ticket, DownlinkMessage.KeyDelivery.NONCE);
      keyEpoch = Objects.requireNonNull(grant, "the grant does not match the ticket").key().epoch();
    } else if (message instanceof DownlinkMessage.TicketRejected) {
      worker.recordEvent(Kind.REJECTED, ticket.phoneId(), edgeId, 0);
    }
  }

  @Override
  public void sendToEdge(int edgeId, byte[] message) {
    if (message[0] == LEAVE_TYPE_CODE) {
      enrolled = false;
      worker.recordEvent(Kind.MOVED, ticket.phoneId(), edgeId, 0);
    }
    linksByEdgeId
        .computeIfAbsent(
            edgeId, id -> worker.createLink(radio.loop, id, bytes -> onMessage(id, bytes)))
        .sendMessage(timer.getNowUs(), message);
  }

  @Override
  public ConnectionState getConnectionState(int edgeId) {
    EdgeLink link = linksByEdgeId.get(edgeId);
    return link == null ? ConnectionState.CLOSED : link.getState();
  }

  @Override
  public void cancelConnection(int edgeId) {
    EdgeLink link = linksByEdgeId.remove(edgeId);
    if (link != null) {
      link.cancelConnection();
    }
  }

  @Override
  public RadioProfile getRadioProfile() {
    throw new UnsupportedOperationException("a light phone has no radio");
  }

  @Override
  public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
    throw new UnsupportedOperationException("a light phone has no radio");
  }

  @Override
  public int getQueuedFrameCount() {
    return 0;
  }

  @Override
  public double getBatteryLevel() {
    return 1;
  }
}

package org.gareplay.protocol.phone;

import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The GaReplay phone: routes frames, tower messages and timers to the parts of the protocol. */
public final class Phone implements PhoneNode {
  private static final long MAX_TIMER_INTERVAL_US = 500_000;

  private static final int DENSE_SAMPLING_INTERVAL = 7;

  private final PhoneContext context;
  private final SegmentCache cache;
  private final RecordRequests requests;
  private final SymbolReceiver receiver;
  private final RecordStore records;
  private final RadioSurvey survey;
  private final HeadActivity heads;

  private final EdgeSelector edge;
  private final HeadRole head;
  private final MemberRelay relay;
  private final LivePlayout live;
  private final SegmentFetcher fetcher;
  private final ReplayPlayout replays;
  private final FeedbackSender feedback;
  private final StatusReporter reporter;
  private final RadioCheckResponder radioCheck;
  private final TimeRelay timeRelay;
  private final DuplicateFilter answeredRequests = new DuplicateFilter();
  private boolean ticketRejected;
  private int controlFrameCount;

  public Phone(
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentStore store,
      ContentEngine engine) {
    context = new PhoneContext(config, host, listener, engine);
    cache = new SegmentCache(context, store, this::isNeeded);
    requests = new RecordRequests(context);
    receiver = new SymbolReceiver(context, cache, requests, this::onGenerationCompleted);
    records = new RecordStore(context, cache, requests, receiver);
    survey = new RadioSurvey(context);
    heads = new HeadActivity(context);

    edge = new EdgeSelector(context, this::onEdgeSelected);
    head = new HeadRole(context, edge, cache, records, receiver);
    relay = new MemberRelay(context, cache, records, receiver);
    live = new LivePlayout(context, cache, records, requests, edge);
    fetcher = new SegmentFetcher(context, cache, requests, edge, heads, head::onReplayRequest);
    replays = new ReplayPlayout(context, cache, records, fetcher);
    feedback = new FeedbackSender(context, cache, requests, heads, this::getNeed);
    reporter = new StatusReporter(context, edge, records, survey, heads, live, head);
    radioCheck = new RadioCheckResponder(context, edge, records, reporter);
    timeRelay = new TimeRelay(context, edge, heads);
  }

  private boolean isNeeded(SegmentId segment) {
    return live.isNeeded(segment) || replays.isNeeded(segment);
  }

  private FeedbackSender.Need getNeed(SegmentId segment) {
    if (live.isNeeded(segment) || fetcher.needsMembers(segment)) {
      return FeedbackSender.Need.ALL;
    }
    return replays.isNeeded(segment) ? FeedbackSender.Need.REPAIR : FeedbackSender.Need.NONE;
  }

  private void onEdgeSelected() {
    reporter.requestStatus();
  }

  private void onGenerationCompleted(GenerationState generation) {
    relay.onGenerationCompleted(generation);
    replays.onProgress();
    context.scheduleTimer(context.nowUs);
  }

  @Override
  public void start(long nowUs) {
    beginCommand(nowUs);
    reporter.start();
  }

  @Override
  public void onRadioFrame(long nowUs, byte[] bytes, float rssiDbm) {
    onRadioFrame(nowUs, nowUs, bytes, rssiDbm);
  }

  @Override
  public void onRadioFrame(long nowUs, long receivedAtUs, byte[] bytes, float rssiDbm) {
    context.nowUs = nowUs;
    Frame frame;
    try {
      frame = Frame.parseFrame(bytes);
    } catch (MalformedMessageException e) {
      context.counters.countDrop("frames", e);
      return;
    }
    float snrDb = rssiDbm - context.getNoiseDbm();
    // A dense venue has far more control frames than the estimates need.
    boolean sampled =
        !(frame.body() instanceof FrameBody.Data)
            && (!context.isDense() || controlFrameCount++ % DENSE_SAMPLING_INTERVAL == 0);
    if (sampled) {
      survey.onControlFrame(frame, snrDb);
    }
    if (frame.fromHead() && (sampled || head.isActive() || reporter.isStandby())) {
      onHeadFrame(frame, receivedAtUs);
    }
    radioCheck.onFrame(frame, receivedAtUs);
    timeRelay.onFrame(frame, receivedAtUs);
    if (frame.body() instanceof FrameBody.Data data) {
      onDataFrame(frame, data, snrDb);
    } else {
      onControlFrame(frame, snrDb);
    }
  }

  private void onHeadFrame(Frame frame, long receivedAtUs) {
    // A delayed or replayed copy says nothing about its sender's clock or health.
    if (context.clock.checkFrameTime(receivedAtUs, frame.clockUs())) {
      context.clock.addOverheardClock(receivedAtUs, frame.senderId(), frame.clockUs());
      head.onHeadFrame(frame, receivedAtUs);
      reporter.onHeadFrame(frame);
    }
  }

  private void onDataFrame(Frame frame, FrameBody.Data data, float snrDb) {
    GenerationState generation = receiver.onDataFrame(frame, data);
    relay.onDataFrame(frame, generation, snrDb);
    if (generation != null && frame.fromHead()) {
      heads.onDataFrame(generation.getUrgency(context));
    } else if (generation != null && generation.progressAtUs == context.nowUs) {
      generation.relay.onHolderHeard(context.nowUs, frame.senderId(), snrDb, true);
    }
  }

  private void onControlFrame(Frame frame, float snrDb) {
    FrameBody body = frame.body();
    if (frame.fromHead()) {
      heads.onControlFrame(body);
    }
    if (body instanceof FrameBody.RecordCopy copy) {
      head.onRecordOverheard(copy.record());
      relay.onRecordOverheard(copy.record(), frame.fromHead());
      onRecord(copy.record(), false);
    } else if (body instanceof FrameBody.Feedback report) {
      context.backoff.onRequestOverheard(context.nowUs, frame.senderId());
      feedback.onFeedback(report);
      if (!head.isActive()) {
        relay.onFeedback(report, snrDb);
      } else if (answeredRequests.addFrame(frame)) {
        head.onFeedback(report);
      }
    } else if (body instanceof FrameBody.Beacon beacon) {
      records.onBeacon(beacon);
    } else if (body instanceof FrameBody.ClusterNotice notice) {
      head.onNotice(notice);
    } else if (body instanceof FrameBody.Offer offer && !receiver.isExcluded(frame)) {
      feedback.onOffer(frame.senderId(), offer, snrDb);
      relay.onOfferOverheard(offer, snrDb);
    } else if (body instanceof FrameBody.ReplayRequest request) {
      context.backoff.onRequestOverheard(context.nowUs, frame.senderId());
      fetcher.onReplayRequest(request);
      head.onReplayRequest(request);
    }
  }

  private void onRecord(SignedRecord record, boolean fromEdge) {
    if (records.acceptRecord(record, fromEdge)) {
      live.onRecord(record);
      replays.onProgress();
      relay.advertiseRecord(record);
      context.scheduleTimer(context.nowUs);
    }
  }

  @Override
  public void onTowerMessage(long nowUs, int edgeId, byte[] bytes) {
    beginCommand(nowUs);
    context.mobileBytes += bytes.length;
    DownlinkMessage message;
    try {
      message = DownlinkMessage.parseMessage(bytes);
    } catch (MalformedMessageException e) {
      context.counters.countDrop("messages", e);
      return;
    }
    if (message instanceof DownlinkMessage.TimeReply reply) {
      context.clock.addRoundTrip(reply.requestSentAtUs(), nowUs, reply.edgeTimeUs());
    }
    if (edge.onMessage(edgeId, message)) {
      onEdgeMessage(message);
    }
  }

  private void onEdgeMessage(DownlinkMessage message) {
    if (message instanceof DownlinkMessage.TimeReply reply) {
      head.onEdgeTime(reply.edgeTimeUs());
    } else if (message instanceof DownlinkMessage.Stripe stripe) {
      GenerationState generation = cache.findGeneration(stripe.generationId());
      if (generation != null) {
        stripe.symbols().forEach(symbol -> receiver.onTowerSymbol(generation, symbol));
        head.onStripe(generation, stripe);
      }
    } else if (message instanceof DownlinkMessage.Checksums checksums) {
      receiver.onChecksums(checksums);
    } else if (message instanceof DownlinkMessage.RecordDelivery delivery) {
      onRecord(delivery.record(), true);
      head.onRecordDelivery(delivery);
    } else if (message instanceof DownlinkMessage.HeadAssignment assignment) {
      reporter.setStandby(false);
      head.onAssignment(assignment);
    } else if (message instanceof DownlinkMessage.MemberAssignment assignment) {
      reporter.setStandby(assignment.standby());
      head.onDismissed();
    } else if (message instanceof DownlinkMessage.NotPublished notPublished) {
      live.onNotPublished(notPublished);
    } else if (message instanceof DownlinkMessage.TimeProofDelivery delivery) {
      timeRelay.broadcastProof(delivery.proof());
    } else if (message instanceof DownlinkMessage.StatusRequest request) {
      reporter.onStatusRequest(request);
    } else if (message instanceof DownlinkMessage.BeaconRequest) {
      head.sendProbeBeacon();
    } else if (message instanceof DownlinkMessage.RadioCheckRequest) {
      radioCheck.startCheck();
    } else if (message instanceof DownlinkMessage.Redirect) {
      edge.selectPreferredEdge();
    } else if (message instanceof DownlinkMessage.TicketRejected && !ticketRejected) {
      ticketRejected = true;
      context.listener.onFailure(PhoneListener.Failure.TICKET_REJECTED);
    }
  }

  @Override
  public void onTimer(long nowUs) {
    context.nowUs = nowUs;
    long latenessUs = nowUs - context.nextTimerUs;
    context.nextTimerUs = nowUs + MAX_TIMER_INTERVAL_US;
    head.onTimer();
    int block = survey.selectBlock();
    if (block != context.getBlock()) {
      context.setBlock(block);
      head.onDismissed();
      edge.selectPreferredEdge();
    }
    edge.onTimer();
    live.onTimer(latenessUs);
    replays.onTimer();
    radioCheck.onTimer();
    timeRelay.sendDueRequest();
    reporter.onTimer();
    if (edge.isConnected()) {
      records.lookUpUnconfirmedClips();
    }
    requests.onTimer(edge::sendMessage);
    FrameBody.Feedback report = feedback.onTimer();
    if (report != null && head.isActive()) {
      head.recordDeficits(report);
    }
    relay.onTimer();
    receiver.onTimer(edge::sendMessage);
    assessGenerations();
    cache.expireGenerations();
  }

  /** Feeds each generation whose first feedback round is over to the adaptive estimates. */
  private void assessGenerations() {
    for (GenerationState generation : cache.getActiveGenerations()) {
      if (!generation.assessed
          && context.nowUs - generation.progressAtUs > 200_000 + 5 * context.getSymbolGapUs()) {
        generation.assessed = true;
        if (generation.getUrgency(context) == Urgency.LIVE_KEY
            && generation.segment.id.streamId() == live.getStreamId()) {
          heads.recordCoverage(generation);
        }
        if (generation.striped) {
          head.assessGeneration(generation);
        }
      }
    }
  }

  @Override
  public long getNextTimerUs() {
    return context.nextTimerUs;
  }

  @Override
  public void subscribeStream(long nowUs, @Nullable String stream) {
    beginCommand(nowUs);
    live.subscribeStream(stream);
  }

  @Override
  public void requestSegments(long nowUs, String stream, int first, int last) {
    beginCommand(nowUs);
    replays.requestSegments(stream, first, last);
  }

  @Override
  public void requestClip(long nowUs, String clip) {
    beginCommand(nowUs);
    replays.requestClip(clip);
  }

  @Override
  public void setDutyLimits(long nowUs, DutyLimits limits) {
    beginCommand(nowUs);
    context.limits = limits;
  }

  /** Sets the time, and requests an immediate timer that acts on the change. */
  private void beginCommand(long nowUs) {
    context.nowUs = nowUs;
    context.scheduleTimer(nowUs);
  }

  @Override
  public PhoneStatus getStatus(long nowUs) {
    return new PhoneStatus(
        edge.isConnected() && !ticketRejected,
        head.isActive(),
        context.getBlock(),
        context.clock.getTimeUs(nowUs),
        context.counters.toMap());
  }
}

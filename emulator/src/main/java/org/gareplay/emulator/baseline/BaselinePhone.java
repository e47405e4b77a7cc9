package org.gareplay.emulator.baseline;

import java.util.DoubleSummaryStatistics;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.access.KeyRing;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * A phone of any baseline. It ignores other groups' frames, and is its group's sender while the
 * edge sends it video to broadcast.
 */
final class BaselinePhone implements PhoneNode {
  private static final long SENDER_LEASE_US = 4_000_000;
  private static final long MANIFEST_POLL_INTERVAL_US = 1_500_000;

  /** Generations outlive their deadline by this much, so that a late timer can still play them. */
  private static final long EXPIRY_MARGIN_US = 20_000;

  private final ProtocolKind kind;
  private final int edgeId;
  private final PhoneListener listener;
  private final KeyRing keys = new KeyRing();
  private final BaselineRadio radio;
  private final GenerationTable table;
  private final Transmitter transmitter;
  private final DeficitReporter reporter;
  private final DoubleSummaryStatistics beaconStrengthsDbm = new DoubleSummaryStatistics();
  private KeyChain keyChain;
  private BaselinePlayout playout;
  private Directory directory = Directory.EMPTY;

  /** The least upper bound of the origin's clock minus the local clock. */
  private long clockOffsetUs = Long.MAX_VALUE;

  private long senderUntilUs = Long.MIN_VALUE;
  private long beaconDueUs = Long.MAX_VALUE;
  private long registrationDueUs;

  /** An edge that has just started ignores phones, so an unanswered subscription is repeated. */
  private long subscriptionDueUs = Long.MAX_VALUE;

  private long nextTimerUs = Long.MAX_VALUE;

  BaselinePhone(
      ProtocolKind kind,
      SenderGroups groups,
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentEngine engine) {
    this.kind = kind;
    this.listener = listener;
    int groupId = groups.getGroupId(config.ticket().block());
    edgeId = config.venue().getEdgeId(groupId, 0);
    keyChain = new KeyChain(HexFormat.of().parseHex(config.originPublicKeyHex()), 0, engine);
    radio =
        new BaselineRadio(
            host,
            config.ticket(),
            groupId,
            BaselineSettings.selectSettings(kind, groups, groupId),
            new SplittableRandom(config.randomSeed()));
    table = new GenerationTable(engine, keys);
    transmitter = new Transmitter(radio, table, engine);
    reporter = new DeficitReporter(radio, table, kind == ProtocolKind.PERIODIC_FEEDBACK);
    playout = new BaselinePlayout(table, listener, "");
  }

  @Override
  public void start(long nowUs) {
    if (kind != ProtocolKind.UNICAST) {
      beaconDueUs = nowUs + radio.random().nextLong(Registration.SURVEY_DURATION_US);
    }
    sendRegistration(nowUs);
    registrationDueUs = nowUs + Registration.SURVEY_DURATION_US;
    nextTimerUs = nowUs;
  }

  @Override
  public void subscribeStream(long nowUs, @Nullable String stream) {
    playout = new BaselinePlayout(table, listener, stream == null ? "" : stream);
    sendRegistration(nowUs);
    subscriptionDueUs = nowUs + Registration.SENDER_INTERVAL_US;
    nextTimerUs = nowUs;
  }

  @Override
  public void onRadioFrame(long nowUs, byte[] bytes, float rssiDbm) {
    Frame frame;
    try {
      frame = Frame.parseFrame(bytes);
    } catch (MalformedMessageException e) {
      return; // A damaged frame is a lost frame.
    }
    if (frame.block() != radio.groupId()) {
      return;
    }
    if (frame.body() instanceof FrameBody.Data data) {
      onSymbol(nowUs, data, frame.senderId());
    } else if (frame.body() instanceof FrameBody.RecordCopy copy) {
      copy.records().forEach(record -> onRecord(nowUs, record));
    } else if (frame.body() instanceof FrameBody.Feedback feedback) {
      onFeedback(nowUs, feedback.deficits(), frame.fromHead());
    } else if (frame.body() instanceof FrameBody.Beacon) {
      beaconStrengthsDbm.accept(rssiDbm);
    }
  }

  private void onSymbol(long nowUs, FrameBody.Data data, int senderId) {
    Generation generation = table.findGeneration(data.generationId());
    if (generation == null) {
      table.addSymbol(data, senderId);
    } else if (generation.content == null) {
      int previousDeficit = kind == ProtocolKind.FLOOD ? generation.getDeficit() : 0;
      generation.addSymbol(data.bytes(), data.offset(), data.length(), senderId);
      boolean recodes = kind == ProtocolKind.FLOOD && generation.getDeficit() < previousDeficit;
      generation.pendingCount += recodes ? 1 : 0;
      if (recodes || generation.content != null) {
        nextTimerUs = nowUs;
      }
    }
  }

  private void onFeedback(long nowUs, List<Deficit> deficits, boolean isFlush) {
    if (isFlush) {
      reporter.onFlush(nowUs, deficits);
      nextTimerUs = Math.min(nextTimerUs, reporter.getReportDueUs());
    } else if (isSender(nowUs)) {
      deficits.forEach(deficit -> transmitter.addDeficit(nowUs, deficit));
      nextTimerUs = nowUs;
    } else {
      reporter.onReport(deficits);
    }
  }

  private void onRecord(long nowUs, SignedRecord record) {
    if (clockOffsetUs == Long.MAX_VALUE || !keyChain.acceptRecord(record)) {
      return;
    }
    nextTimerUs = nowUs;
    if (record.getBody() instanceof Directory latest) {
      directory = latest;
      listener.onDirectoryChanged(latest);
    } else if (record.getBody() instanceof ClipEntry clip) {
      listener.onCatalogueChanged(clip);
    } else if (record.getBody() instanceof GenerationAnnouncement announcement) {
      GenerationInfo info = announcement.generation();
      long earliestDeadlineMs = record.getSignedAtMs() + directory.playoutDelayMs();
      table.addGeneration(
          info, record, getExpiryUs(earliestDeadlineMs + 2 * Manifest.NOMINAL_DURATION_MS));
      if (isWatched(info.segment()) && info.index() == 0) {
        playout.startAtSegment(
            info.segment().number(), earliestDeadlineMs + Manifest.NOMINAL_DURATION_MS * 3 / 4);
      }
    } else if (record.getBody() instanceof Manifest manifest) {
      manifest
          .generations()
          .forEach(info -> table.addGeneration(info, record, getExpiryUs(manifest.deadlineMs())));
      if (isWatched(manifest.segment())) {
        playout.addManifest(manifest);
      }
    }
  }

  @Override
  public void onTowerMessage(long nowUs, int sourceEdgeId, byte[] bytes) {
    DownlinkMessage message = DownlinkMessage.parseMessage(bytes);
    nextTimerUs = nowUs;
    if (message instanceof DownlinkMessage.TimeReply reply) {
      clockOffsetUs = Math.min(clockOffsetUs, reply.edgeTimeUs() - reply.requestSentAtUs());
    } else if (message instanceof DownlinkMessage.RecordDelivery delivery) {
      onRecord(nowUs, delivery.record());
      if (delivery.broadcastCount() > 0 && delivery.record().getBody() instanceof Manifest) {
        transmitter.addManifest(nowUs, delivery.record());
      }
    } else if (message instanceof DownlinkMessage.KeyDelivery delivery) {
      KeyGrant grant =
          Objects.requireNonNull(
              delivery.grant().openGrant(radio.ticket(), DownlinkMessage.KeyDelivery.NONCE));
      keys.addKey(grant.key());
      if (keyChain.getMatchId() != grant.matchId()) {
        keyChain = keyChain.createChainFor(grant.matchId());
      }
    } else if (message instanceof DownlinkMessage.Stripe stripe) {
      onStripe(nowUs, stripe);
    }
  }

  private void onStripe(long nowUs, DownlinkMessage.Stripe stripe) {
    if (stripe.quota() > 0) {
      senderUntilUs = nowUs + SENDER_LEASE_US;
      registrationDueUs = Math.min(registrationDueUs, nowUs + Registration.SENDER_INTERVAL_US);
    }
    Generation generation = table.findGeneration(stripe.generationId());
    if (generation != null) {
      for (byte[] symbol : stripe.symbols()) {
        generation.addSymbol(symbol, 0, symbol.length, GenerationBuffer.TRUSTED_SENDER);
      }
      if (stripe.quota() > 0) {
        transmitter.addTowerSymbols(generation, stripe.symbols());
      }
    }
  }

  @Override
  public void onTimer(long nowUs) {
    if (nowUs >= beaconDueUs) {
      beaconDueUs = Long.MAX_VALUE;
      radio.sendBeacon();
    }
    if (nowUs >= subscriptionDueUs) {
      subscriptionDueUs = Long.MAX_VALUE;
      if (clockOffsetUs == Long.MAX_VALUE) {
        sendRegistration(nowUs);
      }
    }
    if (nowUs >= registrationDueUs) {
      sendRegistration(nowUs);
      registrationDueUs = nowUs + getRegistrationIntervalUs(nowUs);
    }
    table.expireGenerations(nowUs);
    reporter.sendDueReport(nowUs);
    nextTimerUs = Math.min(Math.min(beaconDueUs, registrationDueUs), reporter.getReportDueUs());
    nextTimerUs = Math.min(nextTimerUs, subscriptionDueUs);
    nextTimerUs = Math.min(nextTimerUs, playout.playSegments(nowUs, clockOffsetUs));
    nextTimerUs = Math.min(nextTimerUs, transmitter.sendFrames(nowUs, isSender(nowUs)));
  }

  private long getRegistrationIntervalUs(long nowUs) {
    if (isSender(nowUs)) {
      return Registration.SENDER_INTERVAL_US;
    }
    return playout.needsManifest() ? MANIFEST_POLL_INTERVAL_US : Registration.MEMBER_INTERVAL_US;
  }

  private void sendRegistration(long nowUs) {
    // A peripheral phone receives only its neighbours' beacons, so its mean can look central.
    double centralityDbm =
        beaconStrengthsDbm.getCount() == 0 || radio.ticket().block() != radio.groupId()
            ? Double.NEGATIVE_INFINITY
            : beaconStrengthsDbm.getAverage();
    Directory.Entry stream = directory.findStream(playout.getStream());
    Registration registration =
        new Registration(
            nowUs,
            radio.ticket().phoneId(),
            radio.ticket().block(),
            radio.groupId(),
            playout.getStream(),
            (float) centralityDbm,
            directory.version(),
            playout.needsManifest(),
            keyChain.getRotations().size(),
            keys.getNewestEpoch(),
            playout.takePlaybackReport(stream == null ? 0 : stream.streamId()));

    radio.host().sendToEdge(edgeId, registration.toBytes());
  }

  private long getExpiryUs(long deadlineMs) {
    return 1000 * deadlineMs - clockOffsetUs + EXPIRY_MARGIN_US;
  }

  private boolean isWatched(SegmentId segment) {
    Directory.Entry stream = directory.findStream(playout.getStream());
    return stream != null && stream.streamId() == segment.streamId();
  }

  private boolean isSender(long nowUs) {
    return nowUs < senderUntilUs;
  }

  @Override
  public long getNextTimerUs() {
    return nextTimerUs;
  }

  @Override
  public PhoneStatus getStatus(long nowUs) {
    boolean enrolled = clockOffsetUs != Long.MAX_VALUE;
    return new PhoneStatus(
        enrolled,
        isSender(nowUs),
        radio.ticket().block(),
        enrolled ? nowUs + clockOffsetUs : nowUs,
        Map.of());
  }

  @Override
  public void requestSegments(long nowUs, String stream, int first, int last) {}

  @Override
  public void requestClip(long nowUs, String clip) {}

  @Override
  public void setDutyLimits(long nowUs, DutyLimits limits) {}
}

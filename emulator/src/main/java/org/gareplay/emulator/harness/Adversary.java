package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.FrameTags;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * An attacker who controls one enrolled phone. It alters what the honest protocol sends, and adds
 * frames built from what it overhears, within less airtime than a head uses.
 */
final class Adversary {
  private static final long FORGERY_INTERVAL_US = 20_000;
  private static final int RECENT_FRAME_COUNT = 256;

  /** Reaches the neighbours, which then suppress their own feedback, but few heads. */
  private static final int SUPPRESSION_POWER_DBM = -12;

  private static final int ABSENT_PHONE_ID = Integer.MAX_VALUE;

  private final Ticket ticket;
  private final FrameTags tags;
  private final SplittableRandom random;

  /** A ring of the heads' latest data frames. */
  private final List<Frame> recentFrames = new ArrayList<>();

  /** Small enough to pass an outlier filter, large enough to overlap another cluster's turn. */
  private final int clockBiasUs;

  private long overheardCount;
  private int overheardMemberId = ABSENT_PHONE_ID;
  private long protocolTimeUs;
  private long nextForgeryUs = Long.MAX_VALUE;
  private double pollutedShare;
  private boolean sameError;
  private Set<Action.ForgeKind> kinds = Set.of();

  Adversary(Ticket ticket, long seed) {
    this.ticket = ticket;
    tags = new FrameTags(ticket);
    random = new SplittableRandom(seed).split();
    clockBiasUs = random.nextInt(2_000, 15_000);
  }

  void setPollution(double share, boolean sameError) {
    pollutedShare = share;
    this.sameError = sameError;
  }

  void setForgeryKinds(long nowUs, Set<Action.ForgeKind> newKinds) {
    kinds = newKinds;
    nextForgeryUs = kinds.isEmpty() ? Long.MAX_VALUE : nowUs;
  }

  long getNextForgeryUs() {
    return nextForgeryUs;
  }

  void onRadioFrame(byte[] bytes) {
    Frame frame;
    try {
      frame = Frame.parseFrame(bytes);
    } catch (MalformedMessageException damagedFrame) {
      return;
    }
    if (!frame.fromHead()) {
      overheardMemberId = frame.senderId();
    } else if (frame.body() instanceof FrameBody.Data) {
      int index = (int) (overheardCount++ % RECENT_FRAME_COUNT);
      if (index == recentFrames.size()) {
        recentFrames.add(frame);
      } else {
        recentFrames.set(index, frame);
      }
    }
  }

  /** Broadcasts one forged frame. {@code status} is that of the honest protocol on this phone. */
  void sendForgery(long nowUs, PhoneStatus status, PhoneHost links) {
    nextForgeryUs = nowUs + FORGERY_INTERVAL_US / 2 + random.nextLong(FORGERY_INTERVAL_US);
    protocolTimeUs = status.protocolTimeUs();
    if (recentFrames.isEmpty()) {
      return;
    }
    FrameBody body = createForgedBody();
    int claimedPowerDbm = links.getRadioProfile().maxPowerDbm();
    boolean isSuppression = body instanceof FrameBody.Feedback && random.nextBoolean();
    Frame frame =
        new Frame(
            ticket.phoneId(),
            status.block(),
            status.head(),
            claimedPowerDbm,
            (int) protocolTimeUs,
            body);
    links.sendFrame(
        falsifyFrame(frame).toBytes(),
        body instanceof FrameBody.Data ? Rate.MBPS_24 : Rate.MBPS_12,
        isSuppression ? SUPPRESSION_POWER_DBM : claimedPowerDbm);
  }

  /** Returns the frame to send instead of {@code bytes}, or null to send nothing. */
  byte @Nullable [] tamperFrame(byte[] bytes) {
    Frame frame = Frame.parseFrame(bytes);
    // A false head accepts its stripes and relays none of them.
    boolean isWithheld =
        kinds.contains(Action.ForgeKind.HEAD_CLAIM) && frame.body() instanceof FrameBody.Data;
    return isWithheld ? null : falsifyFrame(frame).toBytes();
  }

  /** Returns the message to send to the edge instead of {@code bytes}. */
  byte[] tamperUplink(byte[] bytes) {
    UplinkMessage message = UplinkMessage.parseMessage(bytes);
    if (message instanceof UplinkMessage.Status status) {
      return falsifyStatus(status).toBytes();
    }
    if (message instanceof UplinkMessage.Heartbeat heartbeat
        && kinds.contains(Action.ForgeKind.FEEDBACK)) {
      return falsifyHeartbeat(heartbeat).toBytes();
    }
    if (message instanceof UplinkMessage.RelayReport report
        && kinds.contains(Action.ForgeKind.FEEDBACK)) {
      return new UplinkMessage.RelayReport(report.epoch(), 0xffff, Integer.MAX_VALUE, 1, 1, 0xffff)
          .toBytes();
    }
    if (message instanceof UplinkMessage.DeliveryReport report
        && kinds.contains(Action.ForgeKind.FEEDBACK)) {
      // Poor, but not so poor that the edge would disregard it.
      return new UplinkMessage.DeliveryReport(
              report.lastEpoch(),
              report.frameCounts().stream().map(count -> 3 * count / 5).toList(),
              List.of(0xffff, report.probeCounts().get(1), 0),
              true,
              true)
          .toBytes();
    }
    return bytes;
  }

  private Frame drawRecentFrame() {
    return recentFrames.get(random.nextInt(recentFrames.size()));
  }

  private FrameBody createForgedBody() {
    if (kinds.contains(Action.ForgeKind.FEEDBACK) && (kinds.size() == 1 || random.nextBoolean())) {
      return createFeedback();
    }
    if (kinds.contains(Action.ForgeKind.ADDRESS) && random.nextBoolean()) {
      return drawRecentFrame().body();
    }
    return new FrameBody.Beacon(true, 0, 0);
  }

  /** Claims large deficits in recent generations, to be repaired by heads, members or nobody. */
  private FrameBody createFeedback() {
    int symbolCount =
        random.nextBoolean() ? GenerationInfo.MAX_SYMBOL_COUNT : random.nextInt(8, 40);
    List<Deficit> deficits =
        recentFrames.stream()
            .map(frame -> new Deficit(((FrameBody.Data) frame.body()).generationId(), symbolCount))
            .distinct()
            .limit(FrameBody.Feedback.MAX_ENTRY_COUNT)
            .toList();
    int[] relayIds = {
      FrameBody.Feedback.HEADS_ONLY,
      FrameBody.Feedback.ANY_MEMBER,
      ABSENT_PHONE_ID,
      overheardMemberId
    };
    return new FrameBody.Feedback(relayIds[random.nextInt(relayIds.length)], deficits, List.of());
  }

  private Frame falsifyFrame(Frame frame) {
    Frame identity =
        kinds.contains(Action.ForgeKind.ADDRESS) && !recentFrames.isEmpty()
            ? drawRecentFrame()
            : frame;
    int clockUs = frame.clockUs();
    if (kinds.contains(Action.ForgeKind.TIME)) {
      clockUs += random.nextInt(4) == 0 ? random.nextInt() : clockBiasUs;
    }
    // Phones follow the clocks of heads, so a false clock also claims that role.
    boolean fromHead =
        identity.fromHead()
            || kinds.contains(Action.ForgeKind.HEAD_CLAIM)
            || kinds.contains(Action.ForgeKind.TIME);
    FrameBody body = frame.body();
    if (body instanceof FrameBody.Data data && random.nextDouble() < pollutedShare) {
      body = polluteSymbol(data);
    }
    // It can compute its own tags, but only copy those of others.
    int tag =
        kinds.isEmpty() || identity.senderId() != ticket.phoneId()
            ? identity.tag()
            : tags.getTag(clockUs, protocolTimeUs);
    return new Frame(
        identity.senderId(), identity.block(), fromHead, frame.powerDbm(), clockUs, tag, body);
  }

  /** Alters one byte or many, in the second half of the symbol, which is always payload. */
  private FrameBody.Data polluteSymbol(FrameBody.Data data) {
    byte[] symbol = Arrays.copyOfRange(data.bytes(), data.offset(), data.offset() + data.length());
    // Errors that are confined to the last byte are multiples of each other.
    int suffixLength = sameError ? 1 : Math.max(1, (symbol.length - Integer.BYTES) / 2);
    int first = symbol.length - 1 - random.nextInt(suffixLength);
    int end = random.nextBoolean() ? first + 1 : symbol.length;
    for (int offset = first; offset < end; offset++) {
      symbol[offset] ^= (byte) random.nextInt(1, 256);
    }
    return new FrameBody.Data(data.generationId(), symbol, 0, symbol.length);
  }

  private UplinkMessage.Status falsifyStatus(UplinkMessage.Status status) {
    boolean claimsHead = kinds.contains(Action.ForgeKind.HEAD_CLAIM);
    boolean claimsLoss = kinds.contains(Action.ForgeKind.FEEDBACK);
    UplinkMessage.RadioReport radio =
        new UplinkMessage.RadioReport(
            claimsHead
                ? new UplinkMessage.Reach(status.radio().reach().epoch(), 2000, false)
                : status.radio().reach(),
            claimsLoss ? Placement.REMOTE : status.radio().placement(),
            status.radio().downlinkKbps());
    return new UplinkMessage.Status(
        status.sentAtUs(),
        status.requestedAtUs(),
        status.ticket(),
        status.block(),
        status.streamId(),
        claimsHead ? 100 : status.batteryPercent(),
        claimsHead || status.headDutyAllowed(),
        status.versions(),
        radio,
        claimsLoss
            ? new PlaybackReport(status.streamId(), List.of(0, 0, 0, 255), 0)
            : status.playback(),
        claimsHead ? createClaim() : status.claim());
  }

  /** Accuses the other heads of silence and pollution. */
  private static UplinkMessage.Heartbeat falsifyHeartbeat(UplinkMessage.Heartbeat heartbeat) {
    List<UplinkMessage.PeerReport> peers =
        heartbeat.peers().stream()
            .map(peer -> new UplinkMessage.PeerReport(peer.phoneId(), 60_000, 0, 0))
            .toList();
    return new UplinkMessage.Heartbeat(
        heartbeat.sentAtUs(),
        heartbeat.clockUs(),
        heartbeat.receivedUpToUs(),
        heartbeat.holdMs(),
        0,
        peers.isEmpty() ? -1 : peers.get(0).phoneId(),
        heartbeat.silenceMs(),
        peers,
        heartbeat.comparisons().stream()
            .map(peer -> new UplinkMessage.Comparison(peer.phoneId(), -100))
            .toList(),
        heartbeat.claim());
  }

  /** Claims a previous edge's supply, or to have taken over from a head. */
  private UplinkMessage.HeadClaim createClaim() {
    return new UplinkMessage.HeadClaim(
        protocolTimeUs, 0xffff, random.nextInt(5), 5, random.nextBoolean());
  }
}

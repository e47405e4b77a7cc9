package org.gareplay.emulator.baseline;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.edge.access.KeyService;
import org.gareplay.protocol.edge.session.PlaybackLedger;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.jspecify.annotations.Nullable;

/**
 * Sends the top rendition of each watched stream to one sender per group, or in unicast mode to
 * each viewer.
 */
final class BaselineEdge implements EdgeNode {
  private static final long ELECTION_DELAY_US = Registration.SURVEY_DURATION_US + 100_000;
  private static final long SENDER_TIMEOUT_US = 4 * Registration.SENDER_INTERVAL_US;
  private static final long MEMBER_TIMEOUT_US = 2 * Registration.MEMBER_INTERVAL_US;
  private static final long TIMER_INTERVAL_US = 50_000;

  /** A new recipient receives the messages of this period, which covers the open segment. */
  private static final long REPLAY_DURATION_US = 2_200_000;

  /** Small stripes let a sender forward the start of a generation while it downloads the rest. */
  private static final int STRIPE_SYMBOL_COUNT = 8;

  private record Member(
      int connectionId, Registration registration, long heardAtUs, PlaybackLedger.Viewer viewer) {}

  private record StreamMessage(int streamId, long createdAtUs, byte[] bytes) {}

  /**
   * The phones that share one download: one or more clusters, or in unicast mode a single phone.
   */
  private static final class Group {
    final Map<Integer, Member> membersByPhoneId = new TreeMap<>();
    final Set<Integer> streamIds = new TreeSet<>();
    @Nullable Member recipient;
    long electionDueUs;
  }

  private final boolean unicast;
  private final int edgeId;
  private final EdgeHost host;
  private final ContentEngine engine;
  private final KeyService keys;
  private final Map<Integer, Group> groups = new TreeMap<>();
  private final Deque<StreamMessage> recentMessages = new ArrayDeque<>();
  private final Map<Integer, SignedRecord> latestManifests = new HashMap<>();
  private final Map<String, SignedRecord> clipRecordsByName = new TreeMap<>();
  private final List<SignedRecord> rotations = new ArrayList<>();
  private final PlaybackLedger ledger = new PlaybackLedger();
  private Directory directory = Directory.EMPTY;
  private @Nullable SignedRecord directoryRecord;
  private long nextTimerUs;
  private long downlinkBytes;

  BaselineEdge(boolean unicast, EdgeConfig config, EdgeHost host, ContentEngine engine) {
    this.unicast = unicast;
    edgeId = config.edgeId();
    keys =
        new KeyService(
            HexFormat.of().parseHex(config.ticketSecretHex()),
            () -> KeyChain.Fingerprint.hashRotations(rotations));
    this.host = host;
    this.engine = engine;
  }

  @Override
  public void onPhoneMessage(long nowUs, int connectionId, byte[] message) {
    Registration registration = Registration.parseMessage(message);
    Group group =
        groups.computeIfAbsent(
            unicast ? registration.phoneId() : registration.groupId(), key -> new Group());
    if (group.membersByPhoneId.isEmpty()) {
      group.electionDueUs = unicast ? nowUs : nowUs + ELECTION_DELAY_US;
    }
    Member previous = group.membersByPhoneId.get(registration.phoneId());
    PlaybackLedger.Viewer viewer =
        previous == null ? new PlaybackLedger.Viewer(registration.phoneId()) : previous.viewer();
    ledger.addReport(viewer, registration.playback());
    group.membersByPhoneId.put(
        registration.phoneId(), new Member(connectionId, registration, nowUs, viewer));
    if (group.recipient != null && group.recipient.connectionId() == connectionId) {
      group.electionDueUs = nowUs + getRecipientTimeoutUs();
    }
    sendToPhone(
        connectionId, new DownlinkMessage.TimeReply(registration.sentAtUs(), nowUs).toBytes());
    sendKey(connectionId, registration);
    rotations.stream()
        .skip(registration.rotationCount())
        .forEach(rotation -> sendToPhone(connectionId, encodeRecord(rotation, false)));
    if (directoryRecord != null && registration.directoryVersion() < directory.version()) {
      sendToPhone(connectionId, encodeRecord(directoryRecord, false));
      if (registration.directoryVersion() == Directory.EMPTY.version()) {
        clipRecordsByName
            .values()
            .forEach(clip -> sendToPhone(connectionId, encodeRecord(clip, false)));
      }
    }
    SignedRecord manifest = latestManifests.get(findStreamId(registration));
    if (manifest != null && registration.needsManifest()) {
      sendToPhone(connectionId, encodeRecord(manifest, false));
    }
  }

  private void sendKey(int connectionId, Registration registration) {
    DownlinkMessage.KeyDelivery key =
        keys.createDelivery(
            registration.phoneId(),
            registration.ticketBlock(),
            directory.matchId(),
            registration.keyEpoch());
    if (key != null) {
      sendToPhone(connectionId, key.toBytes());
    }
  }

  @Override
  public void onAccessUpdate(long nowUs, AccessUpdate update) {
    keys.applyUpdate(update);
    listMembers().forEach(member -> sendKey(member.connectionId(), member.registration()));
  }

  @Override
  public void onGeneration(long nowUs, SignedRecord announcement, byte[] content) {
    GenerationInfo generation = ((GenerationAnnouncement) announcement.getBody()).generation();
    if (generation.segment().rendition() > 0) {
      return;
    }
    int streamId = generation.segment().streamId();
    sendToRecipients(new StreamMessage(streamId, nowUs, encodeRecord(announcement, !unicast)));
    SymbolEncoder encoder = engine.createEncoder(generation, content);
    int symbolCount = generation.getSymbolCount();
    for (int first = 0; first < symbolCount; first += STRIPE_SYMBOL_COUNT) {
      List<byte[]> symbols =
          IntStream.range(first, Math.min(first + STRIPE_SYMBOL_COUNT, symbolCount))
              .mapToObj(encoder::encodeSymbol)
              .toList();
      byte[] stripe =
          new DownlinkMessage.Stripe(
                  generation.id(), nowUs, true, unicast ? 0 : symbols.size(), symbols)
              .toBytes();
      sendToRecipients(new StreamMessage(streamId, nowUs, stripe));
    }
  }

  @Override
  public void onRecord(long nowUs, SignedRecord record) {
    ledger.addRecord(record);
    if (record.getBody() instanceof Manifest manifest && manifest.segment().rendition() == 0) {
      int streamId = manifest.segment().streamId();
      latestManifests.put(streamId, record);
      sendToRecipients(new StreamMessage(streamId, nowUs, encodeRecord(record, !unicast)));
    } else if (record.getBody() instanceof Directory latest
        && latest.version() > directory.version()) {
      directory = latest;
      directoryRecord = record;
      sendToMembers(encodeRecord(record, false));
    } else if (record.getBody() instanceof ClipEntry clip) {
      clipRecordsByName.put(clip.name(), record);
      sendToMembers(encodeRecord(record, false));
    } else if (record.getBody() instanceof KeyRotation
        && record.getKeyIndex() == rotations.size()) {
      rotations.add(record);
      sendToMembers(encodeRecord(record, false));
    }
  }

  private void sendToMembers(byte[] message) {
    listMembers().forEach(member -> sendToPhone(member.connectionId(), message));
  }

  private List<Member> listMembers() {
    return groups.values().stream()
        .flatMap(group -> group.membersByPhoneId.values().stream())
        .toList();
  }

  @Override
  public void onTimer(long nowUs) {
    nextTimerUs = nowUs + TIMER_INTERVAL_US;
    recentMessages.removeIf(message -> nowUs - message.createdAtUs() > REPLAY_DURATION_US);
    for (Group group : groups.values()) {
      group
          .membersByPhoneId
          .values()
          .removeIf(member -> nowUs - member.heardAtUs() > MEMBER_TIMEOUT_US);
      if (nowUs >= group.electionDueUs) {
        electRecipient(nowUs, group);
      }
      if (group.recipient != null) {
        updateStreams(group, group.recipient.connectionId());
      }
    }
  }

  private void electRecipient(long nowUs, Group group) {
    if (group.recipient != null && !unicast) {
      int phoneId = group.recipient.registration().phoneId();
      group.membersByPhoneId.remove(phoneId);
      host.onHeadRemoved(phoneId, false);
    }
    group.recipient =
        group.membersByPhoneId.values().stream()
            .max(Comparator.comparingDouble(member -> member.registration().centralityDbm()))
            .orElse(null);
    if (group.recipient != null && !unicast) {
      host.onHeadAppointed(group.recipient.registration().phoneId());
    }
    group.streamIds.clear();
    group.electionDueUs = nowUs + getRecipientTimeoutUs();
  }

  private void updateStreams(Group group, int connectionId) {
    Set<Integer> watchedIds = new TreeSet<>();
    group
        .membersByPhoneId
        .values()
        .forEach(member -> watchedIds.add(findStreamId(member.registration())));
    for (StreamMessage message : recentMessages) {
      if (watchedIds.contains(message.streamId())
          && !group.streamIds.contains(message.streamId())) {
        sendToPhone(connectionId, message.bytes());
      }
    }
    group.streamIds.clear();
    group.streamIds.addAll(watchedIds);
    if (recentMessages.stream().noneMatch(message -> watchedIds.contains(message.streamId()))) {
      // A phone learns that it is the sender from video, so an idle one is not timed out.
      group.electionDueUs = nextTimerUs + getRecipientTimeoutUs();
    }
  }

  private void sendToRecipients(StreamMessage message) {
    recentMessages.add(message);
    for (Group group : groups.values()) {
      if (group.recipient != null && group.streamIds.contains(message.streamId())) {
        sendToPhone(group.recipient.connectionId(), message.bytes());
      }
    }
  }

  private void sendToPhone(int connectionId, byte[] message) {
    downlinkBytes += message.length;
    host.sendToPhone(connectionId, message);
  }

  private long getRecipientTimeoutUs() {
    return unicast ? MEMBER_TIMEOUT_US : SENDER_TIMEOUT_US;
  }

  /** Returns the identifier of the watched stream, or 0. */
  private int findStreamId(Registration registration) {
    Directory.Entry stream = directory.findStream(registration.stream());
    return stream == null ? 0 : stream.streamId();
  }

  private static byte[] encodeRecord(SignedRecord record, boolean forBroadcast) {
    return new DownlinkMessage.RecordDelivery(record, forBroadcast ? 1 : 0).toBytes();
  }

  @Override
  public long getNextTimerUs() {
    return nextTimerUs;
  }

  @Override
  public void onPhoneDisconnected(long nowUs, int connectionId) {}

  @Override
  public void onStoredSegment(long nowUs, SignedRecord manifest, List<byte[]> contents) {}

  @Override
  public void setCapacity(long nowUs, EdgeConfig.Capacity capacity) {}

  @Override
  public EdgeStatus getStatus(long nowUs) {
    Map<Integer, Integer> bytesByStreamId = new HashMap<>();
    recentMessages.forEach(
        message -> bytesByStreamId.merge(message.streamId(), message.bytes().length, Integer::sum));
    long watchedBytes =
        listMembers().stream()
            .mapToLong(
                member -> bytesByStreamId.getOrDefault(findStreamId(member.registration()), 0))
            .sum();
    return new EdgeStatus(
        edgeId,
        8.0 * watchedBytes / REPLAY_DURATION_US,
        0,
        ledger.listStreams(nowUs, listMembers().stream().map(Member::viewer).toList()),
        List.of(),
        Map.of("downlink_bytes", downlinkBytes));
  }
}

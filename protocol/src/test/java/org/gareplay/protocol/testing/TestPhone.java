package org.gareplay.protocol.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.phone.ConnectionState;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.MemoryContentStore;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.RenditionListener;
import org.gareplay.protocol.phone.node.Phone;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;

/**
 * Hosts a real {@link Phone} on a clock with its own epoch, and records its traffic and output. It
 * fails any test in which the phone delivers wrong bytes or plays segments out of order.
 */
public final class TestPhone implements PhoneHost, RenditionListener {
  public static final DutyLimits NO_HEAD_DUTY = new DutyLimits(false, 0.15, Long.MAX_VALUE);

  private static final int ASSIGNMENT_TYPE_CODE = 4;

  /** The sender of frames that a test injects. */
  public static final int NEIGHBOUR_ID = 9000;

  /** One live outcome, at a time on the network's clock. */
  public record Playout(String stream, int segment, Outcome outcome, int rendition, long timeUs) {}

  /** One queued frame, at a time on the network's clock. */
  public record Transmission(Frame frame, Rate rate, long timeUs) {}

  public final int id;
  public final ContentStore store = new MemoryContentStore();
  public final List<Transmission> transmissions = new ArrayList<>();
  public final List<Playout> playouts = new ArrayList<>();
  public final List<Integer> fetchedSegments = new ArrayList<>();
  public final List<Integer> fetchedClipIndexes = new ArrayList<>();
  public final List<Integer> fetchedClipRenditions = new ArrayList<>();
  public final List<Integer> unusedSegments = new ArrayList<>();
  public final List<ClipEntry> catalogueChanges = new ArrayList<>();
  public final List<Directory> directories = new ArrayList<>();
  public final List<Failure> failures = new ArrayList<>();
  public final List<String> failedRequests = new ArrayList<>();
  public int keyExpiryCount;
  public int ownStartCount;
  public boolean acceptingRequestedVideo = true;
  public boolean checksOutcomeOrder = true;

  /** How far the device's wall clock is ahead. */
  public long wallClockErrorMs;

  /** While false, the phone gets no timers, frames or messages. */
  public boolean running = true;

  public boolean towerConnected = true;
  public long downlinkDelayUs = TestNetwork.TOWER_DELAY_US;
  public long uplinkDelayUs = TestNetwork.TOWER_DELAY_US;

  /** Added to the strength at which others receive this phone. */
  public float txBiasDb;

  public double batteryLevel = 0.8;
  public float rssiDbm = -60;
  public RadioProfile radio = TestNetwork.RADIO;

  /** Selects the frames of other phones that can reach this one. */
  public Predicate<Frame> receiveFilter = frame -> true;

  public final List<Map.Entry<String, Boolean>> clipConfirmations = new ArrayList<>();

  /** Replaces each frame that this phone sends; null drops it. */
  public UnaryOperator<Frame> transmitFilter = frame -> frame;

  /** Replaces each message that this phone sends to an edge. */
  public UnaryOperator<UplinkMessage> uplinkFilter = message -> message;

  private final TestNetwork network;
  private final PhoneConfig config;
  private final List<UplinkMessage> uplinkMessages = new ArrayList<>();
  private final List<byte[]> downlinkMessages = new ArrayList<>();
  private final Map<String, Integer> lastSegments = new HashMap<>();

  /** By segment number or clip name, the directory at the latest request, if there was one. */
  private final Map<Object, Directory> requestDirectories = new HashMap<>();

  private Directory latestDirectory;
  private byte[] assignmentBytes;
  private long stallEndUs;
  private PhoneNode node;
  private long epochUs;

  TestPhone(TestNetwork network, PhoneConfig config) {
    this.network = network;
    this.config = config;
    id = config.ticket().phoneId() % Ticket.FIRST_MATCH_TICKET_ID;
    restartNode();
  }

  /** Starts a new state machine that keeps only {@link #store}: the wall clock is reset too. */
  public void restartNode() {
    wallClockErrorMs -= 86_400_000;
    rebootDevice();
  }

  /** Like {@link #restartNode}, but the wall clock continues. */
  public void rebootDevice() {
    rebootDevice(1_234_567L * (id + 1));
  }

  /** Like {@link #rebootDevice}, but the device has been running for {@code uptimeUs}. */
  public void rebootDevice(long uptimeUs) {
    epochUs = network.getNowUs() - uptimeUs;
    restartProcess();
  }

  /** Lets {@code durationUs} pass for this phone only, as in an outage that servers cannot time. */
  public void advanceLocalClock(long durationUs) {
    epochUs -= durationUs;
  }

  /** Like {@link #restartNode}, but the local clock continues. */
  public void restartProcess() {
    lastSegments.clear();
    node = new Phone(config, this, this, store, new RlncContentEngine());
    node.start(getLocalUs());
  }

  /** Sets the one-way tower delay of later messages in both directions. */
  public void setTowerDelayUs(long delayUs) {
    downlinkDelayUs = delayUs;
    uplinkDelayUs = delayUs;
  }

  /** Holds the tower messages that are sent within {@code durationUs}, in both directions. */
  public void stallTower(long durationUs) {
    stallEndUs = network.getNowUs() + durationUs;
  }

  long getStallUs() {
    return Math.max(0, stallEndUs - network.getNowUs());
  }

  /** Returns the newest assignment that the phone has received. */
  public DownlinkMessage.HeadAssignment getAssignment() {
    return (DownlinkMessage.HeadAssignment) DownlinkMessage.parseMessage(assignmentBytes);
  }

  /** Returns whether the phone's newest recorded heartbeat is that of a standby. */
  public boolean isStandby() {
    List<UplinkMessage.Heartbeat> heartbeats = listUplink(UplinkMessage.Heartbeat.class);
    return !heartbeats.isEmpty() && heartbeats.get(heartbeats.size() - 1).claim() == null;
  }

  public void subscribeStream(String stream) {
    node.subscribeStream(getLocalUs(), stream);
  }

  public void requestSegments(int first, int last) {
    IntStream.rangeClosed(first, last)
        .forEach(number -> requestDirectories.put(number, latestDirectory));
    node.requestSegments(getLocalUs(), "live", first, last);
  }

  public void requestClip(String name) {
    requestDirectories.put(name, latestDirectory);
    node.requestClip(getLocalUs(), name);
  }

  public void cancelClip(String name) {
    node.cancelClip(getLocalUs(), name);
  }

  public void setDutyLimits(DutyLimits limits) {
    node.setDutyLimits(getLocalUs(), limits);
  }

  public PhoneStatus getStatus() {
    return node.getStatus(getLocalUs());
  }

  public long getCounter(String name) {
    return getStatus().counters().getOrDefault(name, 0L);
  }

  public PhoneNode getNode() {
    return node;
  }

  public void receiveBytes(byte[] frame) {
    receiveBytes(frame, 0);
  }

  void receiveBytes(byte[] frame, float gainDb) {
    if (running) {
      node.onRadioFrame(getLocalUs(), frame, rssiDbm + gainDb);
    }
  }

  public void receiveFromHead(FrameBody body) {
    receiveBytes(new Frame(NEIGHBOUR_ID, 0, true, 15, (int) network.getNowUs(), body).toBytes());
  }

  public void receiveFromMember(FrameBody body) {
    receiveBytes(new Frame(NEIGHBOUR_ID, 0, false, 15, (int) network.getNowUs(), body).toBytes());
  }

  /** Receives {@code body} as if {@code neighbour} had sent it as a member. */
  public void receiveFromPhone(TestPhone neighbour, FrameBody body) {
    receiveBytes(new Frame(neighbour.id, 0, false, 15, (int) network.getNowUs(), body).toBytes());
  }

  public void receiveRecord(SignedRecord record) {
    receiveFromHead(new FrameBody.RecordCopy(record));
  }

  public void receiveTimeline() {
    receiveRecord(network.origin.signRecord(network.origin.createTimeline()));
  }

  /**
   * Receives the manifest, the key layer, and all but {@code omittedCount} symbols of generation 1.
   */
  public void receiveSegment(TestSegment segment, int omittedCount) {
    receiveRecord(segment.record());
    segment.encodeSymbols(0, 0).forEach(this::receiveFromHead);
    segment.encodeSymbols(1, omittedCount).forEach(this::receiveFromHead);
  }

  public void receiveTowerMessage(int edgeId, byte[] message) {
    if (running && towerConnected) {
      downlinkMessages.add(message);
      if (message.length > 0 && message[0] == ASSIGNMENT_TYPE_CODE) {
        assignmentBytes = message;
      }
      node.onTowerMessage(getLocalUs(), edgeId, message);
    }
  }

  public List<Outcome> listOutcomes() {
    return playouts.stream().map(Playout::outcome).toList();
  }

  public <T extends FrameBody> List<T> listBroadcasts(Class<T> type) {
    return filterByType(transmissions.stream().map(sent -> sent.frame().body()), type);
  }

  public <T extends UplinkMessage> List<T> listUplink(Class<T> type) {
    return filterByType(uplinkMessages.stream(), type);
  }

  public <T extends DownlinkMessage> List<T> listDownlink(Class<T> type) {
    return filterByType(downlinkMessages.stream().map(DownlinkMessage::parseMessage), type);
  }

  public long getTowerVideoBytes() {
    return downlinkMessages.stream()
        .filter(DownlinkMessage::isVideo)
        .mapToLong(bytes -> bytes.length)
        .sum();
  }

  /** Forgets the recorded frames and tower messages. */
  public void clearTraffic() {
    transmissions.clear();
    uplinkMessages.clear();
    downlinkMessages.clear();
  }

  private static <T> List<T> filterByType(Stream<?> values, Class<T> type) {
    return values.filter(type::isInstance).map(type::cast).toList();
  }

  public long getLocalUs() {
    return network.getNowUs() - epochUs;
  }

  long getNextTimerUs() {
    return running ? node.getNextTimerUs() + epochUs : Long.MAX_VALUE;
  }

  void fireDueTimer() {
    if (getNextTimerUs() <= network.getNowUs()) {
      node.onTimer(getLocalUs());
    }
  }

  @Override
  public RadioProfile getRadioProfile() {
    return radio;
  }

  @Override
  public void sendFrame(byte[] bytes, Rate rate, int powerDbm) {
    Frame frame = transmitFilter.apply(Frame.parseFrame(bytes));
    if (frame != null) {
      transmissions.add(new Transmission(frame, rate, network.getNowUs()));
      network.broadcastFrame(this, frame);
    }
  }

  @Override
  public int getQueuedFrameCount() {
    return 0;
  }

  @Override
  public void sendToEdge(int edgeId, byte[] bytes) {
    UplinkMessage message = uplinkFilter.apply(UplinkMessage.parseMessage(bytes));
    uplinkMessages.add(message);
    if (towerConnected) {
      network.sendMessage(
          TestNetwork.Link.UPLINK,
          uplinkDelayUs + getStallUs(),
          message.toBytes(),
          received -> network.edges.get(edgeId).receiveMessage(id, received));
    }
  }

  @Override
  public ConnectionState getConnectionState(int edgeId) {
    return network.edges.get(edgeId).getConnectionState(id);
  }

  @Override
  public void cancelConnection(int edgeId) {
    if (getConnectionState(edgeId) == ConnectionState.ACCEPTED) {
      network.edges.get(edgeId).cancelledConnectionIds.add(id);
    }
  }

  @Override
  public long getWallClockMs() {
    return network.getNowUs() / 1000 + wallClockErrorMs;
  }

  @Override
  public double getBatteryLevel() {
    return batteryLevel;
  }

  @Override
  public void onSegmentPlayed(PlayedSegment played) {
    if (checksOutcomeOrder) {
      assertThat(played.number()).isGreaterThan(lastSegments.getOrDefault(played.stream(), -1));
    }
    lastSegments.put(played.stream(), played.number());
    TestSegment source =
        network.origin.findSegment(
            latestDirectory, played.stream(), played.number(), played.rendition());
    byte[] expected =
        switch (played.outcome()) {
          case FULL, REDUCED -> source.getSourceBytes();
          case KEY_ONLY -> source.layers().keyBytes();
          case SKIPPED -> new byte[0];
        };
    assertThat(played.bytes()).isEqualTo(expected);
    playouts.add(
        new Playout(
            played.stream(),
            played.number(),
            played.outcome(),
            played.rendition(),
            network.getNowUs()));
  }

  @Override
  public void onSegmentFetched(String stream, int segment, byte[] bytes) {
    assertThat(bytes)
        .isEqualTo(
            network
                .origin
                .findSegment(getRequestDirectory(segment), stream, segment, 0)
                .getSourceBytes());
    fetchedSegments.add(segment);
  }

  @Override
  public void onSegmentUnused(String stream, int segment) {
    unusedSegments.add(segment);
  }

  @Override
  public void onClipSegmentFetched(ClipEntry clip, int index, int rendition, byte[] bytes) {
    SegmentId id = clip.getSegment(index).withRendition(rendition);
    assertThat(bytes)
        .isEqualTo(
            network
                .origin
                .findSegment(getRequestDirectory(clip.name()).matchId(), id)
                .getSourceBytes());
    fetchedClipIndexes.add(index);
    fetchedClipRenditions.add(rendition);
  }

  @Override
  public void onDirectoryChanged(Directory directory) {
    lastSegments
        .keySet()
        .removeIf(
            stream ->
                latestDirectory.matchId() != directory.matchId()
                    || directory.getRank(latestDirectory.findStream(stream).streamId()) < 0);
    latestDirectory = directory;
    directories.add(directory);
  }

  @Override
  public void onClipConfirmationChanged(String clip, boolean confirmed) {
    clipConfirmations.add(Map.entry(clip, confirmed));
  }

  @Override
  public void onCatalogueChanged(ClipEntry clip) {
    catalogueChanges.add(clip);
  }

  @Override
  public void onHeadReplaced(int replacedPhoneId) {
    ownStartCount++;
  }

  @Override
  public void onKeyExpired() {
    keyExpiryCount++;
  }

  @Override
  public void onFailure(Failure failure) {
    failures.add(failure);
  }

  @Override
  public void onSegmentFailed(String stream, int segment, RequestFailure failure) {
    failedRequests.add(segment + " " + failure);
  }

  @Override
  public void onClipFailed(String clip, RequestFailure failure) {
    failedRequests.add(clip + " " + failure);
  }

  @Override
  public boolean canAcceptRequestedVideo() {
    return acceptingRequestedVideo;
  }

  private Directory getRequestDirectory(Object key) {
    return Objects.requireNonNullElse(requestDirectories.get(key), latestDirectory);
  }
}

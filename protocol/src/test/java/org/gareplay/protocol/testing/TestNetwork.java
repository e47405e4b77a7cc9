package org.gareplay.protocol.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Real phones and edges in virtual time. Links have fixed delays, and the radio has no collisions.
 * Every message passes through an interceptor.
 */
public final class TestNetwork {
  public static final long SECOND_US = 1_000_000;
  public static final long SEGMENT_US = 2 * SECOND_US;
  public static final long TOWER_DELAY_US = 25_000;
  public static final RadioProfile RADIO = new RadioProfile(20, Rate.MBPS_54, 15);

  /** One block with a preferred edge 0 and a backup edge 1. */
  public static final VenueMap SINGLE_BLOCK = new VenueMap(List.of(new VenueMap.Block(0, 0, 0)), 2);

  private static final byte[] TICKET_SECRET = new byte[32];
  private static final long START_US = 1_800_000_000_000_000L;
  private static final long RADIO_DELAY_US = 500;
  private static final int MAX_STEP_COUNT = 300_000;

  /** The path that a message takes. */
  public enum Link {
    RADIO,
    UPLINK,
    DOWNLINK
  }

  /** Changes, drops or repeats messages in transit. */
  public interface Interceptor {
    /** Returns the messages to deliver instead of {@code message}. */
    List<byte[]> interceptMessage(Link link, byte[] message);
  }

  public final TestOrigin origin = new TestOrigin(this);
  public final List<TestPhone> phones = new ArrayList<>();
  public final List<TestEdge> edges = new ArrayList<>();
  public Interceptor interceptor = (link, message) -> List.of(message);
  public double radioLossShare;

  private final VenueMap venue;
  private final NavigableMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private final Random random = new Random(1);
  private long nowUs = START_US;

  public TestNetwork() {
    this(SINGLE_BLOCK);
  }

  public TestNetwork(VenueMap venue) {
    this.venue = venue;
    EdgeConfig.Capacity capacity = new EdgeConfig.Capacity(RADIO, 100, 25);
    int sectorCount = 1 + venue.blocks().stream().mapToInt(VenueMap.Block::sector).max().orElse(0);
    for (int id = 0; id < sectorCount * venue.edgesPerSector(); id++) {
      edges.add(
          new TestEdge(
              this, new EdgeConfig(id, venue, Hex.toHexString(TICKET_SECRET), capacity, id + 1)));
    }
    origin.publishDirectory(false);
    repeatTask(1000L * Timeline.INTERVAL_MS, origin::publishTimeline);
  }

  public long getNowUs() {
    return nowUs;
  }

  /** Returns valid settings for the next phone. */
  public PhoneConfig createConfig(int block, long cacheBytes) {
    int id = phones.size();
    return new PhoneConfig(
        Ticket.issueTicket(TICKET_SECRET, id, block),
        venue,
        TestOrigin.getPublicKeyHex(0),
        cacheBytes,
        id);
  }

  /** Starts a phone that watches nothing. */
  public TestPhone addPhone(PhoneConfig config) {
    TestPhone phone = new TestPhone(this, config);
    phones.add(phone);
    return phone;
  }

  /** Starts a phone of block 0 that watches the stream "live". */
  public TestPhone addViewer() {
    TestPhone phone = addPhone(createConfig(0, 16 << 20));
    phone.subscribeStream("live");
    return phone;
  }

  /** Starts a viewer whose ticket is valid only in the current match. */
  public TestPhone addMatchTicketHolder() {
    PhoneConfig config = createConfig(0, 16 << 20);
    Ticket ticket =
        Ticket.issueTicket(
            TICKET_SECRET, Ticket.FIRST_MATCH_TICKET_ID + phones.size(), 0, origin.getMatchId(), 0);
    TestPhone phone =
        addPhone(
            new PhoneConfig(
                ticket,
                venue,
                config.originPublicKeyHex(),
                config.cacheBytes(),
                config.randomSeed()));
    phone.subscribeStream("live");
    return phone;
  }

  /** Starts a viewer that declines head duty. */
  public TestPhone addMember() {
    TestPhone phone = addViewer();
    phone.setDutyLimits(TestPhone.NO_HEAD_DUTY);
    return phone;
  }

  /** Starts viewers, and runs until they have enrolled and heads are appointed. */
  public List<TestPhone> enrolViewers(int count) {
    List<TestPhone> added = Stream.generate(this::addViewer).limit(count).toList();
    runFor(SECOND_US);
    return added;
  }

  /** Starts viewers that decline head duty, and runs until they have enrolled. */
  public List<TestPhone> enrolMembers(int count) {
    List<TestPhone> added = Stream.generate(this::addMember).limit(count).toList();
    runFor(SECOND_US);
    return added;
  }

  /** Returns the running phones that consider themselves heads. */
  public List<TestPhone> listHeads() {
    return phones.stream().filter(phone -> phone.running && phone.getStatus().head()).toList();
  }

  /** Returns the frame bodies of one type that any phone has broadcast. */
  public <T extends FrameBody> List<T> listBroadcasts(Class<T> type) {
    return phones.stream().flatMap(phone -> phone.listBroadcasts(type).stream()).toList();
  }

  public long sumTowerVideoBytes() {
    return phones.stream().mapToLong(TestPhone::getTowerVideoBytes).sum();
  }

  /** Asserts that each running phone has {@code segmentCount} outcomes, all of them full. */
  public void assertAllSegmentsFull(int segmentCount) {
    assertThat(phones)
        .filteredOn(phone -> phone.running)
        .allSatisfy(
            phone ->
                assertThat(phone.listOutcomes()).hasSize(segmentCount).containsOnly(Outcome.FULL));
  }

  /** Publishes segments of the stream "live" at their natural pace, until the last deadline. */
  public List<TestSegment> streamSegments(int count) {
    List<TestSegment> segments = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      segments.add(origin.publishSegment(origin.captureSegment()));
      runFor(1000L * origin.format.segmentMs());
    }
    runFor(SEGMENT_US - 1000L * origin.format.segmentMs());
    return segments;
  }

  /** Publishes a segment of {@code byteCount} bytes, and runs until its deadline. */
  public void streamSegment(int byteCount) {
    origin.publishSegment(origin.captureSegment(TestOrigin.LIVE_ID, byteCount, false));
    runFor(SEGMENT_US);
  }

  /** Publishes a segment, and runs until the phones hold it; it stays live for another 1.8 s. */
  public void startLiveSegment() {
    origin.publishSegment(origin.captureSegment());
    runFor(SECOND_US / 5);
  }

  /** Drops the edge's appointments of stand-ins, so that only the standbys' own starts remain. */
  public void dropStandInAppointments() {
    interceptor =
        (link, bytes) ->
            link == Link.DOWNLINK
                    && DownlinkMessage.parseMessage(bytes)
                        instanceof DownlinkMessage.HeadAssignment assignment
                    && assignment.standInPosition() >= 0
                ? List.of()
                : List.of(bytes);
  }

  /** Advances in steps of 1 ms until {@code condition} holds; fails after {@code timeoutUs}. */
  public void runUntil(BooleanSupplier condition, long timeoutUs) {
    long endUs = nowUs + timeoutUs;
    while (!condition.getAsBoolean()) {
      if (nowUs >= endUs) {
        throw new AssertionError("condition is still false after " + timeoutUs + " us");
      }
      runFor(1000);
    }
  }

  /** Advances the clock; fails if a timer keeps firing without progress. */
  public void runFor(long durationUs) {
    long endUs = nowUs + durationUs;
    for (int stepCount = 0; nowUs < endUs; stepCount++) {
      if (stepCount > MAX_STEP_COUNT) {
        throw new AssertionError("timer livelock at " + (nowUs - START_US) + " us");
      }
      long nextUs = tasks.isEmpty() ? endUs : Math.min(endUs, tasks.firstKey());
      for (TestEdge edge : edges) {
        nextUs = Math.min(nextUs, edge.getNextTimerUs());
      }
      for (TestPhone phone : phones) {
        nextUs = Math.min(nextUs, phone.getNextTimerUs());
      }
      nowUs = Math.max(nowUs, nextUs);
      if (tasks.containsKey(nowUs)) {
        tasks.remove(nowUs).forEach(Runnable::run);
      }
      edges.forEach(TestEdge::fireDueTimer);
      phones.forEach(TestPhone::fireDueTimer);
    }
  }

  /** Runs {@code task} now and then at each multiple of {@code intervalUs}. */
  public void repeatTask(long intervalUs, Runnable task) {
    task.run();
    scheduleTask(intervalUs, () -> repeatTask(intervalUs, task));
  }

  void scheduleTask(long delayUs, Runnable task) {
    tasks.computeIfAbsent(nowUs + delayUs, timeUs -> new ArrayList<>()).add(task);
  }

  void sendMessage(Link link, long delayUs, byte[] message, Consumer<byte[]> receiver) {
    scheduleTask(delayUs, () -> interceptor.interceptMessage(link, message).forEach(receiver));
  }

  void broadcastFrame(TestPhone sender, Frame frame) {
    sendMessage(
        Link.RADIO,
        RADIO_DELAY_US,
        frame.toBytes(),
        bytes -> {
          for (TestPhone receiver : phones) {
            if (receiver != sender
                && random.nextDouble() >= radioLossShare
                && receiver.receiveFilter.test(frame)) {
              receiver.receiveBytes(bytes, sender.txBiasDb);
            }
          }
        });
  }
}

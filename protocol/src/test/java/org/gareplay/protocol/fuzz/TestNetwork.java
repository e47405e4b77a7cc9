package org.gareplay.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.Edge;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.phone.MemoryContentStore;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.Phone;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.venue.VenueMap;

/** One edge and a few phones in virtual time. Every message passes through an interceptor. */
final class TestNetwork {
  static final int PHONE_COUNT = 7;
  static final int SEGMENT_COUNT = 3;

  private static final byte[] PRIVATE_KEY = new byte[32];
  private static final byte[] TICKET_SECRET = new byte[32];
  private static final int STREAM_ID = 77;
  private static final long START_US = 1_800_000_000_000_000L;
  private static final long SEGMENT_US = 2_000_000;
  private static final int MAX_TIMER_COUNT = 300_000;
  private static final RadioProfile RADIO = new RadioProfile(20, Rate.MBPS_54, 15);
  private static final VenueMap VENUE =
      new VenueMap(List.of(new VenueMap.Block(0, 0, 0), new VenueMap.Block(10, 0, 0)), 1);

  enum Link {
    RADIO,
    UPLINK,
    DOWNLINK
  }

  interface Interceptor {
    /** Returns the messages to deliver instead of {@code message}. */
    List<byte[]> interceptMessage(Link link, byte[] message);
  }

  private final Interceptor interceptor;
  private final NavigableMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private final Random random = new Random(1);
  private final List<PhoneNode> phones = new ArrayList<>();
  private final List<LayerChunk> chunks = new ArrayList<>();
  private final List<SignedRecord> manifests = new ArrayList<>();
  private final EdgeNode edge;
  private long nowUs = START_US;
  private int fullCount;

  TestNetwork(Interceptor interceptor) {
    this.interceptor = interceptor;
    edge =
        new Edge(
            new EdgeConfig(
                0,
                VENUE,
                Hex.toHexString(TICKET_SECRET),
                new EdgeConfig.Capacity(RADIO, 100, 25),
                1),
            new TestEdgeHost(),
            new RlncContentEngine());
    String publicKeyHex = Hex.toHexString(SignedRecord.derivePublicKey(PRIVATE_KEY));
    for (int id = 0; id < PHONE_COUNT; id++) {
      TestDevice device = new TestDevice(id);
      PhoneConfig config =
          new PhoneConfig(
              Ticket.issueTicket(TICKET_SECRET, id, 0), VENUE, publicKeyHex, 1 << 20, id);
      phones.add(
          new Phone(config, device, device, new MemoryContentStore(), new RlncContentEngine()));
    }
  }

  /** Plays a live stream and a clip, and returns the number of full live phone-segments. */
  int runMatch() {
    edge.onRecord(
        nowUs,
        signRecord(
            new Directory(1, 1, 2000, List.of(new Directory.Entry(STREAM_ID, "live", false)))));
    for (PhoneNode phone : phones) {
      phone.start(nowUs);
      phone.subscribeStream(nowUs, "live");
    }
    for (int segment = 1; segment <= SEGMENT_COUNT; segment++) {
      scheduleTask(segment * SEGMENT_US, this::publishLiveSegment);
    }
    scheduleTask(SEGMENT_COUNT * SEGMENT_US, this::publishClip);
    runUntil(START_US + (SEGMENT_COUNT + 2) * SEGMENT_US);
    edge.getStatus(nowUs);
    return fullCount;
  }

  private void runUntil(long endUs) {
    for (int timerCount = 0; nowUs < endUs; timerCount++) {
      if (timerCount > MAX_TIMER_COUNT) {
        throw new AssertionError("timer livelock at " + (nowUs - START_US) + " us");
      }
      long nextUs = Math.min(tasks.isEmpty() ? endUs : tasks.firstKey(), edge.getNextTimerUs());
      for (PhoneNode phone : phones) {
        nextUs = Math.min(nextUs, phone.getNextTimerUs());
      }
      nowUs = Math.max(nowUs, nextUs);
      if (tasks.containsKey(nowUs)) {
        tasks.remove(nowUs).forEach(Runnable::run);
      }
      if (edge.getNextTimerUs() <= nowUs) {
        edge.onTimer(nowUs);
      }
      for (PhoneNode phone : phones) {
        if (phone.getNextTimerUs() <= nowUs) {
          phone.onTimer(nowUs);
        }
      }
    }
  }

  private void publishLiveSegment() {
    int number = chunks.size();
    Manifest manifest = storeSegment(new SegmentId(STREAM_ID, number), (nowUs + SEGMENT_US) / 1000);
    for (GenerationInfo generation : manifest.generations()) {
      edge.onGeneration(
          nowUs,
          signRecord(new GenerationAnnouncement(generation)),
          getLayers(number).get(generation.index()));
    }
    edge.onRecord(nowUs, manifests.get(number));
  }

  private void publishClip() {
    Manifest manifest = storeSegment(new SegmentId(STREAM_ID + 1, 0), 0);
    edge.onRecord(
        nowUs,
        signRecord(
            new ClipEntry(
                1,
                1,
                "goal",
                "Goal",
                false,
                2000,
                manifest.segment(),
                List.of(manifest.sha256()))));
    phones.forEach(phone -> phone.requestClip(nowUs, "goal"));
  }

  private Manifest storeSegment(SegmentId segment, long deadlineMs) {
    byte[] bytes = new byte[12_000];
    random.nextBytes(bytes);
    LayerChunk chunk = Layers.createChunk(bytes, 3000, 2000, true);
    List<GenerationInfo> generations =
        List.of(
            GenerationInfo.describeContent(segment, 0, true, chunk.keyBytes()),
            GenerationInfo.describeContent(segment, 1, false, chunk.dependentBytes()));
    chunks.add(chunk);
    Manifest manifest =
        new Manifest(
            segment,
            2000,
            nowUs / 1000,
            deadlineMs,
            chunks.size() >= SEGMENT_COUNT,
            Sha256.hashBytes(bytes),
            Sha256.hashBytes(chunk.keyBytes()),
            generations);
    manifests.add(signRecord(manifest));
    return manifest;
  }

  private List<byte[]> getLayers(int index) {
    return List.of(chunks.get(index).keyBytes(), chunks.get(index).dependentBytes());
  }

  private byte[] getSourceBytes(int index) {
    return Layers.joinLayers(chunks.get(index).keyBytes(), chunks.get(index).dependentBytes());
  }

  private SignedRecord signRecord(RecordBody body) {
    return SignedRecord.signRecord(body, nowUs / 1000, 0, PRIVATE_KEY);
  }

  private void scheduleTask(long delayUs, Runnable task) {
    tasks.computeIfAbsent(nowUs + delayUs, timeUs -> new ArrayList<>()).add(task);
  }

  private void sendMessage(Link link, byte[] message, Consumer<byte[]> receiver) {
    scheduleTask(
        link == Link.RADIO ? 500 : 25_000,
        () -> interceptor.interceptMessage(link, message).forEach(receiver));
  }

  private final class TestEdgeHost implements EdgeHost {
    @Override
    public void sendToPhone(int connectionId, byte[] message) {
      sendMessage(
          Link.DOWNLINK,
          message,
          bytes -> phones.get(connectionId).onTowerMessage(nowUs, 0, bytes));
    }

    @Override
    public void fetchSegment(SegmentId segment) {
      IntStream.range(0, manifests.size())
          .filter(index -> ((Manifest) manifests.get(index).getBody()).segment().equals(segment))
          .forEach(
              index ->
                  scheduleTask(
                      1000,
                      () -> edge.onStoredSegment(nowUs, manifests.get(index), getLayers(index))));
    }
  }

  private final class TestDevice implements PhoneHost, PhoneListener {
    private static final double LOSS_SHARE = 0.4;

    private final int id;
    private int lastSegment = -1;

    TestDevice(int id) {
      this.id = id;
    }

    @Override
    public RadioProfile getRadioProfile() {
      return RADIO;
    }

    @Override
    public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
      assertThat(frame.length).isLessThanOrEqualTo(RadioProfile.MAX_FRAME_BYTES);
      sendMessage(
          Link.RADIO,
          frame,
          bytes -> {
            for (int receiver = 0; receiver < PHONE_COUNT; receiver++) {
              if (receiver != id && random.nextDouble() >= LOSS_SHARE) {
                phones.get(receiver).onRadioFrame(nowUs, bytes, -60);
              }
            }
          });
    }

    @Override
    public int getQueuedFrameCount() {
      return 0;
    }

    @Override
    public void sendToEdge(int edgeId, byte[] message) {
      sendMessage(Link.UPLINK, message, bytes -> edge.onPhoneMessage(nowUs, id, bytes));
    }

    @Override
    public double getBatteryLevel() {
      return 0.8;
    }

    @Override
    public void onSegmentPlayed(
        String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {
      assertThat(segment).isGreaterThan(lastSegment);
      lastSegment = segment;
      if (outcome != Outcome.SKIPPED) {
        assertThat(bytes)
            .isEqualTo(
                outcome == Outcome.FULL ? getSourceBytes(segment) : chunks.get(segment).keyBytes());
      }
      fullCount += outcome == Outcome.FULL ? 1 : 0;
    }

    @Override
    public void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {
      assertThat(bytes).isEqualTo(getSourceBytes(SEGMENT_COUNT));
    }
  }
}

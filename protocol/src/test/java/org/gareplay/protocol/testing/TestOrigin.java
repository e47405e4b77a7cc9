package org.gareplay.protocol.testing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.access.KeyRing;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.access.SegmentCipher;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationCutter;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.venue.Ticket;

/** Creates and signs content. Only the {@code publish} methods pass it to the edges. */
public final class TestOrigin {
  /** The stream "live", of rank 0. */
  public static final int LIVE_ID = 77;

  /** The stream "goal-camera", of rank 1. */
  public static final int GOAL_CAMERA_ID = 78;

  public static final int UPLOAD_ID = 79;

  private static final int SEGMENT_BYTES = 12_000;
  private static final int LAST_EPOCH = 20;

  /** A restore changes only the lower half of the match id. */
  private static final long NEXT_MATCH_STEP = (1L << 32) + 1;

  /** Applies to the next directory and to later segments. */
  public int playoutDelayMs = 2000;

  /** Applies to the next directory, and to later segments and clips. */
  public StreamFormat format = StreamFormat.BASIC;

  /** While false, the origin signs no timelines. */
  public boolean running = true;

  private final TestNetwork network;
  private final Random random = new Random(2);
  private final NavigableMap<SegmentId, TestSegment> segments = new TreeMap<>();
  private final Map<Integer, Timeline.Stream> schedules = new TreeMap<>();
  private final Map<Integer, Integer> publishedNumbers = new HashMap<>();
  private final Map<Long, Map<SegmentId, TestSegment>> segmentsByEndedMatchId = new HashMap<>();
  private int liveId = LIVE_ID;
  private boolean cameraRestarted;
  private boolean outageEnded;
  private int gopStartNumber;
  private Directory directory = Directory.EMPTY;
  private long matchId = 1;
  private long ticketMatchId = 1;
  private final List<SignedRecord> clipEntries = new ArrayList<>();
  private int keyIndex;
  private final KeyRing contentKeys = new KeyRing();
  private int releasedEpoch = 1;
  private int activeEpoch = 1;

  TestOrigin(TestNetwork network) {
    this.network = network;
    contentKeys.addKey(new ContentKey(LAST_EPOCH, 1, 2));
  }

  public static byte[] getPrivateKey(int keyIndex) {
    byte[] key = new byte[32];
    Arrays.fill(key, (byte) keyIndex);
    return key;
  }

  public static String getPublicKeyHex(int keyIndex) {
    return Hex.toHexString(SignedRecord.derivePublicKey(getPrivateKey(keyIndex)));
  }

  public SignedRecord signRecord(RecordBody body) {
    return SignedRecord.signRecord(
        body, matchId, network.getNowUs() / 1000, keyIndex, getPrivateKey(keyIndex));
  }

  public SignedRecord publishRecord(RecordBody body) {
    SignedRecord record = signRecord(body);
    listConnectedEdges().forEach(edge -> edge.node.onRecord(network.getNowUs(), record));
    return record;
  }

  private List<TestEdge> listConnectedEdges() {
    return network.edges.stream().filter(edge -> edge.originConnected).toList();
  }

  /** Returns a timeline in which each captured segment counts as published. */
  public Timeline createTimeline() {
    return new Timeline(
        network.getNowUs() / 1000,
        playoutDelayMs,
        schedules.values().stream()
            .filter(stream -> stream.streamId() != UPLOAD_ID)
            .map(this::addBacklogAndGaps)
            .toList(),
        releasedEpoch);
  }

  private Timeline.Stream addBacklogAndGaps(Timeline.Stream stream) {
    int backlogNumber = Timeline.Stream.NO_BACKLOG;
    List<Timeline.Gap> gaps = new ArrayList<>();
    SegmentId latest = new SegmentId(stream.streamId(), stream.latestNumber());
    for (TestSegment segment : segments.subMap(latest.withNumber(0), true, latest, true).values()) {
      Manifest manifest = segment.getManifest();
      int number = manifest.segment().number();
      long latenessMs = manifest.deadlineMs() - playoutDelayMs - stream.getScheduledEndMs(number);
      if (1000 * manifest.deadlineMs() > network.getNowUs() && latenessMs > playoutDelayMs / 2) {
        backlogNumber = Math.min(backlogNumber, number);
      }
      if (manifest.segment().rendition() == 0
          && number - manifest.previousNumber() > Timeline.MIN_GAP_MS / stream.segmentMs()) {
        gaps.add(new Timeline.Gap(manifest.previousNumber(), number));
      }
    }
    return new Timeline.Stream(
        stream.streamId(),
        stream.latestNumber(),
        stream.ended(),
        stream.epochMs(),
        stream.segmentMs(),
        backlogNumber,
        gaps.subList(Math.max(0, gaps.size() - Timeline.MAX_GAP_COUNT), gaps.size()));
  }

  void publishTimeline() {
    if (running) {
      SignedRecord record = signRecord(createTimeline());
      listConnectedEdges().stream()
          .filter(edge -> edge.running)
          .forEach(edge -> edge.node.onRecord(network.getNowUs(), record));
    }
  }

  /** Numbers the next segment by its capture time. Otherwise a late segment is a backlog. */
  public void restartCamera() {
    cameraRestarted = true;
  }

  /** Restarts the camera as after a long outage, which reserves the numbers that phones skip. */
  public void endOutage() {
    restartCamera();
    outageEnded = true;
  }

  /** Passes the newest content key and {@code revocations} to the edges. */
  public void publishAccess(Revocation... revocations) {
    AccessUpdate update =
        new AccessUpdate(
            matchId, ticketMatchId, contentKeys.deriveKey(releasedEpoch), List.of(revocations));
    listConnectedEdges().forEach(edge -> edge.node.onAccessUpdate(network.getNowUs(), update));
  }

  public void releaseNextKey() {
    releasedEpoch++;
    publishAccess();
  }

  /** Leaves later segments unencrypted, for a phone that can never obtain a key. */
  public void disableEncryption() {
    activeEpoch = 0;
  }

  /** Encrypts later segments with the newest released key. */
  public void activateKey() {
    activeEpoch = releasedEpoch;
  }

  /** Returns the grant that an edge would send to the holder of {@code ticket}. */
  public KeyGrant.Sealed sealGrant(Ticket ticket, long nonce) {
    return new KeyGrant(matchId, contentKeys.deriveKey(releasedEpoch), KeyChain.Fingerprint.EMPTY)
        .sealGrant(ticket, nonce);
  }

  public long getMatchId() {
    return matchId;
  }

  public SignedRecord publishDirectory(boolean liveStopped) {
    publishAccess();
    directory =
        new Directory(
            directory.version() + 2,
            matchId,
            playoutDelayMs,
            List.of(
                new Directory.Entry(liveId, "live", liveStopped, format),
                new Directory.Entry(GOAL_CAMERA_ID, "goal-camera", false)));
    SignedRecord record = publishRecord(directory);
    // Edges fetch the entries of an earlier key again, newest first.
    for (int index = clipEntries.size() - 1; index >= 0; index--) {
      if (clipEntries.get(index).getKeyIndex() < keyIndex) {
        clipEntries.set(index, publishRecord(clipEntries.get(index).getBody()));
      }
    }
    return record;
  }

  /** Replaces the stream "live" by another of that name. */
  public void recreateStream() {
    liveId += 100;
    gopStartNumber = 0;
    publishDirectory(false);
  }

  /** Starts a match with an empty clip catalogue. */
  public void publishNextMatch() {
    matchId += NEXT_MATCH_STEP;
    ticketMatchId = matchId;
    keyIndex = 0;
    clipEntries.clear();
    publishDirectory(false);
  }

  public SignedRecord publishRotation() {
    SignedRecord rotation = publishRecord(new KeyRotation(getPublicKeyHex(keyIndex + 1)));
    keyIndex++;
    return rotation;
  }

  /** Creates the next segment of the stream "live", with a deadline one playout delay from now. */
  public TestSegment captureSegment() {
    return captureSegment(liveId, SEGMENT_BYTES, false);
  }

  /** Creates all renditions of the next segment of {@code streamId}, and returns the top one. */
  public TestSegment captureSegment(int streamId, int byteCount, boolean last) {
    Timeline.Stream previous = schedules.get(streamId);
    cameraRestarted &= previous != null;
    int previousNumber = previous == null ? -1 : previous.latestNumber();
    long startMs = network.getNowUs() / 1000 - format.segmentMs();
    int number = Math.max(previousNumber + 1, cameraRestarted ? previous.getNumberAt(startMs) : 0);
    boolean formatChanged = cameraRestarted && format.segmentMs() != previous.segmentMs();
    if (outageEnded || (formatChanged && format.segmentMs() > previous.segmentMs())) {
      number += Timeline.MAX_AGE_MS / previous.segmentMs();
    }
    gopStartNumber = cameraRestarted ? number : gopStartNumber;
    cameraRestarted = false;
    outageEnded = false;
    long epochMs = startMs - (long) number * format.segmentMs();
    schedules.put(
        streamId,
        new Timeline.Stream(
            streamId,
            number,
            last,
            previous == null || formatChanged ? epochMs : Math.min(epochMs, previous.epochMs()),
            format.segmentMs()));
    for (int rendition = 0; rendition < format.getRenditionCount(); rendition++) {
      SegmentId id = new SegmentId(streamId, number, rendition);
      segments.put(id, createSegment(id, previousNumber, byteCount / (1 + rendition), last));
    }
    return segments.get(new SegmentId(streamId, number));
  }

  /** An eighth of the bytes is the key layer. */
  private TestSegment createSegment(SegmentId id, int previousNumber, int byteCount, boolean last) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    LayerChunk layers = Layers.createChunk(bytes, byteCount / 8, format.segmentMs(), true);
    Manifest.Encryption encryption = new Manifest.Encryption(activeEpoch, segments.size());
    SegmentCipher cipher =
        new SegmentCipher(contentKeys.deriveKey(activeEpoch), id, encryption.nonce());
    List<GenerationInfo> generations = new ArrayList<>();
    List<byte[]> contents = new ArrayList<>();
    for (GenerationCutter.Generation generation :
        new GenerationCutter(byteCount, 0)
            .addChunk(activeEpoch == 0 ? layers : cipher.encryptChunk(layers))) {
      generations.add(
          GenerationInfo.describeContent(
              id, contents.size(), generation.keyLayer(), generation.content()));
      contents.add(generation.content());
    }
    long nowMs = network.getNowUs() / 1000;
    Sha256 sha256 = Sha256.hashBytes(bytes);
    Sha256 keySha256 = Sha256.hashBytes(layers.keyBytes());
    Manifest manifest =
        new Manifest(
            id,
            previousNumber,
            (id.number() - gopStartNumber) % format.getSegmentsPerGop() == 0,
            format.segmentMs(),
            nowMs,
            id.streamId() == UPLOAD_ID ? 0 : nowMs + playoutDelayMs,
            last,
            sha256,
            keySha256,
            encryption,
            generations);
    return new TestSegment(signRecord(manifest), layers, contents);
  }

  public TestSegment getRendition(TestSegment segment, int rendition) {
    return segments.get(segment.getManifest().segment().withRendition(rendition));
  }

  /** Passes all renditions of {@code segment} to the edges. */
  public TestSegment publishSegment(TestSegment segment) {
    SegmentId id = segment.getManifest().segment();
    publishedNumbers.merge(id.streamId(), id.number(), Math::max);
    List<TestSegment> renditions = new ArrayList<>(List.of(segment));
    renditions.addAll(segments.subMap(id, false, id.withRendition(8), false).values());
    for (TestSegment rendition : renditions) {
      for (GenerationInfo generation : rendition.getManifest().generations()) {
        SignedRecord announcement = signRecord(new GenerationAnnouncement(generation));
        byte[] content = rendition.contents().get(generation.index());
        listConnectedEdges()
            .forEach(edge -> edge.node.onGeneration(network.getNowUs(), announcement, content));
      }
    }
    for (TestSegment rendition : renditions) {
      listConnectedEdges()
          .forEach(edge -> edge.node.onRecord(network.getNowUs(), rendition.record()));
    }
    return segment;
  }

  /** Continues another match, whose directory is older than the current one. */
  public void publishRestoredMatch() {
    directory = Directory.EMPTY;
    publishNextMatch();
  }

  /** Restores a backup without video: tickets and stream ids stay, and all numbers repeat. */
  public void restoreEmptyBackup() {
    startEmptyMatch(matchId + 1, ticketMatchId);
  }

  /** Restores a backup that keeps the schedules. */
  public void restoreBackupWithSchedules() {
    Map<Integer, Timeline.Stream> savedSchedules = new TreeMap<>(schedules);
    restoreEmptyBackup();
    schedules.putAll(savedSchedules);
  }

  /** Starts a match without video, and with other match tickets. */
  public void startEmptyMatch() {
    startEmptyMatch(matchId + NEXT_MATCH_STEP, matchId + NEXT_MATCH_STEP);
  }

  private void startEmptyMatch(long newMatchId, long newTicketMatchId) {
    segmentsByEndedMatchId.put(matchId, new HashMap<>(segments));
    ticketMatchId = newTicketMatchId;
    matchId = newMatchId;
    keyIndex = 0;
    clipEntries.clear();
    gopStartNumber = 0;
    segments.clear();
    schedules.clear();
    publishedNumbers.clear();
    contentKeys.clear();
    contentKeys.addKey(new ContentKey(LAST_EPOCH, matchId, 2));
    listConnectedEdges().forEach(TestEdge::restartNode);
    publishDirectory(false);
  }

  /** Stores the segments of an uploaded clip, which edges fetch on demand. */
  public List<TestSegment> uploadSegments(int count) {
    return Stream.generate(() -> captureSegment(UPLOAD_ID, SEGMENT_BYTES, false))
        .limit(count)
        .toList();
  }

  public SignedRecord publishClip(String name, List<TestSegment> clipSegments) {
    return publishClipEntry(name, clipSegments, false);
  }

  public SignedRecord publishWithdrawal(String name, List<TestSegment> clipSegments) {
    return publishClipEntry(name, clipSegments, true);
  }

  /** Publishes or withdraws a moment whose angles have consecutive segments each. */
  public SignedRecord publishMoment(
      String name, List<List<TestSegment>> angleSegments, boolean withdrawn) {
    List<Moment.Angle> angles = new ArrayList<>();
    for (List<TestSegment> video : angleSegments) {
      SegmentId first = video.get(0).getManifest().segment();
      int durationMs = format.segmentMs() * video.size();
      List<ClipEntry.Run> runs = List.of(new ClipEntry.Run(first.number(), video.size()));
      angles.add(
          new Moment.Angle(
              first.streamId(), format, runs, durationMs, 0, durationMs, 100 * angles.size()));
    }
    Moment.Angle main = angles.get(0);
    int sequence = clipEntries.size() + 1;
    SignedRecord record =
        publishRecord(
            new ClipEntry(
                matchId,
                sequence,
                name,
                name,
                withdrawn,
                main.durationMs(),
                format,
                main.streamId(),
                main.runs(),
                0,
                main.durationMs(),
                ClipEntry.Rank.OFFICIAL,
                sequence,
                new Moment(500, angles)));
    clipEntries.add(record);
    return record;
  }

  private SignedRecord publishClipEntry(
      String name, List<TestSegment> clipSegments, boolean withdrawn) {
    SegmentId first = clipSegments.get(0).getManifest().segment();
    ClipEntry entry =
        new ClipEntry(
            matchId,
            clipEntries.size() + 1,
            name,
            name,
            withdrawn,
            format.segmentMs() * clipSegments.size(),
            format,
            first.streamId(),
            List.of(new ClipEntry.Run(first.number(), clipSegments.size())));
    SignedRecord record = publishRecord(entry);
    clipEntries.add(record);
    return record;
  }

  /** Answers an edge's fetch, unless the segment is a live one that no edge has been given. */
  TestSegment findSavedSegment(SegmentId id) {
    Map.Entry<SegmentId, TestSegment> next = segments.ceilingEntry(id.withRendition(0));
    boolean saved =
        next != null
            && next.getKey().streamId() == id.streamId()
            && (id.streamId() == UPLOAD_ID
                || id.number() <= publishedNumbers.getOrDefault(id.streamId(), -1));
    TestSegment segment = saved ? segments.get(next.getKey().withRendition(id.rendition())) : null;
    return segment == null || segment.record().getKeyIndex() >= keyIndex
        ? segment
        : new TestSegment(signRecord(segment.getManifest()), segment.layers(), segment.contents());
  }

  TestSegment findSegment(long sourceMatchId, SegmentId id) {
    return segmentsByEndedMatchId.getOrDefault(sourceMatchId, segments).get(id);
  }

  /** Returns the segment that {@code stream} and {@code number} stand for under {@code source}. */
  TestSegment findSegment(Directory source, String stream, int number, int rendition) {
    return findSegment(
        source.matchId(), new SegmentId(source.findStream(stream).streamId(), number, rendition));
  }
}

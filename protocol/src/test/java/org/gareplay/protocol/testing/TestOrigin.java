package org.gareplay.protocol.testing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationCutter;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;

/** Creates and signs content. Only the {@code publish} methods pass it to the edges. */
public final class TestOrigin {
  /** The stream "live", of rank 0. */
  public static final int LIVE_ID = 77;

  /** The stream "goal-camera", of rank 1. */
  public static final int GOAL_CAMERA_ID = 78;

  public static final int UPLOAD_ID = 79;

  private static final int SEGMENT_BYTES = 12_000;

  /** Applies to the next directory and to later segments. */
  public int playoutDelayMs = 2000;

  private final TestNetwork network;
  private final Random random = new Random(2);
  private final Map<SegmentId, TestSegment> segments = new HashMap<>();
  private final Map<Integer, Integer> segmentCounts = new HashMap<>();
  private Directory directory = Directory.EMPTY;
  private long matchId = 1;
  private int clipSequence;
  private int keyIndex;

  TestOrigin(TestNetwork network) {
    this.network = network;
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
    network.edges.forEach(edge -> edge.node.onRecord(network.getNowUs(), record));
    return record;
  }

  public SignedRecord publishDirectory(boolean liveStopped) {
    directory =
        new Directory(
            directory.version() + 2,
            matchId,
            playoutDelayMs,
            List.of(
                new Directory.Entry(LIVE_ID, "live", liveStopped),
                new Directory.Entry(GOAL_CAMERA_ID, "goal-camera", false)));
    return publishRecord(directory);
  }

  /** Starts a match with an empty clip catalogue. */
  public void publishNextMatch() {
    matchId++;
    clipSequence = 0;
    publishDirectory(false);
  }

  public SignedRecord publishRotation() {
    SignedRecord rotation = publishRecord(new KeyRotation(getPublicKeyHex(keyIndex + 1)));
    keyIndex++;
    return rotation;
  }

  /** Creates the next segment of the stream "live", with a deadline one playout delay from now. */
  public TestSegment captureSegment() {
    return captureSegment(LIVE_ID, SEGMENT_BYTES, false);
  }

  /** Creates the next segment of {@code streamId}; an eighth of it is the key layer. */
  public TestSegment captureSegment(int streamId, int byteCount, boolean last) {
    SegmentId id = new SegmentId(streamId, segmentCounts.merge(streamId, 1, Integer::sum) - 1);
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    LayerChunk layers = Layers.createChunk(bytes, byteCount / 8, 2000, true);
    List<GenerationInfo> generations = new ArrayList<>();
    List<byte[]> contents = new ArrayList<>();
    for (GenerationCutter.Generation generation :
        new GenerationCutter(byteCount).addChunk(layers)) {
      generations.add(
          GenerationInfo.describeContent(
              id, contents.size(), generation.keyLayer(), generation.content()));
      contents.add(generation.content());
    }
    long nowMs = network.getNowUs() / 1000;
    Manifest manifest =
        new Manifest(
            id,
            2000,
            nowMs,
            streamId == UPLOAD_ID ? 0 : nowMs + playoutDelayMs,
            last,
            Sha256.hashBytes(bytes),
            Sha256.hashBytes(layers.keyBytes()),
            generations);
    segments.put(id, new TestSegment(signRecord(manifest), layers, contents));
    return segments.get(id);
  }

  public TestSegment publishSegment(TestSegment segment) {
    for (GenerationInfo generation : segment.getManifest().generations()) {
      SignedRecord announcement = signRecord(new GenerationAnnouncement(generation));
      network.edges.forEach(
          edge ->
              edge.node.onGeneration(
                  network.getNowUs(), announcement, segment.contents().get(generation.index())));
    }
    network.edges.forEach(edge -> edge.node.onRecord(network.getNowUs(), segment.record()));
    return segment;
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

  private SignedRecord publishClipEntry(
      String name, List<TestSegment> clipSegments, boolean withdrawn) {
    return publishRecord(
        new ClipEntry(
            matchId,
            ++clipSequence,
            name,
            name,
            withdrawn,
            2000 * clipSegments.size(),
            clipSegments.get(0).getManifest().segment(),
            clipSegments.size()));
  }

  TestSegment findSegment(SegmentId id) {
    return segments.get(id);
  }

  TestSegment findSegment(String stream, int number) {
    return findSegment(new SegmentId(directory.findStream(stream).streamId(), number));
  }
}

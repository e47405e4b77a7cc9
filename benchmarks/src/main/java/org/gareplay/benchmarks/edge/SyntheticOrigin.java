package org.gareplay.benchmarks.edge;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.transport.Connection;
import org.gareplay.server.transport.MessageHandler;
import org.gareplay.server.transport.ServerClock;

/**
 * Sends a live stream of random bytes to an edge, with its manifests and timelines, and records
 * when each generation left. Match time is this process's {@link ServerClock}.
 */
final class SyntheticOrigin implements MessageHandler {
  static final int STREAM_ID = 1;
  static final long MATCH_ID = 1;
  private static final int SEGMENT_MS = Manifest.NOMINAL_DURATION_MS;
  private static final int PLAYOUT_DELAY_MS = 2000;

  private final byte[] signingKey;
  private final Directory directory;
  private final Map<Long, Long> sentAtUsByGeneration = new ConcurrentHashMap<>();
  private final CompletableFuture<Connection> edge = new CompletableFuture<>();
  private final SplittableRandom random = new SplittableRandom(1);

  // The open segment, whose key layer is its first generation.
  private final List<GenerationInfo> generations = new ArrayList<>();
  private final MessageDigest segmentDigest = Sha256.createDigest();
  private Sha256 keyHash = Sha256.hashBytes(new byte[0]);

  private volatile Timeline.Stream stream =
      new Timeline.Stream(STREAM_ID, -1, false, ServerClock.getNowUs() / 1000, SEGMENT_MS);
  private long timelineDueMs;

  SyntheticOrigin(byte[] signingKey, double streamMbps) {
    this.signingKey = signingKey;
    StreamFormat format =
        new StreamFormat(SEGMENT_MS, SEGMENT_MS, List.of((int) (1000 * streamMbps)));
    directory =
        new Directory(
            1,
            MATCH_ID,
            PLAYOUT_DELAY_MS,
            List.of(new Directory.Entry(STREAM_ID, "live", false, format)));
  }

  @Override
  public void onMessage(Connection connection, byte[] bytes) {
    OriginMessage message = OriginMessage.parseMessage(bytes);
    if (message instanceof OriginMessage.Subscription subscription) {
      onSubscription(connection, subscription);
    } else if (message instanceof OriginMessage.EdgeMessage) {
      // The edge updates its schedule only while the origin returns it.
      connection.sendMessage(bytes);
    }
  }

  /** Subscriptions arrive at twice the pace of timelines, so they serve as their timer. */
  private void onSubscription(Connection connection, OriginMessage.Subscription subscription) {
    long nowUs = ServerClock.getNowUs();
    connection.sendMessage(
        new OriginMessage.LeaderReply(
                0, subscription.heartbeat().sentUs(), nowUs, 0, OriginMessage.CommitReceipt.NONE)
            .toBytes());
    if (subscription.matchId() != MATCH_ID) {
      sendRecord(connection, directory, nowUs / 1000);
    }
    if (nowUs / 1000 >= timelineDueMs) {
      timelineDueMs = (nowUs / 1000 / Timeline.INTERVAL_MS + 1) * Timeline.INTERVAL_MS;
      List<Timeline.Stream> streams = stream.latestNumber() < 0 ? List.of() : List.of(stream);
      sendRecord(connection, new Timeline(nowUs / 1000, PLAYOUT_DELAY_MS, streams), nowUs / 1000);
    }
    edge.complete(connection);
  }

  void awaitEdge() {
    edge.orTimeout(120, TimeUnit.SECONDS).join();
  }

  /** Sends a generation of the segment whose capture interval contains the current time. */
  void sendGeneration(int sizeBytes) {
    long nowMs = ServerClock.getNowUs() / 1000;
    SegmentId segment = new SegmentId(STREAM_ID, stream.getNumberAt(nowMs));
    if (generations.size() == Manifest.MAX_GENERATION_COUNT
        && generations.get(0).segment().equals(segment)) {
      throw new IllegalStateException(
          "the load generator has fallen behind by more than a segment");
    }
    if (!generations.isEmpty() && !generations.get(0).segment().equals(segment)) {
      publishSegment(nowMs);
    }
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    segmentDigest.update(content);
    keyHash = generations.isEmpty() ? Sha256.hashBytes(content) : keyHash;
    GenerationInfo info =
        GenerationInfo.describeContent(segment, generations.size(), generations.isEmpty(), content);
    generations.add(info);
    byte[] message =
        new OriginMessage.Generation(signRecord(new GenerationAnnouncement(info), nowMs), content)
            .toBytes();
    sentAtUsByGeneration.put(info.id(), ServerClock.getNowUs());
    edge.join().sendMessage(message);
  }

  private void publishSegment(long nowMs) {
    SegmentId segment = generations.get(0).segment();
    Manifest manifest =
        new Manifest(
            segment,
            SEGMENT_MS,
            stream.getScheduledEndMs(segment.number()),
            nowMs + PLAYOUT_DELAY_MS,
            false,
            Sha256.fromDigest(segmentDigest.digest()),
            keyHash,
            List.copyOf(generations));
    generations.clear();
    sendRecord(edge.join(), manifest, nowMs);
    stream = new Timeline.Stream(STREAM_ID, segment.number(), false, stream.epochMs(), SEGMENT_MS);
  }

  long getSentAtUs(long generationId) {
    return Objects.requireNonNull(sentAtUsByGeneration.get(generationId));
  }

  private void sendRecord(Connection connection, RecordBody body, long nowMs) {
    connection.sendMessage(
        new OriginMessage.Records(MATCH_ID, 0, 1, List.of(signRecord(body, nowMs)), null)
            .toBytes());
  }

  private SignedRecord signRecord(RecordBody body, long nowMs) {
    return SignedRecord.signRecord(body, MATCH_ID, nowMs, 0, signingKey);
  }
}

package org.gareplay.benchmarks.edge;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.origin.OriginMessage;
import org.gareplay.server.transport.Connection;
import org.gareplay.server.transport.MessageHandler;
import org.gareplay.server.transport.ServerClock;

/** Sends generations of random bytes to an edge, and records when each one left. */
final class SyntheticOrigin implements MessageHandler {
  static final int STREAM_ID = 1;
  private static final int GENERATIONS_PER_SEGMENT = 10;

  private final byte[] signingKey;
  private final byte[] directoryMessage;
  private final Map<Long, Long> sentAtUsByGeneration = new ConcurrentHashMap<>();
  private final CompletableFuture<Connection> edge = new CompletableFuture<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private int generationCount;

  SyntheticOrigin(byte[] signingKey) {
    this.signingKey = signingKey;
    Directory directory =
        new Directory(1, 1, 2000, List.of(new Directory.Entry(STREAM_ID, "live", false)));
    directoryMessage = new OriginMessage.Records(1, 0, 1, List.of(signRecord(directory))).toBytes();
  }

  @Override
  public void onMessage(Connection connection, byte[] message) {
    if (OriginMessage.parseMessage(message) instanceof OriginMessage.Subscription subscription) {
      connection.sendMessage(
          new OriginMessage.LeaderReply(
                  0, subscription.heartbeat().sentUs(), ServerClock.getNowUs(), 0)
              .toBytes());
      connection.sendMessage(directoryMessage);
      edge.complete(connection);
    }
  }

  void awaitEdge() {
    edge.orTimeout(120, TimeUnit.SECONDS).join();
  }

  void sendGeneration(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    int index = generationCount % GENERATIONS_PER_SEGMENT;
    SegmentId segment = new SegmentId(STREAM_ID, generationCount++ / GENERATIONS_PER_SEGMENT);
    GenerationInfo info = GenerationInfo.describeContent(segment, index, index == 0, content);
    byte[] message =
        new OriginMessage.Generation(signRecord(new GenerationAnnouncement(info)), content)
            .toBytes();
    sentAtUsByGeneration.put(info.id(), ServerClock.getNowUs());
    edge.join().sendMessage(message);
  }

  long getSentAtUs(long generationId) {
    return Objects.requireNonNull(sentAtUsByGeneration.get(generationId));
  }

  private SignedRecord signRecord(RecordBody body) {
    return SignedRecord.signRecord(body, ServerClock.getNowUs() / 1000, 0, signingKey);
  }
}

package org.gareplay.server.publisher;

import java.util.SplittableRandom;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.origin.Names;
import org.gareplay.server.origin.OriginMessage;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.SyncQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends one live stream to the origin, without I/O of its own. Each chunk goes through the spool,
 * which keeps it until its segment is acknowledged.
 *
 * <p>The origin numbers the segments and recognises a retry by the segment's random token, so a
 * publisher needs no memory of earlier runs. It probes all replicas; the one that answers leads.
 */
public final class Publisher {
  private static final long PROBE_INTERVAL_US = 50_000;

  private final String stream;
  private final int replicaCount;
  private final long randomSeed;
  private final PublisherHost host;
  private final Spool spool;
  private final SyncQueue syncQueue;
  private @Nullable SplittableRandom random;
  private long publisherId;
  private long nextProbeUs;
  private int leaderId = -1;
  private int sentChunkCount;

  /** Changes whenever sending restarts, which makes the replies to earlier probes obsolete. */
  private int attempt;

  /** The permanent refusal of the oldest segment, if there is one. */
  private OriginMessage.@Nullable Refusal rejection;

  private String lastRefusalReason = "";

  public Publisher(
      String stream, int replicaCount, long randomSeed, PublisherHost host, Disk disk) {
    this.stream = Names.checkStreamName(stream);
    this.replicaCount = replicaCount;
    this.randomSeed = randomSeed;
    this.host = host;
    spool = new Spool(disk, stream);
    syncQueue = new SyncQueue(disk, host::requestDiskSync);
  }

  /** Mixes the start time into the seed, so that a restart with the same seed reuses no token. */
  private SplittableRandom ensureStarted(long nowUs) {
    if (random == null) {
      random =
          new SplittableRandom(
              new SplittableRandom(randomSeed + stream.hashCode()).nextLong() + nowUs);
      publisherId = random.nextLong();
    }
    return random;
  }

  /** Adds a chunk whose capture ended now. {@code endOfFeed} marks the last chunk of the feed. */
  public void addChunk(long nowUs, LayerChunk chunk, boolean endOfFeed) {
    spool.appendChunk(nowUs, chunk, endOfFeed, ensureStarted(nowUs).nextLong() | 1);
    discardRejectedSegment();
    sendChunks(nowUs);
    syncQueue.runAfterSync(() -> {});
    syncQueue.startPendingSync(nowUs);
  }

  public void onMessage(long nowUs, int replicaId, byte[] bytes) {
    OriginMessage message;
    try {
      message = OriginMessage.parseMessage(bytes);
    } catch (MalformedMessageException e) {
      reportRefusal("malformed message from replica " + replicaId + ": " + e.getMessage(), false);
      return;
    }
    if (message instanceof OriginMessage.ProbeReply reply) {
      if (rejection == null
          && reply.attempt() == attempt
          && (replicaId != leaderId || reply.receivedCount() < reply.sentCount())) {
        restartSending(nowUs, replicaId, reply.receivedCount());
      }
    } else if (message instanceof OriginMessage.Acknowledgement acknowledgement
        && isOldestSegment(acknowledgement.segmentToken())) {
      lastRefusalReason = "";
      rejection = null;
      spool.removeOldestSegment();
      host.onAcknowledged((Manifest) acknowledgement.manifest().getBody());
      restartSending(nowUs, replicaId, 0);
    } else if (message instanceof OriginMessage.Refusal refusal
        && isOldestSegment(refusal.segmentToken())) {
      if (refusal.permanent()) {
        rejection = refusal;
      }
      if (!discardRejectedSegment()) {
        reportRefusal(refusal.reason(), false);
      }
      restartSending(nowUs, -1, 0);
    }
  }

  /** Waits for the segment's last chunk, because its remainder must not become a segment. */
  private boolean discardRejectedSegment() {
    if (rejection == null || !spool.isOldestComplete()) {
      return false;
    }
    spool.removeOldestSegment();
    reportRefusal(rejection.reason(), true);
    rejection = null;
    return true;
  }

  private boolean isOldestSegment(long segmentToken) {
    return segmentToken != 0 && segmentToken == spool.getOldestToken();
  }

  private void reportRefusal(String reason, boolean discarded) {
    if (discarded || !reason.equals(lastRefusalReason)) {
      lastRefusalReason = reason;
      host.onRefused(reason, discarded);
    }
  }

  private void restartSending(long nowUs, int replicaId, int chunkIndex) {
    attempt++;
    leaderId = replicaId;
    sentChunkCount = chunkIndex;
    sendChunks(nowUs);
  }

  private void sendChunks(long nowUs) {
    for (; leaderId >= 0 && sentChunkCount < spool.getOldestChunkCount(); sentChunkCount++) {
      Spool.Entry entry = spool.readOldestChunk(sentChunkCount);
      int ageMs =
          (int) Math.max(0, Math.min(Integer.MAX_VALUE, (nowUs - entry.capturedAtUs()) / 1000));
      host.sendToOrigin(
          leaderId,
          new OriginMessage.Chunk(
                  getPosition(sentChunkCount), ageMs, entry.endOfFeed(), entry.chunk())
              .toBytes());
    }
  }

  private OriginMessage.IngestPosition getPosition(int chunkIndex) {
    return new OriginMessage.IngestPosition(
        stream, publisherId, spool.getOldestToken(), chunkIndex);
  }

  public void onDiskSynced(long nowUs) {
    syncQueue.onDiskSynced(nowUs);
    syncQueue.startPendingSync(nowUs);
  }

  public void onTimer(long nowUs) {
    ensureStarted(nowUs);
    if (nowUs >= nextProbeUs) {
      nextProbeUs = nowUs + PROBE_INTERVAL_US;
      for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
        host.sendToOrigin(
            replicaId,
            new OriginMessage.Probe(
                    getPosition(replicaId == leaderId ? sentChunkCount : 0), attempt)
                .toBytes());
      }
    }
  }

  /** Returns 0 before the first {@link #onTimer}. */
  public long getNextTimerUs() {
    return nextProbeUs;
  }

  /** Returns the number of unacknowledged segments, including the one being captured. */
  public int getSpooledSegmentCount() {
    return spool.getSegmentCount();
  }
}

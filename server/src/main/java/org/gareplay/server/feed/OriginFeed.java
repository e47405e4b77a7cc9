package org.gareplay.server.feed;

import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.origin.OriginMessage;

/**
 * An edge's client of the origin, without I/O. It stays subscribed to all replicas, so it needs no
 * failure detection: whichever replica leads pushes to it, and a gap triggers a replay.
 */
public final class OriginFeed {
  private static final long SUBSCRIPTION_INTERVAL_US = 250_000;
  private static final long LEADER_TIMEOUT_US = 600_000;

  private final int edgeId;
  private final int replicaCount;
  private final OriginTransport transport;
  private final EdgeNode edge;
  private long nextSubscriptionUs;
  private long matchId;
  private int position;
  private int clipSequence;
  private int leaderId = -1;
  private long leaderHeardAtUs;

  private long malformedMessageCount;

  public OriginFeed(int edgeId, int replicaCount, OriginTransport transport, EdgeNode edge) {
    this.edgeId = edgeId;
    this.replicaCount = replicaCount;
    this.transport = transport;
    this.edge = edge;
  }

  /** Asks the leader, or without one every replica. May be called from within the edge. */
  public void fetchSegment(SegmentId segment) {
    byte[] request = new OriginMessage.Fetch(segment).toBytes();
    for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
      if (leaderId < 0 || replicaId == leaderId) {
        transport.sendToOrigin(replicaId, request);
      }
    }
  }

  /** Implements {@code EdgeHost.sendToEdges}. */
  public void sendToEdges(int targetEdgeId, byte[] message) {
    if (leaderId >= 0) {
      transport.sendToOrigin(
          leaderId, new OriginMessage.EdgeMessage(targetEdgeId, message).toBytes());
    }
  }

  public void onMessage(long nowUs, int replicaId, byte[] bytes) {
    OriginMessage message;
    try {
      message = OriginMessage.parseMessage(bytes);
    } catch (MalformedMessageException e) {
      malformedMessageCount++;
      return;
    }
    onMessage(nowUs, replicaId, message);
  }

  /** Handles a parsed message, which several feeds in one process may share. */
  public void onMessage(long nowUs, int replicaId, OriginMessage message) {
    if (message instanceof OriginMessage.Generation generation) {
      edge.onGeneration(nowUs, generation.announcement(), generation.content());
    } else if (message instanceof OriginMessage.StoredSegment segment) {
      edge.onStoredSegment(nowUs, segment.manifest(), segment.contents());
    } else if (message instanceof OriginMessage.Records records) {
      onRecords(nowUs, replicaId, records);
    } else if (message instanceof OriginMessage.EdgeMessage edgeMessage) {
      edge.onEdgeMessage(nowUs, edgeMessage.payload());
    }
  }

  private void onRecords(long nowUs, int replicaId, OriginMessage.Records message) {
    leaderId = replicaId;
    leaderHeardAtUs = nowUs;
    if (message.matchId() != matchId) {
      matchId = message.matchId();
      position = 0;
      clipSequence = 0;
    }
    for (SignedRecord record : message.records()) {
      edge.onRecord(nowUs, record);
      if (record.getBody() instanceof ClipEntry entry
          && entry.sequence() == clipSequence + 1
          && isInContext(message)) {
        clipSequence++;
      }
    }
    if (message.requiredPosition() <= position) {
      position = Math.max(position, message.position());
    } else {
      sendSubscription(replicaId);
    }
  }

  /** After a gap the edge may lack the key or directory for a pushed record; a replay has both. */
  private boolean isInContext(OriginMessage.Records message) {
    return message.requiredPosition() <= position || message.records().size() > 1;
  }

  public void onTimer(long nowUs) {
    if (nowUs < nextSubscriptionUs) {
      return;
    }
    nextSubscriptionUs = nowUs + SUBSCRIPTION_INTERVAL_US;
    if (nowUs - leaderHeardAtUs > LEADER_TIMEOUT_US) {
      leaderId = -1;
    }
    for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
      sendSubscription(replicaId);
    }
  }

  /** Returns 0 before the first {@link #onTimer}. */
  public long getNextTimerUs() {
    return nextSubscriptionUs;
  }

  /** Returns whether a leader answered recently. */
  public boolean isConnected() {
    return leaderId >= 0;
  }

  public long getMalformedMessageCount() {
    return malformedMessageCount;
  }

  private void sendSubscription(int replicaId) {
    transport.sendToOrigin(
        replicaId,
        new OriginMessage.Subscription(edgeId, matchId, position, clipSequence).toBytes());
  }
}

package org.gareplay.server.origin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;

/**
 * Serves the edges. They subscribe to every replica, so a new leader can push without waiting for
 * them to notice the failover.
 */
final class FeedService {
  private static final long SUBSCRIPTION_TIMEOUT_US = 3_000_000;
  private static final long REPLAY_WINDOW_MS = 10_000;
  private static final int MAX_REPLAY_MANIFEST_COUNT = 64;
  private static final int CLIP_PAGE_SIZE = 500;
  private static final int CACHED_SEGMENT_COUNT = 8;

  private final OriginHost host;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final Map<Integer, Long> expiryUsByConnection = new LinkedHashMap<>();

  /** Encoded answers: after a goal, every edge asks for the same few segments. */
  private final Map<SegmentId, byte[]> segmentCache = new LinkedHashMap<>();

  private final Map<Integer, Integer> connectionsByEdgeId = new HashMap<>();
  private int position;

  FeedService(Replica replica) {
    host = replica.host();
    context = replica.context();
    log = replica.log();
    state = replica.state();
  }

  int getSubscriberCount() {
    removeExpiredSubscribers();
    return expiryUsByConnection.size();
  }

  void pushGeneration(SignedRecord announcement, byte[] content) {
    pushMessage(new OriginMessage.Generation(announcement, content));
  }

  void pushRecord(SignedRecord record) {
    position++;
    pushMessage(
        new OriginMessage.Records(
            state.getDirectory().matchId(), position - 1, position, List.of(record)));
  }

  /** Makes edges ask for the records that the previous leader committed but did not push. */
  void onLeadershipChanged() {
    if (position > 0) {
      pushMessage(
          new OriginMessage.Records(state.getDirectory().matchId(), position, position, List.of()));
    }
  }

  void onEdgeMessage(OriginMessage.EdgeMessage message) {
    Integer connectionId = connectionsByEdgeId.get(message.edgeId());
    if (message.edgeId() == EdgeHost.ALL_EDGES) {
      pushMessage(message);
    } else if (connectionId != null) {
      host.sendToClient(connectionId, message.toBytes());
    }
  }

  private void pushMessage(OriginMessage message) {
    if (log.isLeader()) {
      removeExpiredSubscribers();
      byte[] bytes = message.toBytes();
      expiryUsByConnection.keySet().forEach(connectionId -> host.sendToClient(connectionId, bytes));
    }
  }

  private void removeExpiredSubscribers() {
    expiryUsByConnection.values().removeIf(expiryUs -> expiryUs < context.getNowUs());
  }

  void onSubscription(int connectionId, OriginMessage.Subscription subscription) {
    if (expiryUsByConnection.put(connectionId, context.getNowUs() + SUBSCRIPTION_TIMEOUT_US)
        == null) {
      removeExpiredSubscribers();
    }
    connectionsByEdgeId.put(subscription.edgeId(), connectionId);
    SignedRecord directory = state.getDirectoryRecord();
    if (!log.isLeader() || directory == null) {
      return;
    }
    long matchId = state.getDirectory().matchId();
    boolean sameMatch = subscription.matchId() == matchId;
    List<SignedRecord> records = new ArrayList<>();
    boolean complete = true;
    if (!sameMatch || subscription.position() < position) {
      records.addAll(state.getSigner().getRotations());
      records.add(directory);
      state
          .getDirectory()
          .streams()
          .forEach(stream -> records.addAll(readRecentManifests(stream.streamId())));
      complete = addClipPage(records, sameMatch ? subscription.clipSequence() : 0);
    }
    // An incomplete replay does not advance the edge's position, so the edge asks for the next
    // page.
    host.sendToClient(
        connectionId,
        new OriginMessage.Records(matchId, complete ? 0 : position, position, records).toBytes());
  }

  private Collection<SignedRecord> readRecentManifests(int streamId) {
    ArrayDeque<SignedRecord> manifests = new ArrayDeque<>();
    for (int number = state.getSegmentCount(streamId) - 1;
        number >= 0 && manifests.size() < MAX_REPLAY_MANIFEST_COUNT;
        number--) {
      SignedRecord manifest = state.readManifestRecord(new SegmentId(streamId, number));
      if (!manifests.isEmpty()
          && manifest.getSignedAtMs() < context.getNowMs() - REPLAY_WINDOW_MS) {
        break;
      }
      manifests.addFirst(manifest);
    }
    return manifests;
  }

  /** Adds clip entries after {@code knownSequence}, and returns whether these were all. */
  private boolean addClipPage(List<SignedRecord> records, int knownSequence) {
    Catalogue catalogue = state.getCatalogue();
    int lastSequence = Math.min(catalogue.getLastSequence(), knownSequence + CLIP_PAGE_SIZE);
    for (int sequence = knownSequence + 1; sequence <= lastSequence; sequence++) {
      records.add(state.readRecord(catalogue.getEntryLogIndex(sequence)));
    }
    return lastSequence == catalogue.getLastSequence();
  }

  /** Saved segments never change, so any replica answers, also without a quorum. */
  void onFetch(int connectionId, SegmentId segment) {
    if (!log.isCaughtUp() || !state.isPublic(segment.streamId()) || !state.isSaved(segment)) {
      return;
    }
    byte[] answer = segmentCache.get(segment);
    if (answer == null) {
      OriginMessage.StoredSegment stored = state.readSegment(segment);
      if (stored == null) {
        return;
      }
      answer = stored.toBytes();
      segmentCache.put(segment, answer);
      if (segmentCache.size() > CACHED_SEGMENT_COUNT) {
        segmentCache.remove(segmentCache.keySet().iterator().next());
      }
    }
    host.sendToClient(connectionId, answer);
  }
}

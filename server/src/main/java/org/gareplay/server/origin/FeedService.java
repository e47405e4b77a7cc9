package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.origin.ClientTransport.Client;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Serves the edges. They subscribe to every replica, so a new leader can push without waiting for
 * them to notice the failover. An edge's position is the log index of the last record that it has.
 */
final class FeedService {
  private static final long SUBSCRIPTION_TIMEOUT_US = 3_000_000;

  /** Short, because an edge that reaches the leader again receives everything twice meanwhile. */
  private static final long RELAYED_SUBSCRIPTION_TIMEOUT_US = 400_000;

  private static final long REPLAY_WINDOW_MS = 10_000;
  private static final int MAX_REPLAY_SEGMENT_COUNT =
      (int) REPLAY_WINDOW_MS / StreamFormat.MIN_SEGMENT_MS;
  private static final int CLIP_PAGE_SIZE = 500;
  private static final int MAX_CACHED_BYTES = 32 << 20;

  private record Subscriber(int edgeId, long expiryUs) {}

  private final OriginHost host;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final ClientTransport clients;
  private final Map<Client, Subscriber> subscribers = new LinkedHashMap<>();

  /** Encoded answers: after a goal, every edge asks for the same few segments. */
  private final Map<SegmentId, byte[]> segmentCache = new LinkedHashMap<>();

  private int cachedBytes;
  private @Nullable SignedRecord cachedDirectory;
  private int position;

  /** The position of an edge that has received all of this leader's messages. */
  private int pushedPosition;

  FeedService(Replica replica, MatchTimeService time, ClientTransport clients) {
    host = replica.host();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.clients = clients;
  }

  /** Returns the number of edges that are connected to this replica. */
  int getSubscriberCount() {
    return (int) listSubscribers(EdgeHost.ALL_EDGES).stream().filter(clients::isLocal).count();
  }

  private List<Client> listSubscribers(int edgeId) {
    List<Client> matches = new ArrayList<>();
    subscribers.forEach(
        (client, subscriber) -> {
          if (subscriber.expiryUs >= context.getNowUs()
              && (edgeId == EdgeHost.ALL_EDGES || edgeId == subscriber.edgeId)) {
            matches.add(client);
          }
        });
    return matches;
  }

  void onEntryApplied(int logIndex) {
    position = logIndex;
  }

  /** Makes edges ask for the records that the previous leader committed but did not push. */
  void resetPosition() {
    pushedPosition = position;
  }

  void pushGeneration(SignedRecord announcement, byte[] content) {
    clients.sendMessage(
        listSubscribers(EdgeHost.ALL_EDGES), new OriginMessage.Generation(announcement, content));
  }

  /** Pushes {@code records}, which cover all entries that were applied since the previous push. */
  void pushRecords(List<SignedRecord> records) {
    clients.sendMessage(
        listSubscribers(EdgeHost.ALL_EDGES),
        new OriginMessage.Records(
            state.getDirectory().matchId(),
            pushedPosition,
            position,
            records,
            state.getAccess().findUpdateAfter(pushedPosition, state.getDirectory().matchId())));
    pushedPosition = position;
  }

  void onEdgeMessage(OriginMessage.EdgeMessage message) {
    clients.sendMessage(listSubscribers(message.edgeId()), message);
  }

  void onSubscription(Client client, OriginMessage.Subscription subscription) {
    long nowUs = context.getNowUs();
    long timeoutUs =
        clients.isLocal(client) ? SUBSCRIPTION_TIMEOUT_US : RELAYED_SUBSCRIPTION_TIMEOUT_US;
    if (subscribers.put(client, new Subscriber(subscription.edgeId(), nowUs + timeoutUs)) == null) {
      subscribers.values().removeIf(subscriber -> subscriber.expiryUs < nowUs);
    }
    long matchId = state.getDirectory().matchId();
    boolean sameMatch = subscription.matchId() == matchId;
    if (!time.isServing() || (sameMatch && subscription.position() >= position)) {
      return;
    }
    List<SignedRecord> records = new ArrayList<>(state.getSigner().getRotations());
    records.add(Objects.requireNonNull(state.getDirectoryRecord()));
    for (Directory.Entry stream : state.getDirectory().streams()) {
      addRecentManifests(records, stream.streamId(), sameMatch ? subscription.position() : 0);
    }
    // An incomplete replay does not advance the edge's position, so the edge asks for the next
    // page.
    boolean complete = addClipPage(records, sameMatch ? subscription.clipSequence() : 0);
    clients.sendMessage(
        client,
        new OriginMessage.Records(
            matchId,
            0,
            complete ? position : 0,
            records,
            state.getAccess().findUpdateAfter(sameMatch ? subscription.position() : 0, matchId)));
  }

  /**
   * Adds the latest segment and those of the replay window, if they follow {@code knownPosition}.
   */
  private void addRecentManifests(List<SignedRecord> records, int streamId, int knownPosition) {
    SegmentIndex index = state.getIndex(streamId);
    long oldestDeadlineMs =
        time.getNowMs() - REPLAY_WINDOW_MS + state.getDirectory().playoutDelayMs();
    int count = index.getCount();
    for (int segmentIndex = Math.max(0, count - MAX_REPLAY_SEGMENT_COUNT);
        segmentIndex < count;
        segmentIndex++) {
      SegmentId segment = new SegmentId(streamId, index.getNumber(segmentIndex));
      if (index.getLogIndex(segmentIndex) > knownPosition
          && (segmentIndex == count - 1 || state.getDeadlineMs(segment) >= oldestDeadlineMs)) {
        records.addAll(state.signManifests(segment));
      }
    }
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

  /**
   * Saved segments never change, so any replica answers, also without a quorum. The answer for a
   * number in a gap is the next segment, whose manifest proves the gap.
   */
  void onFetch(int connectionId, SegmentId requested) {
    if (!log.isCaughtUp() || !state.isPublic(requested.streamId())) {
      return;
    }
    for (SegmentId next : state.listSegments(requested.streamId(), requested.number(), 1)) {
      SegmentId rendition = next.withRendition(requested.rendition());
      sendSegment(connectionId, state.isSaved(rendition) ? rendition : next);
    }
  }

  private void sendSegment(int connectionId, SegmentId segment) {
    if (cachedDirectory != state.getDirectoryRecord()) {
      // The directory may have retired the key that signed the cached manifests.
      cachedDirectory = state.getDirectoryRecord();
      segmentCache.clear();
      cachedBytes = 0;
    }
    byte[] answer = segmentCache.get(segment);
    if (answer == null) {
      OriginMessage.StoredSegment stored = state.readSegment(segment);
      if (stored == null) {
        return;
      }
      answer = stored.toBytes();
      if (!state.getUnrecordedSegments().contains(segment.withRendition(0))) {
        cacheAnswer(segment, answer);
      }
    }
    host.sendToClient(connectionId, answer);
  }

  private void cacheAnswer(SegmentId segment, byte[] answer) {
    segmentCache.put(segment, answer);
    cachedBytes += answer.length;
    for (Iterator<byte[]> oldest = segmentCache.values().iterator();
        cachedBytes > MAX_CACHED_BYTES; ) {
      cachedBytes -= oldest.next().length;
      oldest.remove();
    }
  }
}

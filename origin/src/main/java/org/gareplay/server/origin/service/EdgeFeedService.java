package org.gareplay.server.origin.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.FeedSelection;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.replica.ClientTransport;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.OriginHost;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Serves the edges. They subscribe to every replica, so a new leader can push without waiting for
 * them to notice the failover. An edge's position is the log index of the last record that it has.
 */
public final class EdgeFeedService {
  private static final long SUBSCRIPTION_TIMEOUT_US = 3_000_000;

  /** Short, because an edge that reaches the leader again receives records twice meanwhile. */
  private static final long RELAYED_SUBSCRIPTION_TIMEOUT_US = 400_000;

  /**
   * A replay is repeated only after this time plus 1 µs per byte, in case it is still in flight.
   */
  private static final long REPLAY_TIMEOUT_US = 40_000;

  /** A block that gains a viewer relays the video of this period. */
  private static final long BACKLOG_US = 1000L * StreamFormat.MAX_SEGMENT_MS;

  /**
   * A late leader makes all edges ask for replays, which must not delay it further. These bytes
   * take about a tenth of its thread, and a second's worth covers a change of leader with 200
   * edges.
   */
  private static final long REPLAY_BYTES_PER_US = 50;

  private static final long REPLAY_BURST_US = 1_000_000;

  /**
   * Limits the broadcasts that follow another edge's, so never those of a single coordinator. When
   * its messages are late, every edge takes over, and their schedules would keep all messages late.
   */
  private static final double TAKEOVER_BYTES_PER_SECOND = 400_000;

  private static final double TAKEOVER_BURST_BYTES = 2 << 16;

  private static final int MAX_CACHED_BYTES = 32 << 20;

  /** The segments that may wait for the disk. An edge repeats a fetch that exceeds this. */
  private static final int MAX_FETCH_COUNT = 1024;

  /** Each read holds a whole file in memory until the replica's thread has answered it. */
  private static final int MAX_READ_COUNT = 4;

  private static final class Subscriber {
    int edgeId;
    long expiryUs;

    /** An edge has one such path. Copies would sustain the congestion that made it open others. */
    boolean carriesVideo;

    FeedSelection selection = FeedSelection.ALL;

    /** The edge's position and clip sequence that the latest replay answered. */
    List<Integer> replayedState = List.of();

    long replayExpiryUs;
  }

  /**
   * Most renditions have no subscriber, so an announcement is signed only when it is first sent.
   */
  private final class PushedGeneration {
    final long timeUs = context.getNowUs();
    final SegmentId segment;
    private final GenerationAnnouncement announcement;
    private final long signedAtMs;
    private final byte[] content;
    private @Nullable SignedRecord record;

    PushedGeneration(GenerationAnnouncement announcement, long signedAtMs, byte[] content) {
      this.announcement = announcement;
      this.signedAtMs = signedAtMs;
      this.content = content;
      segment = announcement.generation().segment();
    }

    OriginMessage.Generation createMessage() {
      if (record == null) {
        record = state.getSigner().signRecord(announcement, signedAtMs);
      }
      return new OriginMessage.Generation(record, content);
    }
  }

  private final OriginHost host;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final ClientTransport clients;
  private final ReplayBuilder replays;
  private final Map<Client, Subscriber> subscribers = new LinkedHashMap<>();

  /** What an edge gets when it selects a further stream, oldest first. */
  private final Deque<PushedGeneration> backlog = new ArrayDeque<>();

  /** Encoded answers: after a goal, every edge asks for the same few segments. */
  private final Map<SegmentId, byte[]> segmentCache = new LinkedHashMap<>();

  /** The edges that wait for each segment, oldest fetch first. */
  private final Map<SegmentId, Set<Integer>> connectionIdsByFetch = new LinkedHashMap<>();

  private final Set<SegmentId> readingSegments = new HashSet<>();
  private final TokenBucket takeoverAllowance = new TokenBucket();
  private @Nullable Client broadcaster;
  private long replayBudgetUsedUntilUs = Long.MIN_VALUE;
  private int cachedBytes;
  private @Nullable SignedRecord cachedDirectory;
  private int lastRecordIndex;

  /** The log index of the first change that the leader still withholds. */
  private int withheldIndex = Integer.MAX_VALUE;

  /** The position of an edge that has received all of this leader's messages. */
  private int pushedPosition;

  /** The records up to this log index precede the term, so only a replay carries them. */
  private int inheritedIndex;

  private int pushedKeyIndex;

  public EdgeFeedService(Replica replica, MatchTimeService time, ClientTransport clients) {
    host = replica.host();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.clients = clients;
    replays = new ReplayBuilder(state, time);
  }

  /** Returns the number of edges that are connected to this replica. */
  public int getSubscriberCount() {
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
    lastRecordIndex = logIndex;
  }

  /**
   * Keeps the edges' position below {@code logIndex}, so that they notice if they miss its push.
   */
  void setWithheldIndex(int logIndex) {
    withheldIndex = logIndex;
  }

  /** Returns whether the leader has committed the change at {@code logIndex}, but not pushed it. */
  boolean isUnpublished(int logIndex) {
    return logIndex >= withheldIndex;
  }

  private int getPosition() {
    return Math.min(lastRecordIndex, withheldIndex - 1);
  }

  /** Makes edges ask for the records that the previous leader committed but did not push. */
  void resetPosition() {
    backlog.clear();
    inheritedIndex = lastRecordIndex;
    pushedPosition = getPosition();
  }

  void pushGeneration(GenerationAnnouncement announcement, long signedAtMs, byte[] content) {
    PushedGeneration pushed = new PushedGeneration(announcement, signedAtMs, content);
    expireBacklog();
    backlog.addLast(pushed);
    List<Client> receivers = new ArrayList<>();
    subscribers.forEach(
        (client, subscriber) -> {
          if (subscriber.expiryUs >= context.getNowUs()
              && subscriber.carriesVideo
              && subscriber.selection.containsSegment(state.getDirectory(), pushed.segment)) {
            receivers.add(client);
          }
        });
    if (!receivers.isEmpty()) {
      clients.sendMessage(receivers, pushed.createMessage());
    }
  }

  /** Pushes {@code changes}, which cover all entries from the previous push to the position. */
  void pushRecords(List<SignedRecord> changes) {
    List<SignedRecord> records = new ArrayList<>(changes);
    int keyIndex = Objects.requireNonNull(state.getDirectoryRecord()).getKeyIndex();
    if (keyIndex > pushedKeyIndex) {
      // Edges drop the manifests of a retired key, also of segments that are still to be played.
      pushedKeyIndex = keyIndex;
      records.addAll(replays.listManifests(0, time.getNowMs()));
    }
    pushedPosition = Math.max(pushedPosition, Math.min(getPosition(), inheritedIndex));
    clients.sendMessage(
        listSubscribers(EdgeHost.ALL_EDGES),
        new OriginMessage.Records(
            state.getDirectory().matchId(),
            pushedPosition,
            getPosition(),
            records,
            state.getAccess().findUpdateAfter(pushedPosition, state.getDirectory().matchId())));
    pushedPosition = getPosition();
  }

  public void onEdgeMessage(Client sender, OriginMessage.EdgeMessage message) {
    if (message.edgeId() == EdgeHost.ALL_EDGES && !sender.equals(broadcaster)) {
      if (!takeoverAllowance.tryTake(
          context.getNowUs(),
          message.payload().length,
          TAKEOVER_BYTES_PER_SECOND,
          TAKEOVER_BURST_BYTES)) {
        return;
      }
      broadcaster = sender;
    }
    clients.sendMessage(listSubscribers(message.edgeId()), message);
  }

  /** {@code lagging} is whether this replica has been without a majority for seconds. */
  public void onSubscription(
      Client client, OriginMessage.Subscription subscription, boolean lagging) {
    long nowUs = context.getNowUs();
    long timeoutUs =
        clients.isLocal(client) ? SUBSCRIPTION_TIMEOUT_US : RELAYED_SUBSCRIPTION_TIMEOUT_US;
    if (!subscribers.containsKey(client)) {
      subscribers.values().removeIf(subscriber -> subscriber.expiryUs < nowUs);
    }
    Subscriber subscriber = subscribers.computeIfAbsent(client, key -> new Subscriber());
    subscriber.edgeId = subscription.edgeId();
    subscriber.expiryUs = nowUs + timeoutUs;
    selectVideoPath(subscription.edgeId(), subscription.relayId());
    FeedSelection previousSelection = subscriber.selection;
    subscriber.selection = subscription.selection();
    if (time.isServing()) {
      sendBacklog(client, subscriber, previousSelection);
      sendDueReplay(client, subscriber, subscription);
      if (subscription.outdatedSequence() > 0) {
        clients.sendMessage(client, replays.createRenewal(subscription.outdatedSequence()));
      }
    } else if (lagging && needsStaleReplay(client, subscription)) {
      // The edge gets no timeline, so it tells its phones that it is stale.
      clients.sendMessage(client, time.createStaleReply(subscription.heartbeat().sentUs()));
      sendDueReplay(client, subscriber, subscription);
    }
  }

  /** Sends the recent video of new streams. A further rendition is selected before it is needed. */
  private void sendBacklog(Client client, Subscriber subscriber, FeedSelection previous) {
    if (!subscriber.carriesVideo || subscriber.selection.equals(previous)) {
      return;
    }
    expireBacklog();
    Directory directory = state.getDirectory();
    for (PushedGeneration pushed : backlog) {
      if (!previous.containsStream(directory, pushed.segment.streamId())
          && subscriber.selection.containsSegment(directory, pushed.segment)
          && state.isPublic(pushed.segment.streamId())) {
        clients.sendMessage(client, pushed.createMessage());
      }
    }
  }

  private void expireBacklog() {
    while (!backlog.isEmpty() && context.getNowUs() - backlog.getFirst().timeUs > BACKLOG_US) {
      backlog.removeFirst();
    }
  }

  private void selectVideoPath(int edgeId, int relayId) {
    subscribers.forEach(
        (client, subscriber) -> {
          if (subscriber.edgeId == edgeId) {
            subscriber.carriesVideo =
                relayId < 0 ? clients.isLocal(client) : relayId == client.replicaId();
          }
        });
  }

  /** Returns whether a new edge reaches no leader, and this replica has a state to give it. */
  private boolean needsStaleReplay(Client client, OriginMessage.Subscription subscription) {
    return clients.isLocal(client)
        && subscription.position() == 0
        && subscription.heartbeat().relayRequested()
        && log.isCaughtUp()
        && log.findPendingRestoreId() == 0
        && time.isClockRunning()
        && state.getAccess().isReady();
  }

  private void sendDueReplay(
      Client client, Subscriber subscriber, OriginMessage.Subscription subscription) {
    boolean sameMatch = subscription.matchId() == state.getDirectory().matchId();
    int knownPosition = sameMatch ? subscription.position() : 0;
    int knownSequence = sameMatch ? subscription.clipSequence() : 0;
    List<Integer> knownState = List.of(knownPosition, knownSequence);
    if (knownPosition >= getPosition()
        || (sameMatch && !subscription.replayRequested())
        || context.getNowUs() < replayBudgetUsedUntilUs
        || (knownState.equals(subscriber.replayedState)
            && context.getNowUs() < subscriber.replayExpiryUs)) {
      return;
    }
    byte[] replay = replays.createReplay(knownPosition, knownSequence, getPosition()).toBytes();
    replayBudgetUsedUntilUs =
        Math.max(replayBudgetUsedUntilUs, context.getNowUs() - REPLAY_BURST_US)
            + replay.length / REPLAY_BYTES_PER_US;
    subscriber.replayedState = knownState;
    subscriber.replayExpiryUs = context.getNowUs() + REPLAY_TIMEOUT_US + replay.length;
    clients.sendBytes(List.of(client), replay);
  }

  /**
   * Saved segments never change, so any replica answers, also without a quorum. The answer for a
   * number in a gap is the next segment, whose manifest proves the gap.
   */
  public void onFetch(int connectionId, SegmentId requested) {
    if (!log.isCaughtUp() || !state.isPublic(requested.streamId())) {
      return;
    }
    for (SegmentId next : state.listSegments(requested.streamId(), requested.number(), 1)) {
      if (state.hasKnownDeadline(next)) {
        fetchSegment(connectionId, next.withRendition(requested.rendition()));
      }
    }
  }

  private void fetchSegment(int connectionId, SegmentId segment) {
    Set<Integer> waitingIds = connectionIdsByFetch.get(segment);
    byte[] answer = findCachedAnswer(segment);
    if (answer != null) {
      host.sendToClient(connectionId, answer);
    } else if (waitingIds != null) {
      waitingIds.add(connectionId);
    } else if (connectionIdsByFetch.size() < MAX_FETCH_COUNT) {
      connectionIdsByFetch.put(segment, new LinkedHashSet<>(List.of(connectionId)));
      startReads();
    }
  }

  private void startReads() {
    for (SegmentId segment : List.copyOf(connectionIdsByFetch.keySet())) {
      if (readingSegments.size() >= MAX_READ_COUNT) {
        return;
      }
      if (!connectionIdsByFetch.containsKey(segment) || readingSegments.contains(segment)) {
        continue;
      }
      if (state.isSaved(segment.withRendition(0))) {
        readingSegments.add(segment);
        log.prefetchBlob(state.getLogIndex(segment), () -> completeFetch(segment));
      } else {
        connectionIdsByFetch.remove(segment);
      }
    }
  }

  /** A segment without that rendition is answered with its top one. */
  private void completeFetch(SegmentId segment) {
    readingSegments.remove(segment);
    Set<Integer> connectionIds = Objects.requireNonNull(connectionIdsByFetch.remove(segment));
    // The video may have been withdrawn or deleted during the read.
    OriginMessage.StoredSegment stored =
        state.isPublic(segment.streamId()) && state.isSaved(segment.withRendition(0))
            ? state.readSegment(state.isSaved(segment) ? segment : segment.withRendition(0))
            : null;
    if (stored != null) {
      byte[] answer = stored.toBytes();
      if (findCachedAnswer(segment) == null) {
        cacheAnswer(segment, answer);
      }
      connectionIds.forEach(connectionId -> host.sendToClient(connectionId, answer));
    }
    startReads();
  }

  private byte @Nullable [] findCachedAnswer(SegmentId segment) {
    if (cachedDirectory != state.getDirectoryRecord()) {
      // The directory may have retired the key that signed the cached manifests.
      cachedDirectory = state.getDirectoryRecord();
      segmentCache.clear();
      cachedBytes = 0;
    }
    return segmentCache.get(segment);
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

package org.gareplay.server.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.edge.FeedSelection;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;
import org.jspecify.annotations.Nullable;

/**
 * An edge's client of the origin, without I/O. It stays subscribed to all replicas: whichever one
 * leads pushes to it, directly or through a follower, and a gap triggers a replay.
 *
 * <p>Every {@code nowUs} is the machine's monotonic time. The feed passes match time to the edge,
 * and passes nothing before it knows that time.
 */
public final class OriginFeed {
  private static final long SUBSCRIPTION_INTERVAL_US = 50_000;

  /** With the next heartbeat, a follower serves the edge before its timeline is 400 ms old. */
  private static final long LEADER_TIMEOUT_US = 200_000;

  /** Covers the usual election of a new leader. */
  private static final long CONNECTION_TIMEOUT_US = 1_000_000;

  /** A fetch of the same segment within this time shows that the previous one got no answer. */
  private static final long FETCH_REPEAT_WINDOW_US = 5_000_000;

  private record UnansweredFetch(int replicaId, long sentUs) {}

  private final Map<SegmentId, UnansweredFetch> unansweredFetches = new HashMap<>();

  private final int edgeId;
  private final int replicaCount;
  private final OriginTransport transport;
  private final Supplier<EdgeNode> edgeFactory;
  private final LeaderLink link = new LeaderLink(LEADER_TIMEOUT_US);
  private final MatchClock clock = link.getClock();
  private EdgeNode edge;
  private EdgeConfig.@Nullable Capacity capacity;

  /** The time of the current event, for the calls that the edge makes from within it. */
  private long eventUs;

  private long nextSubscriptionUs;
  private long connectedUntilUs = Long.MIN_VALUE;
  private long matchId;
  private int position;
  private int requiredPosition;
  private long recordsDueUs;
  private int clipSequence;
  private int keyIndex;

  /** The clip entries up to this one are still to be fetched under the current signing key. */
  private int outdatedSequence;

  /** The edge gets these with the end of their replay, because a later page may withdraw one. */
  private final List<SignedRecord> pagedEntries = new ArrayList<>();

  private volatile TicketRegistry tickets = new TicketRegistry(0);
  private Directory directory = Directory.EMPTY;
  private FeedSelection selection = FeedSelection.ALL;
  private Consumer<OriginMessage.SectorPeak> peakListener = peak -> {};

  /** {@code edgeFactory} is called again if the match changes or its time steps back. */
  public OriginFeed(
      int edgeId, int replicaCount, OriginTransport transport, Supplier<EdgeNode> edgeFactory) {
    this.edgeId = edgeId;
    this.replicaCount = replicaCount;
    this.transport = transport;
    this.edgeFactory = edgeFactory;
    edge = edgeFactory.get();
  }

  /**
   * Implements {@code EdgeHost.fetchSegment}. Without a leader it asks every replica. A repeated
   * fetch goes to the next replica, because the leader may lack the file.
   */
  public void fetchSegment(SegmentId segment) {
    byte[] request = new OriginMessage.Fetch(segment).toBytes();
    int preferredId = link.getReplicaId(eventUs);
    if (preferredId >= 0) {
      unansweredFetches.values().removeIf(fetch -> eventUs - fetch.sentUs > FETCH_REPEAT_WINDOW_US);
      UnansweredFetch previous = unansweredFetches.get(segment);
      preferredId = previous == null ? preferredId : (previous.replicaId + 1) % replicaCount;
      unansweredFetches.put(segment, new UnansweredFetch(preferredId, eventUs));
    }
    for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
      if (preferredId < 0 || replicaId == preferredId) {
        transport.sendToOrigin(replicaId, request);
      }
    }
  }

  /** Implements {@code EdgeHost.sendToEdges}. */
  public void sendToEdges(int targetEdgeId, byte[] message) {
    int replicaId = link.getReplicaId(eventUs);
    if (replicaId >= 0) {
      transport.sendToOrigin(
          replicaId, new OriginMessage.EdgeMessage(targetEdgeId, message).toBytes());
    }
  }

  /** Implements {@code EdgeHost.requestCuts}. */
  public void requestCuts(long batchId, List<FanCut> cuts) {
    int replicaId = link.getReplicaId(eventUs);
    if (replicaId >= 0) {
      transport.sendToOrigin(replicaId, new OriginMessage.CutBatch(batchId, cuts).toBytes());
    }
  }

  public void sendToAllReplicas(OriginMessage message) {
    for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
      transport.sendToOrigin(replicaId, message.toBytes());
    }
  }

  /** Sets the receiver of the replicas' peaks of the current match. */
  public void setPeakListener(Consumer<OriginMessage.SectorPeak> listener) {
    peakListener = listener;
  }

  /** Returns 0 until the origin has sent records. */
  public long getMatchId() {
    return matchId;
  }

  /** Passes the edge and the match time to {@code event}, unless that time is still unknown. */
  public void callEdge(long nowUs, ObjLongConsumer<EdgeNode> event) {
    eventUs = nowUs;
    if (clock.isRunning()) {
      event.accept(edge, clock.toMatchUs(nowUs));
    }
  }

  public void onMessage(long nowUs, int replicaId, byte[] bytes) {
    OriginMessage message;
    try {
      message = OriginMessage.parseMessage(bytes);
    } catch (MalformedMessageException e) {
      return;
    }
    onMessage(nowUs, replicaId, message);
  }

  /** Handles a parsed message, which several feeds in one process may share. */
  public void onMessage(long nowUs, int replicaId, OriginMessage message) {
    eventUs = nowUs;
    if (message instanceof OriginMessage.LeaderReply reply) {
      onLeaderReply(nowUs, replicaId, reply);
    } else if (message instanceof OriginMessage.StaleReply reply) {
      onStaleReply(nowUs, reply);
    } else if (!clock.isRunning()) {
      sendSubscription(nowUs, replicaId);
    } else if (message instanceof OriginMessage.Generation generation) {
      edge.onGeneration(clock.toMatchUs(nowUs), generation.announcement(), generation.content());
    } else if (message instanceof OriginMessage.StoredSegment segment
        && segment.matchId() == matchId) {
      unansweredFetches.remove(((Manifest) segment.manifest().getBody()).segment());
      edge.onStoredSegment(clock.toMatchUs(nowUs), segment.manifest(), segment.contents());
    } else if (message instanceof OriginMessage.Records records) {
      onRecords(nowUs, replicaId, records);
    } else if (message instanceof OriginMessage.CutAnswer answer) {
      edge.onCutResult(answer.batchId(), answer.cut(), answer.result());
    } else if (message instanceof OriginMessage.ClipPage page) {
      onClipPage(nowUs, replicaId, page);
    } else if (message instanceof OriginMessage.SectorPeak peak && peak.matchId() == matchId) {
      peakListener.accept(peak);
    } else if (message instanceof OriginMessage.EdgeMessage edgeMessage) {
      edge.onEdgeMessage(clock.toMatchUs(nowUs), edgeMessage.payload());
    }
    updateSelection(nowUs);
  }

  /** Subscribes to further video at once. A smaller selection waits for the next heartbeat. */
  private void updateSelection(long nowUs) {
    FeedSelection previous = selection;
    selection = edge.getFeedSelection();
    if (!selection.equals(previous) && selection.exceedsSelection(directory, previous)) {
      sendSubscriptions(nowUs);
    }
  }

  private void onLeaderReply(long nowUs, int replicaId, OriginMessage.LeaderReply reply) {
    boolean wasRunning = clock.isRunning();
    int stepCount = clock.getBackwardStepCount();
    link.onReply(nowUs, replicaId, reply);
    connectedUntilUs = nowUs + CONNECTION_TIMEOUT_US;
    if (clock.getBackwardStepCount() != stepCount) {
      replaceEdge(nowUs);
    } else if (!wasRunning) {
      applyCapacity(nowUs);
    }
  }

  private void onStaleReply(long nowUs, OriginMessage.StaleReply reply) {
    if (!clock.isRunning()) {
      clock.addSample(reply.echoedUs(), nowUs, reply.matchUs());
      applyCapacity(nowUs);
    }
  }

  /** Discards all soft state; phones enrol again. */
  private void replaceEdge(long nowUs) {
    edge = edgeFactory.get();
    matchId = 0;
    tickets = new TicketRegistry(0);
    applyCapacity(nowUs);
  }

  private void applyCapacity(long nowUs) {
    if (capacity != null) {
      setCapacity(nowUs, capacity);
    }
  }

  private void selectMatch(long nowUs, long newMatchId) {
    if (newMatchId != matchId) {
      if (matchId != 0) {
        replaceEdge(nowUs);
      }
      matchId = newMatchId;
      keyIndex = 0;
      position = 0;
      requiredPosition = 0;
      clipSequence = 0;
      outdatedSequence = 0;
      pagedEntries.clear();
    }
  }

  private void onClipPage(long nowUs, int replicaId, OriginMessage.ClipPage page) {
    selectMatch(nowUs, page.matchId());
    int previousSequence = clipSequence;
    for (SignedRecord record : page.entries()) {
      int sequence = ((ClipEntry) record.getBody()).sequence();
      if (sequence == clipSequence + 1) {
        clipSequence++;
        pagedEntries.add(record);
      } else if (sequence == outdatedSequence && record.getKeyIndex() >= keyIndex) {
        edge.onRecord(clock.toMatchUs(nowUs), record);
        outdatedSequence--;
      }
    }
    if (clipSequence > previousSequence) {
      sendSubscription(nowUs, replicaId);
    }
  }

  private void onRecords(long nowUs, int replicaId, OriginMessage.Records message) {
    selectMatch(nowUs, message.matchId());
    if (message.requiredPosition() > position) {
      // After a gap the edge may lack the key or the directory for these records.
      boolean requested = position < requiredPosition;
      requiredPosition = Math.max(requiredPosition, message.position());
      if (!requested) {
        sendSubscription(nowUs, replicaId);
      }
      return;
    }
    recordsDueUs = nowUs + LEADER_TIMEOUT_US;
    AccessUpdate access = message.access();
    if (access != null) {
      tickets = tickets.applyUpdate(access);
      edge.onAccessUpdate(clock.toMatchUs(nowUs), access);
    }
    for (SignedRecord record : message.records()) {
      edge.onRecord(clock.toMatchUs(nowUs), record);
      if (record.getBody() instanceof ClipEntry entry && entry.sequence() == clipSequence + 1) {
        clipSequence++;
      } else if (record.getBody() instanceof Directory update) {
        directory = update;
        pagedEntries.forEach(paged -> edge.onRecord(clock.toMatchUs(nowUs), paged));
        pagedEntries.clear();
        if (record.getKeyIndex() > keyIndex) {
          keyIndex = record.getKeyIndex();
          outdatedSequence = clipSequence;
        }
      }
    }
    // After an exception above, the origin must send these records again.
    position = Math.max(position, message.position());
  }

  public void onTimer(long nowUs) {
    eventUs = nowUs;
    if (nowUs >= nextSubscriptionUs) {
      nextSubscriptionUs = nowUs + SUBSCRIPTION_INTERVAL_US;
      sendSubscriptions(nowUs);
    }
    if (nowUs >= getEdgeTimerUs()) {
      callEdge(nowUs, EdgeNode::onTimer);
      updateSelection(nowUs);
    }
  }

  /** Covers the edge's timer too. Returns 0 before the first {@link #onTimer}. */
  public long getNextTimerUs() {
    return Math.min(nextSubscriptionUs, getEdgeTimerUs());
  }

  private long getEdgeTimerUs() {
    return clock.isRunning() ? clock.toLocalUs(edge.getNextTimerUs()) : Long.MAX_VALUE;
  }

  public void setCapacity(long nowUs, EdgeConfig.Capacity newCapacity) {
    capacity = newCapacity;
    callEdge(nowUs, (node, matchUs) -> node.setCapacity(matchUs, newCapacity));
  }

  public EdgeStatus getEdgeStatus(long nowUs) {
    return edge.getStatus(getMatchTimeUs(nowUs));
  }

  /** Returns {@code nowUs} until the leader has answered. */
  public long getMatchTimeUs(long nowUs) {
    return clock.toMatchUs(nowUs);
  }

  /** Returns how far {@code wallClockUs}, read at {@code nowUs}, is ahead of the median replica. */
  public long getWallClockSkewMs(long nowUs, long wallClockUs) {
    return link.getWallClockSkewMs(nowUs, wallClockUs);
  }

  /** Returns whether a leader answered recently. */
  public boolean isConnected(long nowUs) {
    return nowUs < connectedUntilUs;
  }

  /** Returns the tickets of the current match. Any thread may call this. */
  public TicketRegistry getTickets() {
    return tickets;
  }

  /** Shows the origin a receipt from an earlier run. Must precede {@link #onTimer}. */
  public void addStoredReceipt(OriginMessage.CommitReceipt receipt) {
    link.addReceipt(receipt);
  }

  /** Returns the latest receipt. Any thread may call this. */
  public OriginMessage.CommitReceipt getReceipt() {
    return link.getReceipt();
  }

  private void sendSubscriptions(long nowUs) {
    for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
      sendSubscription(nowUs, replicaId);
    }
  }

  private void sendSubscription(long nowUs, int replicaId) {
    OriginMessage.Heartbeat heartbeat = link.createHeartbeat(nowUs, replicaId);
    transport.sendToOrigin(
        replicaId,
        new OriginMessage.Subscription(
                heartbeat,
                edgeId,
                matchId,
                position,
                clipSequence,
                outdatedSequence,
                link.getRelayId(),
                position == 0 || position < requiredPosition || nowUs >= recordsDueUs,
                edge.getFeedSelection())
            .toBytes());
  }
}

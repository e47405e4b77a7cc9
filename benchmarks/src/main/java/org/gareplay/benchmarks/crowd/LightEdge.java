package org.gareplay.benchmarks.crowd;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.FeedSelection;
import org.gareplay.protocol.edge.node.Edge;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.transport.MessageClient;
import org.gareplay.server.transport.NodeTimer;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.ServerClock;

/**
 * The production edge and its TLS connections to the origin, without a process of its own. Its
 * viewers have no sockets, and decline head duty. They subscribe to the manifests of what the edge
 * would relay, and each such manifest must find its content at the edge. Without heads, that is a
 * low rendition, so the edge must also get the top one, as it would in a sector with room for it.
 */
final class LightEdge implements EdgeHost {
  static final int WATCHED_STREAM_COUNT = 4;

  /** Every edge hashes one in this many generations, so some edges hash each of them. */
  private static final int HASH_INTERVAL = 16;

  /** What all edges of a process share. */
  static final class SharedState {
    final Queue<Event> history = new ConcurrentLinkedQueue<>();
    final LongAdder receivedBytes = new LongAdder();

    /** Each edge retains minutes of manifests, and 200 copies of them would fill the heap. */
    private final Map<ByteBuffer, OriginMessage.Records> recordsByBytes = new ConcurrentHashMap<>();

    /** The same holds for their caches of video. */
    private final Map<Long, OriginMessage.Generation> generationsById = new ConcurrentHashMap<>();
  }

  private final int edgeId;
  private final int block;
  private final byte[] ticketSecret;
  private final int sector;
  private final SharedState shared;
  private final OriginFeed feed;
  private final NodeTimer timer;
  private final List<MessageClient> origins = new ArrayList<>();
  private final Set<Long> generationIds = new HashSet<>();
  private final Set<SegmentId> deliveredSegments = new HashSet<>();
  private final Set<SegmentId> completeTopSegments = new HashSet<>();
  private Directory directory = Directory.EMPTY;

  private LightEdge(Deployment deployment, int edgeId, EventLoop loop, SharedState shared)
      throws IOException {
    this.edgeId = edgeId;
    this.shared = shared;
    ticketSecret = deployment.venue.keys.readTicketSecret();
    VenueMap venue = deployment.venue.file.toVenueMap();
    sector = edgeId / venue.edgesPerSector();
    int firstBlock = 0;
    while (venue.getEdgeId(firstBlock, 0) != edgeId) {
      firstBlock++;
    }
    block = firstBlock;
    EdgeConfig config =
        new EdgeConfig(
            edgeId,
            venue,
            HexFormat.of().formatHex(ticketSecret),
            deployment.venue.file.toCapacity(),
            edgeId);
    feed =
        new OriginFeed(
            edgeId,
            CrowdVenue.ORIGIN_COUNT,
            (replicaId, message) -> origins.get(replicaId).sendMessage(addTopRenditions(message)),
            () -> new Edge(config, this, new RlncContentEngine()));
    timer = new NodeTimer(loop, feed::getNextTimerUs, feed::onTimer);
  }

  /** Starts an edge on {@code loop}, which must be the calling thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends the process.
  static void startEdge(Deployment deployment, int edgeId, EventLoop loop, SharedState shared)
      throws IOException {
    LightEdge edge = new LightEdge(deployment, edgeId, loop, shared);
    for (int index = 0; index < CrowdVenue.ORIGIN_COUNT; index++) {
      int replicaId = index;
      edge.origins.add(
          MessageClient.connect(
              loop,
              deployment.venue.file.origins().get(replicaId).getMessageAddress(),
              deployment.venue.keys,
              Role.EDGE,
              bytes -> CrowdWorker.runOrAbort(() -> edge.onOriginMessage(replicaId, bytes))));
    }
    edge.timer.reschedule();
    loop.scheduleWithFixedDelay(
        () -> CrowdWorker.runOrAbort(edge::renewViewers),
        0,
        UplinkMessage.RecordRequest.RENEWAL_INTERVAL_US,
        TimeUnit.MICROSECONDS);
  }

  private static byte[] addTopRenditions(byte[] message) {
    if (!(OriginMessage.parseMessage(message) instanceof OriginMessage.Subscription request)) {
      return message;
    }
    Map<Integer, Integer> masks = new TreeMap<>(request.selection().masksByStreamId());
    masks.replaceAll((streamId, mask) -> mask | 1);
    return new OriginMessage.Subscription(
            request.heartbeat(),
            request.edgeId(),
            request.matchId(),
            request.position(),
            request.clipSequence(),
            request.outdatedSequence(),
            request.relayId(),
            request.replayRequested(),
            new FeedSelection(request.selection().complete(), masks))
        .toBytes();
  }

  private void onOriginMessage(int replicaId, byte[] bytes) {
    shared.receivedBytes.add(bytes.length);
    OriginMessage message = OriginMessage.parseMessage(bytes);
    if (message instanceof OriginMessage.Generation generation) {
      GenerationInfo info =
          ((GenerationAnnouncement) generation.announcement().getBody()).generation();
      generationIds.add(info.id());
      if (Math.floorMod(info.id() + edgeId, HASH_INTERVAL) == 0) {
        boolean correct = info.matchesContent(generation.content());
        shared.history.add(
            Event.createEvent(
                correct ? Kind.CORRECT_SYMBOLS : Kind.WRONG_SYMBOLS,
                0,
                info.getSymbolCount(),
                info.id()));
      }
      message = shared.generationsById.computeIfAbsent(info.id(), id -> generation);
    } else if (message instanceof OriginMessage.Records records) {
      message = shared.recordsByBytes.computeIfAbsent(ByteBuffer.wrap(bytes), key -> records);
      for (SignedRecord record : records.records()) {
        if (record.getBody() instanceof Manifest manifest
            && manifest.segment().rendition() == 0
            && takeContent(manifest)) {
          completeTopSegments.add(manifest.segment());
        }
      }
    }
    feed.onMessage(ServerClock.getNowUs(), replicaId, message);
    timer.reschedule();
  }

  /** Returns whether all generations of {@code manifest} have arrived, and forgets them. */
  private boolean takeContent(Manifest manifest) {
    return manifest.generations().stream().allMatch(info -> generationIds.remove(info.id()));
  }

  /** Each sector watches the main camera, and three of the others. */
  private int getWatchedStreamId(int viewer) {
    List<Directory.Entry> streams = directory.streams();
    return streams.size() < Directory.MAX_STREAM_COUNT
        ? 0
        : streams
            .get(viewer == 0 ? 0 : 1 + (3 * sector + viewer) % (streams.size() - 1))
            .streamId();
  }

  private void renewViewers() {
    for (int index = 0; index < WATCHED_STREAM_COUNT; index++) {
      int viewer = index;
      UplinkMessage status =
          new UplinkMessage.Status(
              0,
              0,
              Ticket.issueTicket(ticketSecret, WATCHED_STREAM_COUNT * edgeId + viewer, block),
              block,
              getWatchedStreamId(viewer),
              100,
              false,
              new UplinkMessage.RecordVersions(
                  0, directory.version(), 0, Integer.MAX_VALUE, 0, directory.matchId(), 0),
              new UplinkMessage.RadioReport(UplinkMessage.Reach.UNKNOWN, Placement.EXPECTED, 0),
              PlaybackReport.NONE,
              null);
      feed.callEdge(
          ServerClock.getNowUs(),
          (edge, matchUs) -> {
            edge.onPhoneMessage(matchUs, viewer, status.toBytes());
            edge.onPhoneMessage(
                matchUs,
                viewer,
                new UplinkMessage.RecordRequest(RecordKey.forTimelineAfter(matchUs / 1000))
                    .toBytes());
          });
    }
    timer.reschedule();
  }

  @Override
  public void sendToPhone(int connectionId, byte[] message) {
    if (!(DownlinkMessage.parseMessage(message)
        instanceof DownlinkMessage.RecordDelivery delivery)) {
      return;
    }
    if (delivery.record().getBody() instanceof Directory update) {
      directory = update;
    } else if (delivery.record().getBody() instanceof Manifest manifest
        && deliveredSegments.add(manifest.segment().withRendition(0))
        && completeTopSegments.remove(manifest.segment().withRendition(0))
        && (manifest.segment().rendition() == 0 || takeContent(manifest))) {
      shared.history.add(
          Event.createEvent(
              Kind.RELAYABLE, edgeId, manifest.segment().rendition(), manifest.sha256().word0()));
    }
  }

  @Override
  public void fetchSegment(SegmentId segment) {
    shared.history.add(Event.createEvent(Kind.FETCHED, edgeId, 0, 0));
    feed.fetchSegment(segment);
  }

  @Override
  public void runInBackground(Runnable task) {
    ForkJoinPool.commonPool().execute(task);
  }

  @Override
  public void sendToEdges(int targetEdgeId, byte[] message) {
    feed.sendToEdges(targetEdgeId, message);
  }
}

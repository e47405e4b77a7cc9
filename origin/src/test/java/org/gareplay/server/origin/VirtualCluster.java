package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.replica.OriginConfig;
import org.gareplay.server.origin.replica.OriginHost;
import org.gareplay.server.publisher.Publisher;
import org.gareplay.server.publisher.PublisherHost;
import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.replication.StartMode;

/**
 * Origin replicas, a camera with its publisher, and an edge in virtual time, 1 ms apart. It asserts
 * on each publication that the segment has only one manifest, except that another leader may sign a
 * later deadline.
 */
final class VirtualCluster implements AutoCloseable {
  static final byte[] SIGNING_KEY = new byte[32];
  static final int PLAYOUT_DELAY_MS = 2000;
  static final StreamFormat SHORT_FORMAT = new StreamFormat(200, 1000, List.of(4000, 2000));

  /** {@code -Dorigin.block=8} makes every test compact its logs many times. */
  static final int BLOCK_ENTRY_COUNT =
      Integer.getInteger("origin.block", ReplicaConfig.BLOCK_ENTRY_COUNT);

  static final int PUBLISHER = 3;
  static final int EDGE = 4;

  private record Event(long timeUs, long sequence, Runnable action) {}

  /** One machine. Events that belong to an earlier incarnation are dropped. */
  final class Node implements OriginHost, PublisherHost {
    final int id;
    SimulatedDisk disk = new SimulatedDisk();
    Origin origin;
    Publisher nodePublisher;

    /** The acknowledgements of a node of {@link #addPublisher}. */
    final List<Manifest> manifests = new ArrayList<>();

    long fsyncUs = 5000;
    boolean syncHanging;

    /** The duration of a background read; at 0, it runs within the event that starts it. */
    long readUs;

    /** Whether each file of a sync takes {@link #fsyncUs}, rather than all of them together. */
    boolean syncingSerially;

    /** The number of serial fsync calls that share the disk's time, and thus return together. */
    int concurrentSyncCount = 1;

    long sendDelayUs = 1000;
    long pausedUntilUs;

    /** The monotonic clock's offset from true time and its rate error. */
    long clockOffsetUs;

    int clockDriftPpm;
    long wallClockOffsetUs;
    boolean running;
    int incarnation;
    private long timerUs;
    private final Map<Integer, ArrayDeque<byte[]>> linkQueues = new HashMap<>();

    Node(int id) {
      this.id = id;
    }

    long getLocalUs() {
      return nowUs + clockOffsetUs + nowUs * clockDriftPpm / 1_000_000;
    }

    @Override
    public long getWallClockOffsetUs() {
      return wallClockOffsetUs;
    }

    @Override
    public void sendToReplica(int replicaId, byte[] message) {
      if (id < PUBLISHER
          && (replicaId == dataBlockedId || (id == dataBlockedSenderId && replicaId < PUBLISHER))) {
        return;
      }
      if (id >= PUBLISHER || replicaId >= PUBLISHER || replicaLinkBytesPerSecond == 0) {
        sendMessage(this, nodes.get(replicaId), message);
        return;
      }
      ArrayDeque<byte[]> queue = linkQueues.computeIfAbsent(replicaId, key -> new ArrayDeque<>());
      queue.add(message);
      if (queue.size() == 1) {
        transmitQueue(replicaId, queue);
      }
    }

    /** Each message takes the capacity that the link has when its transmission starts. */
    private void transmitQueue(int replicaId, ArrayDeque<byte[]> queue) {
      scheduleEvent(
          nowUs
              + (replicaLinkBytesPerSecond == 0
                  ? 0
                  : 1_000_000L * queue.element().length / replicaLinkBytesPerSecond),
          () -> {
            sendMessage(this, nodes.get(replicaId), queue.remove());
            if (!queue.isEmpty()) {
              transmitQueue(replicaId, queue);
            }
          });
    }

    @Override
    public boolean hasQueuedData(int replicaId) {
      return linkQueues.containsKey(replicaId) && !linkQueues.get(replicaId).isEmpty();
    }

    @Override
    public boolean isConnectionRefused(int replicaId) {
      return refusingConnections && (!nodes.get(replicaId).running || cutLinks[id][replicaId]);
    }

    @Override
    public void sendControlToReplica(int replicaId, byte[] message) {
      sendMessage(this, nodes.get(replicaId), message);
    }

    @Override
    public void sendToOrigin(int replicaId, byte[] message) {
      sendToReplica(replicaId, message);
    }

    @Override
    public void sendToClient(int connectionId, byte[] message) {
      if (connectionId == EDGE
          && origin.isLeader()
          && OriginMessage.parseMessage(message) instanceof OriginMessage.Records records) {
        for (SignedRecord record : records.records()) {
          if (record.getBody() instanceof Timeline timeline) {
            timelines.add(timeline);
          }
        }
      }
      sendToReplica(connectionId, message);
    }

    @Override
    public byte[] drawSecret() {
      return ByteBuffer.allocate(32).putInt(secretCount++).array();
    }

    @Override
    public void requestDiskSync() {
      int fileCount = Math.max(1, Math.min(concurrentSyncCount, disk.getRemainingSyncStepCount()));
      scheduleCall(
          nowUs + fileCount * fsyncUs,
          () -> {
            if (syncHanging || (syncingSerially && disk.advanceSync(fileCount))) {
              requestDiskSync();
              return;
            }
            disk.completeSync();
            if (nodePublisher != null) {
              nodePublisher.onDiskSynced(getLocalUs());
            } else {
              origin.onDiskSynced(getLocalUs());
            }
          });
    }

    @Override
    public void runDiskTask(Runnable task, Runnable callback) {
      if (readUs == 0) {
        OriginHost.super.runDiskTask(task, callback);
      } else {
        scheduleCall(nowUs + readUs / 2, task);
        scheduleCall(nowUs + readUs, () -> origin.onDiskTaskDone(getLocalUs(), callback));
      }
    }

    @Override
    public void onPublished(SignedRecord record) {
      if (record.getBody() instanceof Manifest manifest) {
        assertThat(manifest)
            .isEqualTo(published.computeIfAbsent(manifest.segment(), segment -> manifest));
      }
    }

    @Override
    public void onAcknowledged(Manifest manifest) {
      acknowledgementTimesUs.putIfAbsent(manifest.segment(), nowUs);
      (id == PUBLISHER ? acknowledged : manifests).add(manifest);
    }

    @Override
    public void onRefused(String reason, OriginMessage.Refusal.Action action) {
      refusals.add(reason);
    }

    void scheduleCall(long timeUs, Runnable call) {
      int expectedIncarnation = incarnation;
      scheduleEvent(
          timeUs,
          () -> {
            if (!running || incarnation != expectedIncarnation) {
              return;
            }
            if (nowUs < pausedUntilUs) {
              scheduleCall(pausedUntilUs, call);
              return;
            }
            try {
              call.run();
              scheduleTimer();
            } catch (UncheckedIOException e) {
              if (!expectingDiskErrors) {
                throw e;
              }
              running = false;
            }
          });
    }

    private void scheduleTimer() {
      long localDueUs =
          nodePublisher != null
              ? nodePublisher.getNextTimerUs()
              : id == EDGE ? feed.getNextTimerUs() : origin.getNextTimerUs();
      long dueUs = nowUs + Math.max(0, localDueUs - getLocalUs());
      if (dueUs < timerUs) {
        timerUs = dueUs;
        scheduleCall(
            dueUs,
            () -> {
              if (timerUs != dueUs) {
                return;
              }
              timerUs = Long.MAX_VALUE;
              if (nodePublisher != null) {
                nodePublisher.onTimer(getLocalUs());
              } else if (id == EDGE) {
                feed.onTimer(getLocalUs());
              } else {
                origin.onTimer(getLocalUs());
              }
            });
      }
    }
  }

  final List<Node> nodes = new ArrayList<>();
  final Map<SegmentId, Manifest> published = new LinkedHashMap<>();
  final List<Manifest> acknowledged = new ArrayList<>();
  final Map<SegmentId, Long> acknowledgementTimesUs = new HashMap<>();

  /** Every timeline that a leader has sent directly to the edge, also over a cut link. */
  final List<Timeline> timelines = new ArrayList<>();

  final List<String> refusals = new ArrayList<>();

  /** The hash of each segment that the camera finished. */
  final List<Sha256> capturedHashes = new ArrayList<>();

  /** The capture number of each prefix of each segment; a publisher's crash truncates a segment. */
  final Map<Sha256, Integer> captureNumbers = new HashMap<>();

  final boolean[][] cutLinks = new boolean[32][32];
  final MessageDigest trafficDigest = Sha256.createDigest();
  final SplittableRandom random;
  RecordingEdge edge;
  OriginFeed feed;
  Publisher publisher;
  Consumer<byte[]> messageObserver = message -> {};

  /** Receives the receiver's id and the message, and returns whether it is delivered. */
  BiPredicate<Integer, byte[]> messageFilter = (receiverId, message) -> true;

  double lossShare;

  /** The replica to which the data channels of its peers deliver nothing, or -1. */
  int dataBlockedId = -1;

  /** The replica whose data channels deliver nothing to its peers, or -1. */
  int dataBlockedSenderId = -1;

  /** The share of the messages between replicas that arrive again, up to 2 s later. */
  double duplicateShare;

  /** The capacity of each data channel between replicas, or 0 for no limit. */
  int replicaLinkBytesPerSecond;

  /** Whether a crashed or cut-off node's port refuses connections, instead of being silent. */
  boolean refusingConnections;

  /** Whether an I/O error ends the node's process, which keeps the page cache, or the test. */
  boolean expectingDiskErrors;

  int maxMessageBytes = Integer.MAX_VALUE;
  int chunkBytes = 2000;
  boolean capturing = true;

  /** Whether the next run of the publisher sends its withheld segments. */
  boolean releasing;

  /** Takes effect when the publisher starts. Segments last a multiple of 200 ms. */
  StreamFormat format;

  long nowUs;

  private final int replicaCount;
  private final long seed;
  private final int blockEntryCount;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeUs).thenComparingLong(Event::sequence));
  private final List<ByteArrayOutputStream> openRenditions = new ArrayList<>();
  private long nextSequence;
  private int secretCount;
  private int chunkIndex;
  private int captureNumber;

  VirtualCluster(int replicaCount, long seed) {
    this(replicaCount, seed, StreamFormat.BASIC);
  }

  VirtualCluster(int replicaCount, long seed, StreamFormat format) {
    this(replicaCount, seed, format, BLOCK_ENTRY_COUNT);
  }

  VirtualCluster(int replicaCount, long seed, StreamFormat format, int blockEntryCount) {
    this.blockEntryCount = blockEntryCount;
    this.format = format;
    this.replicaCount = replicaCount;
    this.seed = seed;
    random = new SplittableRandom(seed);
    for (int id = 0; id <= EDGE; id++) {
      nodes.add(new Node(id));
      if (id < replicaCount || id >= PUBLISHER) {
        startNode(id);
      }
    }
    scheduleEvent(200_000, this::scheduleCapture);
  }

  void startNode(int id) {
    startNode(id, StartMode.NORMAL);
  }

  void startNode(int id, StartMode mode) {
    Node node = nodes.get(id);
    if (id == PUBLISHER) {
      publisher = new Publisher("live", format, replicaCount, 1, node, node.disk, releasing);
      node.nodePublisher = publisher;
      chunkIndex = 0;
    } else if (id == EDGE) {
      feed = new OriginFeed(0, replicaCount, node, this::createEdge);
    } else if (id < PUBLISHER) {
      node.origin =
          new Origin(
              new OriginConfig(
                  id,
                  replicaCount,
                  SIGNING_KEY,
                  PLAYOUT_DELAY_MS,
                  5000,
                  mode,
                  seed,
                  blockEntryCount),
              node,
              node.disk,
              node.getLocalUs());
    }
    node.running = true;
    node.incarnation++;
    node.timerUs = Long.MAX_VALUE;
    node.scheduleTimer();
  }

  /** Starts another publisher, whose camera captures {@code segmentBytes} every 200 ms. */
  Node addPublisher(String stream, int segmentBytes) {
    return addPublisher(stream, segmentBytes, 1);
  }

  Node addPublisher(String stream, int segmentBytes, int gopSegmentCount) {
    Node node = new Node(nodes.size());
    nodes.add(node);
    StreamFormat nodeFormat = new StreamFormat(200, 200 * gopSegmentCount, List.of(4000));
    node.nodePublisher = new Publisher(stream, nodeFormat, replicaCount, node.id, node, node.disk);
    startNode(node.id);
    scheduleSegment(node, segmentBytes, gopSegmentCount, 0);
    return node;
  }

  private void scheduleSegment(Node node, int segmentBytes, int gopSegmentCount, int index) {
    node.scheduleCall(
        nowUs + 200_000,
        () -> {
          byte[] bytes = new byte[segmentBytes];
          random.nextBytes(bytes);
          CaptureChunk chunk =
              new CaptureChunk(
                  List.of(Layers.createChunk(bytes, segmentBytes, 200, true)),
                  index % gopSegmentCount == 0);
          node.nodePublisher.addChunk(node.getLocalUs(), chunk, false, node.getLocalUs());
          scheduleSegment(node, segmentBytes, gopSegmentCount, index + 1);
        });
  }

  private RecordingEdge createEdge() {
    edge = new RecordingEdge();
    return edge;
  }

  /** Returns the edge's reading of match time. */
  long getMatchTimeMs() {
    return feed.getMatchTimeUs(nodes.get(EDGE).getLocalUs()) / 1000;
  }

  /** Cuts the node's power, which may tear unsynced files. */
  void crashNode(int id) {
    nodes.get(id).running = false;
    nodes.get(id).disk.cutPower(random);
  }

  void replaceDisk(int id, SimulatedDisk disk) {
    crashNode(id);
    nodes.get(id).disk.close();
    nodes.get(id).disk = disk;
  }

  SimulatedDisk copyDisk(int id) {
    SimulatedDisk source = nodes.get(id).disk;
    SimulatedDisk copy = new SimulatedDisk();
    for (String name : source.listFiles()) {
      try {
        copy.appendBytes(name, source.readBytes(name, 0, (int) source.getSize(name)));
      } catch (UncheckedIOException ignored) {
        // The copy lacks an unreadable file.
      }
    }
    copy.beginSync();
    copy.completeSync();
    return copy;
  }

  void corruptFile(int id, String name, int offset) {
    SimulatedDisk disk = nodes.get(id).disk;
    byte[] bytes = disk.readBytes(name, 0, (int) disk.getSize(name));
    bytes[offset] ^= 1;
    disk.deleteFile(name);
    disk.appendBytes(name, bytes);
  }

  void restartNode(int id, StartMode mode) {
    crashNode(id);
    startNode(id, mode);
  }

  String getProblem(int id) {
    return getOrigin(id).getStatus().problem();
  }

  /** Asserts that video which is captured from now on is acknowledged within {@code timeoutMs}. */
  void assertPublishesWithin(long timeoutMs) {
    int capturedCount = capturedHashes.size();
    advanceMs(timeoutMs);
    assertThat(acknowledged.size()).as("acknowledged segments").isGreaterThan(capturedCount);
  }

  void assertPublishesNothing() {
    advanceMs(100);
    int acknowledgedCount = acknowledged.size();
    advanceMs(10_000);
    assertThat(acknowledged.size()).as("acknowledged segments").isEqualTo(acknowledgedCount);
  }

  List<String> listSegmentFiles(int id) {
    return nodes.get(id).disk.listFiles().stream()
        .filter(name -> name.startsWith("segment-"))
        .toList();
  }

  /** Cuts or restores the links between a node and the replicas. */
  void setIsolated(int id, boolean isolated) {
    for (int replicaId = 0; replicaId < replicaCount; replicaId++) {
      cutLinks[id][replicaId] = isolated;
      cutLinks[replicaId][id] = isolated;
    }
  }

  /** Returns -1 if no running replica leads. */
  int getLeaderId() {
    return IntStream.range(0, replicaCount)
        .filter(id -> nodes.get(id).running && getOrigin(id).isLeader())
        .findFirst()
        .orElse(-1);
  }

  Origin getOrigin(int id) {
    return nodes.get(id).origin;
  }

  ReplicaStatus.Role getRole(int id) {
    return getOrigin(id).getStatus().replica().role();
  }

  CommandResult executeCommand(int id, Command command) {
    return awaitResult(
        id, callback -> getOrigin(id).submitCommand(nodes.get(id).getLocalUs(), command, callback));
  }

  CommandResult awaitResult(int id, Consumer<Consumer<CommandResult>> call) {
    List<CommandResult> results = new ArrayList<>();
    nodes.get(id).scheduleCall(nowUs, () -> call.accept(results::add));
    long deadlineUs = nowUs + 20_000_000;
    while (results.isEmpty() && nowUs < deadlineUs) {
      runNextEvent();
    }
    return results.get(0);
  }

  void advanceMs(long durationMs) {
    long endUs = nowUs + durationMs * 1000;
    while (events.element().timeUs <= endUs) {
      runNextEvent();
    }
    nowUs = endUs;
  }

  void runNextEvent() {
    Event event = events.remove();
    nowUs = event.timeUs;
    event.action.run();
  }

  void scheduleEvent(long timeUs, Runnable action) {
    events.add(new Event(timeUs, nextSequence++, action));
  }

  /** Ends the capture, and asserts that every replica and the edge hold every published segment. */
  void assertConverged() {
    capturing = false;
    advanceMs(6000);
    assertThat(publisher.getSpooledSegmentCount()).as("unacknowledged segments").isZero();
    List<Manifest> manifests = listTopManifests();
    assertThat(manifests)
        .isNotEmpty()
        .extracting(Manifest::sha256)
        .containsAll(acknowledged.stream().map(Manifest::sha256).toList());
    for (int index = 0; index < manifests.size(); index++) {
      Manifest previous = index == 0 ? null : manifests.get(index - 1);
      assertFollows(manifests.get(index), previous);
    }
    assertThat(manifests.stream().map(manifest -> captureNumbers.get(manifest.sha256())))
        .doesNotContainNull()
        .doesNotHaveDuplicates()
        .isSorted();
    assertThat(manifests.stream().map(Manifest::deadlineMs)).isSorted();
    assertThat(timelines.stream().map(Timeline::timeMs)).isSorted();
    assertThat(edge.manifests).containsKey(manifests.get(manifests.size() - 1).segment());
    for (int id = 0; id < replicaCount; id++) {
      assertThat(getOrigin(id).getStatus().malformedMessageCount()).isZero();
      for (Manifest manifest : published.values()) {
        Supplier<byte[]> segment = getOrigin(id).getMatch().readSource(manifest.segment());
        assertThat(segment).as("%s on replica %d", manifest.segment(), id).isNotNull();
        assertThat(Sha256.hashBytes(segment.get())).isEqualTo(manifest.sha256());
      }
    }
  }

  void assertConvergedWithoutLoss() {
    assertConverged();
    assertThat(acknowledged).extracting(Manifest::sha256).isEqualTo(capturedHashes);
  }

  /** Starts a read barrier on each replica, and calls {@code reader} on those that pass it. */
  void readEachReplica(Consumer<Origin> reader) {
    for (Node node : nodes.subList(0, replicaCount)) {
      node.scheduleCall(
          nowUs,
          () ->
              node.origin.awaitCurrent(
                  nowUs,
                  result -> {
                    if (result.isOk()) {
                      reader.accept(node.origin);
                    }
                  }));
    }
  }

  List<Manifest> listTopManifests() {
    return published.values().stream()
        .filter(manifest -> manifest.segment().rendition() == 0)
        .toList();
  }

  /** Asserts the chain of references, and that no timeline promised a later deadline. */
  private void assertFollows(Manifest manifest, Manifest previous) {
    assertThat(manifest.previousNumber())
        .isEqualTo(previous == null ? -1 : previous.segment().number());
    if (!manifest.keyFrame()) {
      assertThat(captureNumbers.get(previous.sha256()))
          .isEqualTo(captureNumbers.get(manifest.sha256()) - 1);
    }
    long promisedMs = 0;
    for (Timeline timeline : timelines) {
      Timeline.Stream stream = timeline.findStream(manifest.segment().streamId());
      int latestNumber = stream == null ? -1 : stream.latestNumber();
      if (latestNumber < manifest.segment().number()) {
        promisedMs = Math.max(promisedMs, timeline.timeMs() + PLAYOUT_DELAY_MS);
      } else if (latestNumber == manifest.segment().number()) {
        promisedMs = Math.max(promisedMs, timeline.getEarliestDeadlineMs(stream, latestNumber));
      }
    }
    // A new leader's clock may differ from the previous one's by the error of its estimate.
    assertThat(manifest.deadlineMs()).as("%s", manifest.segment()).isGreaterThan(promisedMs - 5);
  }

  private void scheduleCapture() {
    scheduleEvent(nowUs + 200_000, this::scheduleCapture);
    nodes.get(PUBLISHER).scheduleCall(nowUs, this::captureChunk);
  }

  /** {@link #chunkIndex} counts within the group of pictures, which a pause starts again. */
  private void captureChunk() {
    int chunksPerSegment = format.segmentMs() / 200;
    if (chunkIndex % chunksPerSegment == 0) {
      if (!capturing) {
        chunkIndex = 0;
        return;
      }
      openRenditions.clear();
      format.renditionKbps().forEach(kbps -> openRenditions.add(new ByteArrayOutputStream()));
      captureNumber++;
    }
    boolean endOfSegment = (chunkIndex + 1) % chunksPerSegment == 0;
    List<LayerChunk> renditions = new ArrayList<>();
    for (ByteArrayOutputStream rendition : openRenditions) {
      byte[] bytes = new byte[chunkBytes >> renditions.size()];
      random.nextBytes(bytes);
      rendition.writeBytes(bytes);
      renditions.add(
          Layers.createChunk(bytes, chunkIndex == 0 ? bytes.length : 100, 200, endOfSegment));
    }
    Sha256 hash = Sha256.hashBytes(openRenditions.get(0).toByteArray());
    captureNumbers.put(hash, captureNumber);
    publisher.addChunk(
        nodes.get(PUBLISHER).getLocalUs(),
        new CaptureChunk(renditions, chunkIndex < chunksPerSegment),
        false,
        nodes.get(PUBLISHER).getLocalUs());
    chunkIndex = (chunkIndex + 1) % (format.gopMs() / 200);
    if (endOfSegment) {
      capturedHashes.add(hash);
    }
  }

  private void sendMessage(Node sender, Node receiver, byte[] message) {
    trafficDigest.update(
        new WireWriter()
            .writeInt64(nowUs)
            .writeInt8(sender.id)
            .writeInt8(receiver.id)
            .writeBytes(message)
            .toByteArray());
    messageObserver.accept(message);
    if (cutLinks[sender.id][receiver.id]
        || message.length > maxMessageBytes
        || !messageFilter.test(receiver.id, message)
        || (lossShare > 0 && random.nextDouble() < lossShare)) {
      return;
    }
    if (duplicateShare > 0
        && Math.max(sender.id, receiver.id) < PUBLISHER
        && random.nextDouble() < duplicateShare) {
      receiver.scheduleCall(
          nowUs + sender.sendDelayUs + random.nextLong(2_000_000),
          () -> receiver.origin.onReplicaMessage(receiver.getLocalUs(), sender.id, message));
    }
    receiver.scheduleCall(
        nowUs + sender.sendDelayUs,
        () -> {
          if (receiver.nodePublisher != null) {
            receiver.nodePublisher.onMessage(receiver.getLocalUs(), sender.id, message);
          } else if (receiver.id == EDGE) {
            feed.onMessage(receiver.getLocalUs(), sender.id, message);
          } else if (sender.nodePublisher != null) {
            receiver.origin.onPublisherMessage(receiver.getLocalUs(), sender.id, message);
          } else if (sender.id == EDGE) {
            receiver.origin.onEdgeMessage(receiver.getLocalUs(), sender.id, message);
          } else {
            receiver.origin.onReplicaMessage(receiver.getLocalUs(), sender.id, message);
          }
        });
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.disk.close());
  }
}

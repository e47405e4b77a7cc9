package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gareplay.media.Layers;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.publisher.Publisher;
import org.gareplay.server.publisher.PublisherHost;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.storage.SimulatedDisk;

/**
 * Origin replicas, a camera with its publisher, and an edge in virtual time, 1 ms apart. It asserts
 * on each publication that the segment has only one manifest.
 */
final class VirtualCluster implements AutoCloseable {
  static final byte[] SIGNING_KEY = new byte[32];
  static final int PLAYOUT_DELAY_MS = 2000;
  static final int PUBLISHER = 3;
  static final int EDGE = 4;

  private record Event(long timeUs, long sequence, Runnable action) {}

  /** One machine. Events that belong to an earlier incarnation are dropped. */
  final class Node implements OriginHost, PublisherHost {
    final int id;
    SimulatedDisk disk = new SimulatedDisk();
    Origin origin;
    long fsyncUs = 5000;
    long sendDelayUs = 1000;
    long pausedUntilUs;
    boolean running;
    int incarnation;
    private long timerUs;
    private final long[] linkIdleAtUs = new long[PUBLISHER];

    Node(int id) {
      this.id = id;
    }

    @Override
    public void sendToReplica(int replicaId, byte[] message) {
      long queueUs = 0;
      if (id < PUBLISHER && replicaId < PUBLISHER && replicaLinkBytesPerSecond > 0) {
        linkIdleAtUs[replicaId] =
            Math.max(nowUs, linkIdleAtUs[replicaId])
                + 1_000_000L * message.length / replicaLinkBytesPerSecond;
        queueUs = linkIdleAtUs[replicaId] - nowUs;
      }
      sendMessage(this, nodes.get(replicaId), message, queueUs);
    }

    @Override
    public void sendControlToReplica(int replicaId, byte[] message) {
      sendMessage(this, nodes.get(replicaId), message, 0);
    }

    @Override
    public void sendToOrigin(int replicaId, byte[] message) {
      sendToReplica(replicaId, message);
    }

    @Override
    public void sendToClient(int connectionId, byte[] message) {
      sendToReplica(connectionId, message);
    }

    @Override
    public void requestDiskSync() {
      scheduleCall(
          nowUs + fsyncUs,
          () -> {
            disk.completeSync();
            if (id == PUBLISHER) {
              publisher.onDiskSynced(nowUs);
            } else {
              origin.onDiskSynced(nowUs);
            }
          });
    }

    @Override
    public void onPublished(SignedRecord record) {
      if (record.getBody() instanceof Manifest manifest) {
        assertThat(published.computeIfAbsent(manifest.segment(), segment -> manifest))
            .isEqualTo(manifest);
      }
    }

    @Override
    public void onAcknowledged(Manifest manifest) {
      acknowledged.add(manifest);
    }

    @Override
    public void onRefused(String reason, boolean discarded) {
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
            call.run();
            scheduleTimer();
          });
    }

    private void scheduleTimer() {
      long dueUs =
          Math.max(
              nowUs,
              id == PUBLISHER
                  ? publisher.getNextTimerUs()
                  : id == EDGE ? feed.getNextTimerUs() : origin.getNextTimerUs());
      if (dueUs != timerUs) {
        timerUs = dueUs;
        scheduleCall(
            dueUs,
            () -> {
              switch (id) {
                case PUBLISHER -> publisher.onTimer(nowUs);
                case EDGE -> feed.onTimer(nowUs);
                default -> origin.onTimer(nowUs);
              }
            });
      }
    }
  }

  final List<Node> nodes = new ArrayList<>();
  final Map<SegmentId, Manifest> published = new LinkedHashMap<>();
  final List<Manifest> acknowledged = new ArrayList<>();
  final List<String> refusals = new ArrayList<>();

  /** The hash of each segment that the camera finished. */
  final List<Sha256> capturedHashes = new ArrayList<>();

  /** The capture number of each prefix of each segment; a publisher's crash truncates a segment. */
  final Map<Sha256, Integer> captureNumbers = new HashMap<>();

  final boolean[][] cutLinks = new boolean[5][5];
  final MessageDigest trafficDigest = Sha256.createDigest();
  final SplittableRandom random;
  RecordingEdge edge;
  OriginFeed feed;
  Publisher publisher;
  Consumer<byte[]> messageObserver = message -> {};
  double lossShare;

  /** The capacity of each data channel between replicas, or 0 for no limit. */
  int replicaLinkBytesPerSecond;

  int maxMessageBytes = Integer.MAX_VALUE;
  int chunkBytes = 2000;
  boolean capturing = true;
  long nowUs;

  private final int replicaCount;
  private final long seed;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeUs).thenComparingLong(Event::sequence));
  private final ByteArrayOutputStream openSegment = new ByteArrayOutputStream();
  private long nextSequence;
  private int chunkIndex;
  private int captureNumber;

  VirtualCluster(int replicaCount, long seed) {
    this.replicaCount = replicaCount;
    this.seed = seed;
    random = new SplittableRandom(seed);
    for (int id = 0; id <= EDGE; id++) {
      nodes.add(new Node(id));
      if (id < replicaCount || id >= PUBLISHER) {
        startNode(id);
      }
    }
    scheduleEvent(200_000, this::captureChunk);
  }

  void startNode(int id) {
    startNode(id, StartMode.NORMAL);
  }

  void startNode(int id, StartMode mode) {
    Node node = nodes.get(id);
    if (id == PUBLISHER) {
      publisher = new Publisher("live", replicaCount, 1, node, node.disk);
      chunkIndex = 0;
    } else if (id == EDGE) {
      edge = new RecordingEdge();
      feed = new OriginFeed(0, replicaCount, node, edge);
    } else {
      node.origin =
          new Origin(
              new OriginConfig(id, replicaCount, SIGNING_KEY, PLAYOUT_DELAY_MS, 5000, mode, seed),
              node,
              node.disk,
              nowUs);
    }
    node.running = true;
    node.incarnation++;
    node.timerUs = -1;
    node.scheduleTimer();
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
    source
        .listFiles()
        .forEach(
            name -> copy.appendBytes(name, source.readBytes(name, 0, (int) source.getSize(name))));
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
    return awaitResult(id, callback -> getOrigin(id).submitCommand(nowUs, command, callback));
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
    List<Manifest> manifests =
        published.values().stream().filter(manifest -> manifest.deadlineMs() != 0).toList();
    assertThat(manifests).isNotEmpty().containsAll(acknowledged);
    assertThat(manifests.stream().map(manifest -> manifest.segment().number()))
        .containsExactlyElementsOf(IntStream.range(0, manifests.size()).boxed().toList());
    assertThat(manifests.stream().map(manifest -> captureNumbers.get(manifest.sha256())))
        .doesNotContainNull()
        .doesNotHaveDuplicates()
        .isSorted();
    assertThat(manifests.stream().map(Manifest::deadlineMs)).isSorted();
    assertThat(edge.manifests).containsValue(manifests.get(manifests.size() - 1));
    for (int id = 0; id < replicaCount; id++) {
      assertThat(getOrigin(id).getStatus().malformedMessageCount()).isZero();
      for (Manifest manifest : manifests) {
        OriginMessage.StoredSegment segment =
            getOrigin(id).getMatch().readSegment(manifest.segment());
        assertThat(segment).as("%s on replica %d", manifest.segment(), id).isNotNull();
        assertThat(Sha256.hashBytes(segment.joinLayers())).isEqualTo(manifest.sha256());
      }
    }
  }

  private void captureChunk() {
    scheduleEvent(nowUs + 200_000, this::captureChunk);
    nodes
        .get(PUBLISHER)
        .scheduleCall(
            nowUs,
            () -> {
              if (chunkIndex == 0) {
                if (!capturing) {
                  return;
                }
                openSegment.reset();
                captureNumber++;
              }
              byte[] bytes = new byte[chunkBytes];
              random.nextBytes(bytes);
              openSegment.writeBytes(bytes);
              Sha256 hash = Sha256.hashBytes(openSegment.toByteArray());
              captureNumbers.put(hash, captureNumber);
              publisher.addChunk(
                  nowUs,
                  Layers.createChunk(
                      bytes, chunkIndex == 0 ? chunkBytes : 100, 200, chunkIndex == 9),
                  false);
              chunkIndex = (chunkIndex + 1) % 10;
              if (chunkIndex == 0) {
                capturedHashes.add(hash);
              }
            });
  }

  private void sendMessage(Node sender, Node receiver, byte[] message, long queueUs) {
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
        || (lossShare > 0 && random.nextDouble() < lossShare)) {
      return;
    }
    receiver.scheduleCall(
        nowUs + queueUs + sender.sendDelayUs,
        () -> {
          if (receiver.id == PUBLISHER) {
            publisher.onMessage(nowUs, sender.id, message);
          } else if (receiver.id == EDGE) {
            feed.onMessage(nowUs, sender.id, message);
          } else if (sender.id == PUBLISHER) {
            receiver.origin.onPublisherMessage(nowUs, sender.id, message);
          } else if (sender.id == EDGE) {
            receiver.origin.onEdgeMessage(nowUs, sender.id, message);
          } else {
            receiver.origin.onReplicaMessage(nowUs, sender.id, message);
          }
        });
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.disk.close());
  }
}

package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.origin.replica.OriginConfig;

/** A driver without nodes, which records the harness's commands. */
final class RecordingDriver implements Driver {
  final List<String> lifecycleCalls = new ArrayList<>();
  final Map<Integer, List<PhoneCommand>> commandsByPhone = new HashMap<>();
  final Map<Integer, Long> fsyncUsByReplica = new TreeMap<>();
  final List<LayerChunk> chunks = new ArrayList<>();
  boolean exactTime = true;
  final Set<Integer> heads = new HashSet<>();
  final Map<Integer, Long> clockOffsetsUs = new HashMap<>();
  final Map<Integer, Integer> clustersByPhone = new HashMap<>();
  EdgeConfig.Capacity capacity;
  int feedEndCount;
  int leader = 1;
  boolean isRestartReady = true;
  final Map<NodeId, Long> wallClockErrorsUs = new HashMap<>();

  @Override
  public void startPhone(PhoneSetup setup, boolean wipe) {
    Ticket ticket = setup.config().ticket();
    clustersByPhone.put(ticket.phoneId(), ticket.block());
    commandsByPhone.put(ticket.phoneId(), new ArrayList<>());
    recordCall(wipe ? "wipe" : "start", NodeId.ofPhone(ticket.phoneId()));
  }

  @Override
  public boolean prepareRestart(NodeId node) {
    return isRestartReady;
  }

  @Override
  public void startEdge(EdgeConfig config) {
    capacity = config.capacity();
    recordCall("start", new NodeId(NodeId.Kind.EDGE, config.edgeId()));
  }

  @Override
  public void startOrigin(OriginConfig config, boolean wipe) {
    recordCall(
        (wipe ? "wipe " : "start ") + config.startMode(),
        new NodeId(NodeId.Kind.ORIGIN, config.replicaId()));
  }

  @Override
  public void startPublisher(int streamIndex, StreamSettings stream) {
    recordCall("start", new NodeId(NodeId.Kind.CAMERA, streamIndex));
  }

  @Override
  public void crashNode(NodeId node) {
    recordCall("crash", node);
  }

  @Override
  public void setPaused(NodeId node, boolean isPaused) {
    recordCall(isPaused ? "pause" : "resume", node);
  }

  @Override
  public void sendCommand(int phone, PhoneCommand command) {
    if (!(command instanceof PhoneCommand.SetBattery)) {
      commandsByPhone.get(phone).add(command);
    }
  }

  @Override
  public void setEdgeCapacity(int edgeId, EdgeConfig.Capacity newCapacity) {
    capacity = newCapacity;
  }

  @Override
  public void setReplicaLinksCut(int replicaId, boolean isCut) {
    if (isCut) {
      recordCall("cut", new NodeId(NodeId.Kind.ORIGIN, replicaId));
    }
  }

  @Override
  public void setFsyncUs(int replicaId, long fsyncUs) {
    fsyncUsByReplica.put(replicaId, fsyncUs);
  }

  @Override
  public void setUnreachableReplicas(NodeId node, Set<Integer> replicaIds) {
    recordCall("unreachable " + replicaIds, node);
  }

  @Override
  public void setWallClockError(NodeId node, long errorUs) {
    wallClockErrorsUs.put(node, errorUs);
  }

  @Override
  public void copyDisk(int replicaId, int copyId) {
    recordCall("copy " + copyId, new NodeId(NodeId.Kind.ORIGIN, replicaId));
  }

  @Override
  public void restoreDisk(int replicaId, int copyId) {
    recordCall("restore " + copyId, new NodeId(NodeId.Kind.ORIGIN, replicaId));
  }

  @Override
  public void addChunk(int streamIndex, CaptureChunk chunk, boolean endOfFeed, long capturedAtUs) {
    chunks.add(chunk.renditions().get(0));
    feedEndCount += endOfFeed ? 1 : 0;
  }

  @Override
  public boolean hasExactTime() {
    return exactTime;
  }

  @Override
  public void cutClip(String name, String stream, int first, int last) {
    lifecycleCalls.add("cut clip " + name + " " + first + "-" + last);
  }

  @Override
  public void rankStreams(List<String> names) {
    lifecycleCalls.add("rank streams " + names);
  }

  @Override
  public void uploadClip(SyntheticClip clip) {
    lifecycleCalls.add("upload clip " + clip.settings().name());
  }

  @Override
  public PhoneSample getPhoneSample(int phone) {
    return new PhoneSample(
        true,
        heads.contains(phone),
        clustersByPhone.get(phone),
        clockOffsetsUs.getOrDefault(phone, 0L));
  }

  @Override
  public OptionalInt getOriginLeader() {
    return OptionalInt.of(leader);
  }

  @Override
  public Map<String, Long> getCounters(NodeId node) {
    return Map.of("events", 2L);
  }

  private void recordCall(String name, NodeId node) {
    lifecycleCalls.add(name + " " + node.kind() + " " + node.index());
  }
}

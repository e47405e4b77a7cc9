package org.gareplay.emulator.realtime;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;
import org.gareplay.emulator.harness.Driver;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.harness.PhoneCommand;
import org.gareplay.emulator.harness.PhoneSample;
import org.gareplay.emulator.harness.PhoneSetup;
import org.gareplay.emulator.harness.SyntheticClip;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.server.origin.replica.OriginConfig;
import org.jspecify.annotations.Nullable;

/** Executes the harness's commands on node processes, and answers from their latest reports. */
final class RealTimeDriver implements Driver {
  private static final Message.SetOriginFaults NO_FAULTS = new Message.SetOriginFaults(false, 0);

  private final ProcessRegistry registry;
  private final EdgeConnections edgeConnections;
  private final Publishers publishers;
  private final LongSupplier clockUs;
  private final Map<Integer, PhoneSample> samples = new HashMap<>();
  private final Map<NodeId, Map<Integer, Map<String, Long>>> countersByIncarnation =
      new HashMap<>();
  private final Map<Integer, Message.SetOriginFaults> originFaults = new HashMap<>();
  private final Map<Integer, Integer> pendingDiskCopies = new HashMap<>();

  /** By server, the latest fault that only it has: an edge's cut, or a replica's clock error. */
  private final Map<NodeId, Message> lastingFaults = new HashMap<>();

  private final Set<NodeId> startedNodes = new HashSet<>();
  private final Set<Integer> previouslyStartedPhones = new HashSet<>();
  private ProtocolKind protocol;

  RealTimeDriver(
      ProcessRegistry registry,
      EdgeConnections edgeConnections,
      Publishers publishers,
      LongSupplier clockUs,
      ProtocolKind protocol) {
    this.registry = registry;
    this.edgeConnections = edgeConnections;
    this.publishers = publishers;
    this.clockUs = clockUs;
    this.protocol = protocol;
  }

  ProtocolKind getProtocol() {
    return protocol;
  }

  /** Sets the protocol of the phones and edges that start from now on. */
  void setProtocol(ProtocolKind protocol) {
    this.protocol = protocol;
  }

  boolean isStarted(NodeId node) {
    return startedNodes.contains(node);
  }

  /** Servers run from before time 0, so those that the scenario starts later are killed at 0. */
  void killUnstartedServers() {
    for (RemoteProcess process : registry.getProcesses()) {
      if (process.placement.phoneCount() == 0
          && !startedNodes.containsAll(process.placement.listNodes())) {
        registry.setState(process, Message.ProcessState.KILLED);
      }
    }
  }

  void updateNodes(RemoteProcess process, Message.Status status) {
    status
        .samples()
        .forEach(
            (phone, sample) -> {
              if (isStarted(NodeId.ofPhone(phone))) {
                samples.put(phone, sample);
              }
            });
    status
        .counters()
        .forEach(
            (index, counters) ->
                countersByIncarnation
                    .computeIfAbsent(
                        new NodeId(process.placement.id().kind(), index), node -> new HashMap<>())
                    .put(process.incarnation, counters));
  }

  @Override
  public boolean prepareRestart(NodeId node) {
    return !node.isPhone() || registry.ensureLaunched(node, false, clockUs.getAsLong()).started;
  }

  @Override
  public void startPhone(PhoneSetup setup, boolean wipe) {
    int phone = setup.config().ticket().phoneId();
    // The first start uses the connections that were opened before time 0.
    if (!previouslyStartedPhones.add(phone)) {
      edgeConnections.resetPhone(phone);
    }
    registry.sendMessage(
        startNode(NodeId.ofPhone(phone), wipe),
        new Message.StartPhone(
            new PhoneSetup(
                protocol,
                setup.config(),
                setup.clockOffsetUs(),
                setup.clockDriftPpm(),
                setup.batteryLevel()),
            wipe));
  }

  @Override
  public void startEdge(EdgeConfig config) {
    registry.sendMessage(
        startNode(new NodeId(NodeId.Kind.EDGE, config.edgeId()), false),
        new Message.SetCapacity(config.capacity()));
  }

  @Override
  public void startOrigin(OriginConfig config, boolean wipe) {
    RemoteProcess process = startNode(new NodeId(NodeId.Kind.ORIGIN, config.replicaId()), wipe);
    process.diskCopyId = pendingDiskCopies.remove(config.replicaId());
    registry.sendMessage(process, originFaults.getOrDefault(config.replicaId(), NO_FAULTS));
  }

  @Override
  public void startPublisher(int streamIndex, StreamSettings stream) {
    publishers.startPublisher(streamIndex, stream);
  }

  @Override
  public void crashNode(NodeId node) {
    if (node.kind() == NodeId.Kind.CAMERA) {
      publishers.stopPublisher(node.index());
      return;
    }
    startedNodes.remove(node);
    if (node.isPhone()) {
      samples.remove(node.index());
    }
    signalNode(node, Message.ProcessState.KILLED, new Message.CrashPhone(node.index()));
  }

  @Override
  public void setPaused(NodeId node, boolean isPaused) {
    if (!isPaused) {
      registry.getProcess(node).markResumed();
    }
    signalNode(
        node,
        isPaused ? Message.ProcessState.PAUSED : Message.ProcessState.RUNNING,
        new Message.PausePhone(node.index(), isPaused));
  }

  @Override
  public void sendCommand(int phone, PhoneCommand command) {
    sendMessage(NodeId.ofPhone(phone), new Message.ControlPhone(phone, command));
  }

  @Override
  public void setEdgeCapacity(int edgeId, EdgeConfig.Capacity capacity) {
    sendMessage(new NodeId(NodeId.Kind.EDGE, edgeId), new Message.SetCapacity(capacity));
  }

  @Override
  public void setReplicaLinksCut(int replicaId, boolean isCut) {
    setOriginFaults(
        replicaId,
        new Message.SetOriginFaults(
            isCut, originFaults.getOrDefault(replicaId, NO_FAULTS).fsyncUs()));
  }

  @Override
  public void setFsyncUs(int replicaId, long fsyncUs) {
    setOriginFaults(
        replicaId,
        new Message.SetOriginFaults(
            originFaults.getOrDefault(replicaId, NO_FAULTS).replicaLinksCut(), fsyncUs));
  }

  @Override
  public void setUnreachableReplicas(NodeId node, Set<Integer> replicaIds) {
    if (node.kind() == NodeId.Kind.CAMERA) {
      publishers.setUnreachableReplicas(node.index(), replicaIds);
    } else {
      setLastingFault(node, new Message.SetUnreachableReplicas(replicaIds));
    }
  }

  /** Only replicas act on their wall clock; an edge merely reports its skew. */
  @Override
  public void setWallClockError(NodeId node, long errorUs) {
    if (node.kind() == NodeId.Kind.ORIGIN) {
      setLastingFault(node, new Message.SetWallClockError(errorUs));
    }
  }

  @Override
  public void copyDisk(int replicaId, int copyId) {
    sendMessage(new NodeId(NodeId.Kind.ORIGIN, replicaId), new Message.CopyDisk(copyId));
  }

  @Override
  public void restoreDisk(int replicaId, int copyId) {
    pendingDiskCopies.put(replicaId, copyId);
  }

  @Override
  public void addChunk(int streamIndex, CaptureChunk chunk, boolean endOfFeed, long capturedAtUs) {
    publishers.addChunk(streamIndex, chunk, endOfFeed, clockUs.getAsLong() - capturedAtUs);
  }

  @Override
  public boolean hasExactTime() {
    return false;
  }

  @Override
  public void cutClip(String name, String stream, int first, int last) {
    sendToLeader(new Message.CutClip(name, stream, first, last));
  }

  @Override
  public void rankStreams(List<String> names) {
    sendToLeader(new Message.RankStreams(names));
  }

  @Override
  public void uploadClip(SyntheticClip clip) {
    sendToLeader(new Message.UploadClip(clip));
  }

  @Override
  public @Nullable PhoneSample getPhoneSample(int phone) {
    return samples.get(phone);
  }

  @Override
  public OptionalInt getOriginLeader() {
    return registry.getProcesses().stream()
        .filter(process -> process.leader && process.isResponsive())
        .mapToInt(process -> process.placement.id().index())
        .findFirst();
  }

  @Override
  public Map<String, Long> getCounters(NodeId node) {
    Counters sums = new Counters();
    countersByIncarnation
        .getOrDefault(node, Map.of())
        .values()
        .forEach(counters -> counters.forEach(sums::add));
    return sums.toMap();
  }

  private RemoteProcess startNode(NodeId node, boolean wipe) {
    startedNodes.add(node);
    RemoteProcess process = registry.ensureLaunched(node, wipe, clockUs.getAsLong());
    Message fault = lastingFaults.get(node);
    if (fault != null) {
      registry.sendMessage(process, fault);
    }
    return process;
  }

  private void setLastingFault(NodeId node, Message fault) {
    lastingFaults.put(node, fault);
    sendMessage(node, fault);
  }

  private void signalNode(NodeId node, Message.ProcessState state, Message sharedProcessCommand) {
    RemoteProcess process = registry.getProcess(node);
    if (process.placement.usesSignals()) {
      registry.setState(process, state);
    } else {
      registry.sendMessage(process, sharedProcessCommand);
    }
  }

  private void setOriginFaults(int replicaId, Message.SetOriginFaults faults) {
    originFaults.put(replicaId, faults);
    sendMessage(new NodeId(NodeId.Kind.ORIGIN, replicaId), faults);
  }

  private void sendToLeader(Message message) {
    getOriginLeader()
        .ifPresent(replicaId -> sendMessage(new NodeId(NodeId.Kind.ORIGIN, replicaId), message));
  }

  private void sendMessage(NodeId node, Message message) {
    registry.sendMessage(registry.getProcess(node), message);
  }
}

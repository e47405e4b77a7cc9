package org.gareplay.emulator.simulate;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.WindowExecutor;
import org.gareplay.emulator.content.SharedContent;
import org.gareplay.emulator.harness.Driver;
import org.gareplay.emulator.harness.Harness;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.harness.PhoneCommand;
import org.gareplay.emulator.harness.PhoneSample;
import org.gareplay.emulator.harness.PhoneSetup;
import org.gareplay.emulator.harness.SyntheticClip;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.emulator.tower.TowerListener;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.server.origin.Origin;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.replica.OriginConfig;
import org.jspecify.annotations.Nullable;

/** Executes the harness's commands on virtual nodes, and routes tower messages to them. */
final class VirtualDriver implements Driver, TowerListener, Closeable {
  private static final int MIN_PARTITION_SIZE = 25;
  private static final int MAX_PARTITION_SIZE = 192;

  final SimulationContext context;
  private final Backbone backbone;
  private final Channel channel;
  private final List<PhonePartition> partitions = new ArrayList<>();
  private final BitSet payloadPhones = new BitSet();

  VirtualDriver(
      Scenario scenario, SimulationOptions options, ProtocolPlugin plugin, WindowExecutor executor)
      throws IOException {
    int phoneCount = scenario.getPhoneCount();
    int partitionSize =
        options.threadCount() == 1
            ? MAX_PARTITION_SIZE
            : Math.max(
                MIN_PARTITION_SIZE,
                Math.min(MAX_PARTITION_SIZE, phoneCount / (4 * options.threadCount())));
    Harness harness =
        new Harness(
            scenario,
            this,
            new Harness.Options(
                options.outputDirectory(),
                drawKeyHex(scenario, "ticket secret"),
                drawKeyHex(scenario, "signing key"),
                Simulation.WINDOW_US,
                partitionSize,
                executor.getBackgroundExecutor(0),
                executor.getBackgroundExecutor(1)));
    channel = harness.getChannel();
    SharedContent content = new SharedContent();
    context =
        new SimulationContext(
            harness, plugin, content, new TransmissionTrace(options.traceRangeS(), plugin));
    backbone = new Backbone(context, scenario);
    payloadPhones.set(0, phoneCount, options.payloadMode().isExact(phoneCount));
    harness
        .getVenue()
        .clusters()
        .forEach(
            cluster ->
                payloadPhones.set(
                    cluster.firstPhone(),
                    cluster.firstPhone() + Math.min(1, cluster.phoneCount())));
    boolean hasPolluters =
        scenario.events().stream().anyMatch(event -> event.action() instanceof Action.Pollute);
    Supplier<ContentEngine> unhashedEngines =
        () ->
            options.payloadMode() == SimulationOptions.PayloadMode.COUNT
                ? content.getCountingEngine(hasPolluters)
                : content.getCoefficientEngine(hasPolluters);
    for (int first = 0; first < phoneCount; first += partitionSize) {
      partitions.add(
          new PhonePartition(
              context,
              first,
              Math.min(partitionSize, phoneCount - first),
              phone ->
                  payloadPhones.get(phone) ? content.getPayloadEngine() : unhashedEngines.get()));
    }
  }

  int getPayloadPhoneCount() {
    return payloadPhones.cardinality();
  }

  List<EdgeStatus> listEdgeStatuses() {
    return backbone.edges.stream().flatMap(edge -> edge.findStatus().stream()).toList();
  }

  List<WindowTask> listServerTasks() {
    return List.copyOf(backbone.servers);
  }

  /** Returns the tasks that need the window's medium access. */
  List<WindowTask> listRadioTasks() {
    List<WindowTask> tasks = new ArrayList<>(List.of(new InterfererTask(channel)));
    tasks.addAll(partitions);
    return tasks;
  }

  @Override
  public void onDownlinkMessage(long arrivalUs, int edgeId, int phone, byte[] message) {
    getPartition(phone).addTowerMessage(Math.max(getNowUs(), arrivalUs), edgeId, phone, message);
  }

  @Override
  public void onUplinkMessage(long arrivalUs, int phone, int edgeId, byte[] message) {
    backbone
        .edges
        .get(edgeId)
        .addInput(
            arrivalUs,
            (feed, nowUs) ->
                feed.callEdge(
                    nowUs, (node, matchUs) -> node.onPhoneMessage(matchUs, phone, message)));
  }

  @Override
  public void startPhone(PhoneSetup setup, boolean wipe) {
    getPhone(setup.config().ticket().phoneId()).startProcess(getNowUs(), setup, wipe);
  }

  @Override
  public void startEdge(EdgeConfig config) {
    backbone.edges.get(config.edgeId()).startEdge(getNowUs(), config);
  }

  @Override
  public void startOrigin(OriginConfig config, boolean wipe) {
    backbone.replicas.get(config.replicaId()).startReplica(getNowUs(), config, wipe);
  }

  @Override
  public void startPublisher(int streamIndex, StreamSettings stream) {
    backbone.publishers.get(streamIndex).startPublisher(getNowUs(), stream);
  }

  @Override
  public void crashNode(NodeId node) {
    if (node.isPhone()) {
      getPhone(node.index()).crashProcess(getNowUs());
    } else {
      backbone.getServer(node).crashProcess();
    }
  }

  @Override
  public void setPaused(NodeId node, boolean isPaused) {
    if (node.isPhone()) {
      getPhone(node.index()).setPaused(getNowUs(), isPaused);
    } else {
      backbone.getServer(node).setPaused(isPaused);
    }
  }

  @Override
  public void sendCommand(int phone, PhoneCommand command) {
    getPhone(phone)
        .handleInput(getNowUs(), (process, nowUs) -> process.applyCommand(nowUs, command));
  }

  @Override
  public void setEdgeCapacity(int edgeId, EdgeConfig.Capacity capacity) {
    backbone
        .edges
        .get(edgeId)
        .addInput(getNowUs(), (feed, nowUs) -> feed.setCapacity(nowUs, capacity));
  }

  @Override
  public void setReplicaLinksCut(int replicaId, boolean isCut) {
    backbone.replicas.get(replicaId).areReplicaLinksCut = isCut;
  }

  @Override
  public void setFsyncUs(int replicaId, long fsyncUs) {
    backbone.replicas.get(replicaId).fsyncUs = fsyncUs;
  }

  @Override
  public void setUnreachableReplicas(NodeId node, Set<Integer> replicaIds) {
    backbone.getServer(node).setUnreachableReplicas(replicaIds);
  }

  @Override
  public void setWallClockError(NodeId node, long errorUs) {
    backbone.getServer(node).setWallClockError(errorUs);
  }

  @Override
  public void copyDisk(int replicaId, int copyId) {
    backbone.replicas.get(replicaId).copyDisk(copyId);
  }

  @Override
  public void restoreDisk(int replicaId, int copyId) {
    backbone.replicas.get(replicaId).restoreDisk(copyId);
  }

  @Override
  public void addChunk(int streamIndex, CaptureChunk chunk, boolean endOfFeed, long capturedAtUs) {
    VirtualPublisher camera = backbone.publishers.get(streamIndex);
    camera.addInput(
        getNowUs(),
        (publisher, nowUs) ->
            publisher.addChunk(nowUs, chunk, endOfFeed, camera.toServerTimeUs(capturedAtUs)));
  }

  @Override
  public void cutClip(String name, String stream, int first, int last) {
    Command command = new Command.CutClip(name, name, stream, first, last);
    submitToLeader((origin, nowUs) -> origin.submitCommand(nowUs, command, result -> {}));
  }

  @Override
  public void rankStreams(List<String> names) {
    Command command = new Command.RankStreams(names);
    submitToLeader((origin, nowUs) -> origin.submitCommand(nowUs, command, result -> {}));
  }

  @Override
  public void uploadClip(SyntheticClip clip) {
    Upload upload = clip.createUpload();
    submitToLeader((origin, nowUs) -> origin.uploadClip(nowUs, upload, result -> {}));
  }

  @Override
  public @Nullable PhoneSample getPhoneSample(int phone) {
    return getPhone(phone).takeSample(getNowUs());
  }

  @Override
  public OptionalInt getOriginLeader() {
    return backbone.findLeader();
  }

  @Override
  public Map<String, Long> getCounters(NodeId node) {
    return node.isPhone()
        ? getPhone(node.index()).getCounters(getNowUs())
        : backbone.edges.get(node.index()).getCounters();
  }

  @Override
  public void close() throws IOException {
    backbone.close();
    context.harness().close();
  }

  private long getNowUs() {
    return channel.getTimeUs();
  }

  private PhonePartition getPartition(int phone) {
    return partitions.get(channel.getPartitionIndex(phone));
  }

  private VirtualPhone getPhone(int phone) {
    return getPartition(phone).getPhone(phone);
  }

  private void submitToLeader(VirtualServer.Input<Origin> input) {
    backbone.findLeader().ifPresent(id -> backbone.replicas.get(id).addInput(getNowUs(), input));
  }

  /** Derives a key from the seed. It never leaves the simulation, so it need not be secret. */
  private static String drawKeyHex(Scenario scenario, String purpose) {
    byte[] key = new byte[32];
    scenario.createRandom(purpose, 0).nextBytes(key);
    return HexFormat.of().formatHex(key);
  }
}

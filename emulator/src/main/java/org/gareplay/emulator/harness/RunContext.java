package org.gareplay.emulator.harness;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.ChannelConfig;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.emulator.tower.Tower;

/** The models, nodes and services that the parts of the {@link Harness} share. */
final class RunContext {
  /** The scenario as it was at the start; {@link SettingOverrides} has the current settings. */
  final Scenario scenario;

  final Driver driver;
  final Venue venue;
  final Channel channel;
  final Tower tower;
  final Scheduler scheduler = new Scheduler();
  final SettingOverrides overrides;
  final Consumer<HistoryEvent> history;
  final List<PhoneState> phones;
  final List<NodeState> edges;
  final List<NodeState> replicas;
  final List<NodeState> cameras;

  /** Non-zero only while an external fault is being recorded after the fact. */
  long detectionDelayUs;

  RunContext(
      Scenario scenario, Driver driver, Harness.Options options, Consumer<HistoryEvent> history) {
    this.scenario = scenario;
    this.driver = driver;
    this.history = history;
    venue = scenario.drawVenue();
    overrides = new SettingOverrides(scenario);
    List<Venue.Seat> seats = venue.phones();
    channel =
        new Channel(
            new ChannelConfig(
                scenario.seed(),
                scenario.radio(),
                scenario.walls(),
                options.hostLatencyUs(),
                options.partitionSize()),
            seats.stream().mapToDouble(Venue.Seat::xM).toArray(),
            seats.stream().mapToDouble(Venue.Seat::yM).toArray());
    tower =
        new Tower(
            scenario.tower(),
            seats.stream().mapToInt(Venue.Seat::sector).toArray(),
            scenario.createRandom("tower delay", 0).nextLong(),
            options.towerExecutor());
    tower.setVenue(venue);
    phones =
        IntStream.range(0, seats.size())
            .mapToObj(phone -> new PhoneState(phone, seats.get(phone), scenario.drawPhone(phone)))
            .toList();
    phones.forEach(phone -> channel.setHeight(phone.index, phone.seat.zM()));
    edges = createServers(NodeId.Kind.EDGE, scenario.tower().getEdgeCount());
    replicas = createServers(NodeId.Kind.ORIGIN, scenario.origin().replicaCount());
    cameras = createServers(NodeId.Kind.CAMERA, scenario.streams().size());
  }

  long getNowUs() {
    return scheduler.getNowUs();
  }

  /** Returns the time at which the action that is being applied took effect. */
  long getActionTimeUs() {
    return getNowUs() - detectionDelayUs;
  }

  NodeState getNode(NodeId id) {
    return switch (id.kind()) {
      case PHONE -> phones.get(id.index());
      case EDGE -> edges.get(id.index());
      case ORIGIN -> replicas.get(id.index());
      case CAMERA -> cameras.get(id.index());
    };
  }

  /** Returns the cluster that a phone has joined. */
  int getCurrentCluster(PhoneState phone) {
    PhoneSample sample = driver.getPhoneSample(phone.index);
    return sample == null ? phone.seat.cluster() : sample.cluster();
  }

  /** Returns the phones that start in {@code cluster}. */
  List<PhoneState> getClusterPhones(int cluster) {
    Venue.Cluster range = venue.clusters().get(cluster);
    return phones.subList(range.firstPhone(), range.firstPhone() + range.phoneCount());
  }

  /** Returns the edges of the sector that covers {@code cluster}. */
  List<NodeState> getClusterEdges(int cluster) {
    int edgeCount = scenario.tower().edgesPerSector();
    int firstEdge = venue.clusters().get(cluster).sector() * edgeCount;
    return edges.subList(firstEdge, firstEdge + edgeCount);
  }

  private static List<NodeState> createServers(NodeId.Kind kind, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new NodeState(new NodeId(kind, index)))
        .toList();
  }

  /** Returns whether the cuts of an edge or a camera leave it a path to the origin's leader. */
  boolean canReachOrigin(NodeState node) {
    // A cut from only the leader needs a follower to relay.
    return replicas.size() > 1 ? !node.isCutFromAllReplicas() : !node.isCut(Action.Link.ORIGIN);
  }
}

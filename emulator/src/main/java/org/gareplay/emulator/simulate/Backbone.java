package org.gareplay.emulator.simulate;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.scenario.Scenario;

/** The servers of a run. A server's index in {@link #servers} is its connection identifier. */
final class Backbone implements AutoCloseable {
  final List<VirtualServer<?>> servers = new ArrayList<>();
  final List<VirtualOrigin> replicas = new ArrayList<>();
  final List<VirtualEdge> edges = new ArrayList<>();
  final List<VirtualPublisher> publishers = new ArrayList<>();

  Backbone(SimulationContext context, Scenario scenario) {
    for (int replicaId = 0; replicaId < scenario.origin().replicaCount(); replicaId++) {
      replicas.add(addServer(new VirtualOrigin(context, this, servers.size(), replicaId)));
    }
    for (int index = 0; index < scenario.streams().size(); index++) {
      publishers.add(addServer(new VirtualPublisher(this, servers.size(), scenario)));
    }
    for (int edgeId = 0; edgeId < scenario.tower().getEdgeCount(); edgeId++) {
      edges.add(addServer(new VirtualEdge(context, this, servers.size(), edgeId)));
    }
  }

  VirtualServer<?> getServer(NodeId node) {
    return switch (node.kind()) {
      case EDGE -> edges.get(node.index());
      case ORIGIN -> replicas.get(node.index());
      case CAMERA -> publishers.get(node.index());
      case PHONE -> throw new IllegalArgumentException(node + " is not a server");
    };
  }

  /** Returns the leader. One that is cut off from its peers cannot commit, and does not count. */
  OptionalInt findLeader() {
    return IntStream.range(0, replicas.size())
        .filter(
            id ->
                replicas.get(id).isLeader()
                    && (replicas.size() == 1 || !replicas.get(id).areReplicaLinksCut))
        .findFirst();
  }

  @Override
  public void close() {
    replicas.forEach(VirtualOrigin::close);
    publishers.forEach(VirtualPublisher::close);
  }

  private <S extends VirtualServer<?>> S addServer(S server) {
    servers.add(server);
    return server;
  }
}

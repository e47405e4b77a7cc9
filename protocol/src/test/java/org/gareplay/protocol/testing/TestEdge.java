package org.gareplay.protocol.testing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.edge.node.Edge;
import org.gareplay.protocol.phone.ConnectionState;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.FanCut;

/** Hosts a real {@link Edge}. A phone's connection identifier is its phone identifier. */
public final class TestEdge implements EdgeHost {
  /** One call of {@link EdgeHost#onHeadRemoved}. */
  public record Removal(int phoneId, boolean planned) {}

  public EdgeNode node;
  public final List<Removal> removals = new ArrayList<>();

  public final List<SegmentId> originFetches = new ArrayList<>();

  /** The cuts that the edge has sent to the origin, by batch. */
  public final NavigableMap<Long, List<FanCut>> cutBatches = new TreeMap<>();

  /** While false, the edge gets no timers and no messages from phones. */
  public boolean running = true;

  /** While false, messages between the edge and phones are lost. */
  public boolean phonesConnected = true;

  /** While false, the edge gets nothing from the origin. */
  public boolean originConnected = true;

  /** The input lag that the host reports; it does not delay any message. */
  public long inputLagUs;

  /** For how long each message of a phone waits. */
  public long inputDelayUs;

  public boolean handshakeBacklog;
  public boolean storingAudience;

  /** The phones that have abandoned a connection that waited for its handshake. */
  public final Set<Integer> cancelledConnectionIds = new HashSet<>();

  /** For how long a phone's first message since the edge's start delays those of all phones. */
  public long handshakeUs;

  /** For how much longer it delays that phone's own messages. */
  public long connectDelayUs;

  private final Map<Integer, Long> connectedTimesUs = new HashMap<>();
  private long busyUntilUs;
  private final TestNetwork network;
  private final int id;
  private final EdgeConfig config;

  TestEdge(TestNetwork network, EdgeConfig config) {
    this.network = network;
    id = config.edgeId();
    this.config = config;
    restartNode();
  }

  /** Starts a new state machine, which has heard nothing from the origin. */
  public void restartNode() {
    connectedTimesUs.clear();
    node = new Edge(config, this, new RlncContentEngine());
  }

  public void setCapacity(RadioProfile radio, double sectorMbps, int downloaderLimit) {
    node.setCapacity(
        network.getNowUs(), new EdgeConfig.Capacity(radio, sectorMbps, downloaderLimit));
  }

  public List<EdgeStatus.Cluster> listClusters() {
    return node.getStatus(network.getNowUs()).clusters();
  }

  public List<Integer> listHeadIds() {
    return listClusters().stream().flatMap(cluster -> cluster.headPhoneIds().stream()).toList();
  }

  /** Returns the heads that were removed as faulty, in order. */
  public List<Integer> listFailedHeadIds() {
    return removals.stream().filter(removal -> !removal.planned()).map(Removal::phoneId).toList();
  }

  /** Returns how many stand-ins the edge has appointed, or has seen start by themselves. */
  public long countStandIns() {
    return getCounter("head_stand_ins") + getCounter("head_takeovers");
  }

  public long getCounter(String name) {
    return node.getStatus(network.getNowUs()).counters().getOrDefault(name, 0L);
  }

  long getNextTimerUs() {
    return running ? node.getNextTimerUs() : Long.MAX_VALUE;
  }

  void fireDueTimer() {
    if (getNextTimerUs() <= network.getNowUs()) {
      node.onTimer(network.getNowUs());
    }
  }

  void receiveMessage(int connectionId, byte[] message) {
    long nowUs = network.getNowUs();
    if (running && !connectedTimesUs.containsKey(connectionId)) {
      busyUntilUs = Math.max(nowUs, busyUntilUs) + handshakeUs;
      connectedTimesUs.put(connectionId, busyUntilUs + connectDelayUs);
    }
    long connectedAtUs = connectedTimesUs.getOrDefault(connectionId, 0L);
    long delayUs = Math.max(inputDelayUs, Math.max(busyUntilUs, connectedAtUs) - nowUs);
    if (delayUs > 0) {
      network.scheduleTask(delayUs, () -> deliverMessage(connectionId, message));
    } else {
      deliverMessage(connectionId, message);
    }
  }

  ConnectionState getConnectionState(int connectionId) {
    Long connectedAtUs = connectedTimesUs.get(connectionId);
    if (handshakeUs + connectDelayUs == 0
        || (connectedAtUs != null
            && network.getNowUs() >= connectedAtUs + TestNetwork.TOWER_DELAY_US)) {
      return ConnectionState.ESTABLISHED;
    }
    return connectedAtUs == null ? ConnectionState.CLOSED : ConnectionState.ACCEPTED;
  }

  private void deliverMessage(int connectionId, byte[] message) {
    if (running && phonesConnected) {
      node.onPhoneMessage(network.getNowUs(), connectionId, message);
    }
  }

  @Override
  public void sendToPhone(int connectionId, byte[] message) {
    if (!phonesConnected) {
      return;
    }
    TestPhone phone = network.phones.get(connectionId);
    network.sendMessage(
        TestNetwork.Link.DOWNLINK,
        phone.downlinkDelayUs + phone.getStallUs(),
        message,
        bytes -> phone.receiveTowerMessage(id, bytes));
  }

  @Override
  public void fetchSegment(SegmentId segmentId) {
    originFetches.add(segmentId);
    TestSegment segment = originConnected ? network.origin.findSavedSegment(segmentId) : null;
    if (segment != null) {
      network.scheduleTask(
          1000,
          () -> node.onStoredSegment(network.getNowUs(), segment.record(), segment.contents()));
    }
  }

  @Override
  public void sendToEdges(int edgeId, byte[] message) {
    for (TestEdge edge : network.edges) {
      if (edgeId == ALL_EDGES || edgeId == edge.id) {
        network.scheduleTask(
            2000,
            () -> {
              if (edge.running) {
                edge.node.onEdgeMessage(network.getNowUs(), message);
              }
            });
      }
    }
  }

  @Override
  public void requestCuts(long batchId, List<FanCut> cuts) {
    cutBatches.put(batchId, cuts);
  }

  @Override
  public long getInputLagUs() {
    return inputLagUs;
  }

  @Override
  public boolean storesAudience() {
    return storingAudience;
  }

  @Override
  public boolean hasHandshakeBacklog() {
    return handshakeBacklog;
  }

  @Override
  public void onHeadRemoved(int phoneId, boolean planned) {
    removals.add(new Removal(phoneId, planned));
  }
}

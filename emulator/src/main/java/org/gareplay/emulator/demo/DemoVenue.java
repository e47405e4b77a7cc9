package org.gareplay.emulator.demo;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.emulator.channel.ChannelTotals;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.report.Measurements;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.server.dashboard.DeploymentStatus;
import org.gareplay.server.dashboard.EmulatedVenue;
import org.gareplay.server.dashboard.StatusClient;
import org.gareplay.server.transport.Json;

/** Connects the dashboard's seat map and fault buttons to a running emulation. */
final class DemoVenue implements EmulatedVenue {
  /** A whole number of segments, so that key frames do not make the shares oscillate. */
  private static final int WINDOW_S = 2;

  private static final int FAULT_DURATION_S = 15;
  private static final int CONFIRMATION_ATTEMPT_COUNT = 15;
  private static final long CONFIRMATION_INTERVAL_MS = 200;
  private static final Map<String, Object> INTERFERER =
      Map.of(
          "action",
          "interfere",
          "x_m",
          12,
          "y_m",
          4,
          "power_dbm",
          0,
          "on_ms",
          7,
          "period_ms",
          10,
          "carrier_sense",
          false);

  private final Emulation emulation;
  private final DemoGoal goal;
  private final StatusClient statusClient;
  private final Deque<ChannelTotals> recentTotals = new ArrayDeque<>();

  DemoVenue(Emulation emulation, DemoGoal goal) throws IOException {
    this.goal = goal;
    statusClient = new StatusClient(emulation.getVenue(), emulation.getKeys());
    this.emulation = emulation;
  }

  @Override
  public Snapshot takeSnapshot() {
    var state = emulation.getSnapshot();
    ChannelTotals end = state.channel();
    recentTotals.addLast(end);
    ChannelTotals start =
        recentTotals.size() > WINDOW_S ? recentTotals.removeFirst() : recentTotals.getFirst();
    return new Snapshot(
        state.protocol() == ProtocolKind.FLOOD,
        state.seats().stream()
            .map(
                seat ->
                    new Seat(seat.xM(), seat.yM(), !seat.crashed(), seat.head(), seat.outcome()))
            .toList(),
        state.timeline().stream()
            .skip(Math.max(0, state.timeline().size() - WINDOW_S))
            .mapToDouble(Measurements.Sample::airtimeShare)
            .average()
            .orElse(0),
        (double) (end.collisionCount() - start.collisionCount())
            / Math.max(1, end.nearReceptionCount() - start.nearReceptionCount()),
        state.failures());
  }

  @Override
  public String runAction(Action action) throws InterruptedException {
    return switch (action) {
      case REPLAY_GOAL -> replayGoal();
      case KILL_HEADS ->
          crashNodes("head", Map.of("role", "head", "count", 3), this::listPhoneLiveness);
      case KILL_EDGE ->
          crashNodes(
              "edge",
              Map.of("role", "edge", "count", 1),
              () -> listLiveness(statusClient.fetchStatus().edges()));
      case KILL_ORIGIN_LEADER ->
          crashNodes(
              "origin leader",
              Map.of("role", "origin_leader"),
              () -> listLiveness(statusClient.fetchStatus().origins()));
      case ADD_INTERFERENCE -> {
        injectFault(INTERFERER);
        yield "An interferer transmits for " + FAULT_DURATION_S + " s.";
      }
      case USE_FLOODING -> switchProtocol(ProtocolKind.FLOOD);
      case USE_GAREPLAY -> switchProtocol(ProtocolKind.GAREPLAY);
    };
  }

  private String replayGoal() {
    try {
      return "The goal is published, and " + goal.replayGoal() + " phones request it.";
    } catch (IOException e) {
      return "The goal was not published: " + e.getMessage();
    }
  }

  private String switchProtocol(ProtocolKind protocol) {
    emulation.setProtocol(protocol);
    return "The phones and edges restart with the protocol " + protocol.getJsonName() + ".";
  }

  /** The target may select no node, or one that is down already, so the result is observed. */
  private String crashNodes(
      String kind, Map<String, Object> target, Supplier<List<Boolean>> liveness)
      throws InterruptedException {
    List<Boolean> before = liveness.get();
    injectFault(Map.of("action", "crash", "target", target));
    for (int attempt = 0; attempt < CONFIRMATION_ATTEMPT_COUNT; attempt++) {
      Thread.sleep(CONFIRMATION_INTERVAL_MS);
      List<Boolean> after = liveness.get();
      long crashedCount =
          IntStream.range(0, before.size()).filter(id -> before.get(id) && !after.get(id)).count();
      if (crashedCount > 0) {
        return crashedCount + " " + kind + "(s) crashed, for " + FAULT_DURATION_S + " s.";
      }
    }
    return "No " + kind + " crashed: there is none, or the selected one is down already.";
  }

  private List<Boolean> listPhoneLiveness() {
    return emulation.getSnapshot().seats().stream().map(seat -> !seat.crashed()).toList();
  }

  private static List<Boolean> listLiveness(List<? extends DeploymentStatus.Node<?>> servers) {
    return servers.stream().map(server -> server.report() != null).toList();
  }

  private void injectFault(Map<String, Object> fields) {
    ObjectNode event = Json.MAPPER.valueToTree(fields);
    emulation.injectEvent(event.put("at_s", 0).put("duration_s", FAULT_DURATION_S).toString());
  }
}

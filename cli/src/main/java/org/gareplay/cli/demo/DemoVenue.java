package org.gareplay.cli.demo;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.gareplay.emulator.channel.ChannelTotals;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.report.Measurements;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.server.dashboard.EmulatedVenue;
import org.gareplay.server.transport.Json;

/** Connects the dashboard's seat map and fault buttons to a running emulation. */
final class DemoVenue implements EmulatedVenue {
  /** A whole number of segments, so that key frames do not make the shares oscillate. */
  private static final int WINDOW_S = 2;

  private final Emulation emulation;
  private final Deque<ChannelTotals> recentTotals = new ArrayDeque<>();

  DemoVenue(Emulation emulation) {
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
            / Math.max(1, end.nearReceptionCount() - start.nearReceptionCount()));
  }

  @Override
  public void runAction(Action action) {
    switch (action) {
      case KILL_HEADS -> crashNodes(Map.of("role", "head", "count", 3));
      case KILL_EDGE -> crashNodes(Map.of("role", "edge", "count", 1));
      case KILL_ORIGIN_LEADER -> crashNodes(Map.of("role", "origin_leader"));
      case ADD_INTERFERENCE ->
          injectFault(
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
                  false));
      case USE_FLOODING -> emulation.setProtocol(ProtocolKind.FLOOD);
      case USE_GAREPLAY -> emulation.setProtocol(ProtocolKind.GAREPLAY);
    }
  }

  private void crashNodes(Map<String, Object> target) {
    injectFault(Map.of("action", "crash", "target", target));
  }

  /** The page's messages state the same {@code duration_s}. */
  private void injectFault(Map<String, Object> fields) {
    ObjectNode event = Json.MAPPER.valueToTree(fields);
    emulation.injectEvent(event.put("at_s", 0).put("duration_s", 15).toString());
  }
}

package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.scenario.Point;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.Venue;

/** Draws overlapping events of every kind for a scenario that has none. */
final class FaultGenerator {
  private static final int MAX_EVENT_COUNT = 8;
  private static final double MAX_FAULT_DURATION_S = 12;
  private static final double MAX_WALK_M = 40;

  private final Draws draws;
  private final Scenario scenario;
  private final Venue venue;
  private final List<Integer> occupiedClusters;
  private boolean replicaWiped;
  private boolean permanentCrashAdded;

  FaultGenerator(Draws draws, Scenario scenario) {
    this.draws = draws;
    this.scenario = scenario;
    this.venue = scenario.drawVenue();
    occupiedClusters =
        IntStream.range(0, venue.clusters().size())
            .filter(cluster -> venue.clusters().get(cluster).phoneCount() > 0)
            .boxed()
            .toList();
  }

  ArrayNode generateEvents() {
    List<Consumer<ObjectNode>> kinds =
        List.of(
            this::addPhoneFault,
            this::addPhoneFault,
            this::addPhoneFault,
            this::addHeadRadioFault,
            this::addWithholding,
            this::addLateCrowd,
            this::addTowerShortage,
            this::addPermanentCrash,
            this::addEdgeFault,
            this::addOriginFault,
            this::addOriginCut,
            this::addClockStep,
            this::addCameraFault,
            this::addWalk,
            this::addSwitch,
            this::addInterferer,
            this::addPolluter,
            this::addForger,
            this::addSettingChange);
    ArrayNode events = Json.MAPPER.createArrayNode();
    for (int count = draws.drawInt(1, MAX_EVENT_COUNT); count > 0; count--) {
      double atS =
          draws.drawBoolean(0.05) ? 0 : draws.drawNumber(3, ScenarioGenerator.QUIET_START_S - 2);
      double maxDurationS =
          draws.drawBoolean(0.2)
              ? 1
              : Math.min(MAX_FAULT_DURATION_S, ScenarioGenerator.QUIET_START_S - atS);
      draws
          .drawChoice(kinds)
          .accept(
              events
                  .addObject()
                  .put("at_s", atS)
                  .put("duration_s", draws.drawNumber(0.05, maxDurationS)));
    }
    return events;
  }

  private void addPhoneFault(ObjectNode event) {
    addOutage(event, List.of("radio_tx", "radio_rx", "tower"), true);
    event.put("recover", draws.drawBoolean(0.5));
    addPhoneTarget(event);
  }

  private void addHeadRadioFault(ObjectNode event) {
    draws
        .drawSubset(List.of("radio_tx", "radio_rx"))
        .forEach(event.put("action", "cut").putArray("links")::add);
    event.putObject("target").put("role", "head").put("count", draws.drawInt(2, 5));
  }

  private void addWithholding(ObjectNode event) {
    event
        .put("action", "withhold")
        .putObject("target")
        .put("role", "head")
        .put("count", 1)
        .putArray("clusters")
        .add(draws.drawChoice(occupiedClusters));
  }

  /** Keeps a crowd's phones off until they all join within half a second. */
  private void addLateCrowd(ObjectNode event) {
    double joinS = Math.max(1, event.path("at_s").asDouble());
    event.put("at_s", 0).put("action", "crash").putArray("duration_s").add(joinS).add(joinS + 0.5);
    event.putObject("target").put("share", draws.drawChoice(List.of(0.5, 0.9, 1.0)));
  }

  /** Leaves each sector less capacity than one copy of the stream. */
  private void addTowerShortage(ObjectNode event) {
    event
        .put("action", "set")
        .putObject("values")
        .put("tower.sector_mbps", draws.drawNumber(1, 3.5));
  }

  /** Crashes heads for the rest of the run, once, in a cluster that keeps most of its phones. */
  private void addPermanentCrash(ObjectNode event) {
    int cluster = draws.drawChoice(occupiedClusters);
    event
        .put("action", "crash")
        .putObject("target")
        .put("role", "head")
        .put("count", draws.drawInt(1, 5))
        .putArray("clusters")
        .add(cluster);
    if (!permanentCrashAdded && venue.clusters().get(cluster).phoneCount() >= 12) {
      event.remove("duration_s");
      permanentCrashAdded = true;
    }
  }

  private void addOriginCut(ObjectNode event) {
    boolean leaderOnly = draws.drawBoolean(0.5);
    event.put("action", "cut").put("leader_only", leaderOnly).putArray("links").add("origin");
    ObjectNode target =
        event.putObject("target").put("role", draws.drawBoolean(0.25) ? "camera" : "edge");
    if (!leaderOnly || draws.drawBoolean(0.5)) {
      target.put("count", 1);
    }
  }

  private void addClockStep(ObjectNode event) {
    event
        .put("action", "clock_step")
        .put("offset_ms", draws.drawChoice(List.of(-600_000, -3000, -200, 200, 3000, 600_000)))
        .putObject("target")
        .put(
            "role",
            draws.drawChoice(List.of("origin_leader", "origin_leader", "origin", "edge", "camera")))
        .put("count", 1);
  }

  private void addCameraFault(ObjectNode event) {
    event
        .put("action", draws.drawBoolean(0.7) ? "pause" : "crash")
        .putObject("target")
        .put("role", "camera");
  }

  private void addEdgeFault(ObjectNode event) {
    addOutage(event, List.of("tower"), true);
    event.putObject("target").put("role", "edge").put("count", 1);
  }

  /**
   * Wipes or rolls back at most one of several replicas: losing more disks may lose published
   * segments.
   */
  private void addOriginFault(ObjectNode event) {
    int replicaCount = scenario.origin().replicaCount();
    int count = draws.drawBoolean(0.3) ? draws.drawInt(1, replicaCount) : 1;
    boolean mayLoseDisk = count == 1 && replicaCount > 1 && !replicaWiped;
    addOutage(event, List.of("replicas"), mayLoseDisk);
    if (mayLoseDisk
        && event.path("action").asText().equals("crash")
        && !event.path("wipe").asBoolean()) {
      event.put("disk_age_s", draws.drawInt(0, 10));
    }
    replicaWiped |= event.path("wipe").asBoolean() || event.path("disk_age_s").asInt() > 0;
    event
        .putObject("target")
        .put("role", count == 1 && draws.drawBoolean(0.7) ? "origin_leader" : "origin")
        .put("count", count);
  }

  private void addOutage(ObjectNode event, List<String> links, boolean wipeAllowed) {
    switch (draws.drawInt(0, 2)) {
      case 0 -> event.put("action", "crash").put("wipe", wipeAllowed && draws.drawBoolean(0.5));
      case 1 -> event.put("action", "pause");
      default -> draws.drawSubset(links).forEach(event.put("action", "cut").putArray("links")::add);
    }
  }

  /** Walks phones of the surrounding blocks to one block, arriving before the quiet phase. */
  private void addWalk(ObjectNode event) {
    Point source = venue.clusters().get(draws.drawChoice(occupiedClusters)).centre();
    Point destination = venue.clusters().get(draws.drawChoice(listClustersNear(source))).centre();
    List<Integer> sourceClusters = listClustersNear(destination);
    double spreadM = 3;
    double maxDistanceM =
        venue.phones().stream()
            .filter(seat -> sourceClusters.contains(seat.cluster()))
            .mapToDouble(
                seat ->
                    StrictMath.hypot(seat.xM() - destination.xM(), seat.yM() - destination.yM()))
            .max()
            .orElseThrow();
    double availableS = ScenarioGenerator.QUIET_START_S - event.path("at_s").asDouble();
    event.remove("duration_s");
    event
        .put("action", "walk")
        .put("spread_m", spreadM)
        .put("speed_mps", Math.ceil((maxDistanceM + spreadM) / availableS))
        .putArray("path_m")
        .addArray()
        .add(destination.xM())
        .add(destination.yM());
    ObjectNode target = addPhoneTarget(event);
    sourceClusters.forEach(target.putArray("clusters")::add);
  }

  private List<Integer> listClustersNear(Point point) {
    return IntStream.range(0, venue.clusters().size())
        .filter(
            cluster -> {
              Point centre = venue.clusters().get(cluster).centre();
              return StrictMath.hypot(centre.xM() - point.xM(), centre.yM() - point.yM())
                  <= MAX_WALK_M;
            })
        .boxed()
        .toList();
  }

  private void addSwitch(ObjectNode event) {
    event.put("action", "subscribe").put("stream", draws.drawChoice(scenario.streams()).name());
    addPhoneTarget(event);
  }

  private void addInterferer(ObjectNode event) {
    int periodMs = draws.drawInt(5, 200);
    Point centre = venue.clusters().get(draws.drawChoice(occupiedClusters)).centre();
    event
        .put("action", "interfere")
        .put("x_m", Math.round(centre.xM()) + draws.drawInt(-20, 20))
        .put("y_m", Math.round(centre.yM()) + draws.drawInt(-20, 20))
        .put("power_dbm", draws.drawInt(0, 20))
        .put("period_ms", periodMs)
        .put("on_ms", draws.drawNumber(0.05 * periodMs, 0.7 * periodMs))
        .put("carrier_sense", draws.drawBoolean(0.5));
  }

  private void addPolluter(ObjectNode event) {
    event.put("action", "pollute").put("share", draws.drawChoice(List.of(0.02, 0.2, 1.0)));
    addSinglePhoneTarget(event);
  }

  private void addForger(ObjectNode event) {
    draws
        .drawSubset(List.of("feedback", "head_claim", "time", "address"))
        .forEach(event.put("action", "forge").putArray("kinds")::add);
    addSinglePhoneTarget(event);
  }

  private void addSettingChange(ObjectNode event) {
    ObjectNode values = event.put("action", "set").putObject("values");
    switch (draws.drawInt(0, 8)) {
      case 0 -> values.put("phones.loss", draws.drawNumber(0.3, 0.9));
      case 1 -> values.put("phones.downlink_mbps", draws.drawChoice(List.of(0.0, 0.3, 1.0)));
      case 2 -> values.put("phones.battery", draws.drawNumber(0.02, 0.14));
      case 3 -> values.put("radio.max_rate_mbps", draws.drawChoice(List.of(6, 12)));
      case 4 -> values.put("tower.sector_mbps", draws.drawInt(4, 10));
      case 5 -> values.putArray("tower.delay_ms").add(100).add(draws.drawInt(120, 400));
      case 6 -> values.put("streams.0.mbps", draws.drawInt(5, 10));
      case 7 -> values.put("streams.0.ingest", "whole");
      default -> values.put("origin.fsync_ms", draws.drawInt(50, 800));
    }
    if (values.has("origin.fsync_ms")) {
      event.putObject("target").put("role", draws.drawChoice(List.of("origin", "origin_leader")));
    } else if (values.fieldNames().next().startsWith("phones.")) {
      addPhoneTarget(event);
    }
  }

  private ObjectNode addPhoneTarget(ObjectNode event) {
    ObjectNode target = event.putObject("target");
    switch (draws.drawInt(0, 3)) {
      case 0, 1 -> target.put("role", "head").put("count", draws.drawInt(1, 5));
      case 2 -> target.put("role", "member").put("share", draws.drawNumber(0.05, 0.6));
      default -> target.put("share", draws.drawChoice(List.of(0.3, 0.5, 1.0)));
    }
    if (draws.drawBoolean(0.5)) {
      target.putArray("clusters").add(draws.drawChoice(occupiedClusters));
    }
    return target;
  }

  private void addSinglePhoneTarget(ObjectNode event) {
    event
        .putObject("target")
        .put("role", draws.drawChoice(List.of("head", "member")))
        .put("count", 1)
        .putArray("clusters")
        .add(draws.drawChoice(occupiedClusters));
  }
}

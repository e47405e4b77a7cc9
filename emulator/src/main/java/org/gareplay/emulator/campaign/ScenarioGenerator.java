package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;

/**
 * Draws a whole scenario from one seed. Its load is within the channel's capacity, and all faults
 * end by {@link #QUIET_START_S}.
 */
public final class ScenarioGenerator {
  static final int QUIET_START_S = 22;

  /** Leaves more than the 30 s after which the durability checker judges a request. */
  private static final int DURATION_S = QUIET_START_S + 32;

  private static final int MAX_CLUSTER_PHONE_COUNT = 250;

  private final Draws draws;
  private final ObjectNode document = Json.MAPPER.createObjectNode();

  private ScenarioGenerator(long seed) {
    draws = new Draws(new SplittableRandom(seed));
    document.put("seed", seed).put("duration_s", DURATION_S);
  }

  public static Scenario generateScenario(long seed) {
    ScenarioGenerator generator = new ScenarioGenerator(seed);
    generator.addLayout();
    generator.addSettings(generator.parseDocument().getClusterCount());
    generator.addStreams();
    generator.addClips();
    generator.document.set(
        "events", new FaultGenerator(generator.draws, generator.parseDocument()).generateEvents());
    return generator.parseDocument();
  }

  private Scenario parseDocument() {
    return ScenarioParser.parseJson(document.toString(), Path.of(""), List.of());
  }

  private void addLayout() {
    ArrayNode layout = document.putArray("layout");
    switch (draws.drawInt(0, 4)) {
      case 0, 1 -> addArea(layout, "disc", 1).put("radius_m", draws.drawNumber(3, 15));
      case 2 -> {
        addArea(layout, "disc", 1).put("radius_m", draws.drawNumber(3, 12.5));
        addArea(layout, "disc", 1)
            .put("radius_m", draws.drawNumber(3, 12.5))
            .put("x_m", draws.drawNumber(15, 90));
      }
      case 3 ->
          addArea(layout, "grid", 4)
              .put("columns", draws.drawInt(1, 3))
              .put("rows", draws.drawInt(1, 2))
              .put("width_m", draws.drawNumber(5, 15))
              .put("height_m", draws.drawNumber(5, 15));
      default ->
          addArea(layout, "bowl", 4)
              .put("inner_radius_m", draws.drawNumber(2, 8))
              .put("rings", 1)
              .put("ring_depth_m", draws.drawNumber(4, 8))
              .put("arcs", draws.drawInt(4, 6));
    }
  }

  /** Cluster sizes are log-uniform, so that the smallest ones are frequent. */
  private ObjectNode addArea(ArrayNode layout, String shape, int sizeCount) {
    ObjectNode area = layout.addObject().put("shape", shape);
    ArrayNode phoneCounts = area.putArray("phones");
    for (int index = 0; index < sizeCount; index++) {
      phoneCounts.add(
          Math.round(StrictMath.pow(MAX_CLUSTER_PHONE_COUNT, draws.drawInt(0, 100) / 100.0)));
    }
    return area;
  }

  private void addSettings(int clusterCount) {
    document.put("playout_delay_ms", draws.drawChoice(List.of(1500, 2000, 2000, 3000)));
    document
        .putObject("origin")
        .put("replicas", draws.drawChoice(List.of(1, 3, 3, 3, 3)))
        .put("fsync_ms", draws.drawInt(1, 20));
    document
        .putObject("tower")
        .put("sectors", draws.drawInt(1, Math.min(2, clusterCount)))
        .put("edges_per_sector", draws.drawChoice(List.of(2, 2, 3)))
        .putArray("delay_ms")
        .add(draws.drawInt(5, 20))
        .add(draws.drawInt(20, 50));
    ObjectNode radio =
        document
            .putObject("radio")
            .put("width_mhz", draws.drawChoice(List.of(20, 20, 40, 80)))
            .put("max_rate_mbps", draws.drawChoice(List.of(24, 36, 54, 54)))
            .put("path_loss_exponent", draws.drawNumber(2.6, 3.2))
            .put("shadowing_db", draws.drawInt(0, 5))
            .put("busy_dbm", draws.drawChoice(List.of(-82, -82, -62)));
    for (String key : List.of("rician_k_db", "capture_db")) {
      if (draws.drawBoolean(0.2)) {
        radio.putNull(key);
      }
    }
    for (String key : List.of("corrupt_share", "duplicate_share", "late_share")) {
      radio.put(key, draws.drawChoice(List.of(0.0, 0.0, 0.002, 0.02)));
    }
    ObjectNode phones =
        document
            .putObject("phones")
            .put("loss_burst_ms", draws.drawChoice(List.of(0, 10, 10, 30)))
            .put("cache_mb", draws.drawChoice(List.of(8, 200)));
    phones.putArray("loss").add(draws.drawNumber(0, 0.2)).add(0.3);
    int maxOffsetMs = draws.drawChoice(List.of(500, 500, 3_600_000));
    phones.putArray("clock_offset_ms").add(-maxOffsetMs).add(maxOffsetMs);
  }

  private void addStreams() {
    ArrayNode streams = document.putArray("streams");
    int streamCount = draws.drawChoice(List.of(1, 1, 2, 3));
    for (int index = 0; index < streamCount; index++) {
      streams
          .addObject()
          .put("name", "camera-" + index)
          .put("mbps", draws.drawNumber(0.3, 4.0 / streamCount))
          .put("ingest", draws.drawBoolean(0.25) ? "whole" : "progressive")
          .put("key_share", draws.drawNumber(0.05, 0.3))
          .put(
              "audience",
              index == 0
                  ? draws.drawNumber(0.5, 1.2 - 0.2 * streamCount)
                  : draws.drawNumber(0, 0.2))
          .put("offset_s", index == 0 ? 0 : draws.drawNumber(0, 2));
    }
  }

  private void addClips() {
    ArrayNode clips = document.putArray("clips");
    for (int index = draws.drawChoice(List.of(0, 0, 1, 2)); index > 0; index--) {
      ObjectNode clip =
          clips
              .addObject()
              .put("name", "clip-" + index)
              .put("audience", draws.drawNumber(0.05, 1))
              .put("median_delay_s", 0.5)
              .put(
                  "at_s",
                  draws.drawBoolean(0.3) ? draws.drawNumber(10, QUIET_START_S) : QUIET_START_S + 4);
      if (draws.drawBoolean(0.5)) {
        clip.put("duration_s", draws.drawInt(1, 6));
      } else {
        clip.putObject("from")
            .put("stream", "camera-0")
            .put("first", draws.drawInt(0, 2))
            .put("last", draws.drawInt(2, 3));
      }
    }
  }
}

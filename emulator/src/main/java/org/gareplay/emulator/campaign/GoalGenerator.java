package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;

/**
 * Draws a scenario of {@link Family#GOAL} from one seed; docs/experiments.md lists the ranges. The
 * replays are published, and all faults end, by {@link ScenarioGenerator#QUIET_START_S}.
 */
final class GoalGenerator {
  private static final int WARMUP_S = 10;
  private static final int GOAL_S = 14;
  private static final int SEGMENT_MS = 200;
  private static final int PEAK_DURATION_S = ScenarioGenerator.QUIET_START_S - GOAL_S;

  private final Draws draws;
  private final ObjectNode document = Json.MAPPER.createObjectNode();
  private final ObjectNode format;
  private final int segmentMs;
  private final int cameraCount;

  private GoalGenerator(long seed, ScenarioGenerator.Options options) {
    draws = new Draws(new SplittableRandom(seed));
    segmentMs = Objects.requireNonNullElse(options.segmentMs(), SEGMENT_MS);
    cameraCount = draws.drawLogInt(2, 8);
    format = ScenarioGenerator.drawFormat(draws, segmentMs, options);
    document
        .put("seed", seed)
        .put("duration_s", ScenarioGenerator.DURATION_S)
        .put("warmup_s", WARMUP_S)
        .put("playout_delay_ms", draws.drawChoice(List.of(1000, 1500, 2000, 2000, 3000)));
  }

  static Scenario generateScenario(long seed, ScenarioGenerator.Options options) {
    GoalGenerator generator = new GoalGenerator(seed, options);
    GoalLayoutGenerator.addLayout(generator.draws, seed, generator.document);
    generator.addRadio();
    generator.addPhones();
    generator.addCameras();
    int blockCount = ScenarioParser.parseDocument(generator.document).getClusterCount();
    generator.addTower(blockCount);
    generator.addClips();
    generator.addEvents(blockCount);
    return ScenarioParser.parseDocument(generator.document);
  }

  private void addRadio() {
    ObjectNode radio =
        document
            .putObject("radio")
            .put("width_mhz", draws.drawChoice(List.of(20, 40, 80)))
            .put("path_loss_exponent", draws.drawProperty(2.7, 3.5))
            .put("power_control", draws.drawBoolean(0.7));
    if (draws.drawBoolean(0.2)) {
      radio
          .put("rate_control", false)
          .put("power_control", false)
          .put("aggregation", false)
          .put("max_rate_mbps", draws.drawChoice(List.of(18, 24, 36)));
    }
  }

  private void addPhones() {
    ObjectNode phones = document.putObject("phones").put("scan_gap_s", draws.drawInt(20, 60));
    phones.putArray("body_loss_db").add(0).add(5);
    phones.putArray("tx_bias_db").add(-3).add(3);
    phones.putArray("rssi_bias_db").add(-6).add(6);
    phones.putArray("send_jitter_ms").add(1).add(draws.drawInt(2, 8));
    phones.putArray("scan_ms").add(50).add(150);
    phones.putArray("downlink_mbps").add(draws.drawInt(3, 8)).add(8);
  }

  /** The audiences follow Zipf's law, in an order that is independent of the cameras' ranks. */
  private void addCameras() {
    List<Double> audiences =
        getZipfShares(cameraCount, draws.drawNumber(0.5, 0.95), draws.drawNumber(0.5, 2));
    Collections.shuffle(audiences, new Random(draws.random().nextLong()));
    ArrayNode streams = document.putArray("streams");
    for (int index = 0; index < cameraCount; index++) {
      streams
          .addObject()
          .put("name", getCameraName(index))
          .put("audience", audiences.get(index))
          .put("offset_s", draws.drawNumber(0, 2))
          .put("key_share", draws.drawNumber(0.08, 0.25))
          .setAll(format);
    }
  }

  private void addTower(int blockCount) {
    int minDelayMs = draws.drawInt(15, 50);
    ObjectNode tower =
        document
            .putObject("tower")
            .put("sectors", ScenarioGenerator.getMinSectorCount(blockCount))
            .put("sector_mbps", draws.drawChoice(List.of(30, 50, 100, 100)))
            .put("stall_gap_s", draws.drawInt(40, 120));
    tower.putArray("delay_ms").add(minDelayMs).add(3 * minDelayMs);
    tower.putArray("stall_ms").add(200).add(1000);
    document
        .putObject("declared")
        .put("map_error_m", draws.drawProperty(0, 5))
        .put("downloader_limit_factor", draws.drawProperty(0.9, 1.2));
  }

  /**
   * Adds cuts of the seconds before the goal, and uploads, with audiences that follow Zipf's law.
   */
  private void addClips() {
    ArrayNode clips = document.putArray("clips");
    for (double audience :
        getZipfShares(draws.drawInt(2, 8), draws.drawNumber(0.5, 1), draws.drawNumber(1, 2.5))) {
      ObjectNode clip =
          clips
              .addObject()
              .put("name", "clip-" + clips.size())
              .put("at_s", GOAL_S + draws.drawNumber(0, PEAK_DURATION_S))
              .put("audience", audience)
              .put("median_delay_s", draws.drawNumber(0.5, 2.5));
      int durationS = draws.drawInt(3, 10);
      if (draws.drawBoolean(0.5)) {
        clip.put("duration_s", durationS).setAll(format);
      } else {
        // A camera starts up to 2 s late, and its last segment needs time to be published.
        int endMs = 1000 * (GOAL_S - 3);
        clip.putObject("from")
            .put("stream", drawCameraName())
            .put("first", (endMs - 1000 * durationS) / segmentMs)
            .put("last", endMs / segmentMs - 1);
      }
    }
  }

  private void addEvents(int blockCount) {
    ArrayNode events = document.putArray("events");
    for (int count = draws.drawInt(1, 3); count > 0; count--) {
      ObjectNode event =
          events.addObject().put("action", "subscribe").put("stream", drawCameraName());
      event.putArray("at_s").add(WARMUP_S).add(ScenarioGenerator.QUIET_START_S);
      event.putObject("target").put("share", draws.drawNumber(0.03, 0.15));
    }
    for (String fault :
        draws.drawSubset(List.of("heads", "edge", "leader", "tower", "interferer", "arrivals"))) {
      double atS = GOAL_S + draws.drawNumber(0, PEAK_DURATION_S / 2.0);
      ObjectNode event =
          events
              .addObject()
              .put("at_s", atS)
              .put("duration_s", draws.drawNumber(2, PEAK_DURATION_S / 2.0))
              .put("action", "crash");
      switch (fault) {
        case "heads" ->
            event
                .putObject("target")
                .put("role", "head")
                .put("count", 3)
                .putArray("clusters")
                .add(draws.drawInt(0, blockCount - 1));
        case "edge" -> event.putObject("target").put("role", "edge").put("count", 1);
        case "leader" -> event.putObject("target").put("role", "origin_leader");
        case "tower" ->
            event
                .put("action", "set")
                .putObject("values")
                .put("tower.sector_mbps", 0.6 * document.at("/tower/sector_mbps").asInt());
        case "interferer" ->
            event
                .put("action", "interfere")
                .put("x_m", draws.drawInt(0, 20))
                .put("power_dbm", 20)
                .put("period_ms", 10)
                .put("on_ms", draws.drawNumber(0.5, 2))
                .put("carrier_sense", true);
        default -> {
          // These fans open the app at the goal.
          event.put("at_s", 0).putArray("duration_s").add(GOAL_S).add(GOAL_S + 2);
          event.putObject("target").put("share", draws.drawNumber(0.1, 0.5));
        }
      }
    }
  }

  /** Returns {@code count} descending shares, whose sum is at most {@code totalShare}. */
  private static List<Double> getZipfShares(int count, double totalShare, double exponent) {
    double[] weights =
        IntStream.rangeClosed(1, count)
            .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
            .toArray();
    double scale = totalShare / Arrays.stream(weights).sum();
    List<Double> shares = new ArrayList<>();
    for (double weight : weights) {
      shares.add(Math.floor(1000 * scale * weight) / 1000);
    }
    return shares;
  }

  private String drawCameraName() {
    return getCameraName(draws.drawInt(0, cameraCount - 1));
  }

  private static String getCameraName(int index) {
    return "camera-" + index;
  }
}

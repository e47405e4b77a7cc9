package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.scenario.Point;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;

/**
 * Draws a whole scenario of the operating envelope from one seed; docs/experiments.md lists the
 * ranges. All faults end by {@link #QUIET_START_S}.
 */
public final class ScenarioGenerator {
  static final int QUIET_START_S = 22;

  /** Leaves more than the 30 s after which the durability checker judges a request. */
  static final int DURATION_S = QUIET_START_S + 32;

  /** The size of a still picture, relative to the nominal bitrate. */
  private static final double QUIET_SCENE_SIZE_FACTOR = 0.05;

  private static final int MAX_BLOCKS_PER_SECTOR = 10;
  private static final int BLOCKS_PER_FOREIGN_TRANSMITTER = 34;

  /**
   * Selects a family, and narrows it without changing a seed's other properties.
   *
   * @param oneRendition whether streams and clips have only the top rendition
   * @param segmentMs the duration of all segments, or null to draw it
   */
  public record Options(Family family, boolean oneRendition, @Nullable Integer segmentMs) {
    public static final Options WHOLE_ENVELOPE = new Options(Family.ENVELOPE, false, null);
  }

  private final Draws draws;
  private final Options options;
  private final ObjectNode document = Json.MAPPER.createObjectNode();

  private ScenarioGenerator(long seed, Options options) {
    this.options = options;
    draws = new Draws(new SplittableRandom(seed));
    document.put("seed", seed).put("duration_s", DURATION_S);
  }

  public static Scenario generateScenario(long seed, Options options) {
    return switch (options.family()) {
      case ENVELOPE -> generateEnvelopeScenario(seed, options);
      case GOAL -> GoalGenerator.generateScenario(seed, options);
    };
  }

  private static Scenario generateEnvelopeScenario(long seed, Options options) {
    ScenarioGenerator generator = new ScenarioGenerator(seed, options);
    generator.document.set("layout", LayoutGenerator.generateLayout(generator.draws, seed));
    generator.addRadio();
    generator.addPhones();
    generator.addServers(ScenarioParser.parseDocument(generator.document).getClusterCount());
    generator.addContent();
    Scenario scenario = ScenarioParser.parseDocument(generator.document);
    ArrayNode events = generator.document.putArray("events");
    generator.addForeignTransmitters(events, scenario.drawVenue().clusters());
    generator.addQuietScenes(events);
    events.addAll(new FaultGenerator(generator.draws, scenario).generateEvents());
    return ScenarioParser.parseDocument(generator.document);
  }

  private void addRadio() {
    ObjectNode radio =
        document
            .putObject("radio")
            .put("width_mhz", draws.drawChoice(List.of(20, 40, 80)))
            .put("max_rate_mbps", draws.drawChoice(List.of(Rate.values())).getMbps())
            .put("path_loss_exponent", draws.drawProperty(2.5, 4))
            .put("shadowing_db", draws.drawProperty(2, 8))
            .put("power_control", draws.drawBoolean(0.5))
            .put("rssi", draws.drawBoolean(0.5))
            .put("busy_dbm", draws.drawChoice(List.of(-82, -82, -62)));
    for (String key : List.of("rician_k_db", "capture_db")) {
      if (draws.drawBoolean(0.2)) {
        radio.putNull(key);
      }
    }
    for (String key : List.of("corrupt_share", "duplicate_share", "late_share")) {
      radio.put(key, draws.drawChoice(List.of(0.0, 0.0, 0.002, 0.02)));
    }
  }

  private void addPhones() {
    ObjectNode phones =
        document
            .putObject("phones")
            .put("loss_burst_ms", draws.drawBoolean(0.1) ? 0 : draws.drawLogInt(5, 200))
            .put("scan_gap_s", draws.drawInt(10, 60))
            .put("cache_mb", draws.drawChoice(List.of(8, 200)));
    draws.putRange(phones, "loss", 0.1, 0.3);
    draws.putRange(phones, "body_loss_db", 0, 5);
    draws.putRange(phones, "tx_bias_db", -6, 6);
    draws.putRange(phones, "rssi_bias_db", -6, 6);
    draws.putRange(phones, "send_jitter_ms", 0, 10);
    draws.putRange(phones, "scan_ms", 0, 150);
    draws.putRange(phones, "downlink_mbps", 1, 8);
    int maxOffsetMs = draws.drawChoice(List.of(500, 500, 3_600_000));
    phones.putArray("clock_offset_ms").add(-maxOffsetMs).add(maxOffsetMs);
  }

  private void addServers(int blockCount) {
    document
        .putObject("origin")
        .put("replicas", draws.drawChoice(List.of(1, 3, 3, 3, 3)))
        .put("fsync_ms", draws.drawInt(1, 20));
    ObjectNode tower =
        document
            .putObject("tower")
            .put(
                "sectors",
                Math.min(blockCount, getMinSectorCount(blockCount) + draws.drawInt(0, 1)))
            .put("edges_per_sector", draws.drawChoice(List.of(2, 2, 3)))
            .put("stall_gap_s", draws.drawInt(20, 120));
    draws.putRange(tower, "stall_ms", 0, 1000);
    int meanDelayMs = (int) draws.drawProperty(15, 200);
    int spreadMs =
        Math.min(meanDelayMs - 10, draws.drawBoolean(0.5) ? draws.drawInt(1, 10) : meanDelayMs / 2);
    tower.putArray("delay_ms").add(meanDelayMs - spreadMs).add(meanDelayMs + spreadMs);
    document
        .putObject("declared")
        .put("map_error_m", draws.drawProperty(0, 10))
        .put("downloader_limit_factor", draws.drawProperty(0.7, 1.3));
  }

  static int getMinSectorCount(int blockCount) {
    return (blockCount + MAX_BLOCKS_PER_SECTOR - 1) / MAX_BLOCKS_PER_SECTOR;
  }

  /** Draws the keys that streams and uploads share. */
  static ObjectNode drawFormat(Draws draws, int segmentMs, Options options) {
    int gopMs = Math.max(1, draws.drawChoice(List.of(1000, 2000)) / segmentMs) * segmentMs;
    List<Double> ladder =
        draws.drawChoice(List.of(List.of(3.2, 2.4, 1.6, 0.8, 0.4), List.of(2.4, 1.2, 0.4)));
    ObjectNode format =
        Json.MAPPER.createObjectNode().put("segment_ms", segmentMs).put("gop_ms", gopMs);
    if (!options.oneRendition()) {
      ladder.forEach(format.putArray("renditions_mbps")::add);
    }
    return format;
  }

  /** The second stream has viewers only while a {@code subscribe} event lasts. */
  private void addContent() {
    int drawnSegmentMs = draws.drawChoice(List.of(200, 2000));
    int segmentMs = Objects.requireNonNullElse(options.segmentMs(), drawnSegmentMs);
    ObjectNode format = drawFormat(draws, segmentMs, options);
    ArrayNode streams = document.putArray("streams");
    streams
        .addObject()
        .put("name", "camera-0")
        .put("key_share", draws.drawNumber(0.05, 0.3))
        .setAll(format);
    if (draws.drawBoolean(0.25)) {
      streams
          .addObject()
          .put("name", "camera-1")
          .put("audience", 0)
          .put("offset_s", draws.drawNumber(0, 2))
          .setAll(format);
    }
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
        clip.put("duration_s", draws.drawInt(1, 6)).setAll(format);
      } else {
        clip.putObject("from")
            .put("stream", "camera-0")
            .put("first", 2000 * draws.drawInt(0, 2) / segmentMs)
            .put("last", 2000 * draws.drawInt(3, 4) / segmentMs - 1);
      }
    }
  }

  /** Quiet scenes are a property of the stream, so they also occur after the faults have ended. */
  private void addQuietScenes(ArrayNode events) {
    for (int count = draws.drawChoice(List.of(0, 0, 1, 2)); count > 0; count--) {
      events
          .addObject()
          .put("at_s", draws.drawNumber(0, DURATION_S - 14))
          .put("duration_s", draws.drawNumber(2, 10))
          .put("action", "set")
          .putObject("values")
          .put("streams.0.size_factor", QUIET_SCENE_SIZE_FACTOR);
    }
  }

  /** Spreads access points over the venue. They are a property of it, and transmit throughout. */
  private void addForeignTransmitters(ArrayNode events, List<Venue.Cluster> blocks) {
    double duty = draws.drawBoolean(0.25) ? 0 : draws.drawProperty(0.01, 0.2);
    int periodMs = draws.drawLogInt(5, 100);
    boolean carrierSense = draws.drawBoolean(0.75);
    int count = duty == 0 ? 0 : 1 + (blocks.size() - 1) / BLOCKS_PER_FOREIGN_TRANSMITTER;
    for (int index = 0; index < count; index++) {
      Point centre = blocks.get((2 * index + 1) * blocks.size() / (2 * count)).centre();
      events
          .addObject()
          .put("at_s", draws.drawInt(0, 100) / 1e3)
          .put("action", "interfere")
          .put("x_m", Math.round(centre.xM()) + draws.drawInt(-10, 10))
          .put("y_m", Math.round(centre.yM()) + draws.drawInt(-10, 10))
          .put("power_dbm", draws.drawInt(10, 20))
          .put("period_ms", periodMs)
          .put("on_ms", Math.floor(100 * duty * periodMs) / 100)
          .put("carrier_sense", carrierSense);
    }
  }
}

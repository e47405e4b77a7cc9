package org.gareplay.emulator.plan;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.scenario.Limits;
import org.gareplay.server.ingest.VideoFormat;

/**
 * The scenario of a plan: the conditions of scenarios/match-day.json in the planned ground, with
 * the stream that {@code publish} gives by default. The stream starts after the phones have
 * enrolled: the misses of a crowd that enrols at once would lower the bitrate for the rest of a
 * short run.
 */
final class MatchDay {
  /**
   * Precedes a run's duration. A whole crowd leaves its cold start this much later than a sample.
   */
  static final int SETTLING_TIME_S = 4;

  static final String VENUE_FILE_NAME = "venue.json";
  static final String SEAT_FILE_NAME = "seat-positions.json";

  private static final String CONDITIONS =
      """
      {
        "warmup_s": 14,
        "tower": {"delay_ms": [40, 200], "stall_gap_s": 60, "stall_ms": [200, 1000]},
        "declared": {"map_error_m": 3},
        "phones": {"body_loss_db": [0, 5], "tx_bias_db": [-3, 3], "rssi_bias_db": [-6, 6],
                   "send_jitter_ms": [1, 5], "scan_gap_s": 30, "scan_ms": [50, 150]},
        "streams": [{"name": "live", "segment_ms": 200, "offset_s": 2}]
      }
      """;
  private static final int BLOCKS_PER_INTERFERER = 33;
  private static final int BLOCKS_PER_HEAD_CRASH = 11;
  private static final double HEAD_CRASH_TIME_S = 16.1;

  private MatchDay() {}

  /** Returns the content of the scenario's seat file. */
  static String formatSeatPositions(List<SeatBlock> blocks) {
    ArrayNode root = Json.MAPPER.createArrayNode();
    for (SeatBlock block : blocks) {
      ArrayNode positions = root.addArray();
      for (Seat seat : block.seats()) {
        positions
            .addArray()
            .add(SeatBlock.roundToCentimetre(seat.xM()))
            .add(SeatBlock.roundToCentimetre(seat.yM()))
            .add(SeatBlock.roundToCentimetre(seat.zM()));
      }
    }
    return root + "\n";
  }

  /** Returns a scenario with at most {@code sampleSize} phones per ordinary block. */
  static String formatScenario(List<SeatBlock> blocks, int sampleSize, int durationS) {
    ObjectNode scenario =
        (ObjectNode) Json.parseDocument(CONDITIONS.getBytes(StandardCharsets.UTF_8));
    scenario.put("duration_s", Math.min(Limits.MAX_DURATION_S, SETTLING_TIME_S + durationS));
    ArrayNode lowerMbps = scenario.withObject("/streams/0").putArray("renditions_mbps");
    VideoFormat.DEFAULT.stream().renditionKbps().stream()
        .skip(1)
        .forEach(kbps -> lowerMbps.add(kbps / 1000.0));
    ObjectNode area =
        scenario
            .putArray("layout")
            .addObject()
            .put("shape", "venue")
            .put("file", VENUE_FILE_NAME)
            .put("seat_file", SEAT_FILE_NAME);
    for (SeatBlock block : blocks) {
      area.withArrayProperty("phones").add(block.countPhones(sampleSize));
      area.withArrayProperty("seats").add(block.seats().size());
    }
    ArrayNode events = scenario.putArray("events");
    for (int index = BLOCKS_PER_INTERFERER / 2;
        index < blocks.size();
        index += BLOCKS_PER_INTERFERER) {
      // The start times differ, so that the bursts are not synchronised.
      double startS = (5000 + 13 * events.size()) / 1e4;
      events
          .addObject()
          .put("at_s", startS)
          .put("action", "interfere")
          .put("x_m", blocks.get(index).xM())
          .put("y_m", blocks.get(index).yM())
          .put("power_dbm", 20)
          .put("on_ms", 1)
          .put("period_ms", 10)
          .put("carrier_sense", true);
    }
    ArrayNode clusters =
        events
            .addObject()
            .put("at_s", HEAD_CRASH_TIME_S)
            .put("action", "crash")
            .putObject("target")
            .put("role", "head")
            .put("count", 3)
            .putArray("clusters");
    for (int index = 0; index < blocks.size(); index += BLOCKS_PER_HEAD_CRASH) {
      clusters.add(index);
    }
    return scenario.toPrettyString() + "\n";
  }
}

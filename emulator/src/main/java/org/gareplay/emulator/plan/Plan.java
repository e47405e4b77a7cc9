package org.gareplay.emulator.plan;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.emulator.report.HtmlPage;

/** The results of all simulated widths, and their presentation. */
public record Plan(Ground ground, Planner.Options options, List<WidthResult> results) {
  public static final String PAGE_FILE_NAME = "plan.html";

  public WidthResult getSelectedResult() {
    return WidthResult.selectResult(results, options.targetMbps());
  }

  public boolean meetsTarget() {
    return getSelectedResult().meetsTarget(options.targetMbps());
  }

  /** Returns one line per width, and the conclusions. */
  public String formatSummary() {
    List<String> lines = new ArrayList<>();
    for (WidthResult result : results) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%d MHz: mean %.2f Mbit/s, worst stand %.2f Mbit/s, motion share %.3f, tower peak %.1f Mbit/s, %d violations",
              result.widthMhz(),
              result.total().playedMbps(),
              result.getWorstStandMbps(),
              result.total().motionShare(),
              result.towerPeakMbps(),
              result.violationCount()));
    }
    lines.addAll(listConclusions());
    return String.join("\n", lines);
  }

  void writePage(Path directory) throws IOException {
    ObjectNode page = Json.MAPPER.createObjectNode();
    listConclusions().forEach(page.putArray("conclusions")::add);
    page.put("selectedWidthMhz", getSelectedResult().widthMhz());
    ArrayNode resultNodes = page.putArray("results");
    results.forEach(result -> describeResult(result, resultNodes.addObject()));
    ArrayNode blocks = page.putArray("blocks");
    for (SeatBlock block : ground.listBlocks()) {
      ArrayNode seats =
          blocks.addObject().put("stand", block.stand()).put("zM", block.zM()).putArray("seats");
      for (Seat seat : block.seats()) {
        seats
            .addArray()
            .add(SeatBlock.roundToCentimetre(seat.xM()))
            .add(SeatBlock.roundToCentimetre(seat.yM()));
      }
    }
    HtmlPage.writePage(directory.resolve(PAGE_FILE_NAME), PAGE_FILE_NAME, page);
  }

  private static void describeResult(WidthResult result, ObjectNode node) {
    node.put("widthMhz", result.widthMhz())
        .put("towerPeakMbps", result.towerPeakMbps())
        .put("violationCount", result.violationCount());
    ArrayNode blockMbps = node.putArray("blockMbps");
    result
        .blockScores()
        .forEach(
            score ->
                blockMbps.add(
                    score.scoredCount() == 0 ? null : Double.valueOf(score.playedMbps())));
    ArrayNode stands = node.putArray("stands");
    describeStand(result.total(), stands);
    result.stands().forEach(stand -> describeStand(stand, stands));
  }

  private static void describeStand(WidthResult.Stand stand, ArrayNode stands) {
    stands
        .addObject()
        .put("name", stand.name())
        .put("seatCount", stand.seatCount())
        .put("playedMbps", stand.playedMbps())
        .put("motionShare", stand.motionShare());
  }

  private List<String> listConclusions() {
    WidthResult selected = getSelectedResult();
    String target =
        String.format(
            Locale.ROOT,
            "every stand %s Mbit/s with %.0f %% of segments in motion",
            JsonField.formatNumber(options.targetMbps()),
            100 * WidthResult.MIN_MOTION_SHARE);
    List<SeatBlock> blocks = ground.listBlocks();
    int seatCount = selected.total().seatCount();
    int phoneCount = ground.countPhones(options.sampleSize());
    return List.of(
        meetsTarget()
            ? "Channel: "
                + selected.widthMhz()
                + " MHz is the narrowest simulated width that gives "
                + target
                + "."
            : "Channel: no simulated width gives "
                + target
                + "; "
                + selected.widthMhz()
                + " MHz has the highest bitrate in the worst stand.",
        String.format(
            Locale.ROOT,
            "Tower: %d sectors; the simulated phones needed up to %.1f of a sector's %s Mbit/s.",
            ground.sectors().size(),
            selected.towerPeakMbps(),
            JsonField.formatNumber(options.sectorMbps())),
        "Simulated %d phones for %d seats in %d blocks, for %d s."
                .formatted(phoneCount, seatCount, blocks.size(), options.durationS())
            + (phoneCount < seatCount
                ? " A sample can misjudge the bitrate by a rendition, and a full ground can need several times its tower load. Confirm with --sample 1000 --widths "
                    + selected.widthMhz()
                    + "."
                : ""));
  }
}

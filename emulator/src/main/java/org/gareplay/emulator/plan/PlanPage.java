package org.gareplay.emulator.plan;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.report.HtmlPage;

/** Writes a plan's seat map and table. */
final class PlanPage {
  private final Plan plan;

  PlanPage(Plan plan) {
    this.plan = plan;
  }

  void writePage(Path directory) throws IOException {
    ObjectNode page = Json.MAPPER.createObjectNode();
    plan.listConclusions().forEach(page.putArray("conclusions")::add);
    plan.listAssumptions().forEach(page.putArray("assumptions")::add);
    ArrayNode resultNodes = page.putArray("results");
    plan.listColumns().forEach(column -> describeColumn(column, resultNodes.addObject()));
    ArrayNode blocks = page.putArray("blocks");
    for (SeatBlock block : plan.ground().listBlocks()) {
      ArrayNode seats =
          blocks
              .addObject()
              .put("stand", block.stand())
              .put("xM", block.xM())
              .put("yM", block.yM())
              .put("zM", block.zM())
              .putArray("seats");
      for (Seat seat : block.seats()) {
        seats
            .addArray()
            .add(SeatBlock.roundToCentimetre(seat.xM()))
            .add(SeatBlock.roundToCentimetre(seat.yM()));
      }
    }
    HtmlPage.writePage(directory.resolve(Plan.PAGE_FILE_NAME), Plan.PAGE_FILE_NAME, page);
  }

  private void describeColumn(Plan.Column column, ObjectNode node) {
    WidthResult result = column.result();
    int sampleSize = result.run().sampleSize();
    node.put("radio", column.radio().name())
        .put("widthMhz", result.run().widthMhz())
        .put("sectorMbps", result.run().sectorMbps())
        .put("selected", result.equals(plan.getSelectedResult()))
        .put("phoneCount", plan.ground().countPhones(sampleSize))
        .put(
            "towerPeakMbps",
            plan.ground().isSampled(sampleSize) ? null : Double.valueOf(result.towerPeakMbps()))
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

  private void describeStand(WidthResult.Stand stand, ArrayNode stands) {
    stands
        .addObject()
        .put("name", stand.name())
        .put("seatCount", stand.seatCount())
        .put("playedMbps", stand.playedMbps())
        .put("motionShare", stand.motionShare())
        .put("meetsTarget", stand.meetsTarget(plan.options().targetMbps()))
        .put("mayMeetTarget", stand.mayMeetTarget(plan.options().targetMbps()));
  }
}

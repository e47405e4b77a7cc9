package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** Draws the {@code layout} and {@code walls} of {@link Family#GOAL}. */
final class GoalLayoutGenerator {
  /** A run's CPU time grows with its phones, so further blocks make each one smaller. */
  private static final int PHONE_BUDGET = 700;

  private static final int MAX_BLOCK_PHONE_COUNT = 140;
  private static final int BOX_WIDTH_M = 5;

  private final Draws draws;
  private final ObjectNode document;
  private final int blockSideM;

  private GoalLayoutGenerator(Draws draws, ObjectNode document) {
    this.draws = draws;
    this.document = document;
    blockSideM = draws.drawInt(6, 9);
  }

  /** Seeds take the four shapes in turn, so that any range of seeds has its share of each. */
  static void addLayout(Draws draws, long seed, ObjectNode document) {
    GoalLayoutGenerator generator = new GoalLayoutGenerator(draws, document);
    switch (Math.floorMod(seed, 4)) {
      case 0 -> generator.addTiers(1, draws.drawInt(2, 5), draws.drawInt(1, 3));
      case 1 -> generator.addTiers(draws.drawInt(2, 3), draws.drawInt(2, 4), 1);
      case 2 -> generator.addTiersWithBoxes(draws.drawInt(2, 4));
      // Its ends are out of each other's range, so several blocks send at once.
      default -> generator.addTiers(1, draws.drawInt(14, 20), 1);
    }
  }

  /** Each tier is above the one before it, and overhangs its last half block. */
  private void addTiers(int tierCount, int columnCount, int rowCount) {
    int blockCount = tierCount * columnCount * rowCount;
    int maxPhoneCount = Math.min(MAX_BLOCK_PHONE_COUNT, 3 * PHONE_BUDGET / (2 * blockCount));
    int tierHeightM = draws.drawInt(8, 14);
    for (int tier = 0; tier < tierCount; tier++) {
      ArrayNode phoneCounts =
          addGrid(columnCount, rowCount, blockSideM)
              .put("y_m", tier * (rowCount - 0.5) * blockSideM)
              .put("z_m", tier * tierHeightM)
              .putArray("phones");
      for (int block = 0; block < columnCount * rowCount; block++) {
        phoneCounts.add(draws.drawInt(maxPhoneCount / 3, maxPhoneCount));
      }
    }
  }

  /** Adds two tiers, and a row of boxes behind a glass front. */
  private void addTiersWithBoxes(int columnCount) {
    addTiers(2, columnCount, 1);
    int boxCount = columnCount * blockSideM / BOX_WIDTH_M;
    double frontM = 1.5 * blockSideM + 0.5;
    ArrayNode phoneCounts =
        addGrid(boxCount, 1, BOX_WIDTH_M).put("y_m", frontM).put("z_m", 5).putArray("phones");
    for (int box = 0; box < boxCount; box++) {
      phoneCounts.add(draws.drawInt(4, 20));
    }
    ObjectNode wall = document.putArray("walls").addObject().put("loss_db", draws.drawInt(3, 12));
    wall.putArray("from_m").add(0).add(frontM);
    wall.putArray("to_m").add(boxCount * BOX_WIDTH_M).add(frontM);
  }

  private ObjectNode addGrid(int columnCount, int rowCount, int sideM) {
    return document
        .withArrayProperty("layout")
        .addObject()
        .put("shape", "grid")
        .put("columns", columnCount)
        .put("rows", rowCount)
        .put("width_m", sideM)
        .put("height_m", sideM);
  }
}

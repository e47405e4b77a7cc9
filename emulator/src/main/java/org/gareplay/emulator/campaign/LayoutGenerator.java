package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.gareplay.emulator.json.Json;

/** Draws the {@code layout} of a generated scenario: discs, a stand or a bowl, partly empty. */
final class LayoutGenerator {
  static final int MAX_SMALL_BLOCK_COUNT = 50;
  private static final int MAX_BLOCK_COUNT = 400;
  private static final double MAX_EMPTY_SHARE = 0.7;
  private static final int MAX_BLOCK_PHONE_COUNT = 250;

  /** Occupied blocks times the size limit of a block. It keeps a run at a few hundred phones. */
  private static final int PHONE_BUDGET = 1500;

  private final Draws draws;
  private final ArrayNode layout = Json.MAPPER.createArrayNode();

  private LayoutGenerator(Draws draws) {
    this.draws = draws;
  }

  static ArrayNode generateLayout(Draws draws, boolean isLarge) {
    LayoutGenerator generator = new LayoutGenerator(draws);
    int blockCount =
        isLarge
            ? draws.drawLogInt(MAX_SMALL_BLOCK_COUNT + 1, MAX_BLOCK_COUNT)
            : draws.drawLogInt(1, MAX_SMALL_BLOCK_COUNT);
    int rowCount = draws.drawInt(1, Math.min(5, (int) Math.sqrt(blockCount)));
    int columnCount =
        isLarge
            ? Math.min(MAX_BLOCK_COUNT / rowCount, (blockCount + rowCount - 1) / rowCount)
            : blockCount / rowCount;
    switch (draws.drawInt(0, 2)) {
      case 0 -> generator.addDiscs(blockCount);
      case 1 -> generator.addStand(columnCount, rowCount);
      default -> generator.addBowl(columnCount, rowCount);
    }
    return generator.layout;
  }

  /** Places the discs on a square lattice, from overlapping to out of each other's range. */
  private void addDiscs(int blockCount) {
    int columnCount = (int) Math.ceil(Math.sqrt(blockCount));
    int spacingM = draws.drawLogInt(12, 90);
    List<Integer> phoneCounts = drawPhoneCounts(blockCount);
    for (int block = 0; block < blockCount; block++) {
      layout
          .addObject()
          .put("shape", "disc")
          .put("radius_m", draws.drawNumber(3, 12.5))
          .put("x_m", spacingM * (block % columnCount))
          .put("y_m", spacingM * (block / columnCount))
          .putArray("phones")
          .add(phoneCounts.get(block));
    }
  }

  private void addStand(int columnCount, int rowCount) {
    ObjectNode area =
        layout
            .addObject()
            .put("shape", "grid")
            .put("columns", columnCount)
            .put("rows", rowCount)
            .put("width_m", draws.drawNumber(5, 15))
            .put("height_m", draws.drawNumber(5, 15));
    drawPhoneCounts(columnCount * rowCount).forEach(area.putArray("phones")::add);
  }

  private void addBowl(int arcCount, int ringCount) {
    double innerArcM = draws.drawNumber(4, 10);
    ObjectNode area =
        layout
            .addObject()
            .put("shape", "bowl")
            .put("arcs", arcCount)
            .put("rings", ringCount)
            .put("inner_radius_m", Math.ceil(arcCount * innerArcM / (2 * Math.PI)))
            .put("ring_depth_m", draws.drawNumber(4, 10));
    drawPhoneCounts(arcCount * ringCount).forEach(area.putArray("phones")::add);
  }

  private List<Integer> drawPhoneCounts(int blockCount) {
    int emptyCount = (int) (blockCount * draws.drawProperty(0, MAX_EMPTY_SHARE));
    int maxPhoneCount = Math.min(MAX_BLOCK_PHONE_COUNT, PHONE_BUDGET / (blockCount - emptyCount));
    List<Integer> phoneCounts = new ArrayList<>(Collections.nCopies(emptyCount, 0));
    while (phoneCounts.size() < blockCount) {
      phoneCounts.add(draws.drawLogInt(1, maxPhoneCount));
    }
    Collections.shuffle(phoneCounts, new Random(draws.random().nextLong()));
    return phoneCounts;
  }
}

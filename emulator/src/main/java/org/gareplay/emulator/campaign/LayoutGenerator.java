package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.gareplay.emulator.json.Json;

/**
 * Draws the {@code layout} of a generated scenario: discs, a stand, a bowl or stands around a
 * pitch, partly empty.
 */
final class LayoutGenerator {
  private static final int MAX_BLOCK_COUNT = 400;
  private static final double MAX_EMPTY_SHARE = 0.7;
  private static final int MAX_BLOCK_PHONE_COUNT = 250;

  /** A run's CPU time grows with its phones, so a layout has many blocks or full ones, not both. */
  private enum Scale {
    SMALL(1, 50, 1, 1500),
    LARGE(51, MAX_BLOCK_COUNT, 1, 1500),
    DENSE(1, 30, 60, 2400);

    final int minBlockCount;
    final int maxBlockCount;
    final int minMedianPhoneCount;

    /** Occupied blocks times the size limit of a block. */
    final int phoneBudget;

    Scale(int minBlockCount, int maxBlockCount, int minMedianPhoneCount, int phoneBudget) {
      this.minBlockCount = minBlockCount;
      this.maxBlockCount = maxBlockCount;
      this.minMedianPhoneCount = minMedianPhoneCount;
      this.phoneBudget = phoneBudget;
    }
  }

  /** Seeds take these in turn, so that any range of seeds has its share of each. */
  private static final List<Scale> SCALE_CYCLE =
      List.of(
          Scale.LARGE,
          Scale.SMALL,
          Scale.DENSE,
          Scale.SMALL,
          Scale.LARGE,
          Scale.DENSE,
          Scale.SMALL,
          Scale.DENSE);

  private final Draws draws;
  private final Scale scale;
  private final ArrayNode layout = Json.MAPPER.createArrayNode();

  private LayoutGenerator(Draws draws, Scale scale) {
    this.draws = draws;
    this.scale = scale;
  }

  static ArrayNode generateLayout(Draws draws, long seed) {
    Scale scale = SCALE_CYCLE.get(Math.floorMod(seed, SCALE_CYCLE.size()));
    LayoutGenerator generator = new LayoutGenerator(draws, scale);
    int blockCount = draws.drawLogInt(scale.minBlockCount, scale.maxBlockCount);
    int rowCount = draws.drawInt(1, Math.min(5, (int) Math.sqrt(blockCount)));
    int columnCount =
        scale == Scale.LARGE
            ? Math.min(MAX_BLOCK_COUNT / rowCount, (blockCount + rowCount - 1) / rowCount)
            : blockCount / rowCount;
    switch (draws.drawInt(0, 3)) {
      case 0 -> generator.addDiscs(blockCount);
      case 1 -> generator.addStand(columnCount, rowCount);
      case 2 -> generator.addBowl(columnCount, rowCount);
      default -> generator.addStandsAroundPitch(Math.max(3, blockCount));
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

  /** Adds two to four stands. Each has more blocks than all later ones together. */
  private void addStandsAroundPitch(int blockCount) {
    double pitchLengthM = draws.drawNumber(40, 120);
    List<Integer> remaining = drawPhoneCounts(blockCount);
    int standCount = draws.drawInt(2, 4);
    for (int side = 0; side < standCount && !remaining.isEmpty(); side++) {
      int size = remaining.size();
      int count =
          side == standCount - 1
              ? size
              : draws.drawInt(size / 2 + 1, Math.max(size / 2 + 1, 4 * size / 5));
      addPitchSide(side, pitchLengthM, remaining.subList(0, count));
      remaining = remaining.subList(count, size);
    }
  }

  /**
   * Adds one area for each rising row of blocks.
   *
   * @param side 0 and 1 are the touchlines, 2 and 3 the ends
   */
  private void addPitchSide(int side, double pitchLengthM, List<Integer> phoneCounts) {
    boolean isEnd = side >= 2;
    double pitchWidthM = 2 * pitchLengthM / 3;
    int blockWidthM = draws.drawInt(5, 10);
    int rowDepthM = draws.drawInt(4, 8);
    int maxRowLength = (int) (isEnd ? pitchWidthM : pitchLengthM) / blockWidthM;
    int rowLength = Math.min(maxRowLength, (int) Math.ceil(Math.sqrt(3.0 * phoneCounts.size())));
    long frontM = Math.round((isEnd ? pitchLengthM : pitchWidthM) / 2);
    for (int row = 0; row * rowLength < phoneCounts.size(); row++) {
      List<Integer> cells =
          phoneCounts.subList(row * rowLength, Math.min(phoneCounts.size(), (row + 1) * rowLength));
      long distanceM = frontM + (long) row * rowDepthM;
      ObjectNode area =
          layout
              .addObject()
              .put("shape", "grid")
              .put(isEnd ? "rows" : "columns", cells.size())
              .put(isEnd ? "columns" : "rows", 1)
              .put(isEnd ? "height_m" : "width_m", blockWidthM)
              .put(isEnd ? "width_m" : "height_m", rowDepthM)
              .put(isEnd ? "y_m" : "x_m", -cells.size() * blockWidthM / 2)
              .put(isEnd ? "x_m" : "y_m", side % 2 == 0 ? distanceM : -distanceM - rowDepthM)
              .put("z_m", 1 + row * rowDepthM / 3);
      cells.forEach(area.putArray("phones")::add);
    }
  }

  private List<Integer> drawPhoneCounts(int blockCount) {
    int emptyCount = (int) (blockCount * draws.drawProperty(0, MAX_EMPTY_SHARE));
    int occupiedCount = blockCount - emptyCount;
    int maxPhoneCount = Math.min(MAX_BLOCK_PHONE_COUNT, scale.phoneBudget / occupiedCount);
    // Fewer than half of the occupied blocks may be smaller than the scale's median.
    int unrestrictedCount = draws.drawInt(0, (occupiedCount - 1) / 2);
    List<Integer> phoneCounts = new ArrayList<>(Collections.nCopies(emptyCount, 0));
    for (int index = 0; index < occupiedCount; index++) {
      phoneCounts.add(
          draws.drawLogInt(
              index < unrestrictedCount ? 1 : scale.minMedianPhoneCount, maxPhoneCount));
    }
    Collections.shuffle(phoneCounts, new Random(draws.random().nextLong()));
    return phoneCounts;
  }
}

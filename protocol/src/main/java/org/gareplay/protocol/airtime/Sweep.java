package org.gareplay.protocol.airtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.VenueMap;

/**
 * A direction in which the turn passes from block to block. Send jitter spans several slots, so
 * consecutive senders must be neighbours: they then defer to each other instead of colliding.
 */
final class Sweep {
  /**
   * The columns between two senders of a lane, each about a block wide. As a multiple of four, it
   * lets the senders of all lanes cross their columns in the same direction.
   */
  private static final int COLUMN_COUNT = 12;

  /** Within a row of this depth, the blocks keep the order of the sweep. */
  private static final double ROW_DEPTH_M = 2;

  /** The indexes of the blocks in the direction of the sweep. */
  private final List<Integer> order;

  /** Compares blocks by their rows across that direction. */
  private final Comparator<Integer> byRow;

  private Sweep(
      List<VenueMap.Block> blocks,
      ToDoubleFunction<VenueMap.Block> progress,
      ToDoubleFunction<VenueMap.Block> depthM) {
    double[] progresses = blocks.stream().mapToDouble(progress).toArray();
    order = IntStream.range(0, blocks.size()).boxed().collect(Collectors.toList());
    order.sort(Comparator.comparingDouble(block -> progresses[block]));
    // Tiers rise with their depth, and the height orders those that are stacked.
    long[] rows =
        blocks.stream()
            .mapToLong(
                block -> Math.round((depthM.applyAsDouble(block) + block.zM()) / ROW_DEPTH_M))
            .toArray();
    byRow = Comparator.comparingLong(block -> rows[block]);
  }

  /** Returns the sweep around the centre of {@code blocks}, and that along their principal axis. */
  static List<Sweep> listSweeps(List<VenueMap.Block> blocks) {
    double centreX = getMean(blocks, VenueMap.Block::xM);
    double centreY = getMean(blocks, VenueMap.Block::yM);
    ToDoubleFunction<VenueMap.Block> x = block -> block.xM() - centreX;
    ToDoubleFunction<VenueMap.Block> y = block -> block.yM() - centreY;
    double covariance = getMean(blocks, block -> x.applyAsDouble(block) * y.applyAsDouble(block));
    double varianceDifference =
        getMean(
            blocks,
            block -> Math.pow(x.applyAsDouble(block), 2) - Math.pow(y.applyAsDouble(block), 2));
    double axisAngle = StrictMath.atan2(2 * covariance, varianceDifference) / 2;
    double cos = StrictMath.cos(axisAngle);
    double sin = StrictMath.sin(axisAngle);
    return Arrays.asList(
        new Sweep(
            blocks,
            block -> StrictMath.atan2(y.applyAsDouble(block), x.applyAsDouble(block)),
            block -> StrictMath.hypot(x.applyAsDouble(block), y.applyAsDouble(block))),
        new Sweep(
            blocks,
            block -> cos * block.xM() + sin * block.yM(),
            block -> cos * block.yM() - sin * block.xM()));
  }

  private static double getMean(
      List<VenueMap.Block> blocks, ToDoubleFunction<VenueMap.Block> value) {
    return blocks.stream().mapToDouble(value).average().orElse(0);
  }

  /**
   * Returns the senders of each slot, with every block once. The blocks are divided by depth into
   * {@code laneCount} lanes. Each has up to {@code senderCount} evenly spaced senders per slot,
   * which lie halfway between those of the adjacent lanes.
   */
  List<List<Integer>> assignSlots(int laneCount, int senderCount) {
    int slotCount = (order.size() - 1) / (laneCount * senderCount) + 1;
    List<List<Integer>> slots = new ArrayList<>();
    IntStream.range(0, slotCount).forEach(slot -> slots.add(new ArrayList<>()));
    List<List<Integer>> lanes = listLanes(laneCount, COLUMN_COUNT * senderCount);
    for (int laneIndex = 0; laneIndex < laneCount; laneIndex++) {
      List<Integer> lane = lanes.get(laneIndex);
      for (int rank = 0; rank < lane.size(); rank++) {
        int step = rank * senderCount * slotCount / lane.size();
        slots.get((step + laneIndex * slotCount / 2) % slotCount).add(lane.get(rank));
      }
    }
    return slots;
  }

  /** Returns the blocks of each lane, which crosses its columns in alternating directions. */
  private List<List<Integer>> listLanes(int laneCount, int columnCount) {
    List<List<Integer>> lanes = new ArrayList<>();
    IntStream.range(0, laneCount).forEach(lane -> lanes.add(new ArrayList<>()));
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      int start = columnIndex * order.size() / columnCount;
      int end = (columnIndex + 1) * order.size() / columnCount;
      List<Integer> column = new ArrayList<>(order.subList(start, end));
      column.sort(byRow);
      int index = 0;
      for (int laneIndex = 0; laneIndex < laneCount; laneIndex++) {
        // Each lane holds its share of the blocks up to the end of this column.
        int count = (end + laneIndex) / laneCount - lanes.get(laneIndex).size();
        List<Integer> part = column.subList(index, index + count);
        if (columnIndex % 2 == 1) {
          part.sort(byRow.reversed());
        }
        lanes.get(laneIndex).addAll(part);
        index += count;
      }
    }
    return lanes;
  }
}

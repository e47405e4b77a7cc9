package org.gareplay.protocol.edge.coordinator;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.airtime.SlotInheritance;
import org.gareplay.protocol.airtime.Zone;

/** Which blocks of a zone have heads and what they watch, and the slots and streams that follow. */
final class Occupancy {
  /** A block that moves to another edge is unreported for less than this. */
  private static final long TIMEOUT_US = 1_500_000;

  private final Zone zone;
  private final double rangeM;
  private final int[] headCounts;
  private final int[] watchedMasks;
  private final long[] reportedAtUs;
  private final long[] staffedAtUs;
  private int[] homeSlots = new int[0];

  private List<ZoneSchedule.Block> blocks;
  private boolean changed;

  /** Continues from {@code blocks}, which count as reported now. */
  Occupancy(long nowUs, Zone zone, double rangeM, List<ZoneSchedule.Block> blocks) {
    this.zone = zone;
    this.rangeM = rangeM;
    this.blocks = blocks;
    setHomeSlots(blocks.stream().mapToInt(block -> block.slots().get(0)).toArray());
    headCounts = blocks.stream().mapToInt(ZoneSchedule.Block::headCount).toArray();
    watchedMasks = blocks.stream().mapToInt(ZoneSchedule.Block::relayedMask).toArray();
    reportedAtUs = new long[blocks.size()];
    Arrays.fill(reportedAtUs, nowUs);
    staffedAtUs = reportedAtUs.clone();
  }

  void setHomeSlots(int[] homeSlots) {
    this.homeSlots = homeSlots;

    changed = true;
  }

  List<ZoneSchedule.Block> getBlocks() {
    return blocks;
  }

  /** Applies the current reports. Several edges may each serve some phones of a block. */
  void updateBlocks(long nowUs, Collection<ZoneReport> reports) {
    int[] counts = new int[headCounts.length];
    int[] masks = new int[headCounts.length];
    for (ZoneReport report : reports) {
      for (ZoneReport.Block block : report.blocks()) {
        counts[block.index()] = Math.max(counts[block.index()], block.headCount());
        masks[block.index()] |= block.watchedMask();
        reportedAtUs[block.index()] = nowUs;
      }
    }
    for (int index = 0; index < counts.length; index++) {
      // A failover must not move slots, so a lower head count applies only after it has lasted.
      if (counts[index] >= headCounts[index] || nowUs - staffedAtUs[index] > TIMEOUT_US) {
        changed |= counts[index] != headCounts[index];
        headCounts[index] = counts[index];
        staffedAtUs[index] = nowUs;
      }
      if (reportedAtUs[index] == nowUs || nowUs - reportedAtUs[index] > TIMEOUT_US) {
        changed |= masks[index] != watchedMasks[index];
        watchedMasks[index] = masks[index];
      }
    }
    if (changed) {
      changed = false;
      List<List<Integer>> slots = SlotInheritance.listSlots(zone, homeSlots, headCounts);
      blocks =
          IntStream.range(0, counts.length)
              .mapToObj(
                  index ->
                      new ZoneSchedule.Block(
                          headCounts[index], slots.get(index), getRelayedMask(index)))
              .collect(Collectors.toList());
    }
  }

  /** Phones depend on the slots of every block that they hear, so those relay their streams too. */
  private int getRelayedMask(int index) {
    int mask = 0;
    for (int other = 0; other < watchedMasks.length; other++) {
      mask |= zone.getDistanceM(index, other) < rangeM ? watchedMasks[other] : 0;
    }
    return mask;
  }
}

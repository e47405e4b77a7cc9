package org.gareplay.emulator.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds sections: the connected components of adjacent seats with the same stand and tier. */
final class Sections {
  /** Wider than an aisle. */
  private static final double MAX_GAP_M = 3;

  /** Higher than the step between two rows, and lower than that between two tiers. */
  private static final double MAX_STEP_M = 1;

  private record Cell(int column, int row, String stand, String tier) {}

  private final Map<Cell, Set<Seat>> remainingSeatsByCell = new HashMap<>();

  private Sections() {}

  static List<List<Seat>> findSections(List<Seat> seats) {
    Sections index = new Sections();
    for (Seat seat : seats) {
      index
          .remainingSeatsByCell
          .computeIfAbsent(getCell(seat, 0, 0), cell -> new LinkedHashSet<>())
          .add(seat);
    }
    List<List<Seat>> sections = new ArrayList<>();
    for (Seat seat : seats) {
      if (index.getRemainingSeats(getCell(seat, 0, 0)).remove(seat)) {
        List<Seat> section = new ArrayList<>(List.of(seat));
        for (int visitedCount = 0; visitedCount < section.size(); visitedCount++) {
          index.moveNeighbours(section.get(visitedCount), section);
        }
        sections.add(section);
      }
    }
    return sections;
  }

  private void moveNeighbours(Seat seat, List<Seat> section) {
    for (int columnOffset = -1; columnOffset <= 1; columnOffset++) {
      for (int rowOffset = -1; rowOffset <= 1; rowOffset++) {
        Set<Seat> candidates = getRemainingSeats(getCell(seat, columnOffset, rowOffset));
        List<Seat> neighbours =
            candidates.stream().filter(other -> areAdjacent(seat, other)).toList();
        neighbours.forEach(candidates::remove);
        section.addAll(neighbours);
      }
    }
  }

  private Set<Seat> getRemainingSeats(Cell cell) {
    return remainingSeatsByCell.getOrDefault(cell, Set.of());
  }

  private static boolean areAdjacent(Seat first, Seat second) {
    return Math.abs(first.zM() - second.zM()) <= MAX_STEP_M
        && StrictMath.hypot(first.xM() - second.xM(), first.yM() - second.yM()) <= MAX_GAP_M;
  }

  private static Cell getCell(Seat seat, int columnOffset, int rowOffset) {
    return new Cell(
        (int) Math.floor(seat.xM() / MAX_GAP_M) + columnOffset,
        (int) Math.floor(seat.yM() / MAX_GAP_M) + rowOffset,
        seat.stand(),
        seat.tier());
  }
}

package org.gareplay.protocol.edge.coordinator;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** What the tower can supply to the heads of a zone. */
final class TowerSupply {
  private final double kbps;

  /** The share of the cycle that each supplied cluster fills. */
  private final double[] slotShares;

  TowerSupply(Collection<ZoneReport> reports, List<ZoneSchedule.Block> blocks, int slotCount) {
    kbps = reports.stream().mapToDouble(ZoneReport::towerKbps).sum();
    slotShares =
        reports.stream()
            .flatMap(report -> report.blocks().stream())
            .filter(block -> block.headCount() > 0)
            .mapToDouble(block -> (double) blocks.get(block.index()).slots().size() / slotCount)
            .toArray();
  }

  /**
   * Returns the highest video bitrate at {@code supplyRatio}. No cluster needs more than one copy.
   */
  double getVideoKbps(double supplyRatio) {
    double copyCount =
        Arrays.stream(slotShares).map(share -> Math.min(1, supplyRatio * share)).sum();
    return copyCount == 0 ? Double.POSITIVE_INFINITY : kbps / copyCount;
  }

  /**
   * Lowers {@code supplyRatio} to what fits. Symbols that queue in the tower would be measured as
   * loss, and raise it further.
   */
  double limitRatio(double supplyRatio, double videoKbps) {
    return videoKbps <= getVideoKbps(supplyRatio)
        ? supplyRatio
        : Math.min(supplyRatio, kbps / videoKbps / Arrays.stream(slotShares).sum());
  }
}

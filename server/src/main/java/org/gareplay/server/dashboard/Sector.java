package org.gareplay.server.dashboard;

import java.util.List;
import org.gareplay.server.edge.EdgeReport;

/** The reports of those edges of one tower sector that answered. */
record Sector(int id, List<EdgeReport> edges) {
  double sumTowerMbps() {
    return edges.stream().mapToDouble(edge -> edge.recent().towerMbps()).sum();
  }

  /** Returns the capacity that the edges run with, which a venue file may no longer state. */
  double getCapacityMbps() {
    return edges.stream().mapToDouble(EdgeReport::sectorMbps).min().orElse(0);
  }

  double getLoadShare() {
    return edges.isEmpty() ? 0 : sumTowerMbps() / getCapacityMbps();
  }

  int countPhones() {
    return edges.stream().mapToInt(edge -> edge.recent().countPhones()).sum();
  }

  /** Phones move between a sector's edges, so the sum of the peaks would count some twice. */
  int getPeakPhoneCount() {
    return edges.stream().mapToInt(edge -> edge.recent().peakPhoneCount()).max().orElse(0);
  }
}

package org.gareplay.server.dashboard;

import java.util.List;
import java.util.OptionalInt;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.PhonePeak;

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

  /** Returns how many phones the sector had, if it has lost them. */
  OptionalInt findLostPhoneCount() {
    return edges.stream()
        .map(edge -> edge.recent().peak())
        .filter(peak -> peak.isLost(countPhones()))
        .mapToInt(PhonePeak::phoneCount)
        .max();
  }
}

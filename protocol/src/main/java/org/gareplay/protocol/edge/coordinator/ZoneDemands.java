package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums the demands of a zone's blocks. */
final class ZoneDemands {
  private ZoneDemands() {}

  /** Returns one demand per pushed clip, with the bitrates of the report with the highest floor. */
  static List<Demand> listClips(Collection<BlockReport> reports) {
    Map<Integer, Demand> demandsById = new TreeMap<>();
    for (BlockReport report : reports) {
      report.clips().forEach(clip -> demandsById.merge(clip.id(), clip, ZoneDemands::mergeDemands));
    }
    List<Demand> demands = new ArrayList<>(demandsById.values());
    demands.sort((first, second) -> Integer.compare(second.audience(), first.audience()));
    return demands.subList(0, Math.min(demands.size(), Demand.MAX_CLIP_COUNT));
  }

  private static Demand mergeDemands(Demand first, Demand second) {
    Demand kept = second.floorKbps() > first.floorKbps() ? second : first;
    return new Demand(
        kept.id(), kept.renditionKbps(), first.audience() + second.audience(), kept.floorKbps());
  }
}

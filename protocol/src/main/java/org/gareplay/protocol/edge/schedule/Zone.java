package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gareplay.protocol.airtime.BlockPlan;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;

/** The plan and the rate of one group of blocks that share the air, as this edge measures it. */
public final class Zone {
  private final RadioProfile radio;
  private final PlanSelector planSelector;
  private final int id;
  private LinkAdapter link;

  public Zone(VenueMap venue, RadioProfile radio, int id) {
    this.radio = radio;
    this.id = id;
    planSelector = new PlanSelector(venue, radio, id);
    link = new LinkAdapter(getPlan(id));
  }

  public BlockPlan getPlan(int block) {
    return planSelector.getPlan(block);
  }

  public LinkAdapter getLink() {
    return link;
  }

  /** Adapts to the reports of the zone's {@code clusters}, and returns whether the plan changed. */
  public boolean adaptToReports(List<ClusterScheduler> clusters) {
    List<UplinkMessage.RadioReport> reports = new ArrayList<>();
    Set<Integer> overheardSlotCounts = new HashSet<>();
    for (ClusterScheduler cluster : clusters) {
      cluster.getSessions().forEach(session -> reports.add(session.status.radio()));
      overheardSlotCounts.addAll(cluster.listOverheardSlotCounts());
    }
    int[] excessLossesDb =
        reports.stream()
            .filter(report -> report.excessLossDb() != 0 || !report.successPercents().isEmpty())
            .mapToInt(UplinkMessage.RadioReport::excessLossDb)
            .toArray();
    if (planSelector.selectPlan(excessLossesDb, overheardSlotCounts)) {
      link = new LinkAdapter(getPlan(id));
      return true;
    }
    int sessionCount = reports.size();
    reports.removeIf(report -> report.successPercents().size() != Rate.values().length);
    // Under spatial reuse interference, which signal strength does not show, sets the rate.
    if (!getPlan(id).spatialReuse() && !reports.isEmpty() && 2 * reports.size() >= sessionCount) {
      double factor = link.adaptRate(radio, reports);
      clusters.forEach(cluster -> cluster.getController().scaleRedundancy(factor));
    }
    return false;
  }
}

package org.gareplay.protocol.edge.node;

import java.util.Map;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.edge.coordinator.Load;
import org.gareplay.protocol.edge.roster.ClusterRoster;
import org.gareplay.protocol.edge.schedule.ClusterScheduler;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.UplinkMessage;

/** Connects the roster and the scheduler of one seat block. */
public final class Cluster {
  final ClusterRoster roster;
  final ClusterScheduler scheduler;
  private final int block;

  public Cluster(int block, ClusterRoster roster, ClusterScheduler scheduler) {
    this.block = block;
    this.roster = roster;
    this.scheduler = scheduler;
    roster.setLossListener(scheduler::onHeadLost);
  }

  void removeSession(long nowUs, Session session, boolean planned) {
    roster.removeSession(nowUs, session, planned);
    scheduler.onSessionRemoved(nowUs, session);
  }

  void onStatus(long nowUs, Session session) {
    UplinkMessage.HeadClaim adopted = roster.onStatus(nowUs, session);
    if (adopted != null) {
      scheduler.onHeadAdopted(nowUs, adopted);
    }
  }

  /** Maintains the heads and their assignments. */
  void updateHeads(long nowUs, int headCount) {
    scheduler.updateDemand(nowUs);
    ClusterSchedule schedule = scheduler.getSchedule();
    if (schedule != null) {
      roster.updateHeads(nowUs, headCount, schedule);
    }
  }

  public EdgeStatus.Cluster getStatus(Map<Outcome, Double> viewerCounts) {
    ClusterSchedule schedule = scheduler.getSchedule();
    Load load = scheduler.getLoad();
    return new EdgeStatus.Cluster(
        block,
        roster.getSessions().size(),
        roster.listHeadIds(),
        schedule == null ? 0 : schedule.rate().getMbps(),
        load == null ? 0 : load.redundancy(),
        load == null ? 0 : load.airtimeDemand(),
        load == null ? 0 : load.towerDemand(),
        viewerCounts,
        scheduler.describeCapacity());
  }
}

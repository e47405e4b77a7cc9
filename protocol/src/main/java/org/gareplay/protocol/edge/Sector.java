package org.gareplay.protocol.edge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.schedule.BlockPlan;
import org.gareplay.protocol.schedule.Propagation;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.jspecify.annotations.Nullable;

/** The clusters that one edge serves, and the division of the sector's capacity among them. */
final class Sector {
  private static final long SESSION_TIMEOUT_US = 30_000_000;

  /** The share of the sector's bandwidth for stripes; direct downloads get most of the rest. */
  private static final double STRIPE_BANDWIDTH_SHARE = 0.65;

  private static final double DIRECT_BANDWIDTH_SHARE = 0.3;

  private final EdgeContext context;
  private final VenueMap venue;
  private final int edgeId;
  private final int sector;
  private final int blockCount;
  private final DirectDownloads directDownloads;
  private final Map<Integer, Cluster> clusters = new TreeMap<>();
  private final Map<Integer, Zone> zonesByBlock = new TreeMap<>();
  private final Map<Integer, Session> sessionsByConnectionId = new LinkedHashMap<>();

  /** Includes ended sessions until they time out, so that leaving resets no limit or penalty. */
  private final Map<Integer, Session> sessionsByPhoneId = new HashMap<>();

  Sector(EdgeConfig config, EdgeContext context, DirectDownloads directDownloads) {
    this.context = context;
    this.directDownloads = directDownloads;
    venue = config.venue();
    edgeId = config.edgeId();
    sector = edgeId / venue.edgesPerSector();
    blockCount =
        (int)
            Math.max(1, venue.blocks().stream().filter(block -> block.sector() == sector).count());
    createZones();
  }

  Collection<Cluster> getClusters() {
    return clusters.values();
  }

  Cluster getCluster(Session session) {
    return Objects.requireNonNull(clusters.get(session.status.block()));
  }

  @Nullable Session findSession(int connectionId) {
    return sessionsByConnectionId.get(connectionId);
  }

  boolean isPreferredEdge(int block) {
    return venue.getEdgeId(block, 0) == edgeId;
  }

  boolean containsBlock(int block) {
    return block < venue.blocks().size() && venue.blocks().get(block).sector() == sector;
  }

  /** Enrols a phone. A ticket has one session, so this ends any earlier one. */
  Session addSession(long nowUs, int connectionId, UplinkMessage.Status status) {
    Session previous = sessionsByPhoneId.get(status.ticket().phoneId());
    if (previous != null && sessionsByConnectionId.get(previous.connectionId) == previous) {
      removeSession(nowUs, previous, previous.connectionId == connectionId);
    }
    Session session = new Session(connectionId, status, previous);
    session.visitor = !containsBlock(status.ticket().block());
    sessionsByConnectionId.put(connectionId, session);
    sessionsByPhoneId.put(session.phoneId, session);
    clusters
        .computeIfAbsent(
            status.block(),
            block ->
                new Cluster(
                    nowUs, block, context, getZone(block).getPlan(block), getZone(block).getLink()))
        .getSessions()
        .add(session);
    // Even the preferred edge cannot tell whether another edge has served the block until now.
    if (getCluster(session).getSessions().size() == 1) {
      getCluster(session).onEdgeChanged(nowUs);
    }
    updateBudgets(nowUs);
    return session;
  }

  void removeSession(long nowUs, Session session, boolean planned) {
    Cluster cluster = getCluster(session);
    cluster.removeSession(nowUs, session, planned);
    sessionsByConnectionId.remove(session.connectionId);

    if (cluster.getSessions().isEmpty()) {
      clusters.remove(session.status.block());
      for (Session ended : sessionsByPhoneId.values()) {
        if (ended.status.block() == session.status.block()
            && !isPreferredEdge(session.status.block())) {
          context.downloaders.transferDownload(nowUs, ended.phoneId);
        }
      }
    }
  }

  private void createZones() {
    RadioProfile radio = context.capacity.radio();
    List<BlockPlan> plans =
        Objects.requireNonNull(PlanCache.getPlans(venue, radio).get(Propagation.DEFAULT));
    Map<Integer, Zone> zonesById = new HashMap<>();
    for (int block = 0; block < plans.size(); block++) {
      if (containsBlock(block)) {
        zonesByBlock.put(
            block,
            zonesById.computeIfAbsent(plans.get(block).zone(), id -> new Zone(venue, radio, id)));
      }
    }
  }

  private Zone getZone(int block) {
    return Objects.requireNonNull(zonesByBlock.get(block));
  }

  private void applyPlans() {
    clusters.forEach(
        (block, cluster) ->
            cluster.setPlan(getZone(block).getPlan(block), getZone(block).getLink()));
  }

  void setCapacity(EdgeConfig.Capacity capacity) {
    boolean radioChanged = !capacity.radio().equals(context.capacity.radio());
    context.capacity = capacity;
    if (radioChanged) {
      createZones();
      applyPlans();
    }
  }

  /** Each edge takes the share of the sector's limits that matches the blocks that it serves. */
  private void updateBudgets(long nowUs) {
    double limitPerBlock = 0.97 * context.capacity.sectorDownloaderLimit() / blockCount;
    double limit = 0;
    double settledLimit = 0;
    for (Map.Entry<Integer, Cluster> entry : clusters.entrySet()) {
      Cluster cluster = entry.getValue();
      limit += cluster.isShareHalved(nowUs) ? limitPerBlock / 2 : limitPerBlock;
      if (!cluster.isShareHalved(nowUs)) {
        // A few stray phones of another edge's block must not lend its share to this edge's blocks.
        settledLimit +=
            isPreferredEdge(entry.getKey())
                ? limitPerBlock
                : Math.min(limitPerBlock, 2.0 * cluster.getSessions().size());
      }
    }
    context.downloaders.setLimits((int) limit, (int) settledLimit);
    directDownloads.setBudget(
        clusters.size(),
        DIRECT_BANDWIDTH_SHARE * clusters.size() / blockCount * context.capacity.sectorMbps());
  }

  void updateHeads(long nowUs) {
    updateBudgets(nowUs);
    context.downloaders.expireDownloaders(nowUs);
    // Half of the downloader limit stays free for replacements and direct downloads.
    int headCount =
        Math.max(
            1,
            Math.min(
                DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT,
                context.capacity.sectorDownloaderLimit() * 48 / 100 / blockCount));
    for (Cluster cluster : clusters.values()) {
      cluster.updateHeads(nowUs, headCount, getClusterMbps());
    }
  }

  private double getClusterMbps() {
    return STRIPE_BANDWIDTH_SHARE * context.capacity.sectorMbps() / blockCount;
  }

  /** Expires silent sessions, and adapts each zone to its phones' reports. */
  void reviewSessions(long nowUs) {
    for (Session session : new ArrayList<>(sessionsByConnectionId.values())) {
      if (nowUs - session.heardAtUs > SESSION_TIMEOUT_US) {
        removeSession(nowUs, session, false);
      }
    }
    sessionsByPhoneId
        .values()
        .removeIf(session -> nowUs - session.heardAtUs > 2 * SESSION_TIMEOUT_US);
    for (Cluster cluster : clusters.values()) {
      cluster.invalidateDemand();
      cluster.reviewRemoteSupply(nowUs, getClusterMbps());
    }
    for (Zone zone : new LinkedHashSet<>(zonesByBlock.values())) {
      List<Cluster> zoneClusters = new ArrayList<>();
      clusters.forEach(
          (block, cluster) -> {
            if (getZone(block) == zone) {
              zoneClusters.add(cluster);
            }
          });
      if (zone.adaptToReports(zoneClusters)) {
        context.counters.increment("plan_changes");
        applyPlans();
      }
    }
  }
}

package org.gareplay.protocol.edge.node;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DirectDownloads;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.lease.HeadLeases;
import org.gareplay.protocol.edge.schedule.ClusterScheduler;
import org.gareplay.protocol.edge.schedule.SectorScheduler;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** The clusters that one edge serves, and the division of the sector's capacity among them. */
final class Sector {
  private static final long SESSION_TIMEOUT_US = 30_000_000;

  private static final double DIRECT_BANDWIDTH_SHARE = 0.3;

  private final EdgeHost host;
  private final ContentCatalogue catalogue;
  private final Downlink downlink;
  private final DownloaderBudget downloaders;
  private final Supplier<EdgeConfig.Capacity> capacity;
  private final SplittableRandom random;
  private final Counters counters;
  private final VenueMap venue;
  private final int edgeId;
  private final int sector;
  private final int blockCount;
  private final DirectDownloads directDownloads;
  private final Map<Integer, Cluster> clusters = new TreeMap<>();
  private final SectorScheduler scheduler;
  private final Map<Integer, Session> sessionsByConnectionId = new LinkedHashMap<>();

  /** Includes ended sessions until they time out, so that leaving resets no limit or penalty. */
  private final Map<Integer, Session> sessionsByPhoneId = new HashMap<>();

  Sector(
      EdgeConfig config,
      EdgeHost host,
      ContentCatalogue catalogue,
      Downlink downlink,
      DownloaderBudget downloaders,
      Supplier<EdgeConfig.Capacity> capacity,
      SplittableRandom random,
      Counters counters,
      DirectDownloads directDownloads,
      SectorScheduler scheduler) {
    this.host = host;
    this.catalogue = catalogue;
    this.downlink = downlink;
    this.downloaders = downloaders;
    this.capacity = capacity;
    this.random = random;
    this.counters = counters;
    this.directDownloads = directDownloads;
    venue = config.venue();
    edgeId = config.edgeId();
    sector = edgeId / venue.edgesPerSector();
    blockCount =
        (int)
            Math.max(1, venue.blocks().stream().filter(block -> block.sector() == sector).count());
    this.scheduler = scheduler;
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
        .computeIfAbsent(status.block(), block -> createCluster(nowUs, block))
        .leases
        .getSessions()
        .add(session);
    // Even the preferred edge cannot tell whether another edge has served the block until now.
    if (getCluster(session).leases.getSessions().size() == 1) {
      getCluster(session).leases.onEdgeChanged(nowUs);
    }
    updateBudgets(nowUs);
    return session;
  }

  private Cluster createCluster(long nowUs, int block) {
    HeadLeases leases = new HeadLeases(host, downlink, downloaders, counters, nowUs);
    ClusterScheduler clusterScheduler =
        new ClusterScheduler(
            catalogue, downlink, downloaders, capacity, random, counters, scheduler, leases);
    scheduler.addCluster(block, clusterScheduler);
    return new Cluster(block, leases, clusterScheduler);
  }

  void removeSession(long nowUs, Session session, boolean planned) {
    Cluster cluster = getCluster(session);
    cluster.removeSession(nowUs, session, planned);
    sessionsByConnectionId.remove(session.connectionId);

    if (cluster.leases.getSessions().isEmpty()) {
      clusters.remove(session.status.block());
      scheduler.removeCluster(session.status.block());
      for (Session ended : sessionsByPhoneId.values()) {
        if (ended.status.block() == session.status.block()
            && !isPreferredEdge(session.status.block())) {
          downloaders.transferDownload(nowUs, ended.phoneId);
        }
      }
    }
  }

  /** Each edge takes the share of the sector's limits that matches the blocks that it serves. */
  private void updateBudgets(long nowUs) {
    double limitPerBlock = 0.97 * capacity.get().sectorDownloaderLimit() / blockCount;
    double limit = 0;
    double settledLimit = 0;
    for (Map.Entry<Integer, Cluster> entry : clusters.entrySet()) {
      Cluster cluster = entry.getValue();
      limit += cluster.leases.isShareHalved(nowUs) ? limitPerBlock / 2 : limitPerBlock;
      if (!cluster.leases.isShareHalved(nowUs)) {
        // A few stray phones of another edge's block must not lend its share to this edge's blocks.
        settledLimit +=
            isPreferredEdge(entry.getKey())
                ? limitPerBlock
                : Math.min(limitPerBlock, 2.0 * cluster.leases.getSessions().size());
      }
    }
    downloaders.setLimits((int) limit, (int) settledLimit);
    directDownloads.setBudget(
        clusters.size(),
        DIRECT_BANDWIDTH_SHARE * clusters.size() / blockCount * capacity.get().sectorMbps());
  }

  void updateHeads(long nowUs) {
    updateBudgets(nowUs);
    downloaders.expireDownloaders(nowUs);
    // Half of the downloader limit stays free for replacements and direct downloads.
    int headCount =
        Math.max(
            1,
            Math.min(
                DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT,
                capacity.get().sectorDownloaderLimit() * 48 / 100 / blockCount));
    for (Cluster cluster : clusters.values()) {
      cluster.updateHeads(nowUs, headCount);
    }
  }

  /** Expires silent sessions, and reviews the demand. */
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
      cluster.scheduler.invalidateDemand();
      cluster.scheduler.reviewRemoteSupply(nowUs);
    }
  }
}

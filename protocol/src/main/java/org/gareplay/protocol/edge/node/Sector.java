package org.gareplay.protocol.edge.node;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DirectDownloads;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.admission.DownloaderShares;
import org.gareplay.protocol.edge.admission.PeerDownloaders;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.roster.ClusterRoster;
import org.gareplay.protocol.edge.roster.Head;
import org.gareplay.protocol.edge.schedule.ClusterScheduler;
import org.gareplay.protocol.edge.schedule.SectorScheduler;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The clusters that one edge serves, and the division of the sector's capacity among them. */
final class Sector {
  private static final long SESSION_TIMEOUT_US = 30_000_000;

  /**
   * Three downlinks of 1.5 Mbit/s carry the lowest rendition live, and the top one for recovery.
   */
  private static final int SLOW_RECOVERY_HEAD_COUNT = 3;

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
  private final long preferredBlockCount;
  private double cautiousMbps = Double.POSITIVE_INFINITY;
  private final DownloaderShares shares;

  /** The shares by phone counts alone, so that another block's recovery removes no head. */
  private final DownloaderShares regularShares;

  private final BlockOwners owners;
  private final PeerDownloaders peerDownloaders;
  private long budgetsUpdatedAtUs = Times.NEVER_US;
  private long preferredClusterCount;
  private final DirectDownloads directDownloads;
  private final Map<Integer, Cluster> clusters = new TreeMap<>();

  /** Indexes {@link #clusters}, because every message needs a look-up. */
  private final @Nullable Cluster[] clustersByBlock;

  private final SectorScheduler scheduler;
  private final Map<Integer, Session> sessionsByConnectionId = new LinkedHashMap<>();

  /** Includes ended sessions until they time out, so that leaving resets no limit or penalty. */
  private final Map<Integer, Session> sessionsByPhoneId = new HashMap<>();

  /** By connection, when a redirect was sent that the phone has not answered by leaving. */
  private final Map<Integer, Long> redirectTimesUs = new HashMap<>();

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
    clustersByBlock = new Cluster[venue.blocks().size()];
    edgeId = config.edgeId();
    sector = edgeId / venue.edgesPerSector();
    blockCount =
        (int)
            Math.max(1, venue.blocks().stream().filter(block -> block.sector() == sector).count());
    this.scheduler = scheduler;
    shares = new DownloaderShares(blockCount);
    regularShares = new DownloaderShares(blockCount);
    owners = new BlockOwners(config, host);
    peerDownloaders = new PeerDownloaders(config, host);
    preferredBlockCount =
        IntStream.range(0, venue.blocks().size()).filter(this::isPreferredEdge).count();
  }

  Collection<Cluster> getClusters() {
    return clusters.values();
  }

  Cluster getCluster(Session session) {
    return Objects.requireNonNull(clustersByBlock[session.getStatus().block()]);
  }

  List<Session> listSessions() {
    return new ArrayList<>(sessionsByConnectionId.values());
  }

  @Nullable Session findSession(int connectionId) {
    return sessionsByConnectionId.get(connectionId);
  }

  /** Returns the heads whose lag can only come from the sector, and not from their own links. */
  List<Head> listMeasuringHeads() {
    List<Head> heads = new ArrayList<>();
    clusters
        .values()
        .forEach(cluster -> heads.addAll(Head.listUnblocked(cluster.roster.getHeads())));
    return heads;
  }

  /** Returns this edge's share of the sector's blocks, counting those that are empty as its own. */
  double getServedShare() {
    return (double) Math.max(1, Math.max(clusters.size(), preferredBlockCount)) / blockCount;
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
    Session session =
        new Session(connectionId, status, !containsBlock(status.ticket().block()), previous);
    sessionsByConnectionId.put(connectionId, session);
    sessionsByPhoneId.put(session.phoneId, session);
    clusters
        .computeIfAbsent(status.block(), block -> createCluster(nowUs, block))
        .roster
        .addSession(session);
    updateBudgets(nowUs);
    return session;
  }

  private Cluster createCluster(long nowUs, int block) {
    ClusterRoster roster = new ClusterRoster(host, downlink, downloaders, counters, nowUs);
    ClusterScheduler clusterScheduler =
        new ClusterScheduler(
            block, catalogue, downlink, downloaders, random, counters, scheduler, roster);
    scheduler.addCluster(nowUs, block, clusterScheduler);
    Cluster cluster = new Cluster(block, roster, clusterScheduler);
    clustersByBlock[block] = cluster;
    return cluster;
  }

  void removeSession(long nowUs, Session session, boolean planned) {
    Cluster cluster = getCluster(session);
    cluster.removeSession(nowUs, session, planned);
    sessionsByConnectionId.remove(session.connectionId);

    if (cluster.roster.getSessions().isEmpty()) {
      clusters.remove(session.getStatus().block());
      clustersByBlock[session.getStatus().block()] = null;
      scheduler.removeCluster(session.getStatus().block());
    }
  }

  /** Ends an enrolment. A head that fails back or leaves a stale edge takes its cluster along. */
  void onLeave(long nowUs, Session session, UplinkMessage.Leave leave, boolean stale) {
    ClusterRoster roster = getCluster(session).roster;
    boolean wholeCluster =
        roster.isHead(session)
            && leave.choice() >= 0
            && (stale || (leave.choice() == 0 && !isPreferredEdge(session.getStatus().block())));
    for (Session leaving :
        wholeCluster ? new ArrayList<>(roster.getSessions()) : Collections.singletonList(session)) {
      if (leaving != session) {
        redirectTimesUs.put(leaving.connectionId, nowUs);
        downlink.sendMessage(leaving.connectionId, new DownlinkMessage.Redirect(leave.choice()));
      }
      boolean transferred = wholeCluster && roster.isHead(leaving);
      removeSession(nowUs, leaving, true);
      if (transferred) {
        downloaders.transferDownload(nowUs, leaving.phoneId);
      }
    }
  }

  /**
   * Withdraws the permit limits from before a pause, in which the blocks may have moved. After a
   * long pause it withdraws the permits too, because the other edges stop counting them.
   */
  void detectPause(long nowUs) {
    long pauseUs = nowUs - budgetsUpdatedAtUs;
    if (pauseUs > 2 * FailoverBudget.LIMIT_US) {
      clusters.values().forEach(cluster -> cluster.roster.endSupply(nowUs));
      downloaders.expireEndedDownloads();
    }
    if (pauseUs > FailoverBudget.LIMIT_US / 2) {
      clusters.values().forEach(cluster -> cluster.roster.onOutageEnded(nowUs));
      updateBudgets(nowUs);
    }
  }

  private void updateBudgets(long nowUs) {
    budgetsUpdatedAtUs = nowUs;
    boolean peerPermitsKnown = peerDownloaders.areReportsCurrent(nowUs);
    preferredClusterCount = clusters.keySet().stream().filter(this::isPreferredEdge).count();
    shares.setPhoneCounts(nowUs, scheduler.getPermitWeights());
    regularShares.setPhoneCounts(nowUs, scheduler.getPhoneCounts());
    double limit = 0;
    double settledLimit = 0;
    double totalLimit = 0;
    int unsuppliedCount = 0;
    for (Map.Entry<Integer, Cluster> entry : clusters.entrySet()) {
      ClusterRoster roster = entry.getValue().roster;
      double share = getDownloaderShare(shares, entry.getKey());
      // An edge that does not report may have granted the whole share. Only the heads that it
      // supplied add no downloader, and one further permit is for a first head.
      boolean unknown = !peerPermitsKnown && roster.isArriving(nowUs);
      double usableShare =
          unknown
              ? Math.max(roster.getAdoptedCount(), Math.min(share, 1))
              : roster.getUsableShare(nowUs, share);
      totalLimit += unknown ? Math.min(share, usableShare + 1) : share;
      unsuppliedCount += roster.isAwaitingFirstHead() ? 1 : 0;
      limit += usableShare;
      settledLimit += roster.isSettled(nowUs) ? share : 0;
      entry
          .getValue()
          .scheduler
          .setTopUpPermitCount(
              (int)
                  Math.max(0, DownloaderBudget.getOptionalLimit(share) - roster.getHeads().size()));
    }
    downloaders.setLimits(limit, settledLimit);
    downloaders.setTotalLimit(totalLimit);
    downloaders.setBorrowingAllowed(peerPermitsKnown && settledLimit >= totalLimit);
    downloaders.setSectorLimit(getSectorPermitCount(), peerDownloaders.getPhoneIds(nowUs));
    downloaders.setUnsuppliedClusterCount(unsuppliedCount);
    directDownloads
        .getBudget()
        .setCapacity(
            clusters.size(),
            getServedShare() * Math.min(cautiousMbps, capacity.get().sectorMbps()));
  }

  /** Updates the clusters; direct downloads assume at most {@code cautiousMbps} of the sector. */
  void updateHeads(long nowUs, double cautiousMbps) {
    this.cautiousMbps = cautiousMbps;
    detectPause(nowUs);
    updateBudgets(nowUs);
    downloaders.expireDownloaders(nowUs);
    Map<Integer, Integer> headCounts = planHeadCounts(nowUs);
    for (Map.Entry<Integer, Cluster> entry : clusters.entrySet()) {
      List<Integer> senderIds = owners.listRecentSenderIds(nowUs, entry.getKey());
      entry
          .getValue()
          .roster
          .setOwnedElsewhere(owners.isOwnedElsewhere(nowUs, entry.getKey()), senderIds);
      entry.getValue().updateHeads(nowUs, Objects.requireNonNull(headCounts.get(entry.getKey())));
    }
    owners.sendDueReport(nowUs, clusters);
    peerDownloaders.sendDueReport(nowUs, downloaders.getPhoneIds());
  }

  /**
   * Returns the head count of each block. Slow recoveries share the permits that the others leave.
   */
  private Map<Integer, Integer> planHeadCounts(long nowUs) {
    Map<Integer, Integer> headCounts = new HashMap<>();
    List<Integer> slowBlocks = new ArrayList<>();
    double freeCount = 0;
    int awaitedHeadCount = 0;
    for (Map.Entry<Integer, Cluster> entry : clusters.entrySet()) {
      int block = entry.getKey();
      double optionalCount = DownloaderBudget.getOptionalLimit(getDownloaderShare(shares, block));
      // Half of a share stays free for replacements and direct downloads.
      double regularCount =
          Math.min(
              DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT,
              getDownloaderShare(regularShares, block) / 2);
      int headCount = (int) Math.max(1, Math.min(optionalCount, regularCount));
      headCounts.put(block, headCount);
      freeCount += optionalCount - headCount;
      boolean slow = entry.getValue().scheduler.needsFurtherDownlink(nowUs, headCount);
      entry.getValue().roster.setDownlinkLimited(slow);
      if (slow) {
        slowBlocks.add(block);
        for (Head head : entry.getValue().roster.getHeads()) {
          awaitedHeadCount += head.supplied || head.session.isVisitor() ? 0 : 1;
        }
      }
    }
    directDownloads.setSlowRecoveries(slowBlocks, awaitedHeadCount);
    // A further head adds a downlink only if it gets a permit. It serves its whole block, so it
    // takes
    // the last one, unless other recoveries depend on that.
    int keptCount = directDownloads.needsRecoveryPermit(nowUs) ? 1 : 0;
    for (int headCount = 1; headCount < SLOW_RECOVERY_HEAD_COUNT; headCount++) {
      for (int block : slowBlocks) {
        if (freeCount >= 1 + keptCount && headCounts.replace(block, headCount, headCount + 1)) {
          freeCount--;
        }
      }
    }
    return headCounts;
  }

  static boolean acceptsMessage(byte[] message) {
    return BlockOwners.isReport(message) || PeerDownloaders.isReport(message);
  }

  void onEdgeMessage(long nowUs, byte[] message) {
    try {
      if (BlockOwners.isReport(message)) {
        owners.onReport(nowUs, message);
      } else {
        peerDownloaders.onReport(nowUs, message);
      }
    } catch (MalformedMessageException e) {
      counters.countDrop("edge_messages", e);
    }
  }

  /**
   * Returns whether a phone sent {@code status} before it received its redirect to another edge.
   */
  boolean precedesRedirect(int connectionId, UplinkMessage.Status status) {
    return status.requestedAtUs() < redirectTimesUs.getOrDefault(connectionId, Times.NEVER_US);
  }

  void confirmRedirect(int connectionId) {
    redirectTimesUs.remove(connectionId);
  }

  /**
   * Returns a served block's downloader permits. Until phones are counted, an edge divides the
   * shares of its empty blocks among its others. A block of another edge brings no more than its
   * phones here can use, because that edge may still serve the rest.
   */
  private double getDownloaderShare(DownloaderShares division, int block) {
    double permitCount = getSectorPermitCount();
    return isPreferredEdge(block)
        ? division.getPermitCount(
            block, permitCount, (double) preferredBlockCount / preferredClusterCount)
        : Math.min(
            division.getPermitCount(block, permitCount, 1),
            2.0 * Objects.requireNonNull(clusters.get(block)).roster.getSessions().size());
  }

  /** Returns the downloader permits of all the sector's edges. */
  private double getSectorPermitCount() {
    double usableCount =
        DownloaderShares.USABLE_DOWNLOADER_SHARE * capacity.get().sectorDownloaderLimit();
    // A phone that has enrolled in another sector may still be attached to this one.
    return Math.max(usableCount / 2, usableCount - scheduler.getAbsentCount());
  }

  /** Expires silent sessions, and reviews the demand. */
  void reviewSessions(long nowUs) {
    redirectTimesUs.values().removeIf(timeUs -> nowUs - timeUs > SESSION_TIMEOUT_US);
    for (Session session : listSessions()) {
      if (nowUs - session.getHeardAtUs() > SESSION_TIMEOUT_US) {
        // A phone that has moved with its block could not say so over a failed path.
        boolean moved =
            owners.wasOwnedElsewhereAfter(session.getHeardAtUs(), session.getStatus().block());
        counters.add("sessions_timed_out", moved ? 0 : 1);
        removeSession(nowUs, session, false);
      }
    }
    sessionsByPhoneId
        .values()
        .removeIf(session -> nowUs - session.getHeardAtUs() > 2 * SESSION_TIMEOUT_US);
    for (Cluster cluster : clusters.values()) {
      cluster.scheduler.invalidateDemand();
      cluster.scheduler.reviewRemoteSupply(nowUs);
    }
  }
}

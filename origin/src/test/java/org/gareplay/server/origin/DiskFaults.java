package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.StartMode;

/** The campaign's failing disks, and an operator who uses {@code --disk-is-current} truthfully. */
final class DiskFaults {
  private static final long RECOVERY_TIMEOUT_MS = 15_000;

  private final VirtualCluster cluster;
  private final Set<Integer> rebuildingIds;
  private final Set<Integer> damagedIds = new HashSet<>();
  private boolean declaredDisksCurrent;

  /** {@code rebuildingIds} holds the replicas that have lost data and not recovered it yet. */
  DiskFaults(VirtualCluster cluster, Set<Integer> rebuildingIds) {
    this.cluster = cluster;
    this.rebuildingIds = rebuildingIds;
  }

  boolean hasDeclaredDisksCurrent() {
    return declaredDisksCurrent;
  }

  void injectFault() {
    cluster.expectingDiskErrors = true;
    int id = cluster.random.nextInt(3);
    VirtualCluster.Node node = cluster.nodes.get(id);
    switch (cluster.random.nextInt(12)) {
      case 0 -> damageTwoLogs(id, (id + 1) % 3, (id + 2) % 3);
      case 1 -> overruleExclusion(id, (id + 1) % 3, (id + 2) % 3);
      case 2, 3 -> node.syncHanging = true;
      case 4, 5 -> node.disk.setFreeBytes(cluster.random.nextLong(1 << 20, 65 << 20));
      case 6, 7 -> failReadsOfOneFile();
      default -> node.disk.failNextSync();
    }
  }

  /** Only replica 0 has read errors, and only in files of which both others have a copy. */
  private void failReadsOfOneFile() {
    List<String> files = new ArrayList<>(cluster.listSegmentFiles(0));
    files.retainAll(cluster.listSegmentFiles(1));
    files.retainAll(cluster.listSegmentFiles(2));
    if (!files.isEmpty()) {
      cluster.nodes.get(0).disk.failReads(files.get(cluster.random.nextInt(files.size())));
    }
  }

  /** If the lagging replica lacks entries, all must wait until the intact disks are put back. */
  private void damageTwoLogs(int firstId, int secondId, int laggingId) {
    assertThat(recoverReplicas()).as("recovery before the damage").isTrue();
    cluster.crashNode(laggingId);
    cluster.advanceMs(cluster.random.nextInt(2500));
    List<Integer> ids = List.of(firstId, secondId);
    ids.forEach(cluster::crashNode);
    List<SimulatedDisk> intactDisks = ids.stream().map(cluster::copyDisk).toList();
    for (int id : ids) {
      int logBytes = (int) cluster.nodes.get(id).disk.getSize("log");
      cluster.corruptFile(id, "log", cluster.random.nextInt(logBytes / 2));
      cluster.replaceDisk(id, cluster.copyDisk(id));
    }
    damagedIds.addAll(ids);
    if (recoverReplicas()) {
      intactDisks.forEach(SimulatedDisk::close);
      return;
    }
    assertThat(cluster.getProblem(laggingId)).contains("damaged");
    cluster.replaceDisk(firstId, intactDisks.get(0));
    cluster.replaceDisk(secondId, intactDisks.get(1));
  }

  /** The cut-off replica keeps running, and later meets a survivor that has lost its disk. */
  private void overruleExclusion(int excludedId, int survivorId, int cutOffId) {
    assertThat(recoverReplicas()).as("recovery before the declaration").isTrue();
    declaredDisksCurrent = true;
    cluster.crashNode(excludedId);
    cluster.advanceMs(cluster.random.nextInt(7000));
    cluster.setIsolated(cutOffId, true);
    cluster.startNode(excludedId, StartMode.CURRENT_DISK);
    cluster.advanceMs(cluster.random.nextInt(5000));
    if (cluster.random.nextBoolean()) {
      cluster.crashNode(excludedId);
      rebuildingIds.add(survivorId);
      cluster.replaceDisk(survivorId, new SimulatedDisk());
      cluster.setIsolated(cutOffId, false);
      cluster.startNode(survivorId);
      cluster.advanceMs(cluster.random.nextInt(3000));
    }
  }

  /** Ends all faults, and returns whether every replica gets all data within the timeout. */
  private boolean recoverReplicas() {
    cluster.lossShare = 0;
    cluster.replicaLinkBytesPerSecond = 0;
    for (long waitedMs = 0; waitedMs < RECOVERY_TIMEOUT_MS; waitedMs += 500) {
      cluster.nodes.forEach(node -> OriginCampaignTest.repairNode(cluster, node));
      cluster.advanceMs(500);
      if (IntStream.range(0, 3).allMatch(this::hasAllData)) {
        rebuildingIds.clear();
        return true;
      }
    }
    return false;
  }

  private boolean hasAllData(int id) {
    return cluster.nodes.get(id).running
        && cluster.getProblem(id) == null
        && cluster.getOrigin(id).getStatus().replica().missingFileCount() == 0;
  }

  /** The power loss reveals pages that a failed sync dropped. Reading repairs unreadable files. */
  void rebootAndCheckDisks() {
    assertThat(recoverReplicas()).as("recovery from the last failed sync").isTrue();
    IntStream.range(0, 3).forEach(cluster::crashNode);
    assertThat(recoverReplicas()).as("recovery from the power loss").isTrue();
    for (int id = 0; id < 3; id++) {
      if (!damagedIds.contains(id)) {
        assertThat(cluster.nodes.get(id).disk.getSize("log.damaged")).as("replica %d", id).isZero();
      }
    }
    MatchState match = cluster.getOrigin(0).getMatch();
    cluster.published.keySet().stream().filter(match::isSaved).forEach(match::readSource);
    for (FanUpload upload : match.getUploads().listUploads()) {
      match
          .getRecordings()
          .listRecordings(upload.getName())
          .forEach(recording -> match.getRecordings().readPiece(recording, 0));
    }
  }
}

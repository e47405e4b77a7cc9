package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.EDGE;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.replication.ReplicaStatus.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults, then a quiet phase that must recover. {@code -Dorigin.seeds=N} runs more seeds.
 */
class OriginCampaignTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("origin.seeds", 70));
  }

  static IntStream listExclusionSeeds() {
    return IntStream.range(0, Integer.getInteger("origin.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldLoseNoAcknowledgedSegmentOrClip(int seed) {
    runCampaign(seed, false);
  }

  /** Refused connections make the leader exclude replicas several times in each run. */
  @ParameterizedTest
  @MethodSource("listExclusionSeeds")
  void shouldLoseNothingWhileReplicasAreExcludedAndIncluded(int seed) {
    runCampaign(seed, true);
  }

  @ParameterizedTest
  @MethodSource("listExclusionSeeds")
  void shouldLoseNothingWhileDisksFail(int seed) {
    runCampaign(seed, seed % 4 < 2, true);
  }

  /** Each replica compacts its log every few entries, so any fault can interrupt that. */
  @ParameterizedTest
  @MethodSource("listExclusionSeeds")
  void shouldLoseNothingWhileLogsAreCompacted(int seed) {
    runCampaign(1_000_000 + seed, seed % 4 < 2, seed % 3 > 0, 2 + seed % 20);
  }

  @Test
  void shouldRepeatEveryMessageForTheSameSeed() {
    assertThat(runCampaign(7, true))
        .isEqualTo(runCampaign(7, true))
        .isNotEqualTo(runCampaign(8, true));
  }

  private static byte[] runCampaign(int seed, boolean refusingConnections) {
    return runCampaign(seed, refusingConnections, false);
  }

  private static byte[] runCampaign(int seed, boolean refusingConnections, boolean disksFail) {
    return runCampaign(seed, refusingConnections, disksFail, VirtualCluster.BLOCK_ENTRY_COUNT);
  }

  private static byte[] runCampaign(
      int seed, boolean refusingConnections, boolean disksFail, int blockEntryCount) {
    StreamFormat format = seed % 2 == 0 ? StreamFormat.BASIC : VirtualCluster.SHORT_FORMAT;
    try (VirtualCluster cluster = new VirtualCluster(3, seed, format, blockEntryCount)) {
      cluster.refusingConnections = refusingConnections;
      cluster.nodes.forEach(node -> node.clockDriftPpm = cluster.random.nextInt(-50, 51));
      List<String> clipNames = new ArrayList<>();
      OperatorWorkload operators = new OperatorWorkload(cluster, seed);
      UploadWorkload uploads = new UploadWorkload(cluster, seed);
      Set<Integer> rebuildingIds = new HashSet<>();
      SimulatedDisk[] backups = new SimulatedDisk[3];
      DiskFaults diskFaults = new DiskFaults(cluster, rebuildingIds);
      while (cluster.nowUs < 40_000_000) {
        // A quarter of the faults occur just after a chunk, when a commit may be in progress.
        cluster.advanceMs(
            cluster.random.nextInt(4) > 0
                ? cluster.random.nextInt(400)
                : 200 - cluster.nowUs / 1000 % 200 + cluster.random.nextInt(15));
        rebuildingIds.removeIf(
            id -> cluster.nodes.get(id).running && cluster.getRole(id) == Role.FOLLOWER);
        if (disksFail && cluster.random.nextInt(4) == 0) {
          diskFaults.injectFault();
        } else {
          injectFault(cluster, rebuildingIds, backups);
        }
        if (diskFaults.hasDeclaredDisksCurrent()) {
          // An old disk would make the declaration false.
          Arrays.stream(backups).filter(Objects::nonNull).forEach(SimulatedDisk::close);
          Arrays.fill(backups, null);
        }
        cutClip(cluster, clipNames);
        operators.submitCommand();
        uploads.submitCommand();
      }
      Arrays.stream(backups).filter(Objects::nonNull).forEach(SimulatedDisk::close);
      cluster.lossShare = 0;
      cluster.capturing = true;
      for (VirtualCluster.Node node : cluster.nodes) {
        repairNode(cluster, node);
      }
      cluster.advanceMs(12_000);
      if (disksFail) {
        diskFaults.rebootAndCheckDisks();
        uploads.readFilesOfFirstReplica();
      }
      cluster.assertConverged();
      assertThat(cluster.edge.clipEntries.values())
          .extracting(ClipEntry::name, ClipEntry::withdrawn)
          .doesNotHaveDuplicates();
      assertThat(cluster.edge.clipEntries.values())
          .filteredOn(ClipEntry::withdrawn)
          .extracting(ClipEntry::name)
          .isSubsetOf(uploads.listNamesWithDeletionRequest());
      assertThat(clipNames)
          .isSubsetOf(cluster.edge.clipEntries.values().stream().map(ClipEntry::name).toList());
      operators.assertNothingIsLost();
      uploads.assertNothingIsLost();
      return cluster.trafficDigest.digest();
    }
  }

  private static void injectFault(
      VirtualCluster cluster, Set<Integer> rebuildingIds, SimulatedDisk[] backups) {
    SplittableRandom random = cluster.random;
    int id = random.nextInt(4) == 0 ? Math.max(0, cluster.getLeaderId()) : random.nextInt(EDGE + 1);
    VirtualCluster.Node node = cluster.nodes.get(id);
    switch (random.nextInt(45)) {
      case 0, 1 -> cluster.crashNode(id);
      case 2 ->
          IntStream.range(0, 3)
              .forEach(
                  replicaId -> {
                    cluster.crashNode(replicaId);
                    cluster.startNode(replicaId);
                  });
      case 3 -> {
        // Three replicas tolerate the loss of one disk at a time.
        if (id >= PUBLISHER || (rebuildingIds.isEmpty() && rebuildingIds.add(id))) {
          cluster.replaceDisk(id, new SimulatedDisk());
          cluster.startNode(id);
        }
      }
      case 4 ->
          node.pausedUntilUs =
              Math.max(node.pausedUntilUs, cluster.nowUs + random.nextInt(2_000_000));
      case 5 -> cluster.setIsolated(id, true);
      case 6 -> cluster.cutLinks[id][random.nextInt(EDGE + 1)] = true;
      case 7 -> node.fsyncUs = random.nextInt(1, 600_000);
      case 8 -> cluster.nodes.get(id % 3).disk.setFreeBytes(1 << 20);
      case 9 -> {
        cluster.lossShare = random.nextBoolean() ? 0.05 : 0;
        cluster.replicaLinkBytesPerSecond = random.nextBoolean() ? 100_000 : 0;
      }
      case 10, 11 -> {
        if (backups[id % 3] == null) {
          backups[id % 3] = cluster.copyDisk(id % 3);
        }
      }
      case 12 -> {
        if (backups[id % 3] != null && rebuildingIds.isEmpty() && rebuildingIds.add(id % 3)) {
          restoreBackup(cluster, id % 3, backups[id % 3]);
          backups[id % 3] = null;
        }
      }
      case 13 -> node.wallClockOffsetUs = random.nextLong(600_000_000);
      case 14 -> cluster.capturing = random.nextInt(3) > 0;
      case 15 -> {
        cluster.crashNode(id);
        node.clockOffsetUs = random.nextLong(600_000_000);
        cluster.startNode(id);
      }
      default -> repairNode(cluster, node);
    }
  }

  /**
   * Restarts a replica on an old disk. In half of the cases, one peer first misses some commits and
   * restarts too, and the other crashes: no running process then knows the newest entries.
   */
  private static void restoreBackup(VirtualCluster cluster, int id, SimulatedDisk backup) {
    if (cluster.random.nextBoolean()) {
      int laggingId = (id + 1) % 3;
      int currentId = (id + 2) % 3;
      cluster.crashNode(laggingId);
      repairNode(cluster, cluster.nodes.get(id));
      repairNode(cluster, cluster.nodes.get(currentId));
      cluster.advanceMs(cluster.random.nextInt(4000));
      cluster.crashNode(currentId);
      repairNode(cluster, cluster.nodes.get(laggingId));
    }
    cluster.replaceDisk(id, backup);
    cluster.startNode(id);
  }

  static void repairNode(VirtualCluster cluster, VirtualCluster.Node node) {
    cluster.setIsolated(node.id, false);
    Arrays.fill(cluster.cutLinks[node.id], false);
    node.fsyncUs = 5000;
    node.syncHanging = false;
    node.disk.setFreeBytes(1 << 30);
    if (!node.running) {
      cluster.startNode(node.id);
    }
  }

  private static void cutClip(VirtualCluster cluster, List<String> clipNames) {
    VirtualCluster.Node node = cluster.nodes.get(cluster.random.nextInt(3));
    node.scheduleCall(
        cluster.nowUs,
        () ->
            node.origin.submitCommand(
                node.getLocalUs(),
                new Command.CutRecentClip("", "", "live", 4000),
                result -> {
                  if (result.isOk()) {
                    clipNames.add(result.message());
                  }
                }));
  }
}

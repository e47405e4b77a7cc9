package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.EDGE;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.recursive.comparison.RecursiveComparisonConfiguration;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.backup.Backups;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.storage.Directories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas that have compacted 10 s of short segments, 8 entries at a time. */
class CompactionTest {
  private static final String FILE_NAME = "compacted-log";
  private static final byte BLOB_MESSAGE_TYPE = 3;

  private final VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT, 8);
  private int leaderId;
  private int followerId;

  @BeforeEach
  void publishSegments() {
    cluster.advanceMs(10_000);
    leaderId = cluster.getLeaderId();
    followerId = (leaderId + 1) % 3;
    assertThat(getDisk(followerId).getSize(FILE_NAME)).isPositive();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldRebuildTheSameStateFromSummariesAsFromEntries() {
    cluster.addPublisher("goal", 500);
    executeCommand(new Command.CutClip("first", "", "live", 0, 9));
    executeCommand(new Command.SetStreamStopped("live", true));
    cluster.advanceMs(1000);
    executeCommand(new Command.SetStreamStopped("live", false));
    cluster.advanceMs(3000);
    cluster.nodes.forEach(node -> node.wallClockOffsetUs = 5_000_000);
    cluster.capturing = false;
    cluster.advanceMs(3000);
    cluster.capturing = true;
    cluster.advanceMs(5000);
    cluster.crashNode(PUBLISHER);
    cluster.format = new StreamFormat(400, 2000, List.of(1000));
    cluster.startNode(PUBLISHER);
    executeCommand(new Command.RotateKey(new byte[32]));
    cluster.advanceMs(10_000);
    cluster.crashNode(PUBLISHER);
    cluster.crashNode(EDGE + 1);
    cluster.advanceMs(1000);
    int otherId = (leaderId + 2) % 3;
    getDisk(otherId).deleteFile(FILE_NAME);
    for (int id : List.of(followerId, otherId)) {
      cluster.startNode(id);
      cluster.advanceMs(1000);
    }

    MatchState expected = cluster.getOrigin(otherId).getMatch();
    assertThat(expected.getDrops().listDroppedVideo(0)).isNotEmpty();
    assertThat(cluster.getOrigin(followerId).getMatch())
        .usingRecursiveComparison(
            RecursiveComparisonConfiguration.builder()
                .withIgnoredFieldsMatchingRegexes(
                    "(.*\\.)?log",
                    "signedManifests",
                    ".*\\.streamDeleter",
                    ".*latest\\.(renditions|encryption\\.nonce)")
                .build())
        .isEqualTo(expected);
  }

  @Test
  void shouldApplyTheCompactedEntriesBeforeItHearsALeader() {
    long appliedIndex = cluster.getOrigin(followerId).getStatus().replica().appliedIndex();
    cluster.setIsolated(followerId, true);
    cluster.startNode(followerId);
    cluster.advanceMs(1000);

    assertThat(cluster.getOrigin(followerId).getStatus().replica().appliedIndex())
        .isBetween(appliedIndex - 16, appliedIndex);
    assertThat(
            cluster
                .awaitResult(
                    followerId,
                    callback -> cluster.getOrigin(followerId).awaitCurrent(cluster.nowUs, callback))
                .isOk())
        .isFalse();
  }

  @Test
  void shouldShowNoStateOfASingleReplicaBeforeItHasAppliedItsWholeLog() {
    try (VirtualCluster single = new VirtualCluster(1, 1, VirtualCluster.SHORT_FORMAT, 64)) {
      single.advanceMs(10_000);
      single.crashNode(PUBLISHER);
      int savedCount = single.acknowledged.size();
      single.restartNode(0, StartMode.NORMAL);
      while (!String.valueOf(single.getRole(0)).matches("LEADER|FOLLOWER")) {
        single.runNextEvent();
      }

      assertThat(single.getOrigin(0).getMatch().getTotalSegmentCount())
          .isGreaterThanOrEqualTo(savedCount);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"corrupt", "truncated", "unreadable", "of a peer"})
  void shouldReadTheLogInPlaceOfABadCompactedLog(String damage) {
    SimulatedDisk disk = getDisk(followerId);
    int size = (int) disk.getSize(FILE_NAME);
    switch (damage) {
      case "corrupt" -> cluster.corruptFile(followerId, FILE_NAME, size / 2);
      case "truncated" -> disk.truncateFile(FILE_NAME, size / 2);
      case "unreadable" -> disk.failReads(FILE_NAME);
      default -> {
        disk.deleteFile(FILE_NAME);
        disk.appendBytes(FILE_NAME, readFile(leaderId, FILE_NAME));
      }
    }
    cluster.startNode(followerId);

    assertKeepsEverySegment();
    assertThat(disk.getSize("log.damaged")).isZero();
    assertThat(disk.getSize(FILE_NAME)).isGreaterThanOrEqualTo(size);
  }

  @Test
  void shouldFindDamageInTheCompactedPartOfTheLog() {
    cluster.corruptFile(followerId, "log", 1000);
    cluster.startNode(followerId);

    assertKeepsEverySegment();
    assertThat(getDisk(followerId).getSize("log.damaged")).isPositive();
  }

  @Test
  void shouldCopyAMissingFileOfACompactedEntryBeforeItIsRead() {
    List<String> names = cluster.listSegmentFiles(followerId);
    names.forEach(getDisk(followerId)::deleteFile);
    cluster.startNode(followerId);
    cluster.advanceMs(3000);

    assertThat(cluster.listSegmentFiles(followerId)).containsAll(names);
  }

  @Test
  void shouldNotCompactEntriesWhoseFilesItLacks() {
    cluster.replaceDisk(followerId, new SimulatedDisk());
    cluster.messageFilter = (id, message) -> id != followerId || message[1] != BLOB_MESSAGE_TYPE;
    cluster.startNode(followerId);
    cluster.advanceMs(3000);

    assertThat(cluster.getOrigin(followerId).getStatus().replica().appliedIndex())
        .isGreaterThan(100);
    assertThat(getDisk(followerId).getSize(FILE_NAME)).isZero();
  }

  /** The new leader needs that follower for its first commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldSendCompactedEntriesToTheOnlyFollower(boolean empty) {
    SimulatedDisk disk = empty ? new SimulatedDisk() : cluster.copyDisk(leaderId);
    int lostId = (leaderId + 2) % 3;
    cluster.crashNode(lostId);
    cluster.advanceMs(8000);
    cluster.replaceDisk(leaderId, disk);
    cluster.replaceDisk(lostId, new SimulatedDisk());
    IntStream.range(0, 3).forEach(cluster::startNode);

    cluster.assertPublishesWithin(5000);
    assertKeepsEverySegment();
  }

  @Test
  void shouldKeepEachSegmentAndItsDeadlineThroughAPowerLossAtAnyStep() {
    for (int round = 0; round < 40; round++) {
      cluster.advanceMs(200 - cluster.nowUs / 1000 % 200 + round);
      IntStream.range(0, 3).forEach(id -> cluster.restartNode(id, StartMode.NORMAL));
      cluster.advanceMs(1500);
    }

    assertKeepsEverySegment();
  }

  @Test
  void shouldBackUpAndRestoreACompactedDirectory(@TempDir Path directory) throws IOException {
    assertKeepsEverySegment();
    for (int id = 0; id < 2; id++) {
      Path data = Files.createDirectory(directory.resolve("origin-" + id));
      for (String name : getDisk(id).listFiles()) {
        Files.write(data.resolve(name), readFile(id, name));
      }
    }
    Backups backups = new Backups(VirtualCluster.SIGNING_KEY);
    backups.createBackup(Directories.listEntries(directory), directory.resolve("backup"));
    Backups.Summary summary =
        backups.restoreBackup(directory.resolve("backup"), directory.resolve("restored"));
    SimulatedDisk restored = new SimulatedDisk();
    for (Path file : Directories.listEntries(directory.resolve("restored"))) {
      restored.appendBytes(file.getFileName().toString(), Files.readAllBytes(file));
    }
    IntStream.range(0, 3)
        .forEach(
            id ->
                cluster.replaceDisk(
                    id, id == summary.replicaId() ? restored : new SimulatedDisk()));
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(6000);
    IntStream.range(0, 3).forEach(id -> cluster.restartNode(id, StartMode.NORMAL));
    cluster.advanceMs(6000);

    assertThat(summary.segmentCount()).isEqualTo(cluster.acknowledged.size());
    for (int id = 0; id < 3; id++) {
      assertThat(getDisk(id).getSize(FILE_NAME)).isPositive();
      MatchState match = cluster.getOrigin(id).getMatch();
      assertThat(cluster.acknowledged)
          .allMatch(
              manifest ->
                  Sha256.hashBytes(match.readSource(manifest.segment()).get())
                      .equals(manifest.sha256()));
    }
  }

  private void assertKeepsEverySegment() {
    cluster.assertConvergedWithoutLoss();
    for (int id = 0; id < 3; id++) {
      MatchState match = cluster.getOrigin(id).getMatch();
      assertThat(cluster.acknowledged)
          .allMatch(manifest -> manifest.equals(match.readManifest(manifest.segment())));
    }
  }

  private void executeCommand(Command command) {
    cluster.executeCommand(leaderId, command).requireOk();
  }

  private SimulatedDisk getDisk(int id) {
    return cluster.nodes.get(id).disk;
  }

  private byte[] readFile(int id, String name) {
    return getDisk(id).readBytes(name, 0, (int) getDisk(id).getSize(name));
  }
}

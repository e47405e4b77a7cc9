package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each replica deletes the files that no entry references, and only those. */
class BlobCollectionTest {
  private static final String UPLOAD = "upload-1";
  private static final int PIECE_BYTES = 256 << 10;

  @Test
  void shouldDeleteAPieceWhoseLeaderFailedBeforeItsEntry() {
    try (VirtualCluster cluster = createIdleCluster()) {
      int leaderId = cluster.getLeaderId();
      Set<String> expected = listBlobs(cluster, leaderId);
      sendPieceWithoutEntry(cluster, leaderId);
      // A killed process leaves its unsynced file.
      cluster.nodes.get(leaderId).syncHanging = false;
      cluster.startNode(leaderId);
      cluster.advanceMs(6000);

      for (int id = 0; id < 3; id++) {
        assertThat(listBlobs(cluster, id)).as("replica %d", id).isEqualTo(expected);
      }
    }
  }

  @Test
  void shouldKeepAPieceThatItsLeaderMayStillPropose() {
    try (VirtualCluster cluster = createIdleCluster()) {
      int leaderId = cluster.getLeaderId();
      int followerId = (leaderId + 1) % 3;
      // Without a healthy third replica, a leader with a hung disk keeps leading.
      cluster.crashNode((leaderId + 2) % 3);
      cluster.advanceMs(6000);
      sendPieceWithoutEntry(cluster, leaderId);
      Set<String> expected = listBlobs(cluster, followerId);
      cluster.advanceMs(8000);

      assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
      assertThat(listBlobs(cluster, followerId)).isEqualTo(expected);
    }
  }

  @Test
  void shouldKeepTheFilesOfEntriesThatALaggingReplicaLacks() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3000);
      int laggingId = (cluster.getLeaderId() + 1) % 3;
      // Drops the Raft messages that have entries.
      cluster.messageFilter =
          (id, message) -> id != laggingId || message[1] != 2 || message.length < 60;
      cluster.advanceMs(8000);
      cluster.capturing = false;
      cluster.advanceMs(5000);

      assertThat(cluster.getOrigin(laggingId).getStatus().segmentCount()).isLessThan(20);
      assertThat(listBlobs(cluster, laggingId))
          .hasSize(cluster.capturedHashes.size())
          .isEqualTo(listBlobs(cluster, cluster.getLeaderId()));
    }
  }

  @Test
  void shouldDeleteTheFilesOfEarlierRunsBesideThoseOfCompactedEntries() {
    try (VirtualCluster cluster = new VirtualCluster(1, 1, VirtualCluster.SHORT_FORMAT, 4)) {
      cluster.advanceMs(5000);
      cluster.assertConverged();
      VirtualCluster.Node node = cluster.nodes.get(0);
      List<String> expected = new ArrayList<>(node.disk.listFiles());
      expected.add("segment-notes.txt");
      for (String name :
          List.of("segment-00000000000000ab", "unsynced-f0000000000000cd", "segment-notes.txt")) {
        node.disk.appendBytes(name, new byte[] {1});
      }
      node.readUs = 300_000;
      cluster.startNode(0);
      cluster.advanceMs(6000);

      assertThat(node.disk.listFiles()).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void shouldKeepTheFilesOfADamagedLogBesideAnOlderOne() {
    try (VirtualCluster cluster = new VirtualCluster(1, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3000);
      VirtualCluster.Node node = cluster.nodes.get(0);
      byte[] olderLog = node.disk.readBytes("log", 0, (int) node.disk.getSize("log"));
      cluster.advanceMs(3000);
      List.of(VirtualCluster.PUBLISHER, VirtualCluster.EDGE, 0).forEach(cluster::crashNode);
      Set<String> expected = listBlobs(cluster, 0);
      node.disk.renameFile("log", "log.damaged");
      node.disk.appendBytes("log", olderLog);

      cluster.startNode(0);
      cluster.advanceMs(8000);

      assertThat(listBlobs(cluster, 0)).isEqualTo(expected);
    }
  }

  @Test
  void shouldSpreadTheDeletionOfManyFilesOverSeveralEvents() {
    try (VirtualCluster cluster = createIdleCluster()) {
      int leaderId = cluster.getLeaderId();
      int segmentCount = listBlobs(cluster, leaderId).size();
      for (int index = 0; index < 50; index++) {
        cluster.executeCommand(leaderId, createPiece(index)).requireOk();
      }
      cluster.executeCommand(leaderId, new Command.DeleteUpload(UPLOAD, 1)).requireOk();

      assertThat(listBlobs(cluster, leaderId).size() - segmentCount).isBetween(30, 49);
      cluster.advanceMs(100);
      assertThat(listBlobs(cluster, leaderId)).hasSize(segmentCount);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("origin.seeds", 6));
  }

  /** Duplicated messages also deliver files again after their deletion. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldKeepExactlyTheReferencedFilesThroughFaults(int seed) {
    try (VirtualCluster cluster = new VirtualCluster(3, seed, VirtualCluster.SHORT_FORMAT, 16)) {
      UploadWorkload uploads = new UploadWorkload(cluster, seed);
      cluster.duplicateShare = 0.2;
      cluster.nodes.forEach(node -> node.readUs = cluster.random.nextInt(50_000));
      Set<String> deletedBlobs = new HashSet<>();
      for (int step = 0; step < 150; step++) {
        uploads.submitCommand();
        advanceAndRecordDeletions(cluster, cluster.random.nextInt(400), deletedBlobs);
        injectFault(cluster);
      }
      cluster.dataBlockedId = -1;
      cluster.nodes.forEach(node -> OriginCampaignTest.repairNode(cluster, node));
      advanceAndRecordDeletions(cluster, 15_000, deletedBlobs);
      cluster.assertConverged();
      uploads.assertNothingIsLost();

      MatchState match = cluster.getOrigin(0).getMatch();
      int pieceCount =
          match.getUploads().listUploads().stream()
              .flatMap(upload -> match.getRecordings().listRecordings(upload.getName()).stream())
              .mapToInt(StoredRecording::pieceCount)
              .sum();
      int segmentCount =
          match.getIndexByName("live").getCount()
              + match.getCatalogue().listClips(Clip::isOpen).stream()
                  .mapToInt(Clip::segmentCount)
                  .sum();
      for (int id = 0; id < 3; id++) {
        assertThat(listBlobs(cluster, id))
            .hasSize(segmentCount + pieceCount)
            .noneMatch(deletedBlobs::contains);
      }
    }
  }

  private static void injectFault(VirtualCluster cluster) {
    int id =
        cluster.random.nextBoolean()
            ? Math.max(0, cluster.getLeaderId())
            : cluster.random.nextInt(3);
    switch (cluster.random.nextInt(30)) {
      case 0 -> cluster.crashNode(id);
      case 1 -> IntStream.range(0, 3).forEach(all -> cluster.restartNode(all, StartMode.NORMAL));
      case 2 -> cluster.setIsolated(id, true);
      case 3 -> cluster.nodes.get(id).syncHanging = true;
      case 4 -> cluster.dataBlockedId = cluster.dataBlockedId < 0 ? id : -1;
      case 5, 6, 7, 8, 9, 10, 11, 12 ->
          OriginCampaignTest.repairNode(cluster, cluster.nodes.get(cluster.random.nextInt(3)));
      default -> {}
    }
  }

  /** Records the synced files that a replica deletes. A torn unsynced one may rightly go. */
  private static void advanceAndRecordDeletions(
      VirtualCluster cluster, int durationMs, Set<String> deletedBlobs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      List<List<String>> before =
          IntStream.range(0, 3).mapToObj(cluster::listSegmentFiles).toList();
      cluster.advanceMs(Math.min(100, durationMs - elapsedMs));
      for (int id = 0; id < 3; id++) {
        Set<String> after = listBlobs(cluster, id);
        before.get(id).stream().filter(name -> !after.contains(name)).forEach(deletedBlobs::add);
      }
    }
  }

  /** Returns three replicas without a camera, and with an empty upload. */
  private static VirtualCluster createIdleCluster() {
    VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT);
    cluster.advanceMs(3000);
    cluster.capturing = false;
    cluster.advanceMs(1000);
    UploadChange.Start start = new UploadChange.Start(UPLOAD, 1, "", 200 * PIECE_BYTES);
    cluster.executeCommand(0, new Command.ChangeRecording(start)).requireOk();
    cluster.advanceMs(100);
    return cluster;
  }

  private static void sendPieceWithoutEntry(VirtualCluster cluster, int leaderId) {
    int fileCount = listBlobs(cluster, (leaderId + 1) % 3).size();
    VirtualCluster.Node leader = cluster.nodes.get(leaderId);
    leader.syncHanging = true;
    leader.scheduleCall(
        cluster.nowUs,
        () -> leader.origin.submitCommand(cluster.nowUs, createPiece(0), result -> {}));
    cluster.advanceMs(100);
    assertThat(listBlobs(cluster, (leaderId + 1) % 3)).hasSize(fileCount + 1);
  }

  private static Command createPiece(int index) {
    return new Command.ChangeRecording(
        new AddPiece(UPLOAD, UploadChange.RECORDING_ID, index * PIECE_BYTES, PIECE_BYTES, null),
        Command.ChangeRecording.ANY_HOST,
        new byte[PIECE_BYTES]);
  }

  /** Returns the final name of each synced or unsynced file. */
  private static Set<String> listBlobs(VirtualCluster cluster, int id) {
    return cluster.nodes.get(id).disk.listFiles().stream()
        .map(name -> name.replace("unsynced-", "segment-"))
        .filter(name -> name.startsWith("segment-"))
        .collect(Collectors.toSet());
  }
}

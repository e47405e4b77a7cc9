package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.LaterRestrictions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaterRestrictionsTest {
  private final VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT);
  private int restoredId;
  private long backupIndex;

  @BeforeEach
  void restoreBackup(@TempDir Path directory) throws IOException {
    cluster.advanceMs(5000);
    LaterRestrictions later = new LaterRestrictions();
    for (int index = 0; index < 10; index++) {
      later.clipNames().add("clip-" + index);
      cluster.executeCommand(0, new Command.CutClip("clip-" + index, "", "live", 0, 0)).requireOk();
    }
    // Its command has no effect, and thus no entry.
    later.deletedUploadNames().add("absent-upload");
    later.writeFile(directory);
    restoredId = cluster.getLeaderId();
    backupIndex = getAppliedIndex();
    SimulatedDisk backup = cluster.copyDisk(restoredId);
    cluster.crashNode(VirtualCluster.PUBLISHER);
    cluster.crashNode(VirtualCluster.EDGE);
    backup.appendBytes("restored", new byte[] {0, 0, 0, 0, 0, 0, 0, 1});
    backup.appendBytes(
        LaterRestrictions.FILE_NAME,
        Files.readAllBytes(directory.resolve(LaterRestrictions.FILE_NAME)));
    IntStream.range(0, 3)
        .forEach(id -> cluster.replaceDisk(id, id == restoredId ? backup : new SimulatedDisk()));
    IntStream.range(0, 3).forEach(cluster::startNode);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldNeverListAClipThatWasWithdrawnAfterTheBackup() {
    assertThat(countReplaysRepeatedly()).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 11, 13})
  void shouldNotListSuchAClipIfTheRestoredReplicaCrashesDuringItsStart(int entryCount) {
    advanceUntilApplied(entryCount);
    cluster.crashNode(restoredId);

    assertThat(countReplaysRepeatedly()).allMatch(count -> count == 0);
    cluster.startNode(restoredId);
    assertThat(countReplaysRepeatedly()).containsOnly(0);
  }

  @Test
  void shouldAskForAnotherRestoreIfTheRestoredReplicaLosesItsDiskDuringItsStart() {
    advanceUntilApplied(5);
    cluster.replaceDisk(restoredId, new SimulatedDisk());
    cluster.startNode(restoredId);

    assertThat(countReplaysRepeatedly()).isEmpty();
    assertThat(cluster.getProblem((restoredId + 1) % 3)).contains("restore the backup again");
  }

  private void advanceUntilApplied(int entryCount) {
    for (int elapsedMs = 0; getAppliedIndex() < backupIndex + entryCount; elapsedMs++) {
      assertThat(elapsedMs).isLessThan(20_000);
      cluster.advanceMs(1);
    }
  }

  private long getAppliedIndex() {
    return cluster.getOrigin(restoredId).getStatus().replica().appliedIndex();
  }

  private List<Integer> countReplaysRepeatedly() {
    List<Integer> counts = new ArrayList<>();
    for (int stepCount = 0; stepCount < 1000; stepCount++) {
      cluster.readEachReplica(
          origin -> counts.add(origin.getMatch().getCatalogue().listClips(Clip::isReplay).size()));
      cluster.advanceMs(10);
    }
    return counts;
  }
}

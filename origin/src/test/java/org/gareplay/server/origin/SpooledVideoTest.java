package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Video that reaches the origin long after its capture. */
class SpooledVideoTest extends ShortSegmentFixture {
  @ParameterizedTest
  @ValueSource(strings = {"resume", "resume and elect", "resume and restart", "remove"})
  void shouldDiscardVideoThatWasCapturedDuringAStop(String ending) {
    cluster.setIsolated(PUBLISHER, true);
    cluster.advanceMs(1000);
    executeCommand(new Command.SetStreamStopped("live", true));
    long stoppedMs = cluster.getMatchTimeMs();
    int capturedCount = cluster.capturedHashes.size();
    if (ending.endsWith("restart")) {
      cluster.startNode(PUBLISHER);
    }
    cluster.advanceMs(5000);
    long resumedMs = cluster.getMatchTimeMs();
    executeCommand(
        ending.equals("remove")
            ? new Command.RemoveStream("live")
            : new Command.SetStreamStopped("live", false));
    if (ending.endsWith("elect")) {
      cluster.crashNode(cluster.getLeaderId());
    } else if (ending.endsWith("restart")) {
      cluster.startNode(PUBLISHER);
    }
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(4000);

    List<Long> timesMs = cluster.listTopManifests().stream().map(Manifest::capturedAtMs).toList();
    assertThat(timesMs)
        .noneMatch(timeMs -> timeMs > stoppedMs && timeMs - 200 < resumedMs)
        .anyMatch(timeMs -> timeMs > resumedMs);
    assertThat(timesMs)
        .filteredOn(timeMs -> timeMs <= stoppedMs)
        .hasSize(ending.equals("remove") ? 15 : capturedCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldNotRecreateARemovedStreamByDraining(boolean timed) {
    cluster.setIsolated(PUBLISHER, true);
    if (!timed) {
      cluster.startNode(PUBLISHER);
    }
    cluster.advanceMs(2000);
    cluster.capturing = false;
    executeCommand(new Command.SetStreamStopped("live", true));
    executeCommand(new Command.RemoveStream("live"));
    cluster.startNode(PUBLISHER);
    cluster.publisher.setDrainOnly();
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(2000);

    assertThat(cluster.publisher.getSpooledSegmentCount()).isZero();
    assertThat(cluster.edge.directory.streams()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -30, 30, 3600})
  void shouldDiscardTheVideoOfAStopThatFollowsAJumpOfMatchTime(int clockStepS) {
    cluster.setIsolated(PUBLISHER, true);
    cluster.nodes.subList(0, 3).forEach(node -> node.wallClockOffsetUs += 1_000_000L * clockStepS);
    restartOriginWithoutWitness();
    executeCommand(new Command.SetStreamStopped("live", true));
    int stopIndex = cluster.capturedHashes.size();
    cluster.advanceMs(4900);
    executeCommand(new Command.SetStreamStopped("live", false));
    cluster.advanceMs(2000);
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(2000);

    cluster.capturedHashes.subList(stopIndex, stopIndex + 25).clear();
    assertThat(cluster.acknowledged).extracting(Manifest::sha256).isEqualTo(cluster.capturedHashes);
  }

  @Test
  void shouldDiscardAStandbysOldVideoAfterAJumpOfMatchTime() {
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000);
    cluster.setIsolated(standby.id, true);
    cluster.advanceMs(8100);
    cluster.crashNode(PUBLISHER);
    restartOriginWithoutWitness();
    cluster.setIsolated(standby.id, false);
    cluster.advanceMs(1000);

    assertThat(standby.manifests).hasSize(1 + 25);
  }

  @Test
  void shouldSaveTwoSpoolsThatAreDrainedInOrderAfterAJumpOfMatchTime() {
    cluster.setIsolated(PUBLISHER, true);
    List<SimulatedDisk> spools = new ArrayList<>();
    for (int runCount = 0; runCount < 2; runCount++) {
      cluster.replaceDisk(PUBLISHER, new SimulatedDisk());
      cluster.startNode(PUBLISHER);
      cluster.advanceMs(2000);
      spools.add(cluster.copyDisk(PUBLISHER));
    }
    cluster.capturing = false;
    cluster.crashNode(PUBLISHER);
    restartOriginWithoutWitness();
    cluster.setIsolated(PUBLISHER, false);
    for (SimulatedDisk spool : spools) {
      cluster.replaceDisk(PUBLISHER, spool);
      cluster.startNode(PUBLISHER);
      cluster.advanceMs(3000);
    }

    assertThat(cluster.acknowledged).extracting(Manifest::sha256).isEqualTo(cluster.capturedHashes);
  }

  @ParameterizedTest
  @CsvSource({"30, 0", "30, 60", "86400, 0"})
  void shouldSaveARestartedPublishersSpoolAfterTheOriginsClocksStepBack(int stepS, int outageS) {
    cluster.crashNode(VirtualCluster.EDGE);
    cluster.advanceMs(100);
    IntStream.range(0, 3).forEach(cluster::crashNode);
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(2000);
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(2000);
    cluster.capturing = false;
    cluster.advanceMs(1000L * outageS);
    cluster.nodes.subList(0, 3).forEach(node -> node.wallClockOffsetUs -= 1_000_000L * stepS);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(6000);

    assertThat(cluster.acknowledged).extracting(Manifest::sha256).isEqualTo(cluster.capturedHashes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldSaveANewSpoolAfterARestartWithOneSlowClock(int slowId) {
    cluster.nodes.get(slowId).wallClockOffsetUs -= 30_000_000;
    cluster.advanceMs(1100);
    cluster.crashNode(VirtualCluster.EDGE);
    IntStream.range(0, 3).forEach(cluster::crashNode);
    cluster.replaceDisk(PUBLISHER, new SimulatedDisk());
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(4000);
    cluster.capturing = false;
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(6000);

    assertThat(cluster.acknowledged).extracting(Manifest::sha256).isEqualTo(cluster.capturedHashes);
  }

  /** Takes 4 s, and moves match time forward by about 10 minutes. */
  private void restartOriginWithoutWitness() {
    cluster.crashNode(VirtualCluster.EDGE);
    IntStream.range(0, 3).forEach(id -> cluster.restartNode(id, StartMode.NORMAL));
    cluster.advanceMs(4000);
  }

  @Test
  void shouldLeaveAGapBeforeTheVideoOfARunThatNeverReachedTheOrigin() {
    cluster.crashNode(PUBLISHER);
    cluster.setIsolated(PUBLISHER, true);
    cluster.advanceMs(10_000);
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(2000);
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(5000);
    cluster.setIsolated(PUBLISHER, false);
    cluster.startNode(PUBLISHER);
    cluster.assertConverged();

    Manifest resumed = cluster.listTopManifests().get(15);
    assertThat(resumed.segment().number()).isEqualTo(15 + 50);
    assertThat(resumed.capturedAtMs()).isBetween(13_195L, 13_205L);
  }

  @Test
  void shouldDrainWithoutChangingTheDirectory() {
    Directory directory = cluster.edge.directory;
    cluster.setIsolated(PUBLISHER, true);
    cluster.advanceMs(2000);
    cluster.format = StreamFormat.BASIC;
    cluster.startNode(PUBLISHER);
    cluster.publisher.setDrainOnly();
    cluster.setIsolated(PUBLISHER, false);
    cluster.assertConverged();

    assertThat(cluster.acknowledged).hasSameSizeAs(cluster.capturedHashes);
    assertThat(cluster.edge.directory).isEqualTo(directory);
  }

  @Test
  void shouldFailInsteadOfDiscardingIfTheCallerCanRepeatTheVideo() {
    cluster.publisher.setFailingOnFullDisk();
    cluster.advanceMs(1000);
    cluster.nodes.get(PUBLISHER).disk.setFreeBytes(1 << 19);

    assertThatThrownBy(() -> cluster.advanceMs(1000)).hasMessageContaining("disk is full");
    assertThat(cluster.refusals).isEmpty();
  }

  @Test
  void shouldSendAFullSpoolAndContinueAtAKeyFrame() {
    cluster.nodes.get(PUBLISHER).disk.setFreeBytes(3 << 20);
    cluster.chunkBytes = 100_000;
    cluster.setIsolated(PUBLISHER, true);
    cluster.advanceMs(6400);
    int keptCount = cluster.acknowledged.size() + cluster.publisher.getSpooledSegmentCount();
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(2600);
    cluster.assertConverged();

    assertThat(cluster.acknowledged).hasSize(keptCount + 10);
    assertThat(cluster.refusals)
        .hasSize(cluster.capturedHashes.size() - cluster.acknowledged.size())
        .allMatch(reason -> reason.contains("disk is full"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndTheOpenSegmentWithoutAFreeByte(boolean restarting) {
    try (VirtualCluster longSegments = new VirtualCluster(1, 1)) {
      SimulatedDisk disk = longSegments.nodes.get(PUBLISHER).disk;
      longSegments.advanceMs(3050);
      disk.setFreeBytes(0);
      if (restarting) {
        longSegments.startNode(PUBLISHER);
      }
      longSegments.advanceMs(400);
      disk.setFreeBytes(1 << 30);
      longSegments.advanceMs(2000);
      longSegments.assertConverged();

      assertThat(longSegments.acknowledged)
          .extracting(Manifest::durationMs)
          .containsExactly(2000, 1000, 2000);
      assertThat(longSegments.refusals).filteredOn(reason -> reason.contains("full")).hasSize(1);
    }
  }

  private void executeCommand(Command command) {
    cluster.executeCommand(cluster.getLeaderId(), command).requireOk();
  }
}

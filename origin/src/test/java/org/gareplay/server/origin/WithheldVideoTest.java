package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.EDGE;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.service.IngestStatus;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An estimated capture time neither deletes video, nor publishes that of a stop or an old match.
 */
class WithheldVideoTest extends ShortSegmentFixture {
  private static final int OFFLINE_COUNT = 10;

  private final VirtualCluster.Node publisherNode = cluster.nodes.get(PUBLISHER);

  @ParameterizedTest
  @CsvSource({"13, 0", "13, 12", "100, 0"})
  void shouldSaveANewSpoolAfterAnOutageBeyondTheLongestJump(int outageHours, int captureHour) {
    stopServers();
    cluster.replaceDisk(PUBLISHER, new SimulatedDisk());
    publisherNode.clockOffsetUs = captureHour * 3_600_000_000L;
    recordOffline();
    cluster.nodes.forEach(node -> node.clockOffsetUs = outageHours * 3_600_000_000L);
    IntStream.range(0, 3).forEach(cluster::startNode);
    drainSpool();

    assertEverySegmentIsSaved();
  }

  @ParameterizedTest
  @CsvSource({"-60, 0", "-86400, 0", "0, -60", "0, 3600"})
  void shouldWithholdANewSpoolAfterAClockStepAndPublishItOnRequest(
      int originStepS, int publisherStepS) {
    stopServers();
    cluster.replaceDisk(PUBLISHER, new SimulatedDisk());
    publisherNode.clockOffsetUs = 100_000_000L + 1_000_000L * publisherStepS;
    recordOffline();
    publisherNode.clockOffsetUs = 100_000_000L;
    cluster.nodes.subList(0, 2).forEach(node -> node.wallClockOffsetUs = 1_000_000L * originStepS);
    IntStream.range(0, 3).forEach(cluster::startNode);
    drainSpool();

    assertThat(cluster.acknowledged).hasSize(15);
    assertWithheld(OFFLINE_COUNT);
    releaseSpool();
    assertEverySegmentIsSaved();
  }

  @ParameterizedTest
  @CsvSource({"60, true", "60, false", "0, true", "-2, true", "86400, true"})
  void shouldWithholdVideoThatAStopMayOverlap(int clockErrorS, boolean resumed) {
    setStopped(true);
    publisherNode.clockOffsetUs = 1_000_000L * clockErrorS;
    recordOffline();
    publisherNode.clockOffsetUs = 0;
    setStopped(!resumed);
    drainSpool();

    assertThat(cluster.acknowledged).hasSize(15);
    assertWithheld(OFFLINE_COUNT);
  }

  @Test
  void shouldSaveVideoThatFollowsAStopByItsReceiptWhateverTheClockSays() {
    setStopped(true);
    cluster.capturing = false;
    cluster.advanceMs(5000);
    setStopped(false);
    cluster.advanceMs(100);
    publisherNode.clockOffsetUs = -4_000_000;
    recordOffline();
    publisherNode.clockOffsetUs = 0;
    drainSpool();

    assertEverySegmentIsSaved();
  }

  @Test
  void shouldWithholdTheVideoOfAStopAfterAJumpThatItsRunMissed() {
    cluster.setIsolated(PUBLISHER, true);
    cluster.capturing = false;
    cluster.crashNode(EDGE);
    IntStream.range(0, 3).forEach(id -> cluster.restartNode(id, StartMode.NORMAL));
    cluster.advanceMs(4000);
    setStopped(true);
    cluster.capturing = true;
    cluster.advanceMs(200 * OFFLINE_COUNT);
    cluster.capturing = false;
    setStopped(false);
    // This step makes the converted times agree with the recorded ones, which missed the jump.
    publisherNode.clockOffsetUs =
        1000 * cluster.getOrigin(cluster.getLeaderId()).getMatchTimeMs() - cluster.nowUs;
    drainSpool();

    assertThat(cluster.acknowledged).hasSize(15);
    assertWithheld(OFFLINE_COUNT);
  }

  @Test
  void shouldNotDiscardExactVideoBecauseOfAnotherSpoolsEstimate() {
    cluster.setIsolated(PUBLISHER, true);
    cluster.advanceMs(2000);
    SimulatedDisk exactSpool = cluster.copyDisk(PUBLISHER);
    cluster.replaceDisk(PUBLISHER, new SimulatedDisk());
    recordOffline();
    drainSpool();
    cluster.replaceDisk(PUBLISHER, exactSpool);
    drainSpool();

    assertThat(cluster.acknowledged).hasSize(15 + OFFLINE_COUNT);
    assertWithheld(10);
  }

  @Test
  void shouldDiscardAStandbysVideoOnceItProvesToBeOlder() {
    stopServers();
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000);
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(2000);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(8000);

    assertThat(standby.manifests).isEmpty();
    assertThat(standby.nodePublisher.getWithheldSegmentCount()).isZero();
    assertThat(standby.nodePublisher.getSpooledSegmentCount()).isLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restarted", "running", "never connected"})
  void shouldWithholdASpoolThatMissedTheNewMatch(String publisher) {
    long retiredId = cluster.edge.directory.matchId();
    if (publisher.equals("never connected")) {
      cluster.replaceDisk(PUBLISHER, new SimulatedDisk());
      cluster.startNode(PUBLISHER);
    }
    cluster.setIsolated(PUBLISHER, true);
    cluster.advanceMs(200 * OFFLINE_COUNT);
    cluster.capturing = false;
    for (int id = 0; id < 3; id++) {
      SimulatedDisk disk = new SimulatedDisk();
      disk.appendBytes("new-match", ByteBuffer.allocate(Long.BYTES).putLong(retiredId).array());
      cluster.replaceDisk(id, disk);
      cluster.startNode(id);
    }
    cluster.advanceMs(3000);
    if (!publisher.equals("running")) {
      cluster.startNode(PUBLISHER);
    }
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(2000);

    assertThat(cluster.acknowledged).hasSize(15);
    assertWithheld(OFFLINE_COUNT);
    cluster.capturing = true;
    cluster.advanceMs(1000);
    assertThat(cluster.acknowledged).hasSize(20);
  }

  @Test
  void shouldWithholdTheSegmentsThatDependOnAWithheldKeyFrame() {
    cluster.setIsolated(PUBLISHER, true);
    cluster.replaceDisk(PUBLISHER, new SimulatedDisk());
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(2000);
    cluster.capturing = false;
    // Only the first two segments now seem to precede the saved video.
    publisherNode.clockOffsetUs = 500_000;
    drainSpool();

    assertThat(cluster.acknowledged).hasSize(20);
    assertWithheld(5);
  }

  @Test
  void shouldKeepReleasedVideoThatTheOriginRefuses() {
    setStopped(true);
    recordOffline();
    drainSpool();
    releaseSpool();
    assertWithheld(OFFLINE_COUNT);

    setStopped(false);
    releaseSpool();
    assertEverySegmentIsSaved();
  }

  @Test
  void shouldSaveTheUnsentRestOfAGroupOfPicturesWhenItReleasesOlderVideo() {
    setStopped(true);
    recordOffline();
    setStopped(false);
    drainSpool();
    cluster.capturing = true;
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(1500);
    cluster.setIsolated(PUBLISHER, true);
    cluster.advanceMs(2000);
    cluster.capturing = false;
    cluster.advanceMs(50);
    releaseSpool();

    assertThat(cluster.acknowledged)
        .extracting(Manifest::sha256)
        .containsExactlyInAnyOrderElementsOf(cluster.capturedHashes);
  }

  @Test
  void shouldReportTheVideoThatAStandbyDiscardsForItsSupersededKeyFrame() {
    VirtualCluster.Node standby = cluster.addPublisher("live", 2000, /* gopSegmentCount= */ 10);
    cluster.advanceMs(2500);
    assertThat(getStatus().dropped()).isEmpty();
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(3000);

    long gapMs =
        standby.manifests.get(0).capturedAtMs()
            - cluster.acknowledged.get(cluster.acknowledged.size() - 1).capturedAtMs();
    assertThat(gapMs).isGreaterThan(1000);
    assertThat(getStatus().dropped())
        .singleElement()
        .satisfies(video -> assertThat(video.recentMs()).isBetween(gapMs - 400, gapMs));
  }

  @Test
  void shouldKeepTheCountIfAnotherStreamHasASpoolAtTheSameLocation() {
    setStopped(true);
    recordOffline();
    drainSpool();
    cluster.crashNode(PUBLISHER);
    VirtualCluster.Node other = cluster.addPublisher("goal", 2000);
    other.nodePublisher.setSpoolLocation(getStatus().withheld().get(0).spool());
    cluster.advanceMs(2000);
    assertWithheld(OFFLINE_COUNT);

    other.nodePublisher.setForgetting(true);
    cluster.advanceMs(500);
    assertThat(getStatus().withheld()).isEmpty();
  }

  @Test
  void shouldCountWithheldVideoThroughRestartsUntilItIsDeleted() {
    setStopped(true);
    recordOffline();
    drainSpool();
    cluster.crashNode(PUBLISHER);
    IntStream.range(0, 3).forEach(id -> cluster.restartNode(id, StartMode.NORMAL));
    cluster.advanceMs(3000);
    assertThat(getStatus().countWithheldSegments()).isEqualTo(OFFLINE_COUNT);

    drainSpool();
    assertWithheld(OFFLINE_COUNT);
    publisherNode.disk.listFiles().stream()
        .filter(name -> name.endsWith(".withheld"))
        .forEach(publisherNode.disk::deleteFile);
    cluster.advanceMs(1200);
    assertThat(getStatus().withheld()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldWithholdTheVideoOfAStopThatPrecedesASuspend(boolean resumedBeforeSuspend) {
    setStopped(true);
    captureWithoutContact();
    setStopped(!resumedBeforeSuspend);
    suspendPublisher(() -> setStopped(false));
    reconnectPublisher();

    assertThat(cluster.acknowledged).hasSize(15);
    assertWithheld(OFFLINE_COUNT);
  }

  @Test
  void shouldNotDiscardVideoBecauseOfAStopDuringASuspend() {
    captureWithoutContact();
    suspendPublisher(() -> setStopped(true));
    setStopped(false);
    reconnectPublisher();

    assertWithheld(OFFLINE_COUNT);
    releaseSpool();
    assertEverySegmentIsSaved();
  }

  @Test
  void shouldDateACaptureBeforeASuspendByTheWallClock() {
    captureWithoutContact();
    long lastCaptureMs = cluster.getOrigin(cluster.getLeaderId()).getMatchTimeMs();
    suspendPublisher(() -> {});
    reconnectPublisher();

    assertEverySegmentIsSaved();
    assertThat(cluster.acknowledged.get(14 + OFFLINE_COUNT).capturedAtMs())
        .isBetween(lastCaptureMs - 300, lastCaptureMs);
  }

  @Test
  void shouldNotDateACaptureAfterASuspendWithTheClockOffsetFromBefore() {
    cluster.capturing = false;
    cluster.advanceMs(100);
    cluster.setIsolated(PUBLISHER, true);
    setStopped(true);
    suspendPublisher(() -> setStopped(false));
    cluster.advanceMs(400);
    cluster.capturing = true;
    cluster.advanceMs(200 * OFFLINE_COUNT);
    cluster.capturing = false;
    reconnectPublisher();

    assertEverySegmentIsSaved();
  }

  /** Starts a run of the publisher that captures video, and has not reached the origin yet. */
  private void captureWithoutContact() {
    cluster.setIsolated(PUBLISHER, true);
    cluster.capturing = true;
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(200 * OFFLINE_COUNT);
    cluster.capturing = false;
    cluster.advanceMs(50);
  }

  /** Stops the publisher and its monotonic clock for 20 s, and runs {@code command} after 10 s. */
  private void suspendPublisher(Runnable command) {
    long startUs = cluster.nowUs;
    publisherNode.pausedUntilUs = startUs + 20_000_000;
    cluster.advanceMs(10_000);
    command.run();
    publisherNode.clockOffsetUs -= 20_000_000;
    publisherNode.wallClockOffsetUs += 20_000_000;
    cluster.advanceMs((int) ((publisherNode.pausedUntilUs - cluster.nowUs) / 1000) + 1);
  }

  private void reconnectPublisher() {
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(6000);
    assertThat(cluster.publisher.getSpooledSegmentCount()).isZero();
  }

  private void stopServers() {
    IntStream.rangeClosed(0, EDGE).forEach(cluster::crashNode);
  }

  /** Runs the publisher without a connection, and then stops it. */
  private void recordOffline() {
    captureWithoutContact();
    cluster.crashNode(PUBLISHER);
  }

  private void drainSpool() {
    cluster.setIsolated(PUBLISHER, false);
    cluster.startNode(PUBLISHER);
    cluster.publisher.setDrainOnly();
    cluster.advanceMs(6000);
    assertThat(cluster.publisher.getSpooledSegmentCount()).isZero();
  }

  private void releaseSpool() {
    cluster.releasing = true;
    drainSpool();
    cluster.releasing = false;
  }

  private void setStopped(boolean stopped) {
    cluster
        .executeCommand(cluster.getLeaderId(), new Command.SetStreamStopped("live", stopped))
        .requireOk();
  }

  private IngestStatus getStatus() {
    return cluster.getOrigin(cluster.getLeaderId()).getStatus().ingest();
  }

  private void assertWithheld(int expectedCount) {
    assertThat(publisherNode.disk.listFiles())
        .filteredOn(name -> name.contains(".spool"))
        .hasSize(expectedCount);
    assertThat(getStatus().countWithheldSegments()).isEqualTo(expectedCount);
  }

  private void assertEverySegmentIsSaved() {
    assertThat(cluster.acknowledged).extracting(Manifest::sha256).isEqualTo(cluster.capturedHashes);
    assertWithheld(0);
  }
}

package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.EDGE;
import static org.gareplay.server.origin.VirtualCluster.PLAYOUT_DELAY_MS;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.server.message.MatchClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first leader's clock shows true time, so match time must stay equal to true time. */
class MatchTimeTest extends ShortSegmentFixture {
  private static final long STEP_US = 600_000_000;

  @ParameterizedTest
  @ValueSource(longs = {STEP_US, -3_000_000})
  void shouldReportAStepOfTheLeadersWallClockAndIgnoreIt(long stepUs) {
    int leaderId = cluster.getLeaderId();
    cluster.nodes.get(leaderId).wallClockOffsetUs = stepUs;
    cluster.advanceMs(4000);
    for (int id = 0; id < 3; id++) {
      assertThat(cluster.getOrigin(id).getStatus().clockSkewMs())
          .isEqualTo(id == leaderId ? stepUs / 1000 : 0);
    }
    assertThat(cluster.feed.getWallClockSkewMs(cluster.nowUs, cluster.nowUs)).isZero();
    assertThat(cluster.feed.getWallClockSkewMs(cluster.nowUs, cluster.nowUs + stepUs))
        .isEqualTo(stepUs / 1000);
    assertTrueTimeAndConsecutiveNumbers();
  }

  @Test
  void shouldKeepTheTimeWhenReplicasWithWrongClocksTakeOver() {
    for (int round = 1; round <= 6; round++) {
      int leaderId = cluster.getLeaderId();
      cluster.crashNode(leaderId);
      cluster.advanceMs(1500);
      cluster.nodes.get(leaderId).clockOffsetUs = round * STEP_US;
      cluster.startNode(leaderId);
      cluster.advanceMs(1500);
    }
    assertTrueTimeAndConsecutiveNumbers();
  }

  @ParameterizedTest
  @ValueSource(ints = {PUBLISHER, EDGE})
  void shouldResumeFromAWitnessAfterAllReplicasRestart(int witnessId) {
    int otherId = PUBLISHER + EDGE - witnessId;
    cluster.crashNode(otherId);
    restartReplicas(30_000);
    cluster.advanceMs(1500);
    cluster.startNode(otherId);
    cluster.advanceMs(3000);

    assertThat(cluster.nowUs / 1000 - cluster.getMatchTimeMs()).isBetween(0L, 2L);
    cluster.assertConverged();
  }

  @Test
  void shouldNotFallBehindByTheDelayOfTheFirstWitness() {
    for (int round = 0; round < 3; round++) {
      restartReplicas(0);
      setSendDelays(80_000, PUBLISHER, EDGE);
      cluster.advanceMs(2000);
      setSendDelays(1000, PUBLISHER, EDGE);
      cluster.advanceMs(6000);
    }

    assertThat(cluster.nowUs / 1000 - cluster.getMatchTimeMs()).isBetween(0L, 6L);
  }

  @Test
  void shouldNotRunAheadByTheErrorOfANewLeadersRoundTrips() {
    int leaderId = cluster.getLeaderId();
    int[] followerIds = IntStream.range(0, 3).filter(id -> id != leaderId).toArray();
    for (int id : followerIds) {
      cluster.crashNode(id);
      setSendDelays(160_000, id);
      cluster.startNode(id);
      cluster.advanceMs(3000);
    }
    assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
    cluster.crashNode(leaderId);
    setSendDelays(1000, followerIds);
    cluster.advanceMs(4000);

    assertThat(cluster.getLeaderId()).isNotNegative();
    assertThat(cluster.getMatchTimeMs() - cluster.nowUs / 1000).isBetween(0L, 5L);
  }

  @Test
  void shouldWaitForAWitnessAlthoughLoadingTheLogTookLong() {
    cluster.crashNode(PUBLISHER);
    cluster.setIsolated(EDGE, true);
    restartReplicas(0);
    cluster.nodes.subList(0, 3).forEach(node -> node.pausedUntilUs = cluster.nowUs + 20_000_000);
    cluster.advanceMs(20_600);
    assertThat(cluster.getLeaderId()).isNotNegative();
    cluster.setIsolated(EDGE, false);
    cluster.advanceMs(1000);

    assertThat(cluster.feed.isConnected(cluster.nowUs)).isTrue();
    assertThat(cluster.nowUs / 1000 - cluster.getMatchTimeMs()).isBetween(0L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 900_000})
  void shouldResumeAheadOfTrueTimeWithoutAWitness(int idleMs) {
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(idleMs);
    cluster.crashNode(EDGE);
    restartReplicas(60_000);
    cluster.nodes.forEach(node -> node.wallClockOffsetUs = -node.clockOffsetUs);
    cluster.startNode(PUBLISHER);
    cluster.startNode(EDGE);
    cluster.advanceMs(5000);

    assertThat(cluster.getMatchTimeMs() - cluster.nowUs / 1000)
        .isBetween(400_000L, MatchClock.HORIZON_MS);
    assertThat(cluster.getOrigin(0).getStatus().clockSkewMs()).isZero();
    assertThat(
            cluster.edge.manifests.values().stream()
                    .mapToLong(Manifest::deadlineMs)
                    .max()
                    .orElseThrow()
                - cluster.getMatchTimeMs())
        .isBetween(PLAYOUT_DELAY_MS - 200L, (long) PLAYOUT_DELAY_MS);
    cluster.assertConverged();
  }

  /** Replica {@code wrongId} has lost its wall clock too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldResumeAtTrueTimeAfterAnOutageBeyondTheHorizon(int wrongId) {
    cluster.crashNode(PUBLISHER);
    cluster.crashNode(EDGE);
    restartReplicas(1_800_000);
    cluster.nodes.forEach(node -> node.wallClockOffsetUs = -node.clockOffsetUs);
    cluster.nodes.get(wrongId).wallClockOffsetUs -= cluster.nowUs;
    cluster.startNode(PUBLISHER);
    cluster.startNode(EDGE);
    cluster.advanceMs(5000);

    assertThat(cluster.getMatchTimeMs() - cluster.nowUs / 1000).isBetween(-10L, 10L);
    cluster.assertConverged();
  }

  @Test
  void shouldResumeAtTrueTimeAfterALongOutageResetsAllWallClocks() {
    cluster.crashNode(PUBLISHER);
    cluster.crashNode(EDGE);
    restartReplicas(1_800_000);
    cluster.nodes.forEach(node -> node.wallClockOffsetUs = -node.clockOffsetUs - cluster.nowUs);
    cluster.startNode(EDGE);
    cluster.advanceMs(5000);

    assertThat(cluster.getMatchTimeMs()).isGreaterThan(cluster.nowUs / 1000 - 10);
  }

  /** The wall clocks miss {@code lostMs} of an outage of 30 minutes. */
  @ParameterizedTest
  @ValueSource(ints = {1_790_000, 900_000})
  void shouldNotUseNumbersThatPhonesSkippedWhileAllWallClocksStopped(int lostMs) {
    cluster.crashNode(PUBLISHER);
    cluster.crashNode(EDGE);
    restartReplicas(1_800_000);
    cluster.nodes.forEach(node -> node.wallClockOffsetUs = -node.clockOffsetUs - 1000L * lostMs);
    long skippedNumber = (cluster.nowUs / 1000 + 5000) / 200;
    cluster.startNode(PUBLISHER);
    cluster.startNode(EDGE);
    cluster.advanceMs(2000); // The leader waits 1 s for a witness.
    int earlierCount = cluster.capturedHashes.size();
    cluster.advanceMs(3000);

    List<Integer> numbers =
        cluster.acknowledged.stream()
            .skip(earlierCount)
            .map(manifest -> manifest.segment().number())
            .toList();
    assertThat(numbers).hasSizeGreaterThan(10).allMatch(number -> number > skippedNumber);
    assertThat(numbers.get(numbers.size() - 1) - numbers.get(0)).isLessThan(30);
    cluster.assertConverged();
  }

  @Test
  void shouldLimitTheJumpThatWrongWallClocksCause() {
    cluster.crashNode(PUBLISHER);
    cluster.crashNode(EDGE);
    restartReplicas(60_000);
    cluster.nodes.forEach(node -> node.wallClockOffsetUs = 1000 * STEP_US);
    cluster.startNode(PUBLISHER);
    cluster.startNode(EDGE);
    cluster.advanceMs(5000);

    assertThat(cluster.getMatchTimeMs() - cluster.nowUs / 1000 - Timeline.MAX_AGE_MS)
        .isBetween(400_000L, MatchClock.HORIZON_MS);
    cluster.assertConverged();
  }

  @Test
  void shouldKeepAnEdgeWithinOneMillisecondDespiteDriftAndDelayedReplies() {
    VirtualCluster.Node edge = cluster.nodes.get(EDGE);
    edge.clockOffsetUs = STEP_US;
    edge.clockDriftPpm = 100;
    cluster.startNode(EDGE);
    cluster.advanceMs(100);
    long previousUs = 0;
    for (int step = 0; step < 6000; step++) {
      edge.sendDelayUs =
          cluster.random.nextInt(10) == 0 ? 1000 : cluster.random.nextInt(1000, 40_000);
      cluster.advanceMs(10);
      long matchUs = cluster.feed.getMatchTimeUs(edge.getLocalUs());
      assertThat(matchUs - cluster.nowUs).isBetween(-500L, 500L);
      assertThat(matchUs).isGreaterThan(previousUs);
      previousUs = matchUs;
    }
  }

  @Test
  void shouldReplaceTheEdgeIfANewMatchStartsAtAnEarlierTime() {
    cluster.crashNode(EDGE);
    cluster.crashNode(PUBLISHER);
    restartReplicas(0);
    cluster.startNode(EDGE);
    cluster.advanceMs(3000);
    RecordingEdge oldEdge = cluster.edge;
    long oldTimeMs = cluster.getMatchTimeMs();
    cluster.setIsolated(EDGE, true);
    for (int id = 0; id < 3; id++) {
      cluster.replaceDisk(id, new SimulatedDisk());
      cluster.nodes.get(id).clockOffsetUs = 0;
      cluster.startNode(id);
    }
    cluster.advanceMs(10_000);
    cluster.setIsolated(EDGE, false);
    cluster.advanceMs(300);

    assertThat(cluster.getMatchTimeMs()).isEqualTo(cluster.nowUs / 1000).isLessThan(oldTimeMs);
    assertThat(cluster.edge).isNotSameAs(oldEdge);
    assertThat(cluster.edge.directory.matchId()).isNotEqualTo(oldEdge.directory.matchId());
  }

  private void setSendDelays(long delayUs, int... nodeIds) {
    IntStream.of(nodeIds).forEach(id -> cluster.nodes.get(id).sendDelayUs = delayUs);
  }

  /** The replicas return with clocks that are hours ahead. */
  private void restartReplicas(int downtimeMs) {
    IntStream.range(0, 3).forEach(cluster::crashNode);
    cluster.advanceMs(downtimeMs);
    for (int id = 0; id < 3; id++) {
      cluster.nodes.get(id).clockOffsetUs = 20 * STEP_US;
      cluster.startNode(id);
    }
  }

  private void assertTrueTimeAndConsecutiveNumbers() {
    cluster.assertConverged();
    assertThat(cluster.getMatchTimeMs()).isEqualTo(cluster.nowUs / 1000);
    assertThat(cluster.acknowledged).hasSameSizeAs(cluster.capturedHashes);
    for (int number = 0; number < cluster.acknowledged.size(); number++) {
      Manifest manifest = cluster.acknowledged.get(number);
      assertThat(manifest.segment().number()).isEqualTo(number);
      assertThat(manifest.capturedAtMs()).isEqualTo(200L * (number + 1));
      assertThat(
              manifest.deadlineMs() - cluster.edge.manifestTimesUs.get(manifest.segment()) / 1000)
          .isBetween(PLAYOUT_DELAY_MS - 10L, PLAYOUT_DELAY_MS + 10L);
    }
  }
}

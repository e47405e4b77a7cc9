package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.EDGE;
import static org.gareplay.server.origin.VirtualCluster.PLAYOUT_DELAY_MS;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.replica.PeerMessageKind;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The signed timeline, the deadlines that it promises, and the paths on which it reaches edges. */
class TimelineTest extends ShortSegmentFixture {
  @Test
  void shouldSignAtASteadyPaceWhileTheCameraIsSilent() {
    cluster.crashNode(PUBLISHER);
    cluster.advanceMs(10_000);

    assertThat(getMaxTimelineAgeMs(3000)).isLessThan(Timeline.INTERVAL_MS + 5);
    assertThat(getLatestTimeline().streams())
        .extracting(Timeline.Stream::latestNumber)
        .containsExactly(14);
  }

  @Test
  void shouldListTheNewestGapsAlsoAfterARestart() {
    StreamFormat shortFormat = cluster.format;
    for (int count = 0; count <= Timeline.MAX_GAP_COUNT; count++) {
      for (StreamFormat format :
          List.of(new StreamFormat(400, 2000, shortFormat.renditionKbps()), shortFormat)) {
        cluster.crashNode(PUBLISHER);
        cluster.format = format;
        cluster.startNode(PUBLISHER);
        cluster.advanceMs(2500);
      }
    }
    List<Timeline.Gap> expected =
        cluster.acknowledged.stream()
            .map(
                manifest ->
                    new Timeline.Gap(manifest.previousNumber(), manifest.segment().number()))
            .filter(gap -> gap.nextNumber() - gap.previousNumber() > 1000)
            .skip(1)
            .toList();
    for (int id = 0; id < 3; id++) {
      cluster.crashNode(id);
      cluster.startNode(id);
    }
    cluster.advanceMs(5000);

    assertThat(getLatestTimeline().streams().get(0).gaps())
        .hasSize(Timeline.MAX_GAP_COUNT)
        .isEqualTo(expected);
  }

  @Test
  void shouldNameABacklogUntilItsDeadlinesHavePassed() {
    assertThat(getLatestTimeline().streams().get(0).backlogNumber())
        .isEqualTo(Timeline.Stream.NO_BACKLOG);
    cluster.setIsolated(PUBLISHER, true);
    int firstIndex = cluster.acknowledged.size();
    cluster.advanceMs(6000);
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(1500);

    assertThat(getLatestTimeline().streams().get(0).backlogNumber())
        .isEqualTo(cluster.acknowledged.get(firstIndex).segment().number());
    cluster.advanceMs(3000);
    assertThat(getLatestTimeline().streams().get(0).backlogNumber())
        .isEqualTo(Timeline.Stream.NO_BACKLOG);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1000, 7400, 60_000})
  void shouldLeaveAGapSoThatSkippingOnScheduleCostsNoLaterVideo(int pauseMs) {
    cluster.advanceMs(100);
    Timeline lastHeard = getLatestTimeline();
    cluster.capturing = false;
    cluster.advanceMs(pauseMs);
    cluster.capturing = true;
    cluster.advanceMs(3000);
    cluster.assertConverged();

    Manifest resumed = cluster.acknowledged.get(15);
    assertThat(resumed.previousNumber()).isEqualTo(14);
    assertThat(resumed.segment().number()).isEqualTo(15 + pauseMs / 200);
    for (Manifest manifest : cluster.acknowledged.subList(15, cluster.acknowledged.size())) {
      assertThat(
              lastHeard.getEarliestDeadlineMs(
                  lastHeard.streams().get(0), manifest.segment().number()))
          .isBetween(manifest.deadlineMs() - 100, manifest.deadlineMs());
    }
    cluster.feed.fetchSegment(resumed.segment().withNumber(15));
    cluster.advanceMs(10);
    assertThat(cluster.edge.fetchedHashes).containsOnlyKeys(resumed.segment());
  }

  @Test
  void shouldKeepTheScheduleWhenACameraCrashCutsASegmentShort() {
    try (VirtualCluster longSegments = new VirtualCluster(3, 1)) {
      longSegments.advanceMs(4250);
      longSegments.crashNode(PUBLISHER);
      longSegments.capturing = false;
      longSegments.startNode(PUBLISHER);
      longSegments.assertConverged();

      Timeline before = longSegments.edge.timelinesByArrivalUs.floorEntry(4_250_000L).getValue();
      Manifest interrupted = longSegments.acknowledged.get(2);
      assertThat(interrupted.durationMs()).isEqualTo(200);
      assertThat(
              interrupted.deadlineMs() - before.getEarliestDeadlineMs(before.streams().get(0), 2))
          .isBetween(0L, 100L);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldSignNothingOnceCutFromTheFollowersOrPaused(boolean paused) {
    int leaderId = cluster.getLeaderId();
    long faultMs = cluster.nowUs / 1000;
    List<Timeline> signedBefore = List.copyOf(cluster.timelines);
    IntStream.range(0, 3).forEach(id -> setCut(leaderId, id, true));
    cluster.nodes.get(leaderId).pausedUntilUs = paused ? cluster.nowUs + 3_000_000 : 0;
    cluster.advanceMs(450);
    assertThat(cluster.timelines).containsExactlyElementsOf(signedBefore);

    cluster.advanceMs(4000);
    assertThat(getMaxTimelineAgeMs(faultMs)).isLessThan(1200);
    cluster.setIsolated(leaderId, false);
    cluster.assertConverged();
  }

  @ParameterizedTest
  @CsvSource({
    "4, true, true",
    "4, true, false",
    "4, false, true",
    "3, true, true",
    "3, true, false",
    "3, false, true"
  })
  void shouldServeAClientThatIsCutFromTheLeaderThroughAFollower(
      int clientId, boolean upstream, boolean downstream) {
    int leaderId = cluster.getLeaderId();
    cluster.cutLinks[clientId][leaderId] = upstream;
    cluster.cutLinks[leaderId][clientId] = downstream;
    cluster.advanceMs(10_000);
    // The relaying follower is one of these two.
    for (int followerId : List.of((leaderId + 1) % 3, (leaderId + 2) % 3)) {
      setCut(clientId, followerId, true);
      cluster.advanceMs(3000);
      setCut(clientId, followerId, false);
    }
    cluster.feed.sendToEdges(EdgeHost.ALL_EDGES, new byte[1]);
    cluster.advanceMs(100);
    assertThat(cluster.edge.edgeMessages).hasSize(1);
    assertThat(cluster.edge.generationTimesUs.keySet())
        .containsAll(cluster.acknowledged.get(cluster.acknowledged.size() - 1).generations());
    setCut(clientId, leaderId, false);
    cluster.advanceMs(2000);
    cluster.assertConverged();

    assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
    assertThat(getMaxTimelineAgeMs(3000)).isLessThan(400);
    assertThat(cluster.acknowledged).hasSameSizeAs(cluster.capturedHashes);
    for (Manifest manifest : cluster.acknowledged) {
      assertThat(
              cluster.edge.manifestTimesUs.get(manifest.segment()) / 1000 - manifest.capturedAtMs())
          .isLessThan(clientId == EDGE ? 400 : 700);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 300, 900})
  void shouldGiveEverySegmentTheWholePlayoutDelayAndKeepUpOnSlowDisks(int fsyncMs) {
    cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 1000L * fsyncMs);
    cluster.advanceMs(30_000);

    // Until a round on the slow disks has ended, the leader cannot tell that it waits for a sync.
    int shortenedCount = 0;
    for (Manifest manifest : cluster.edge.manifests.values()) {
      long arrivalMs = cluster.edge.manifestTimesUs.get(manifest.segment()) / 1000;
      long delayMs = manifest.deadlineMs() - arrivalMs;
      assertThat(delayMs).isBetween(PLAYOUT_DELAY_MS - 2L - fsyncMs, PLAYOUT_DELAY_MS + 10L);
      shortenedCount += delayMs < PLAYOUT_DELAY_MS - 2 ? 1 : 0;
      assertThat(arrivalMs - manifest.capturedAtMs()).isLessThan(6 * fsyncMs + 10);
    }
    // That round has the segments of one sync's duration, in two renditions.
    assertThat(shortenedCount).isLessThanOrEqualTo(fsyncMs < 200 ? 0 : 2 * (fsyncMs / 200 + 1));
    assertThat(cluster.edge.manifests.size()).isGreaterThan(2 * (165 - 6 * fsyncMs / 200 - 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 695, 900})
  void shouldNotLengthenThePlayoutDelayWhenSlowDisksRecover(int fsyncMs) {
    for (int slowMs : new int[] {6000, 6300, 6600}) {
      cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 1000L * fsyncMs);
      cluster.advanceMs(slowMs);
      cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 5000);
      cluster.advanceMs(5000);
    }

    assertThat(cluster.edge.manifests.values())
        .hasSizeGreaterThan(300)
        .allSatisfy(
            manifest ->
                assertThat(
                        manifest.deadlineMs()
                            - cluster.edge.manifestTimesUs.get(manifest.segment()) / 1000)
                    .isLessThan(PLAYOUT_DELAY_MS + 100));
    assertThat(cluster.acknowledged)
        .hasSizeGreaterThan(100)
        .allSatisfy(
            manifest ->
                assertThat(
                        manifest.deadlineMs()
                            - cluster.acknowledgementTimesUs.get(manifest.segment()) / 1000)
                    .as("playout delay that is left at the acknowledgement")
                    .isLessThan(PLAYOUT_DELAY_MS + 100));
  }

  /**
   * The leader crashes at each step of a commit, which takes about 20 ms. Only a crash between the
   * proposal of a deadline and its publication takes the failover out of the playout delay.
   */
  @Test
  void shouldKeepThePlayoutDelayAndOneDeadlineThroughAFailoverDuringACommit() {
    for (int round = 0; round < 20; round++) {
      cluster.advanceMs(200 - cluster.nowUs / 1000 % 200 + round);
      int leaderId = cluster.getLeaderId();
      cluster.crashNode(leaderId);
      cluster.advanceMs(1500);
      cluster.startNode(leaderId);
      cluster.advanceMs(1000);
    }
    cluster.assertConverged();

    assertThat(cluster.edge.manifests).isEqualTo(cluster.published);
    int shortenedCount = 0;
    for (Manifest manifest : cluster.published.values()) {
      long delayMs =
          manifest.deadlineMs() - cluster.edge.manifestTimesUs.get(manifest.segment()) / 1000;
      assertThat(delayMs).isGreaterThan(PLAYOUT_DELAY_MS - 1000);
      shortenedCount += delayMs > PLAYOUT_DELAY_MS - 10 ? 0 : 1;
      for (int id = 0; id < 3; id++) {
        assertThat(cluster.getOrigin(id).getMatch().readManifest(manifest.segment()))
            .isEqualTo(manifest);
      }
    }
    // The proposal takes 7 ms, and each segment has two renditions.
    assertThat(shortenedCount).isLessThanOrEqualTo(2 * 7);
  }

  @Test
  void shouldKeepOneDeadlineIfAllReplicasCrashJustAfterAPublication() {
    IntStream.range(0, 3).forEach(cluster::crashNode);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(5000);

    assertOneDeadline();
  }

  /** A killed process loses none of its writes, whereas a power loss drops the unsynced ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportOneDeadlineIfAllReplicasFailAtAnyStepOfACommit(boolean powerLost) {
    for (int round = 0; round < 30; round++) {
      cluster.advanceMs(200 - cluster.nowUs / 1000 % 200 + round);
      for (int id = 0; id < 3; id++) {
        if (powerLost) {
          cluster.crashNode(id);
        }
        cluster.startNode(id);
      }
      cluster.advanceMs(1500);
    }
    cluster.assertConverged();

    MatchState match = cluster.getOrigin(0).getMatch();
    assertThat(cluster.acknowledged)
        .allMatch(manifest -> manifest.equals(match.readManifest(manifest.segment())));
    assertOneDeadline();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepADeadlineThatOnlyAnEdgeHasReceived(boolean powerLost) {
    loseNextDeadline(powerLost);
    cluster.advanceMs(5000);

    assertThat(cluster.acknowledged.size()).isGreaterThan(30);
    assertOneDeadline();
  }

  @Test
  void shouldKeepADeadlineThatOnlyACrashedEdgeHasReceived() {
    loseNextDeadline(true);
    cluster.restartNode(EDGE, StartMode.NORMAL);
    cluster.advanceMs(5000);

    assertOneDeadline();
  }

  /** Only the leader and one follower have the deadline, and only one of them returns. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldLearnADeadlineFromEitherDiskAfterAPowerLoss(boolean leaderReturns) {
    int leaderId = cluster.getLeaderId();
    setCut(leaderId, (leaderId + 2) % 3, true);
    int publishedCount = cluster.published.size();
    while (cluster.published.size() == publishedCount) {
      cluster.runNextEvent();
    }
    for (int id = 0; id < 3; id++) {
      cluster.nodes.get(id).disk.cutPower();
      cluster.crashNode(id);
    }
    setCut(leaderId, (leaderId + 2) % 3, false);
    cluster.restartNode(EDGE, StartMode.NORMAL);
    cluster.advanceMs(3000);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(20);
    cluster.crashNode(leaderReturns ? (leaderId + 1) % 3 : leaderId);
    cluster.advanceMs(5000);

    assertOneDeadline();
  }

  /** The edge has everything before the segment, and the next leader has no clip to push. */
  @Test
  void shouldGiveAnEdgeTheRecordsThatFollowAnInheritedSegment() {
    int leaderId = cluster.getLeaderId();
    int publishedCount = cluster.published.size();
    byte storedKind = PeerMessageKind.DEADLINE_STORED.writeTo(new WireWriter()).toByteArray()[0];
    // The version, type, kind, term and round number of a follower's answer take 15 bytes.
    cluster.messageFilter =
        (receiverId, message) -> message.length != 15 || message[2] != storedKind;
    cluster.advanceMs(250);
    cluster.executeCommand(leaderId, new Command.CutClip("goal", "", "live", 0, 0)).requireOk();
    assertThat(cluster.published).hasSize(publishedCount);

    cluster.crashNode(leaderId);
    cluster.messageFilter = (receiverId, message) -> true;
    cluster.advanceMs(2000);

    assertThat(cluster.edge.clipEntries).hasSize(1);
  }

  @Test
  void shouldPublishAFinalDeadlineAsSoonAsTheNextLeaderServesOnSlowDisks() {
    int leaderId = cluster.getLeaderId();
    cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 300_000);
    cluster.advanceMs(5000);
    setCut(leaderId, EDGE, true);
    cluster.messageFilter = (receiverId, message) -> receiverId != EDGE;
    int publishedCount = cluster.published.size();
    while (cluster.published.size() == publishedCount) {
      cluster.runNextEvent();
    }
    SegmentId segment = cluster.listTopManifests().get(publishedCount / 2).segment();
    // A ping tells the followers that the deadline is final, before the log records it.
    cluster.dataBlockedSenderId = leaderId;
    cluster.advanceMs(110);
    cluster.crashNode(leaderId);
    cluster.messageFilter = (receiverId, message) -> true;
    MatchState match = cluster.getOrigin((leaderId + 1) % 3).getMatch();
    assertThat(match.hasKnownDeadline(segment)).isTrue();
    cluster.published.remove(segment);
    int timelineCount = cluster.timelines.size();
    while (cluster.timelines.size() == timelineCount) {
      cluster.runNextEvent();
    }

    assertThat(cluster.published).containsKey(segment);
  }

  /** The leader publishes one more segment, after which no message reaches a replica. */
  private void loseNextDeadline(boolean powerLost) {
    int leaderId = cluster.getLeaderId();
    int publishedCount = cluster.published.size();
    cluster.messageFilter =
        (receiverId, message) -> receiverId > 2 || cluster.published.size() == publishedCount;
    while (cluster.published.size() == publishedCount) {
      cluster.runNextEvent();
    }
    cluster.messageFilter = (receiverId, message) -> true;
    for (int id = 0; id < 3; id++) {
      if (powerLost) {
        cluster.nodes.get(id).disk.cutPower();
        cluster.crashNode(id);
      } else {
        setCut(leaderId, id, true);
      }
    }
    if (powerLost) {
      cluster.advanceMs(500);
      IntStream.range(0, 3).forEach(cluster::startNode);
    }
  }

  /** The deadlines' entries wait behind queued video. */
  @Test
  void shouldKeepAcknowledgedDeadlinesThatAFailoverFindsUnrecorded() {
    int leaderId = cluster.getLeaderId();
    cluster.replicaLinkBytesPerSecond = 8000;
    cluster.advanceMs(10_000);
    cluster.crashNode(leaderId);
    cluster.replicaLinkBytesPerSecond = 0;
    cluster.advanceMs(3000);

    MatchState match = cluster.getOrigin(cluster.getLeaderId()).getMatch();
    assertThat(cluster.acknowledged)
        .allMatch(manifest -> manifest.equals(match.readManifest(manifest.segment())));
  }

  @Test
  void shouldSignNoManifestOnAFollowerThatLacksTheDeadline() {
    int followerId = (cluster.getLeaderId() + 1) % 3;
    Origin follower = cluster.getOrigin(followerId);
    SegmentId next = cluster.acknowledged.get(14).segment().withNumber(15);
    List<Manifest> answers = new ArrayList<>();
    cluster.messageFilter =
        (receiverId, message) -> {
          if (receiverId == EDGE
              && OriginMessage.parseMessage(message)
                  instanceof OriginMessage.StoredSegment stored) {
            answers.add((Manifest) stored.manifest().getBody());
          }
          return true;
        };
    while (answers.isEmpty()) {
      cluster.runNextEvent();
      follower.onEdgeMessage(cluster.nowUs, EDGE, new OriginMessage.Fetch(next).toBytes());
    }

    assertThat(answers).containsOnly(cluster.published.get(next));
  }

  /** The cluster itself fails if two leaders publish different manifests of one segment. */
  private void assertOneDeadline() {
    MatchState match = cluster.getOrigin(cluster.getLeaderId()).getMatch();
    assertThat(cluster.published.values())
        .hasSizeGreaterThan(30)
        .allMatch(manifest -> manifest.equals(match.readManifest(manifest.segment())));
  }

  private void setCut(int firstId, int secondId, boolean cut) {
    cluster.cutLinks[firstId][secondId] = cut;
    cluster.cutLinks[secondId][firstId] = cut;
  }

  private Timeline getLatestTimeline() {
    return cluster.edge.timelinesByArrivalUs.lastEntry().getValue();
  }

  /** Returns the highest age that the edge's newest timeline has reached since {@code startMs}. */
  private long getMaxTimelineAgeMs(long startMs) {
    NavigableMap<Long, Timeline> timelines = cluster.edge.timelinesByArrivalUs;
    return LongStream.range(startMs, cluster.nowUs / 1000)
        .map(timeMs -> timeMs - timelines.floorEntry(1000 * timeMs).getValue().timeMs())
        .max()
        .orElseThrow();
  }
}

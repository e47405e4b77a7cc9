package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clips and missed segments in a cluster with heads. */
class ReplayTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone member = network.addMember();

  @BeforeEach
  void enrolViewers() {
    network.enrolViewers(12);
  }

  @Test
  void shouldAnnounceClipOnceWithoutSendingIt() {
    SignedRecord clip = origin.publishClip("goal", origin.uploadSegments(2));
    network.runFor(3 * SECOND_US);

    assertThat(network.phones)
        .allSatisfy(
            phone ->
                assertThat(phone.catalogueChanges).containsExactly((ClipEntry) clip.getBody()));
    assertThat(network.listBroadcasts(FrameBody.Data.class)).isEmpty();
  }

  @Test
  void shouldPlayCachedCutWithoutAnyVideoTraffic() {
    origin.publishClip("goal", network.streamSegments(3));
    network.runFor(SECOND_US / 2);
    network.phones.forEach(TestPhone::clearTraffic);
    member.requestClip("goal");
    network.runFor(1000);
    assertThat(member.fetchedClipIndexes).containsExactly(0, 1, 2);

    network.runFor(SECOND_US);
    assertThat(network.listBroadcasts(FrameBody.ReplayRequest.class)).isEmpty();
    assertThat(network.listBroadcasts(FrameBody.Data.class)).isEmpty();
    assertThat(network.sumTowerVideoBytes()).isZero();
  }

  @Test
  void shouldServeLateJoinerFromCachesOfHeads() {
    origin.publishClip("goal", network.streamSegments(3));
    network.runFor(3 * SECOND_US);
    network.phones.forEach(TestPhone::clearTraffic);
    TestPhone late = network.addMember();
    late.requestClip("goal");
    network.runFor(3 * SECOND_US);

    assertThat(late.fetchedClipIndexes).containsExactly(0, 1, 2);
    assertThat(network.sumTowerVideoBytes()).isZero();
  }

  @Test
  void shouldMergeRequestsIntoOneTowerCopy() {
    List<TestSegment> segments = origin.uploadSegments(3);
    origin.publishClip("goal", segments);
    network.phones.forEach(phone -> phone.requestClip("goal"));
    network.runFor(3 * SECOND_US);

    long clipBytes = segments.stream().mapToLong(segment -> segment.getSourceBytes().length).sum();
    assertThat(network.phones)
        .allSatisfy(phone -> assertThat(phone.fetchedClipIndexes).containsExactly(0, 1, 2));
    assertThat(network.sumTowerVideoBytes()).isBetween(clipBytes, 3 * clipBytes / 2);
    assertThat(network.listBroadcasts(FrameBody.ReplayRequest.class))
        .hasSizeLessThan(network.phones.size());
    assertThat(network.edges.get(0).originFetches).hasSize(3);
  }

  @Test
  void shouldAnswerManifestRequestOnceOriginSuppliesIt() {
    origin.publishClip("goal", origin.uploadSegments(1));
    network.runFor(SECOND_US);
    member.clearTraffic();

    member.requestClip("goal");
    network.runUntil(() -> !member.fetchedClipIndexes.isEmpty(), SECOND_US);

    assertThat(member.listUplink(UplinkMessage.RecordRequest.class)).hasSize(1);
  }

  @Test
  void shouldStartClipWithoutRetryTimeoutIfFirstRequestIsLost() {
    origin.publishClip("goal", origin.uploadSegments(1));
    network.runFor(SECOND_US);
    AtomicInteger requestCount = new AtomicInteger();
    member.transmitFilter =
        frame ->
            frame.body() instanceof FrameBody.ReplayRequest && requestCount.getAndIncrement() == 0
                ? null
                : frame;

    member.requestClip("goal");
    network.runFor(SECOND_US);

    assertThat(member.fetchedClipIndexes).containsExactly(0);
  }

  /** Each overheard segment lacks two symbols. Only the newest 2 MB keep the rest. */
  @ParameterizedTest
  @CsvSource({"11, false", "12, true"})
  void shouldOnlyRepairSegmentThatWasMostlyOverheard(int segmentCount, boolean expectedRequest) {
    List<TestSegment> segments =
        Stream.generate(() -> origin.captureSegment(TestOrigin.UPLOAD_ID, 200_000, false))
            .limit(segmentCount)
            .toList();
    origin.publishClip("goal", segments.subList(0, 1));
    member.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Data);
    network.listHeads().get(0).requestClip("goal");
    segments.forEach(segment -> member.receiveSegment(segment, 2));
    network.runFor(10 * SECOND_US);
    member.receiveFilter = frame -> true;

    member.requestClip("goal");
    network.runFor(SECOND_US);

    assertThat(member.fetchedClipIndexes).containsExactly(0);
    assertThat(!member.listBroadcasts(FrameBody.ReplayRequest.class).isEmpty())
        .isEqualTo(expectedRequest);
  }

  @ParameterizedTest
  @CsvSource({"2, 6", "3, 0"})
  void shouldPauseReplayIfMostHeadsReportFullQueue(
      int reportingHeadCount, long expectedGenerationCount) {
    assertThat(network.listHeads()).hasSize(5);
    for (TestPhone head : network.listHeads().subList(0, reportingHeadCount)) {
      head.uplinkFilter =
          message ->
              message instanceof UplinkMessage.RelayReport
                  ? new UplinkMessage.RelayReport(0, 0, 1_300_000, 0, 100, 0)
                  : message;
    }
    origin.publishClip("goal", origin.uploadSegments(3));

    member.requestClip("goal");
    network.runFor(3 * SECOND_US / 2);

    assertThat(network.edges.get(0).getCounter("replay_generations_supplied"))
        .isEqualTo(expectedGenerationCount);
    network.runUntil(() -> member.fetchedClipIndexes.size() == 3, 10 * SECOND_US);
  }

  /** Live video of 2 Mbit/s takes all that a sector of 3 Mbit/s allows for stripes. */
  @ParameterizedTest
  @CsvSource({"100, 6", "3, 0"})
  void shouldGiveReplayOnlyTowerBandwidthThatLiveVideoLeaves(
      double sectorMbps, long expectedGenerationCount) {
    network.edges.get(0).setCapacity(TestNetwork.RADIO, sectorMbps, 25);
    origin.publishClip("goal", origin.uploadSegments(3));
    origin.publishSegment(origin.captureSegment(TestOrigin.LIVE_ID, 500_000, false));

    member.requestClip("goal");
    network.runFor(3 * SECOND_US / 2);

    assertThat(network.edges.get(0).getCounter("replay_generations_supplied"))
        .isEqualTo(expectedGenerationCount);
    network.runUntil(() -> member.fetchedClipIndexes.size() == 3, 10 * SECOND_US);
  }

  @Test
  void shouldRequestSecondClipAndMissedSegmentBesideLongClip() {
    List<TestSegment> live = network.streamSegments(8);
    origin.publishClip("long", origin.uploadSegments(8));
    origin.publishClip("cut", live);
    TestPhone late = network.addMember();
    network.runFor(5 * SECOND_US);
    late.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Data);
    late.requestClip("long");
    late.requestClip("cut");
    late.requestSegments(6, 6);

    network.runFor(SECOND_US / 4);

    assertThat(late.listBroadcasts(FrameBody.ReplayRequest.class))
        .flatMap(FrameBody.ReplayRequest::parts)
        .map(FrameBody.ReplayRequest.Part::segment)
        .contains(live.get(0).getManifest().segment(), live.get(6).getManifest().segment());
  }

  @Test
  void shouldRequestSeveralMissedSegmentsWhileNeighbourRequestsTheClip() {
    List<TestSegment> live = network.streamSegments(8);
    List<TestSegment> upload = origin.uploadSegments(8);
    origin.publishClip("long", upload);
    TestPhone late = network.addMember();
    network.runFor(5 * SECOND_US);
    late.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Data);
    FrameBody.ReplayRequest clipRequest =
        new FrameBody.ReplayRequest(
            upload.stream()
                .map(
                    segment ->
                        FrameBody.ReplayRequest.Part.ofSegment(segment.getManifest().segment()))
                .toList());
    late.receiveFromMember(clipRequest);
    late.requestClip("long");
    late.requestSegments(2, 4);
    network.runFor(SECOND_US / 2);

    assertThat(late.listBroadcasts(FrameBody.ReplayRequest.class))
        .flatMap(FrameBody.ReplayRequest::parts)
        .map(FrameBody.ReplayRequest.Part::segment)
        .contains(live.get(2).getManifest().segment(), live.get(4).getManifest().segment());
  }

  @Test
  void shouldStartClipWithin30sEvenIfItWillStall() {
    List<TestSegment> segments = origin.uploadSegments(3);
    origin.publishClip("goal", segments);
    network.runFor(SECOND_US);
    member.receiveSegment(segments.get(0), 0);
    member.receiveRecord(segments.get(1).record());
    member.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Data);
    member.towerConnected = false;
    network.runFor(10 * SECOND_US);
    member.requestClip("goal");

    network.runFor(15 * SECOND_US);
    assertThat(member.fetchedClipIndexes).isEmpty();
    network.runFor(10 * SECOND_US);
    assertThat(member.fetchedClipIndexes).containsExactly(0);
  }

  @Test
  void shouldDeliverClipRequestedBeforePublication() {
    member.requestClip("goal");
    network.runFor(5 * SECOND_US);
    origin.publishClip("goal", origin.uploadSegments(1));
    network.runFor(SEGMENT_US);

    assertThat(member.fetchedClipIndexes).containsExactly(0);
  }

  @Test
  void shouldDeleteWithdrawnUploadAndIgnoreReplayedPublication() {
    List<TestSegment> segments = origin.uploadSegments(1);
    Long[] generationIds = {
      segments.get(0).getGeneration(0).id(), segments.get(0).getGeneration(1).id()
    };
    SignedRecord publication = origin.publishClip("goal", segments);
    member.requestClip("goal");
    network.runFor(SEGMENT_US);
    assertThat(member.store.listContents()).containsKeys(generationIds);

    origin.publishWithdrawal("goal", segments);
    network.runFor(SECOND_US);
    member.fetchedClipIndexes.clear();
    member.receiveRecord(publication);
    member.requestClip("goal");
    network.runFor(5 * SECOND_US);
    assertThat(member.catalogueChanges).map(ClipEntry::withdrawn).containsExactly(false, true);
    assertThat(member.fetchedClipIndexes).isEmpty();
    assertThat(network.phones)
        .allSatisfy(
            phone -> assertThat(phone.store.listContents()).doesNotContainKeys(generationIds));
  }

  @Test
  void shouldKeepWithdrawalThatOvertakesPublication() {
    List<TestSegment> segments = origin.uploadSegments(1);
    SignedRecord publication = origin.publishClip("goal", segments);
    member.receiveRecord(origin.publishWithdrawal("goal", segments));
    member.receiveRecord(publication);

    assertThat(member.catalogueChanges).map(ClipEntry::withdrawn).containsExactly(true);
  }

  @Test
  void shouldKeepLiveSegmentsOfWithdrawnCut() {
    List<TestSegment> segments = network.streamSegments(1);
    origin.publishClip("goal", segments);
    origin.publishWithdrawal("goal", segments);
    network.streamSegments(1);

    assertThat(member.store.listContents()).containsKey(segments.get(0).getGeneration(0).id());
    assertThat(member.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldDeliverClipOfNextMatchThatReusesSequence() {
    origin.publishClip("first", origin.uploadSegments(1));
    network.runFor(SECOND_US);
    origin.publishNextMatch();
    network.runFor(SECOND_US);
    origin.publishClip("second", origin.uploadSegments(1));
    network.runFor(SECOND_US);

    assertThat(member.catalogueChanges).map(ClipEntry::name).containsExactly("first", "second");
  }

  @Test
  void shouldListClipsOfRestoredMatchWithOlderDirectory() {
    origin.publishDirectory(false);
    network.runFor(SECOND_US);
    origin.publishRestoredMatch();
    origin.publishClip("goal", origin.uploadSegments(1));
    network.runFor(11 * SECOND_US);

    assertThat(member.catalogueChanges).map(ClipEntry::name).containsExactly("goal");
  }

  @Test
  void shouldServeClipOfUnlistedStreamAfterAnotherOfItsClipsIsWithdrawn() {
    List<TestSegment> segments = origin.uploadSegments(2);
    origin.publishClip("kept", segments.subList(0, 1));
    origin.publishClip("withdrawn", segments.subList(1, 2));
    origin.publishWithdrawal("withdrawn", segments.subList(1, 2));
    network.runFor(SECOND_US);
    member.requestClip("kept");
    network.runFor(5 * SECOND_US);

    assertThat(member.fetchedClipIndexes).containsExactly(0);
  }

  @Test
  void shouldIgnoreClipOfEarlierMatch() {
    SignedRecord earlier = origin.publishClip("goal", origin.uploadSegments(1));
    origin.publishNextMatch();
    network.runUntil(
        () ->
            member.directories.stream()
                .anyMatch(directory -> directory.matchId() == origin.getMatchId()),
        11 * SECOND_US);
    member.catalogueChanges.clear();
    member.receiveRecord(earlier);

    assertThat(member.catalogueChanges).isEmpty();
  }

  @Test
  void shouldSynchroniseNewestEntriesAndLookUpOlderClipByName() {
    List<TestSegment> segments = origin.uploadSegments(1);
    for (int index = 0; index < ClipEntry.SYNCHRONISED_COUNT + 10; index++) {
      origin.publishClip("clip-" + index, segments);
      network.runFor(100_000);
    }
    network.runFor(SECOND_US);
    TestPhone late = network.enrolMembers(1).get(0);
    assertThat(late.catalogueChanges)
        .hasSize(ClipEntry.SYNCHRONISED_COUNT)
        .map(ClipEntry::name)
        .doesNotContain("clip-0");

    late.requestClip("clip-0");
    network.runFor(SEGMENT_US);
    assertThat(late.fetchedClipIndexes).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void shouldRecoverSegmentsAfterMinuteOfflineOverEitherLink(boolean radio, boolean tower) {
    member.running = false;
    network.streamSegments(30);
    member.running = true;
    member.restartNode();
    member.setDutyLimits(TestPhone.NO_HEAD_DUTY);
    member.receiveFilter = frame -> radio;
    member.towerConnected = tower;
    member.requestSegments(0, 4);
    network.streamSegments(8);

    assertThat(member.fetchedSegments).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, false"})
  void shouldAskEdgeEarlyForClipButNotForRecovery(boolean forClip, boolean expectedRequest) {
    member.running = false;
    origin.publishClip("goal", network.streamSegments(1));
    network.runFor(3 * SECOND_US);
    member.running = true;
    member.restartNode();
    member.setDutyLimits(TestPhone.NO_HEAD_DUTY);
    member.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Data);
    network.runFor(2 * SECOND_US);
    member.clearTraffic();

    if (forClip) {
      member.requestClip("goal");
    } else {
      member.requestSegments(0, 0);
    }
    network.runFor(2 * SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.ReplayRequest.class)).isNotEmpty();
    assertThat(!member.listUplink(UplinkMessage.SymbolRequest.class).isEmpty())
        .isEqualTo(expectedRequest);
  }

  @Test
  void shouldFetchClipFromEdgeWithoutRadioRequestOnFullChannel() {
    origin.publishClip("goal", origin.uploadSegments(3));
    network.runFor(SECOND_US);
    member.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Beacon);
    member.receiveFromHead(new FrameBody.Beacon(true, 0, 0, new SpareAirtime(0, 1000)));

    member.requestClip("goal");
    network.runFor(2 * SECOND_US);

    assertThat(member.fetchedClipIndexes).containsExactly(0, 1, 2);
    assertThat(member.listBroadcasts(FrameBody.ReplayRequest.class)).isEmpty();
  }

  @Test
  void shouldAskHeadsForOnlyItsDeficitIfEdgeDoesNotAnswerOnFullChannel() {
    List<TestSegment> segments = origin.uploadSegments(1);
    origin.publishClip("goal", segments);
    network.runFor(SECOND_US);
    member.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Beacon);
    member.uplinkFilter =
        message ->
            message instanceof UplinkMessage.SymbolRequest request
                ? new UplinkMessage.SymbolRequest(request.segment(), List.of())
                : message;
    network.repeatTask(
        SECOND_US / 10,
        () -> member.receiveFromHead(new FrameBody.Beacon(true, 0, 0, new SpareAirtime(0, 1000))));
    network.runFor(SECOND_US / 2);
    member.receiveSegment(segments.get(0), 2);

    member.requestClip("goal");
    network.runUntil(() -> !member.fetchedClipIndexes.isEmpty(), 8 * SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.Feedback.class))
        .flatMap(FrameBody.Feedback::deficits)
        .isEmpty();
    assertThat(member.listBroadcasts(FrameBody.ReplayRequest.class))
        .flatMap(FrameBody.ReplayRequest::parts)
        .flatMap(FrameBody.ReplayRequest.Part::deficits)
        .isNotEmpty()
        .allMatch(deficit -> deficit <= 2);
  }

  @Test
  void shouldNotLetUnpublishedSegmentsBlockLaterRequest() {
    network.streamSegments(1);
    member.requestSegments(1000, 1003);
    member.requestSegments(0, 0);
    network.runFor(10 * SECOND_US);

    assertThat(member.fetchedSegments).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, 1000000", "2147483647, 2147483647"})
  void shouldRejectInvalidSegmentRange(int first, int last) {
    assertThatThrownBy(() -> member.requestSegments(first, last))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(first + " to " + last);
  }
}

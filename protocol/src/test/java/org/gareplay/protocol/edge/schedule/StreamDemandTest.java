package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.GOAL_CAMERA_ID;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamDemandTest {
  @Test
  void shouldSpendNothingOnStreamWhileNobodyWatchesIt() {
    TestNetwork network = new TestNetwork();
    TestPhone member = network.addMember();
    network.enrolViewers(6);
    streamGoalCamera(network);
    assertNoVideoTraffic(network);

    member.subscribeStream("goal-camera");
    streamGoalCamera(network);
    assertThat(member.listOutcomes()).endsWith(Outcome.FULL, Outcome.FULL);

    member.subscribeStream(null);
    network.runFor(SECOND_US);
    network.phones.forEach(TestPhone::clearTraffic);
    streamGoalCamera(network);
    assertNoVideoTraffic(network);
  }

  @Test
  void shouldReportUnicastDemandAsViewersTimesSourceBitrate() {
    TestNetwork network = new TestNetwork();
    network.enrolViewers(3);

    network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 1_000_000, false));

    assertThat(network.edges.get(0).node.getStatus(network.getNowUs()).unicastMbps())
        .isBetween(12.0, 12.01);
  }

  @Test
  void shouldRelayStreamThatOnlyNeighbouringClusterWatches() {
    TestNetwork network =
        new TestNetwork(
            new VenueMap(List.of(new VenueMap.Block(0, 0, 0), new VenueMap.Block(8, 0, 0)), 1));
    TestPhone neighbourHead = network.addPhone(network.createConfig(1, 1 << 20));
    TestPhone member = network.addMember();
    member.subscribeStream("goal-camera");
    network.enrolViewers(3);
    network.runFor(3 * SECOND_US);
    streamGoalCamera(network);

    assertThat(neighbourHead.getTowerVideoBytes()).isPositive();
    assertThat(member.listOutcomes()).hasSize(3).containsOnly(Outcome.FULL);
    assertThat(member.getTowerVideoBytes()).isZero();
  }

  /** Each stream has 2.6 Mbit/s. First the airtime, then the tower has capacity for only one. */
  @ParameterizedTest
  @CsvSource({"MBPS_6, 100", "MBPS_54, 4.5"})
  void shouldShedWholeDependentLayersOfLowerRankFirst(Rate maxRate, double sectorMbps) {
    TestNetwork network = new TestNetwork();
    network.edges.get(0).setCapacity(new RadioProfile(20, maxRate, 15), sectorMbps, 25);
    network.origin.format = new StreamFormat(2000, 2000, List.of(2600));
    network.origin.publishDirectory(false);
    TestPhone first = network.addMember();
    TestPhone second = network.addMember();
    second.subscribeStream("goal-camera");
    network.phones.forEach(phone -> phone.setDutyLimits(new DutyLimits(false, 0, 0)));
    network.enrolViewers(5);
    List<TestSegment> lowerRanked = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 650_000, false));
      lowerRanked.add(
          network.origin.publishSegment(
              network.origin.captureSegment(GOAL_CAMERA_ID, 650_000, false)));
      network.runFor(SEGMENT_US);
    }

    // The edge measures the channel first, and the initial backlog must drain.
    assertThat(first.listOutcomes().subList(3, 8)).containsOnly(Outcome.FULL);
    assertThat(second.listOutcomes())
        .hasSize(8)
        .contains(Outcome.KEY_ONLY)
        .doesNotContain(Outcome.SKIPPED);
    Set<Long> sentIds =
        network.listBroadcasts(FrameBody.Data.class).stream()
            .map(FrameBody.Data::generationId)
            .collect(Collectors.toSet());
    assertThat(lowerRanked.subList(3, 8))
        .map(
            segment ->
                segment.getManifest().generations().stream()
                    .filter(generation -> sentIds.contains(generation.id()))
                    .count())
        .contains(1L)
        .isSubsetOf(1L, (long) lowerRanked.get(0).contents().size());
  }

  private static void streamGoalCamera(TestNetwork network) {
    for (int count = 0; count < 3; count++) {
      network.origin.publishSegment(network.origin.captureSegment(GOAL_CAMERA_ID, 80_000, false));
      network.runFor(SEGMENT_US);
    }
  }

  private static void assertNoVideoTraffic(TestNetwork network) {
    assertThat(network.sumTowerVideoBytes()).isZero();
    assertThat(network.listBroadcasts(FrameBody.Data.class)).isEmpty();
    assertThat(network.listBroadcasts(FrameBody.RecordCopy.class))
        .flatMap(FrameBody.RecordCopy::records)
        .noneMatch(record -> record.getBody() instanceof Manifest);
  }
}

package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Phones keep running through random operator actions. {@link TestPhone} checks the order of
 * outcomes, and each delivery against the source that its request named.
 */
class LifecycleTest {
  private static final int ROUND_COUNT = 8;

  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldAnswerEveryRequestAndResumeLiveVideo(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<TestPhone> members = network.enrolMembers(4);
    network.enrolViewers(5);
    List<TestSegment> segments = network.streamSegments(3);
    for (int round = 1; round <= ROUND_COUNT; round++) {
      int number = segments.get(0).getManifest().segment().number();
      String clip = "clip-" + round;
      SignedRecord entry = origin.publishClip(clip, segments.subList(0, 1));
      for (TestPhone phone : members) {
        boolean offline = random.nextBoolean();
        phone.towerConnected &= !offline;
        phone.receiveFilter = frame -> !offline;
        phone.acceptingRequestedVideo = false;
        phone.requestSegments(number, number);
        phone.requestClip(clip);
      }
      long previousMatchId = origin.getMatchId();
      applyAction(random);
      segments = streamSeconds(2 + 2 * random.nextInt(10));
      if (origin.getMatchId() != previousMatchId) {
        origin.publishClip(clip, segments.subList(0, 1));
      } else {
        // The origin signs its entries again after a rotation.
        origin.publishRecord(entry.getBody());
      }

      for (TestPhone phone : members) {
        phone.towerConnected = phone.id % 2 == 0;
        phone.receiveFilter = frame -> true;
        phone.acceptingRequestedVideo = true;
      }
      streamSeconds(8);
      network.phones.forEach(phone -> phone.playouts.clear());
      network.phones.forEach(TestPhone::clearTraffic);
      int segmentCount = streamSeconds(4).size();

      for (TestPhone phone : network.phones) {
        assertThat(phone.listOutcomes())
            .as("phone %d in round %d", phone.id, round)
            .hasSize(segmentCount)
            .containsOnly(Outcome.FULL);
        assertThat(phone.failures).isEmpty();
      }
      for (TestPhone phone : members) {
        assertThat(
                phone.fetchedSegments.size()
                    + phone.fetchedClipIndexes.size()
                    + phone.failedRequests.size())
            .as("answers of phone %d in round %d", phone.id, round)
            .isEqualTo(2 * round);
      }
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("lifecycle.seeds", 4));
  }

  private void applyAction(SplittableRandom random) {
    switch (random.nextInt(5)) {
      case 0 -> origin.restoreEmptyBackup();
      case 1 -> origin.startEmptyMatch();
      case 2 -> origin.publishRotation();
      case 3 -> origin.recreateStream();
      default -> {
        origin.format = new StreamFormat(250 << random.nextInt(4), 2000, List.of(4000));
        origin.restartCamera();
      }
    }
    origin.publishDirectory(false);
  }

  private List<TestSegment> streamSeconds(int seconds) {
    origin.restartCamera();
    return network.streamSegments(1000 * seconds / origin.format.segmentMs());
  }
}

package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A running phone drops what it holds when a restore makes the origin use numbers again. */
class RestoredMatchTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;

  /** {@link TestPhone} compares each delivery with the origin's current segment. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldPlayTheRestoredVideoAndCatalogue(boolean towerConnected) {
    TestPhone phone = network.addMember();
    phone.towerConnected = towerConnected;
    network.enrolViewers(6);
    origin.publishRotation();
    origin.publishDirectory(false);
    origin.publishClip("lost", network.streamSegments(12));
    network.runFor(SECOND_US);

    origin.restoreEmptyBackup();
    List<TestSegment> segments = network.streamSegments(3);
    phone.playouts.clear();
    origin.publishClip("goal", segments);
    phone.requestClip("goal");
    network.streamSegments(4);

    assertThat(phone.listOutcomes()).hasSize(4).containsOnly(Outcome.FULL);
    assertThat(phone.fetchedClipIndexes).containsExactly(0, 1, 2);
    assertThat(phone.failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2000, 100", "2000, 700", "2000, 1300", "2000, 1900", "200, 100", "200, 1300"})
  void shouldOmitNoOutcomeIfTheRestoredMatchContinuesTheNumbers(int segmentMs, int offsetMs) {
    origin.format = new StreamFormat(segmentMs, 2000, List.of(4000));
    origin.publishDirectory(false);
    TestPhone viewer = network.enrolViewers(5).get(0);
    network.streamSegments(6000 / segmentMs);
    origin.running = false;
    network.runFor(8 * SECOND_US + 1000L * offsetMs);

    origin.running = true;
    origin.restoreBackupWithSchedules();
    network.runFor(SECOND_US);
    for (int count = 0; count < 11_000 / segmentMs; count++) {
      viewer.receiveRecord(origin.publishSegment(origin.captureSegment()).record());
    }
    network.streamSegments(6000 / segmentMs);

    int firstNumber = viewer.playouts.get(0).segment();
    assertThat(viewer.playouts)
        .map(TestPhone.Playout::segment)
        .hasSizeGreaterThan(18_000 / segmentMs)
        .isEqualTo(
            IntStream.range(firstNumber, firstNumber + viewer.playouts.size()).boxed().toList());
  }

  @Test
  void shouldRepeatNoOutcomeIfTheRestoredMatchContinuesTheNumbers() {
    TestPhone phone = network.addMember();
    network.enrolViewers(6);
    network.streamSegments(3);
    origin.running = false;
    network.runFor(10 * SECOND_US);

    origin.restoreBackupWithSchedules();
    origin.running = true;
    network.runFor(SECOND_US);
    for (int count = 0; count < 5; count++) {
      origin.publishSegment(origin.captureSegment()); // The publisher's backlog.
    }
    network.streamSegments(4);

    assertThat(phone.playouts).map(TestPhone.Playout::segment).isSorted().doesNotHaveDuplicates();
    assertThat(phone.listOutcomes()).endsWith(Outcome.FULL, Outcome.FULL);
  }
}

package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

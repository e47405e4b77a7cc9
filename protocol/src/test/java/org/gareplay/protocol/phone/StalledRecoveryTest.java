package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.SplittableRandom;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StalledRecoveryTest {
  @Test
  void shouldRecoverThroughHeadsWithoutTowerLinkOrManifestInRange() {
    TestNetwork network = new TestNetwork();
    network.streamSegments(4);
    network.enrolViewers(6);
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    network.runFor(2 * SECOND_US);
    phone.requestSegments(0, 0);
    network.runFor(5 * SECOND_US);

    assertThat(phone.fetchedSegments).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"8, false", "29, true"})
  void shouldAskTowerForEndOfLongBacklogAtOnce(int segmentCount, boolean expected) {
    TestNetwork network = new TestNetwork();
    network.streamSegments(segmentCount);
    network.enrolViewers(1);
    TestPhone phone = network.enrolMembers(1).get(0);
    phone.requestSegments(0, segmentCount - 1);
    network.runFor(SECOND_US / 4);

    assertThat(
            phone.listUplink(UplinkMessage.SymbolRequest.class).stream()
                .anyMatch(request -> request.segment().number() == segmentCount - 1))
        .isEqualTo(expected);
  }

  /** The deficit is too small for a replay request, and too large for a head's direct download. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCompleteGenerationThatNoPhoneHolds(boolean redundantRepair) {
    TestNetwork network = new TestNetwork();
    TestSegment segment =
        network.origin.publishSegment(
            network.origin.captureSegment(TestOrigin.LIVE_ID, 280_000, false));
    network.runFor(5 * SECOND_US);
    TestPhone head = network.enrolViewers(1).get(0);
    assertThat(segment.encodeSymbols(1, 0)).hasSizeGreaterThan(160);
    head.receiveSegment(segment, 80);

    head.requestSegments(0, 0);
    if (redundantRepair) {
      GenerationInfo info = ((Manifest) segment.record().getBody()).generations().get(1);
      GenerationBuffer partial = new RlncContentEngine().createBuffer(info);
      segment
          .encodeSymbols(1, 80)
          .forEach(data -> partial.addSymbol(data.bytes(), data.offset(), data.length(), 1));
      SplittableRandom random = new SplittableRandom(1);
      network.repeatTask(
          SECOND_US / 2,
          () -> {
            byte[] symbol = partial.recodeSymbol(random, false);
            head.receiveFromHead(new FrameBody.Data(info.id(), symbol, 0, symbol.length));
          });
      network.runFor(5 * SECOND_US);
    }
    network.runFor(6 * SECOND_US);

    assertThat(head.fetchedSegments).containsExactly(0);
  }
}

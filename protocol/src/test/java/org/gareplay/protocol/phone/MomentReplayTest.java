package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A moment whose first angle is the live stream, and whose second one no phone has cached. */
class MomentReplayTest {
  private final TestNetwork network = new TestNetwork();
  private final TestPhone member = network.addMember();
  private List<List<TestSegment>> angles;
  private SignedRecord record;

  @BeforeEach
  void publishMoment() {
    network.enrolViewers(12);
    angles = List.of(network.streamSegments(3), network.origin.uploadSegments(2));
    record = network.origin.publishMoment("goal", angles, false);
    network.runFor(SECOND_US);
  }

  @Test
  void shouldReportOneEntryWithAllAngles() {
    assertThat(member.catalogueChanges).containsExactly((ClipEntry) record.getBody());
    ClipEntry entry = (ClipEntry) SignedRecord.parseRecord(record.getBytes()).getBody();
    assertThat(entry.withMatchId(9).listAngles())
        .extracting(ClipEntry::name, ClipEntry::getSegmentCount, ClipEntry::getMomentStartMs)
        .containsExactly(tuple("goal", 3, 0), tuple("goal~1", 2, 100));
    assertThat(entry.listAngles().get(0)).isEqualTo(entry);
  }

  @Test
  void shouldDeliverEachAngleUnderItsName() {
    member.requestClip("goal");
    network.runFor(SECOND_US);
    member.requestClip("goal~1");
    network.runFor(3 * SECOND_US);

    assertThat(member.fetchedClipIndexes).containsExactly(0, 1, 2, 0, 1);
  }

  @Test
  void shouldLookUpTheEntryOfAnAngleOutsideTheSynchronisedRange() {
    for (int index = 0; index < ClipEntry.SYNCHRONISED_COUNT; index++) {
      network.origin.publishClip("clip-" + index, angles.get(0));
    }
    TestPhone late = network.addMember();
    late.requestClip("goal~1");
    network.runFor(5 * SECOND_US);

    assertThat(late.fetchedClipIndexes).containsExactly(0, 1);
  }

  @Test
  void shouldFailEveryAngleOfAWithdrawnMoment() {
    network.origin.publishMoment("goal", angles, true);
    network.runFor(SECOND_US);
    member.requestClip("goal");
    member.requestClip("goal~1");
    network.runFor(SECOND_US);

    assertThat(member.fetchedClipIndexes).isEmpty();
    assertThat(member.failedRequests)
        .containsExactly("goal CLIP_WITHDRAWN", "goal~1 CLIP_WITHDRAWN");
  }
}

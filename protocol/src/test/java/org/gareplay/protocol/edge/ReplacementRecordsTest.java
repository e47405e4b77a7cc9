package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage.RecordDelivery;
import org.junit.jupiter.api.Test;

/** A replacement cannot recode a generation whose record still waits for another head's turn. */
class ReplacementRecordsTest {
  private static final int SEGMENTS_PER_CYCLE = 4;

  private final TestNetwork network = new TestNetwork();

  @Test
  void shouldSendReplacementTheRecordsOfTheLastCycle() {
    network.enrolViewers(8);
    network.streamSegments(1);
    List<TestPhone> heads = network.listHeads();
    long intervalUs = heads.get(0).getAssignment().schedule().getCycleUs() / SEGMENTS_PER_CYCLE;

    heads.get(0).transmitFilter = frame -> null;
    List<TestSegment> segments = new ArrayList<>();
    while (network.edges.get(0).countStandIns() == 0) {
      assertThat(segments.size() * intervalUs).isLessThan(SECOND_US);
      segments.add(
          network.origin.publishSegment(
              network.origin.captureSegment(TestOrigin.LIVE_ID, 2000, false)));
      network.runFor(intervalUs);
    }
    network.runFor(SECOND_US / 5);

    List<GenerationInfo> expectedGenerations =
        segments.subList(segments.size() - (SEGMENTS_PER_CYCLE - 1), segments.size()).stream()
            .flatMap(segment -> segment.getManifest().generations().stream())
            .toList();
    assertThat(network.listHeads())
        .filteredOn(phone -> !heads.contains(phone))
        .flatMap(phone -> phone.listDownlink(RecordDelivery.class))
        .map(delivery -> delivery.record().getBody())
        .filteredOn(GenerationAnnouncement.class::isInstance)
        .map(body -> ((GenerationAnnouncement) body).generation())
        .containsAll(expectedGenerations);
  }
}

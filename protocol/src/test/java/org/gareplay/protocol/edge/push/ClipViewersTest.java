package org.gareplay.protocol.edge.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.junit.jupiter.api.Test;

class ClipViewersTest {
  @Test
  void shouldLimitThePhonesInterestsUntilTheyExpire() {
    TestNetwork network = new TestNetwork();
    UplinkMessage.Status status =
        network.enrolMembers(1).get(0).listUplink(UplinkMessage.Status.class).get(0);
    Session session = new Session(0, status, false, null);
    ClipViewers viewers =
        new ClipViewers(
            new Downlink(network.edges.get(0), new Counters()), (clipId, block) -> List.of());
    ClipEntry clip = new ClipEntry(1, 1, "goal", "", false, 2000, new SegmentId(1, 0), 1);

    for (long nowUs : List.of(0L, 20 * SECOND_US)) {
      for (int clipId = 1; clipId <= 100; clipId++) {
        viewers.addInterest(
            nowUs, session, new UplinkMessage.ClipInterest(clipId, 0, 1, true), clip);
      }
      assertThat(viewers.takeCounts(nowUs)).hasSize(32);
      assertThat(viewers.takeCounts(nowUs + 10 * SECOND_US)).isEmpty();
    }
  }
}

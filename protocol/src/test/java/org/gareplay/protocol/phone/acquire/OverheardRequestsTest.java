package org.gareplay.protocol.phone.acquire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.radio.FrameBody.ReplayRequest.MAX_PART_COUNT;
import static org.gareplay.protocol.radio.FrameBody.ReplayRequest.RENEWAL_INTERVAL_US;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.FrameBody.ReplayRequest;
import org.gareplay.protocol.record.SegmentId;
import org.junit.jupiter.api.Test;

class OverheardRequestsTest {
  private final OverheardRequests requests = new OverheardRequests();

  @Test
  void shouldMergeRequestsOfOneInterval() {
    addRequest(0, 0, 255, 1);
    addRequest(RENEWAL_INTERVAL_US / 2 - 1, 0, 7, 2, 3);

    assertThat(listDeficits(0)).containsExactly(255, 2, 3);
    assertThat(requests.findRequest(new SegmentId(1, 0), 0)).isNull();
  }

  @Test
  void shouldReplaceRequestOfEarlierInterval() {
    addRequest(0, 0, 255, 1, 9);
    addRequest(RENEWAL_INTERVAL_US / 2, 0, 7);

    assertThat(listDeficits(0)).containsExactly(7, 0, 0);
    assertThat(requests.findRequest(new SegmentId(1, 0), 0)).isNotNull();
  }

  @Test
  void shouldEvictOldestSegmentAtLimit() {
    IntStream.rangeClosed(0, 4 * MAX_PART_COUNT).forEach(number -> addRequest(0, number, 5));

    assertThat(requests.findRequest(new SegmentId(1, 0), -1)).isNull();
    assertThat(listDeficits(1)).containsExactly(5, 0, 0);
  }

  private void addRequest(long nowUs, int number, Integer... deficits) {
    ReplayRequest.Part part = new ReplayRequest.Part(new SegmentId(1, number), List.of(deficits));
    requests.addRequest(new ReplayRequest(List.of(part)), nowUs);
  }

  private int[] listDeficits(int number) {
    OverheardRequests.Request request = requests.findRequest(new SegmentId(1, number), -1);
    return IntStream.range(0, 3).map(request::getDeficit).toArray();
  }
}

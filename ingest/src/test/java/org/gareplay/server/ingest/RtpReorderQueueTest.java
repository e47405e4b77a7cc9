package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RtpReorderQueueTest {
  private final RtpReorderQueue queue = new RtpReorderQueue();

  @Test
  void ordersPacketsAcrossTheWrapAndDropsDuplicates() {
    addPackets(1, 65_534, 0, 65_535, 65_535, 1);

    assertThat(pollSequenceNumbers()).containsExactly(65_534, 65_535, 0, 1);
  }

  @Test
  void holdsPacketsUntilTheirGapIsSkipped() {
    addPackets(1, 7, 9, 10);
    assertThat(pollSequenceNumbers()).containsExactly(7);

    queue.skipGap();
    addPackets(1, 8, 11);

    assertThat(pollSequenceNumbers()).containsExactly(9, 10, 11);
  }

  @Test
  void followsARestartedSender() {
    addPackets(1, 500, 502);
    addPackets(2, 499);
    addPackets(2, 3, 4, 20_000);

    assertThat(pollSequenceNumbers()).containsExactly(500, 502, 499, 3, 4, 20_000);
  }

  private void addPackets(int ssrc, int... sequenceNumbers) {
    for (int number : sequenceNumbers) {
      queue.addPayload(ssrc, number, ByteBuffer.allocate(Integer.BYTES).putInt(0, number));
    }
  }

  private List<Integer> pollSequenceNumbers() {
    List<Integer> numbers = new ArrayList<>();
    for (ByteBuffer payload = queue.pollPayload(); payload != null; payload = queue.pollPayload()) {
      numbers.add(payload.getInt());
    }
    return numbers;
  }
}

package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RtpReorderQueueTest {
  private final RtpReorderQueue queue = new RtpReorderQueue();
  private long arrivalNs;

  @Test
  void ordersPacketsAcrossTheWrapAndDropsDuplicates() {
    addPackets(1, 65_534, 0, 65_535, 65_535, 1);

    assertThat(pollSequenceNumbers()).containsExactly(65_534, 65_535, 0, 1);
  }

  @Test
  void holdsPacketsUntilTheirGapIsSkipped() {
    addPackets(1, 7, 9, 10);
    assertThat(pollSequenceNumbers()).containsExactly(7);

    queue.skipGaps();
    addPackets(1, 8, 11);

    assertThat(pollSequenceNumbers()).containsExactly(9, 10, 11);
  }

  @Test
  void keepsAPacketThatFillsItsGapAfterAPause() {
    addPackets(1, 7, 9);
    arrivalNs = 500_000_000;
    addPackets(1, 8, 10);

    assertThat(pollSequenceNumbers()).containsExactly(7, 8, 9, 10);
  }

  @Test
  void skipsAllGapsAtTheFirstArrivalAfterTheTimeout() {
    addPackets(1, 7, 9);
    arrivalNs = 100_000_000;
    addPackets(1, 11);
    assertThat(pollSequenceNumbers()).containsExactly(7);

    arrivalNs++;
    addPackets(1, 12, 8);

    assertThat(pollSequenceNumbers()).containsExactly(9, 11, 12);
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
      queue.addPayload(
          ssrc, number, ByteBuffer.allocate(Integer.BYTES).putInt(0, number), arrivalNs);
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

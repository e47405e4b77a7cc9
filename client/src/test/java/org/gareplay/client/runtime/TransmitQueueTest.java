package org.gareplay.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransmitQueueTest {
  private final BlockingQueue<String> transmissions = new LinkedBlockingQueue<>();
  private final Semaphore completions = new Semaphore(0);

  @Test
  void aggregatesConsecutiveFramesOfOneRate() throws InterruptedException {
    try (TransmitQueue queue = new TransmitQueue("test", 4, this::transmitFrames)) {
      queue.addFrame(new byte[] {0}, Rate.MBPS_6);
      assertThat(transmissions.take()).isEqualTo("6: [0]");
      for (byte index = 1; index <= 8; index++) {
        queue.addFrame(new byte[] {index}, index <= 6 ? Rate.MBPS_24 : Rate.MBPS_12);
      }

      assertThat(awaitNextTransmission()).isEqualTo("24: [1, 2, 3, 4]");
      assertThat(awaitNextTransmission()).isEqualTo("24: [5, 6]");
      assertThat(queue.getFrameCount()).isEqualTo(2);
      assertThat(awaitNextTransmission()).isEqualTo("12: [7, 8]");
      assertThat(queue.getFrameCount()).isZero();
      completions.release();
    }
  }

  private String awaitNextTransmission() throws InterruptedException {
    completions.release();
    return transmissions.take();
  }

  private void transmitFrames(List<byte[]> frames, Rate rate) {
    List<Byte> indexes = new ArrayList<>();
    frames.forEach(frame -> indexes.add(frame[0]));
    transmissions.add(rate.getMbps() + ": " + indexes);
    completions.acquireUninterruptibly();
  }
}

package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long SECOND_NS = 1_000_000_000;

  /** Segments of 4 s pause once for 16 s. Polling delays every second one by 2 s. */
  @Test
  void interruptsASegmentedSourceOnlyOnceForOnePause() {
    Pacer pacer = new Pacer();
    long startNs = System.nanoTime() + SECOND_NS;
    long nowNs = startNs;
    int interruptionCount = 0;
    for (int chunk = 0; chunk < 400; chunk++) {
      int segment = chunk / 20;
      long arrivalSeconds =
          segment < 3 ? 0 : 4L * (segment - 2) + (segment > 3 ? 16 : 0) + segment % 2 * 2L;
      long arrivalNs = Math.max(nowNs, startNs + arrivalSeconds * SECOND_NS);
      long releaseNs =
          Math.max(arrivalNs, pacer.scheduleChunk(arrivalNs, 200, /* buffered= */ true));
      interruptionCount += releaseNs - nowNs > FailoverCamera.DEFAULT_TIMEOUT.toNanos() ? 1 : 0;
      nowNs = releaseNs;
    }
    assertThat(interruptionCount).isEqualTo(1);
  }
}

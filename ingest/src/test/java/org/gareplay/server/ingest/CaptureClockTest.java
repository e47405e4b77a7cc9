package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** {@code MomentPropertyTest} covers stalls, dropouts and paused clocks. */
class CaptureClockTest {
  private final CaptureClock clock = new CaptureClock();

  @Test
  void followsASlowClockWithoutADiscontinuity() {
    for (long outputUs = 0; outputUs < 600_000_000; outputUs += 200_000) {
      clock.addPicture(outputUs, outputUs * 1001 / 1000);
      ChunkTiming timing = clock.takeTiming(200);

      assertThat(timing.endNs() / 1000).isEqualTo(outputUs * 1001 / 1000 + 200_000);
      assertThat(timing.discontinuity() == null).isEqualTo(outputUs > 0);
    }
  }

  @Test
  void keepsTheTimestampsWhileAnOverloadedHostFallsBehind() {
    for (long outputUs = 0; outputUs < 10_000_000; outputUs += 200_000) {
      clock.addPicture(outputUs, outputUs * 5 / 4);
      ChunkTiming timing = clock.takeTiming(200);

      assertThat(timing.endNs() / 1000 - 200_000).isBetween(outputUs, outputUs + 100_000);
      assertThat(timing.discontinuity() == null).isEqualTo(outputUs > 0);
    }
  }
}

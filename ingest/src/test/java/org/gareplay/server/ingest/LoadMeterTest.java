package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadMeterTest {
  private static final long INTERVAL_NS = 40_000_000;

  /** Above 40 ms, the pictures queue up, and their wait must not count. */
  @ParameterizedTest
  @ValueSource(longs = {10, 39, 70})
  void measuresTheWorkWithoutAnyWait(long workMs) {
    LoadMeter meter = new LoadMeter(/* lookahead= */ false);
    IntStream.range(0, 25).forEach(index -> meter.recordInput(index * INTERVAL_NS));
    long previousNs = 0;
    for (int index = 0; index < 25; index++) {
      long outputNs = Math.max(previousNs, index * INTERVAL_NS) + workMs * 1_000_000;
      meter.recordOutput(previousNs, outputNs);
      previousNs = outputNs;
    }

    assertThat(meter.takeMeanSeconds()).isCloseTo(workMs / 1000.0, within(1e-9));
    assertThat(meter.takeMeanSeconds()).isZero();
  }
}

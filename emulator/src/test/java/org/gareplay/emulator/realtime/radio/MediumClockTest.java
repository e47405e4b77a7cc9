package org.gareplay.emulator.realtime.radio;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MediumClockTest {
  private final MediumClock clock = new MediumClock();

  @Test
  void offsetUsesTheFastestProbeOfEachDirection() {
    addProbe(70_000_000, 200_000, 9_000_000);
    addProbe(70_000_000, 5_000_000, 200_000);

    assertThat(clock.toMediumNs(0)).isEqualTo(70_000_000);
    assertThat(clock.getUncertaintyUs()).isEqualTo(200);
  }

  @Test
  void sharedClockHasNoOffsetDespiteAsymmetricDelay() {
    addProbe(0, 10_000, 3_000_000);

    assertThat(clock.toMediumNs(5)).isEqualTo(5);
  }

  private void addProbe(long offsetNs, long outboundNs, long returnNs) {
    clock.addSample(0, outboundNs + offsetNs, outboundNs + returnNs);
  }
}

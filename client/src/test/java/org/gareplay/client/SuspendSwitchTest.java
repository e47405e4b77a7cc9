package org.gareplay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SuspendSwitchTest {
  private long bootClockOffsetNs = TimeUnit.DAYS.toNanos(3);
  private final SuspendSwitch suspendSwitch =
      new SuspendSwitch(() -> System.nanoTime() + bootClockOffsetNs);

  @Test
  void clockIncludesEverySleepBeforeTheClientResumes() {
    List<Long> hoursAtResume = new ArrayList<>();
    suspendSwitch.setSuspended(true);
    suspendSwitch.setTarget(
        suspended -> {
          if (!suspended) {
            hoursAtResume.add(Math.round(suspendSwitch.convertTime(0) / 3.6e9));
          }
        });
    for (int hours : new int[] {1, 2}) {
      suspendSwitch.setSuspended(true);
      bootClockOffsetNs += TimeUnit.HOURS.toNanos(hours);
      suspendSwitch.setSuspended(false);
    }

    assertThat(hoursAtResume).containsExactly(73L, 75L);
  }

  @Test
  void clockNeverStepsBack() {
    long earlierUs = suspendSwitch.convertTime(5000);
    suspendSwitch.setSuspended(true);
    bootClockOffsetNs -= TimeUnit.HOURS.toNanos(1);
    suspendSwitch.setSuspended(false);

    assertThat(suspendSwitch.convertTime(5000)).isEqualTo(earlierUs);
  }

  @Test
  void detectedSleepAdvancesTheClock() {
    long beforeUs = suspendSwitch.convertTime(0);
    bootClockOffsetNs += TimeUnit.HOURS.toNanos(1);

    suspendSwitch.detectSleep();

    assertThat(suspendSwitch.convertTime(0) - beforeUs).isBetween(3_599_000_000L, 3_601_000_000L);
  }
}

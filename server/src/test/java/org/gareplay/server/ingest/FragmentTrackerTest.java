package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FragmentTrackerTest {
  @ParameterizedTest
  @CsvSource({
    "200 200 200,200",
    "5000 5000 5000,5000",
    "200 200,15000",
    "200 3000 1000,15000",
    "30000,30000"
  })
  void allowsALongPauseUnlessTheFragmentsAreAlike(String durationsMs, long expectedPauseMs) {
    FragmentTracker tracker = new FragmentTracker(0);
    long endUs = 0;

    for (String durationMs : durationsMs.split(" ", -1)) {
      endUs += 1000 * Long.parseLong(durationMs);
      tracker.addPicture(endUs);
      tracker.addHeader();
    }

    assertThat(tracker.getMaxPauseUs()).isEqualTo(1000 * expectedPauseMs);
  }

  @ParameterizedTest
  @CsvSource({"0,200", "600,800"})
  void awaitsSeparateSoundOnlyBrieflyAfterACompleteFragment(long soundWaitMs, long expectedMs) {
    FragmentTracker tracker = new FragmentTracker(0);
    for (int second = 1; second <= 3; second++) {
      tracker.addHeader();
      tracker.addPicture(second * 1_000_000L - 200_000);
      tracker.addHeader();
      tracker.addPicture(second * 1_000_000L);
      tracker.addWait(1000 * soundWaitMs);
      tracker.addAudio(1_000_000);
    }
    tracker.addHeader();
    tracker.addPicture(3_600_000);
    assertThat(tracker.getSoundTimeoutUs()).as("within a fragment").isZero();

    for (long endUs = 4_000_000; endUs <= 6_000_000; endUs += 1_000_000) {
      tracker.addPicture(endUs);
      assertThat(tracker.getSoundTimeoutUs()).isEqualTo(1000 * expectedMs);
      tracker.expireSound();
      assertThat(tracker.getSoundDelayUs()).isEqualTo(150_000);
      tracker.addHeader();
    }
  }
}

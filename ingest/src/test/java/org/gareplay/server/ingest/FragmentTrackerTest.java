package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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
    FragmentTracker tracker = new FragmentTracker(0, 2);
    long endUs = 0;

    for (String durationMs : durationsMs.split(" ", -1)) {
      endUs += 1000 * Long.parseLong(durationMs);
      tracker.addPicture(endUs);
      tracker.addHeader();
    }

    assertThat(tracker.getMaxPauseUs()).isEqualTo(1000 * expectedPauseMs);
  }

  @Test
  void awaitsTheSoundOfALongFragmentAfterAShortOneWhoseHeadersWereAdjacent() {
    FragmentTracker tracker = new FragmentTracker(0, 2);
    tracker.addHeader();
    tracker.addHeader();
    tracker.addPicture(200_000);
    tracker.addAudio(200_000);
    tracker.addPicture(500_000);
    tracker.addHeader();
    tracker.addPicture(3_500_000);

    assertThat(tracker.getSoundDelayUs()).isGreaterThan(3_000_000);
  }
}

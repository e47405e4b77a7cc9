package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Venue;
import org.junit.jupiter.api.Test;

class VenueConditionTest extends HarnessFixture {
  @Test
  void stallsTakeTheExpectedShareOfTimeAndAreNoFault() throws IOException {
    startRun("", "tower.stall_gap_s=0.3", "tower.stall_ms=100");
    assertThat(measureStalledShare(0, 20)).isCloseTo(0.25, within(0.02));
    finishRun();
    assertThat(readEvents(HistoryEvent.Fault.class)).isEmpty();
  }

  @Test
  void setEventStartsAndStopsStalls() throws IOException {
    startRun(
        "{'at_s':5,'action':'set','values':{'tower.stall_gap_s':0.1,'tower.stall_ms':100},'duration_s':5}");
    assertThat(measureStalledShare(0, 5)).isZero();
    assertThat(measureStalledShare(5, 10)).isCloseTo(0.5, within(0.05));
    assertThat(measureStalledShare(10.1, 20)).isZero();
  }

  @Test
  void declaredValuesDifferFromTheTruth() throws IOException {
    startRun(
        "",
        "layout.0.columns=400",
        "layout.0.phones=1",
        "declared.map_error_m=3",
        "declared.downloader_limit_factor=1.3");
    assertThat(driver.capacity.sectorDownloaderLimit()).isEqualTo(104);
    Venue venue = harness.getVenue();
    double meanSquareM2 =
        IntStream.range(0, 400)
            .mapToDouble(
                block ->
                    venue.map().blocks().get(block).xM()
                        - venue.clusters().get(block).centre().xM())
            .map(errorM -> errorM * errorM)
            .average()
            .orElseThrow();
    assertThat(Math.sqrt(meanSquareM2)).isCloseTo(3, within(0.3));
  }

  private double measureStalledShare(double fromS, double toS) {
    int sampleCount = (int) Math.round(100 * (toS - fromS));
    long stalledCount = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      advanceTo(fromS + sample / 100.0);
      stalledCount += IntStream.range(0, 20).filter(harness.getTower()::isStalled).count();
    }
    return stalledCount / (20.0 * sampleCount);
  }
}

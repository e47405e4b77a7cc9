package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.gareplay.emulator.history.HistoryEvent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow tower or a late camera costs nothing beyond its own duration and its own viewers. */
class SupplyFaultTest extends SimulationFixture {
  private static final String RENDITIONS = "streams.0.renditions_mbps=[0.5, 0.25, 0.1]";

  private List<HistoryEvent.Played> readPlaysFrom(int startS) throws IOException {
    return readEvents(HistoryEvent.Played.class).stream()
        .filter(played -> played.timeUs() >= 1_000_000L * startS)
        .toList();
  }

  private void assertTopRenditionFrom(int startS) throws IOException {
    List<HistoryEvent.Played> plays = readPlaysFrom(startS);
    assertThat(plays.stream().filter(play -> play.outcome().isWhole() && play.rendition() == 0))
        .hasSizeGreaterThan(9 * plays.size() / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void towerDelayOfAQuarterOfThePlayoutDelay_keepsTheTopRendition(int seed) throws IOException {
    runSampledSimulation(
        createSmallScenario(
            "seed=" + seed,
            "duration_s=28",
            "playout_delay_ms=1000",
            "tower.delay_ms=[200, 300]",
            "streams.0.segment_ms=200",
            RENDITIONS));

    assertTopRenditionFrom(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void dipOfTheTower_endsWithTheTopRenditionWithinTenSeconds(int seed) throws IOException {
    runSampledSimulation(
        createSmallScenario(
            "seed=" + seed,
            "duration_s=42",
            RENDITIONS,
            "events=[{'at_s': 8, 'duration_s': 14, 'action': 'set',"
                + " 'values': {'tower.sector_mbps': 0.5}}]"));

    // The group of pictures that starts 10 s after the dip plays 2 s later.
    assertTopRenditionFrom(34);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true"})
  void backlogOfOneCamera_leavesTheOthersViewersTheirMotion(int seed, boolean pausesOrigin)
      throws IOException {
    String format = "'mbps': 4, 'segment_ms': 200, 'renditions_mbps': [2, 1, 0.4]";
    runSampledSimulation(
        createSmallScenario(
            "seed=" + seed,
            "duration_s=22",
            "streams=[{'name': 'a', 'audience': 0.5, %s}, {'name': 'b', 'audience': 0.5, %s}]"
                .formatted(format, format),
            "events=[{'at_s': 8, 'duration_s': 8, 'action': 'cut', 'links': ['origin'],"
                + " 'target': {'role': 'camera', 'count': 1}}"
                + (!pausesOrigin
                    ? "]"
                    : ", {'at_s': 13, 'duration_s': 0.6, 'action': 'pause', 'target': {'role': 'origin'}}]")));

    boolean isFirstCut = readEvents(HistoryEvent.Fault.class).get(0).servers().contains("camera-0");
    List<HistoryEvent.Played> plays =
        readPlaysFrom(16).stream()
            .filter(play -> play.stream().equals(isFirstCut ? "b" : "a"))
            .toList();
    assertThat(plays.stream().filter(play -> play.outcome().isWhole()))
        .hasSizeGreaterThan(98 * plays.size() / 100);
  }
}

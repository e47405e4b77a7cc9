package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.protocol.phone.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Playout against the real origin, while cameras pause and timelines fail to arrive. */
class TimelineSimulationTest extends SimulationFixture {
  private static final String CAMERA_CRASH =
      "{'at_s':8.5,'duration_s':5,'action':'crash','target':{'role':'camera'}}";

  @ParameterizedTest
  @ValueSource(ints = {200, 2000})
  void cameraCrash_costsPhonesWithoutTowerLinkNoVideo(int segmentMs) throws IOException {
    Report report =
        runEvents(
            segmentMs,
            CAMERA_CRASH + ",{'at_s':0,'action':'cut','links':['tower'],'target':{'count':4}}");

    assertAtLeast(report, "full_share", 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2000})
  void cameraCrashWhileEdgesAreCutOff_isSkippedOnTimeAndCostsNoLaterVideo(int segmentMs)
      throws IOException {
    runEvents(
        segmentMs,
        CAMERA_CRASH
            + ",{'at_s':7,'duration_s':8.5,'action':'cut','links':['origin'],'target':{'role':'edge'}}");

    assertFullFrom(16_000 / segmentMs, segmentMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2000})
  void originOutage_costsNoLaterVideo(int segmentMs) throws IOException {
    runEvents(segmentMs, "{'at_s':7,'duration_s':6,'action':'crash','target':{'role':'origin'}}");

    assertFullFrom(14_000 / segmentMs, segmentMs);
  }

  /** The segment is published at 13.5 s, so only the longer outage outlasts its deadline. */
  @ParameterizedTest
  @CsvSource({"5, 0", "9, 12"})
  void segmentCutShort_isDegradedByItsDeadline(int outageSeconds, int minDegradedCount)
      throws IOException {
    String outage = "'at_s':7.9,'target':{},'duration_s':" + outageSeconds;
    runEvents(
        2000,
        CAMERA_CRASH
            + (",{" + outage + ",'action':'cut','links':['radio_rx']}")
            + (",{" + outage + ",'action':'set','values':{'phones.downlink_mbps':0.05}}"));

    assertThat(readEvents(HistoryEvent.Played.class))
        .filteredOn(played -> played.segment() == 4)
        .hasSize(12)
        .filteredOn(played -> played.outcome() != Outcome.FULL)
        .hasSizeGreaterThanOrEqualTo(minDegradedCount);
  }

  @Test
  void cameraPauseOnSlowTower_makesPhonesWithoutRadioSkipNothingUnpublished() throws IOException {
    runEvents(
        2000,
        CAMERA_CRASH
            + ",{'at_s':0,'action':'set','values':{'tower.delay_ms':[100,300]}}"
            + ",{'at_s':0,'action':'cut','links':['radio_rx','radio_tx'],'target':{'count':2}}");

    assertThat(readEvents(HistoryEvent.Played.class))
        .extracting(HistoryEvent.Played::segment)
        .contains(4, 7)
        .doesNotContain(5, 6);
  }

  private Report runEvents(int segmentMs, String events) throws IOException {
    return runScenario(
        createSmallScenario(
            "layout.0.phones=12", "streams.0.segment_ms=" + segmentMs, "events=[" + events + "]"));
  }

  /** The feed ends at 20 s. */
  private void assertFullFrom(int firstNumber, int segmentMs) throws IOException {
    List<HistoryEvent.Played> played = readEvents(HistoryEvent.Played.class);
    assertThat(played)
        .filteredOn(event -> event.segment() >= firstNumber)
        .hasSize(12 * (20_000 / segmentMs - firstNumber))
        .extracting(HistoryEvent.Played::outcome)
        .containsOnly(Outcome.FULL);
  }
}

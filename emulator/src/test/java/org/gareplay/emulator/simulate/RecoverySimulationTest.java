package org.gareplay.emulator.simulate;

import java.io.IOException;
import org.gareplay.emulator.report.Report;
import org.junit.jupiter.api.Test;

/** Recovery of the top rendition while live video competes for the channel and the tower. */
class RecoverySimulationTest extends SimulationFixture {
  @Test
  void lonePhone_recoversAsItsOwnHeadAndKeepsLiveVideo() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "cluster",
                "layout.0.phones=1",
                "duration_s=44",
                "tower.delay_ms=[32,96]",
                "phones.downlink_mbps=3",
                "phones.loss=0.1",
                "streams.0.renditions_mbps=[2.4,1.2,0.4]",
                "radio.max_rate_mbps=6",
                "events=[{'at_s':9,'duration_s':2.1,'action':'pause','recover':true}]"));

    assertAtLeast(report, "recovered_share", 1);
    assertAtLeast(report, "motion_share", 0.75);
  }

  @Test
  void crowdWithSlowDownlinks_recoversOverTheRadio() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "cluster",
                "layout.0.phones=12",
                "streams.0.renditions_mbps=[3.2,1.6,0.4]",
                "streams.0.segment_ms=200",
                "duration_s=42",
                "radio.max_rate_mbps=18",
                "tower.delay_ms=[75,223]",
                "phones.downlink_mbps=2.5",
                "events=[{'at_s':0,'duration_s':16,'action':'crash','recover':true,'target':{'share':0.5}}]"));

    assertAtLeast(report, "recovered_share", 1);
  }
}

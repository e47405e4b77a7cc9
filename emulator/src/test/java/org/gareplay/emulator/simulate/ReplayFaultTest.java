package org.gareplay.emulator.simulate;

import java.io.IOException;
import org.gareplay.emulator.report.Report;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long-simulation")
class ReplayFaultTest extends SimulationFixture {
  private static final String UPLOAD =
      "'renditions_mbps':[3.2,2.4,1.6,0.8,0.4],'segment_ms':200,'median_delay_s':1.5";

  @Test
  void shouldPlayPushedClipsThroughACrashOfAnEdge() throws IOException {
    Report report =
        runSampledScenario(
            readScenario(
                "goal-stand",
                "seed=1",
                "duration_s=28",
                "layout=[{'shape':'grid','columns':3,'rows':2,'width_m':8,'height_m':8,"
                    + "'phones':[30,40,35]}]",
                "clips=[{'name':'a','at_s':13,'duration_s':8,'audience':0.5,%s},".formatted(UPLOAD)
                    + "{'name':'b','at_s':14.5,'duration_s':6,'audience':0.25,%s}]"
                        .formatted(UPLOAD),
                "events=[{'at_s':16.2,'duration_s':4,'action':'crash',"
                    + "'target':{'role':'edge','count':1}}]"));

    assertAtMost(report, "clip_stall_share", 0.02);
  }
}

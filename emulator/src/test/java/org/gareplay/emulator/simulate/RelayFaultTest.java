package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.gareplay.emulator.campaign.ScenarioGenerator;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.protocol.phone.Outcome;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults of the relaying that need the channel's and the tower's models. */
@Execution(ExecutionMode.CONCURRENT)
class RelayFaultTest extends SimulationFixture {
  @Test
  void starvedTower_keepsKeyLayersAndHeads() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "starved-tower",
                "duration_s=30",
                "layout.0.phones=20",
                "tower.downloader_limit=72",
                "events=[{'at_s':13,'action':'set','values':{'tower.sector_mbps':3}}]"));

    assertAtLeast(report, "key_share", 0.99);
    assertAtMost(report, "false_takeovers", 3);
  }

  @Test
  void crowdThatReturnsAfterAMinute_recoversWithin30s() throws IOException {
    runScenario(
        readScenario(
            "cluster",
            "duration_s=98",
            "layout.0.phones=40",
            "phones.loss=0.3",
            "streams.0.segment_ms=200",
            "events=[{'at_s':7,'duration_s':59,'action':'crash','recover':true,'target':{'role':'member','count':33}}]"));
  }

  @Test
  void smallClusterWithSlowDownlinks_recoversWithin30sBesideLiveVideo() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "cluster",
                "duration_s=54",
                "layout.0.phones=8",
                "phones.downlink_mbps=2.5",
                "tower.downloader_limit=5",
                "streams.0.segment_ms=200",
                "streams.0.renditions_mbps=[0.8,0.4]",
                "events=[{'at_s':3,'duration_s':18,'action':'crash','recover':true,'target':{'role':'member','count':6}}]"));

    assertThat(report.getMotionShareFrom(24)).isGreaterThan(0.99);
  }

  @Test
  void slowHeadBesideFasterMembers_handsOverForTheirRecovery() throws IOException {
    runScenario(
        readScenario(
            "cluster",
            "seed=2",
            "duration_s=46",
            "layout.0.phones=8",
            "phones.downlink_mbps=2.8",
            "tower.downloader_limit=4",
            "streams.0.segment_ms=200",
            "streams.0.renditions_mbps=[0.8,0.4]",
            "events=[{'at_s':3,'duration_s':11,'action':'crash','recover':true,'target':{'role':'member','count':6}},"
                + "{'at_s':2.5,'action':'set','target':{'role':'head'},'values':{'phones.downlink_mbps':1.1}}]"));
  }

  /** Live video and the backlog need nine tenths of what three downlinks carry in 30 s. */
  @Test
  void slowDownlinksWithThreePermits_recoverWithin30s() throws IOException {
    runScenario(
        readScenario(
            "cluster",
            "duration_s=54",
            "layout.0.phones=8",
            "phones.downlink_mbps=1.2",
            "tower.downloader_limit=5",
            "streams.0.segment_ms=200",
            "streams.0.renditions_mbps=[0.8,0.4]",
            "events=[{'at_s':3,'duration_s':18,'action':'crash','recover':true,'target':{'role':'member','count':6}}]"));
  }

  /** About half of all seeds lose motion, so the first of these that does ends the test. */
  @Test
  @ExpectedToFail("Recovery takes the permits and the airtime that serve unreached phones live")
  void recoveryBeyondTheHeadsReach_keepsLiveVideo() throws IOException {
    for (int seed = 1; seed <= 8; seed++) {
      Report report =
          runSampledScenario(
              readScenario(
                  "cluster",
                  "seed=" + seed,
                  "duration_s=54",
                  "layout=[{'shape':'disc','radius_m':14,'phones':30}]",
                  "radio={'width_mhz':80,'path_loss_exponent':3.1,'shadowing_db':7.04,'power_control':false,'busy_dbm':-62}",
                  "phones={'loss':[0.2,0.24],'body_loss_db':[4,5],'tx_bias_db':[-3.38,-0.83],'downlink_mbps':[2,2.83]}",
                  "tower={'edges_per_sector':1,'delay_ms':[169,183],'downloader_limit':7}",
                  "streams.0.segment_ms=200",
                  "streams.0.renditions_mbps=[3.2,2.4,1.6,0.8,0.4]",
                  "events=[{'at_s':0,'duration_s':[17.49,17.99],'action':'crash','recover':true,'target':{'share':0.5}}]"));

      assertThat(report.getMotionShareFrom(24)).as("seed %d", seed).isGreaterThan(0.99);
    }
  }

  @Test
  void recoveryWithoutASparePermit_addsAndDropsNoHead() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "cluster",
                "duration_s=30",
                "layout.0.phones=8",
                "phones.downlink_mbps=2.5",
                "tower.downloader_limit=3",
                "streams.0.segment_ms=200",
                "streams.0.renditions_mbps=[0.8,0.4]",
                "events=[{'at_s':5,'duration_s':3,'action':'crash','recover':true,'target':{'role':'member','count':4}}]"));

    assertAtMost(report, "false_takeovers", 0);
  }

  @Test
  void forgedFeedback_keepsTheRendition() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "cluster",
                "duration_s=24",
                "layout.0.phones=20",
                "streams.0.renditions_mbps=[2,1]",
                "events=[{'at_s':6,'action':'forge','kinds':['feedback'],'target':{'role':'member','count':3}}]"));

    assertThat(report.getNumber("full_share")).isGreaterThan(0.99);
  }

  @Test
  void headsThatCrashBesideForgedFeedback_areReplacedWithinOneSecond() throws IOException {
    runSampledScenario(
        readScenario(
            "cluster",
            "seed=9112",
            "duration_s=24",
            "layout=[{'shape':'grid','columns':2,'rows':1,'width_m':8,'height_m':8,'phones':[35,20]}]",
            "streams=[{'name':'live','mbps':3}]",
            "events=[{'at_s':8,'action':'forge','kinds':['feedback'],'target':{'role':'member','count':1}},{'at_s':14.5,'duration_s':3,'action':'crash','target':{'role':'head','count':2}}]"));
  }

  @Test
  void formerSlowHeadThatFallsMute_isReplacedWithinOneSecond() throws IOException {
    runSampledScenario(
        readScenario(
            "cluster",
            "seed=2",
            "warmup_s=5",
            "origin={'replicas':1}",
            "duration_s=17",
            "layout=[{'shape':'disc','radius_m':10,'phones':18}]",
            "streams=[{'name':'live','mbps':1,'segment_ms':2000}]",
            "events=[{'at_s':7.41,'target':{'role':'head','count':3},'label':'a','action':'set','values':{'phones.downlink_mbps':0.1}},{'at_s':10.4,'target':{'label':'a'},'action':'cut','links':['radio_tx']}]",
            "tower={'downloader_limit':5,'delay_ms':[20,40]}"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8, 14})
  void successorOfASlowHead_isReplacedWithinOneSecond(int seed) throws IOException {
    runSampledScenario(
        readScenario(
            "cluster",
            "seed=" + seed,
            "warmup_s=5",
            "origin={'replicas':1}",
            "duration_s=17",
            "layout=[{'shape':'disc','radius_m':10,'phones':18}]",
            "streams=[{'name':'live','mbps':1,'segment_ms':2000}]",
            "events=[{'at_s':7.6,'target':{'role':'head','count':2},'label':'a','action':'set','values':{'phones.downlink_mbps':0.02}},{'at_s':10.2,'target':{'role':'head','count':3},'action':'cut','links':['tower']}]",
            "tower={'downloader_limit':5,'delay_ms':[20,40]}"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 17})
  void headsThatAllLoseASlowTower_areReplacedWithinOneSecond(int seed) throws IOException {
    runSampledScenario(
        readScenario(
            "cluster",
            "seed=" + seed,
            "warmup_s=5",
            "origin={'replicas':1}",
            "duration_s=14",
            "layout=[{'shape':'disc','radius_m':10,'phones':18}]",
            "streams=[{'name':'live','mbps':1,'segment_ms':200}]",
            "events=[{'at_s':8.18,'target':{'role':'head','count':3},'action':'cut','links':['tower']}]",
            "tower={'downloader_limit':8,'delay_ms':[80,160]}"));
  }

  /** The first appointee is a former head, and hands over again before the video returns. */
  @Test
  void headThatCrashesWithoutVideo_isReplacedByTheSuccessorOfItsSuccessor() throws IOException {
    runScenario(
        readScenario(
            "cluster",
            "seed=5",
            "warmup_s=5",
            "duration_s=24",
            "origin={'replicas':1}",
            "layout=[{'shape':'disc','radius_m':6,'phones':10}]",
            "streams=[{'name':'live','mbps':0.2,'segment_ms':200}]",
            "events=[{'at_s':8,'duration_s':6,'action':'cut','links':['origin'],'target':{'role':'camera'}},{'at_s':[9,13.5],'action':'crash','target':{'role':'head','count':1}}]"));
  }

  @Test
  @Tag("long-simulation")
  void headsThatPauseDuringAChangeOfEdge_areReplacedWithinOneSecond() throws IOException {
    String renditions = "'segment_ms':2000,'renditions_mbps':";
    Report report =
        runSampledSimulation(
            readScenario(
                "cluster",
                "seed=5",
                "duration_s=35",
                "layout=[{'shape':'grid','columns':3,'rows':2,'width_m':8,'height_m':8,'phones':[70,40,25]}]",
                "streams=[{'name':'live','mbps':3," + renditions + "[2.4,1.8,1.2,0.6,0.3]}]",
                "clips=[{'name':'upload','at_s':11,'duration_s':20,'audience':0.3,'median_delay_s':3,"
                    + renditions
                    + "[3.2,2.4,1.6,0.8,0.4]}]",
                "events=[{'at_s':10,'action':'set','values':{'tower.sector_mbps':6},'duration_s':30},"
                    + "{'at_s':14.2,'action':'pause','duration_s':3,'target':{'role':'head','count':1}},"
                    + "{'at_s':19.1,'action':'crash','duration_s':3,'target':{'role':'edge','count':1}},"
                    + "{'at_s':25.3,'action':'crash','wipe':true,'duration_s':[0.5,3],'target':{'role':'edge'}},"
                    + "{'at_s':28.9,'action':'pause','recover':true,'duration_s':4,'target':{'role':'head','count':2}}]"));

    assertThat(report.formatViolations()).singleElement().asString().contains("without sha256");
  }

  @Test
  void smallVenue_keepsItsHealthyHeads() throws IOException {
    Report report =
        runScenario(
            ScenarioGenerator.generateScenario(810225, ScenarioGenerator.Options.WHOLE_ENVELOPE));

    assertAtMost(report, "false_takeovers", 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'action':'pause','duration_s':2",
        "'action':'cut','links':['tower'],'duration_s':3"
      })
  void edgeThatReturns_keepsTheHeads(String fault) throws IOException {
    runScenario(
        createSmallScenario(
            "duration_s=15",
            "warmup_s=4",
            "streams.0.segment_ms=200",
            "events=[{'at_s':7.3,"
                + fault
                + ",'target':{'role':'edge','count':1,'clusters':[0]}}]"));

    assertThat(readEvents(HistoryEvent.HeadStarted.class))
        .noneMatch(start -> start.timeUs() > 7_300_000 && start.timeUs() < 11_000_000);
  }

  @Test
  void threeHeadsWithBlockedDownlinks_areReplaced() throws IOException {
    assertAtLeast(blockThreeDownlinks(), "key_share", 0.95);
  }

  @Test
  void threeHeadsWithBlockedDownlinks_costNoMotionOnceReplaced() throws IOException {
    assertThat(blockThreeDownlinks().getMotionShareFrom(12)).isGreaterThan(0.99);
  }

  @Test
  void headsThatCrashInAQuietScene_areReplacedWithinOneSecond() throws IOException {
    runScenario(
        readScenario(
            "cluster",
            "duration_s=15",
            "warmup_s=4",
            "seed=580007",
            "streams.0.segment_ms=200",
            "events=[{'at_s':7.9,'action':'set','values':{'streams.0.size_factor':0.03}},{'at_s':8.9,'action':'crash','target':{'role':'head','count':3}}]"));
  }

  /** As in a ground of 100,000 seats, each head has one frame in a cycle of about 500 ms. */
  @Test
  void headsThatCrashOnAnOvercrowdedChannel_areReplacedWithinOneSecond() throws IOException {
    runSampledScenario(
        readScenario(
            "cluster",
            "duration_s=10",
            "warmup_s=4",
            "layout=[{'shape':'grid','columns':8,'rows':6,'width_m':3,'height_m':3,'phones':6}]",
            "radio.max_rate_mbps=6",
            "tower={'sectors':6,'downloader_limit':200,'delay_ms':[40,200]}",
            "streams=[{'name':'live','segment_ms':200,'mbps':0.8}]",
            "events=[{'at_s':4.6,'action':'crash','target':{'role':'head','count':1}}]"));
  }

  @Test
  void headsThatLoseTheirReceiversInTurn_costNoOtherPhoneASegment() throws IOException {
    String fault = "'action':'cut','links':['radio_rx'],'target':{'role':'head','count':5}";
    for (int seed = 1; seed <= 6; seed++) {
      runSampledScenario(
          readScenario(
              "cluster",
              "seed=" + seed,
              "duration_s=14",
              "warmup_s=4",
              "phones.loss=[0.1,0.3]",
              "streams.0.segment_ms=200",
              "events=[{'at_s':5.6,%1$s},{'at_s':6.6,%1$s},{'at_s':7.6,%1$s}]".formatted(fault)));
      List<Integer> faultyPhones =
          readEvents(HistoryEvent.Fault.class).stream()
              .flatMap(event -> event.phones().stream())
              .toList();
      assertThat(readEvents(HistoryEvent.Played.class))
          .filteredOn(played -> played.outcome() == Outcome.SKIPPED && played.timeUs() > 6_000_000)
          .allMatch(played -> faultyPhones.contains(played.phone()));
    }
  }

  @Test
  void onlyHeadsWithBlockedDownlinks_areReplaced() throws IOException {
    for (int seed : List.of(7703, 7710, 7711)) {
      Report report =
          runScenario(
              readScenario(
                  "cluster",
                  "seed=" + seed,
                  "duration_s=24",
                  "warmup_s=5",
                  "layout=[{'shape':'grid','columns':2,'rows':1,'width_m':10,'height_m':10,'phones':14}]",
                  "streams=[{'name':'live','mbps':0.8,'segment_ms':200}]",
                  "tower={'edges_per_sector':2,'downloader_limit':10}",
                  "events=[{'at_s':6.92,'action':'crash','target':{'role':'head'}},{'at_s':7.43,'action':'set','target':{'role':'head'},'values':{'phones.downlink_mbps':0.05}}]"));
      assertThat(report.getMotionShareFrom(14)).isGreaterThan(0.9);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.3})
  void allFiveHeadsWithSlowDownlinks_areReplaced(double downlinkMbps) throws IOException {
    Report report =
        runScenario(
            readScenario(
                "cluster",
                "seed=7704",
                "duration_s=18",
                "warmup_s=5",
                "layout.0.phones=20",
                "streams=[{'name':'live','mbps':3,'segment_ms':200}]",
                "events=[{'at_s':7.43,'action':'set','target':{'role':'head'},'values':{'phones.downlink_mbps':%s}}]"
                    .formatted(downlinkMbps)));

    assertThat(report.getMotionShareFrom(12)).isGreaterThan(0.99);
  }

  private Report blockThreeDownlinks() throws IOException {
    return runScenario(
        readScenario(
            "cluster",
            "duration_s=20",
            "seed=560013",
            "streams.0.segment_ms=200",
            "events=[{'at_s':[8,10],'action':'set','target':{'role':'head','count':3},'values':{'phones.downlink_mbps':0.05}}]"));
  }
}

package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.emulator.simulate.InterceptingPlugin;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.emulator.simulate.SimulationOptions;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long-simulation")
class MatchDayTest {
  @TempDir private Path directory;

  @Test
  void wideBlock_hasASampleInProportionToItsArea() throws IOException {
    Scenario scenario = createSample(List.of(createBlock(0, 4.6), createBlock(20, 11.3)));
    assertThat(scenario.drawVenue().clusters())
        .extracting(Venue.Cluster::phoneCount)
        .containsExactly(10, 70);
  }

  @Test
  void scenario_hasTheDefaultRenditionsOfPublish() throws IOException {
    assertThat(createSample(List.of(createBlock(0, 4.6))).streams().get(0).encoding().lowerMbps())
        .containsExactly(3.2, 2.4, 1.6, 1.2, 0.8, 0.6, 0.4);
  }

  @Test
  void thinBlock_keepsItsShapeAndSlope() throws IOException {
    List<Seat> seats = new ArrayList<>();
    for (int index = 0; index < 120; index++) {
      int row = index % 2;
      seats.add(new Seat(0.75 * (index - row), row, 0.5 * row, "", ""));
    }
    Scenario scenario = createSample(List.of(SeatBlock.createBlock(seats, "A")));

    assertThat(scenario.drawVenue().phones())
        .map(phone -> new Seat(phone.xM(), phone.yM(), phone.zM(), "", ""))
        .containsExactlyInAnyOrderElementsOf(seats);
  }

  @Test
  void sampleWithHeavyLoss_cannotTopUpEveryMember() throws IOException {
    DoubleSummaryStatistics motionShares = new DoubleSummaryStatistics();
    for (int seed = 1; seed <= 10; seed++) {
      motionShares.accept(simulateHeavyLoss(seed).getNumber("motion_share"));
    }
    // One seed's share depends on which phones serve as heads. Seeds 101 to 120 have a mean of 0.74
    // and a standard deviation of 0.145, so this limit is 2.8 standard errors above that mean.
    assertThat(motionShares.getAverage()).isLessThanOrEqualTo(0.87);
    assertThat(motionShares.getMin()).isGreaterThanOrEqualTo(0.3);
  }

  @Test
  void crowdOnASmallTower_playsWithinTenPercentOfItsSample() throws Exception {
    // Single seeds give 2.3 to 3.3 Mbit/s, so only a mean resolves 10 %.
    assertThat(simulateSmallTower(10, 40))
        .isCloseTo(simulateSmallTower(100, 20), withinPercentage(10));
  }

  /** Returns the mean bitrate of the seeds 1 to {@code seedCount}. */
  private double simulateSmallTower(int phoneCount, int seedCount) throws Exception {
    List<Callable<Report>> runs = new ArrayList<>();
    for (int seed = 1; seed <= seedCount; seed++) {
      Scenario scenario =
          createSample(
              List.of(createBlock(0, 4), createBlock(8, 4), createBlock(16, 4)),
              "seed=" + seed,
              "tower.sector_mbps=10",
              "layout.0.phones=" + phoneCount);
      runs.add(
          () -> Simulation.runSimulation(scenario, directory.resolve("out-" + scenario.seed()), 1));
    }
    DoubleSummaryStatistics playedMbps = new DoubleSummaryStatistics();
    ExecutorService executor = Executors.newFixedThreadPool(4);
    try {
      for (Future<Report> run : executor.invokeAll(runs)) {
        playedMbps.accept(run.get().getNumber("played_mbps"));
      }
    } finally {
      executor.shutdown();
    }
    return playedMbps.getAverage();
  }

  private Report simulateHeavyLoss(int seed) throws IOException {
    Scenario scenario =
        createSample(
            List.of(createBlock(0, 4), createBlock(8, 4), createBlock(16, 4)),
            "seed=" + seed,
            "warmup_s=6",
            "duration_s=12",
            "events=[]",
            "phones.loss=0.95",
            "streams.0={\"name\": \"live\", \"mbps\": 0.3, \"segment_ms\": 200}");
    TopUpCounter counter = new TopUpCounter();
    Report report =
        Simulation.runSimulation(
            scenario, SimulationOptions.createDefault(directory.resolve("out"), 1), counter);
    // The whole crowd has top-up permits for 22 of 285 members, and a sampled member represents 19.
    // Without the sample filter, all 15 members get top-ups at once.
    assertThat(counter.countPeakMembers()).isBetween(1, 4);
    return report;
  }

  /** GaReplay, with a count of the phones that get top-ups and no stripes for others. */
  private static final class TopUpCounter extends InterceptingPlugin {
    private static final long WINDOW_US = 1_000_000;

    private record Delivery(long sentAtUs, int phoneId, int quota) {}

    private final List<Delivery> deliveries = new ArrayList<>();

    @Override
    public PhoneNode createPhone(
        PhoneConfig config,
        PhoneHost host,
        PhoneListener listener,
        ContentStore store,
        ContentEngine engine) {
      return observeCalls(
          PhoneNode.class,
          super.createPhone(config, host, listener, store, engine),
          (method, arguments) -> {
            if (method.getName().equals("onTowerMessage")
                && DownlinkMessage.parseMessage((byte[]) arguments[2])
                    instanceof DownlinkMessage.Stripe stripe) {
              deliveries.add(
                  new Delivery(stripe.edgeTimeUs(), config.ticket().phoneId(), stripe.quota()));
            }
          });
    }

    /** Returns the most members that were sent a top-up within {@link #WINDOW_US}. */
    int countPeakMembers() {
      // The tower delays each phone differently, so deliveries are not in the order of sending.
      deliveries.sort(Comparator.comparingLong(Delivery::sentAtUs));
      Map<Integer, Long> stripeTimesUs = new HashMap<>();
      Map<Integer, Long> topUpTimesUs = new HashMap<>();
      int peakCount = 0;
      for (Delivery delivery : deliveries) {
        long nowUs = delivery.sentAtUs();
        stripeTimesUs.values().removeIf(timeUs -> nowUs - timeUs > WINDOW_US);
        topUpTimesUs.values().removeIf(timeUs -> nowUs - timeUs > WINDOW_US);
        if (delivery.quota() > 0) {
          stripeTimesUs.put(delivery.phoneId(), nowUs);
          topUpTimesUs.remove(delivery.phoneId());
        } else if (!stripeTimesUs.containsKey(delivery.phoneId())) {
          topUpTimesUs.put(delivery.phoneId(), nowUs);
          peakCount = Math.max(peakCount, topUpTimesUs.size());
        }
      }
      return peakCount;
    }
  }

  /** Returns 100 seats that cover a disc evenly, along Fermat's spiral. */
  private static SeatBlock createBlock(double xM, double radiusM) {
    List<Seat> seats = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      double distanceM = radiusM * Math.sqrt((index + 0.5) / 100);
      double angle = index * Math.PI * (3 - Math.sqrt(5));
      seats.add(
          new Seat(
              xM + distanceM * StrictMath.cos(angle),
              distanceM * StrictMath.sin(angle),
              0,
              "",
              ""));
    }
    return new SeatBlock(seats, "A", xM, 0, 0, radiusM);
  }

  private Scenario createSample(List<SeatBlock> blocks, String... assignments) throws IOException {
    new Ground(List.of(blocks))
        .createVenueFile(new VenueFile.Radio(20, 54, 15), 100)
        .writeFile(directory.resolve(MatchDay.VENUE_FILE_NAME));
    Files.writeString(
        directory.resolve(MatchDay.SEAT_FILE_NAME), MatchDay.formatSeatPositions(blocks));
    return ScenarioParser.parseJson(
        MatchDay.formatScenario(blocks, 10, 20), directory, List.of(assignments));
  }
}

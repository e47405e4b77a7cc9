package org.gareplay.emulator.demo;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.realtime.EmulationOptions;
import org.gareplay.emulator.realtime.Snapshot;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.dashboard.EmulatedVenue;
import org.gareplay.server.ingest.BuiltInCamera;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.ResourceStack;

/** One match of the demo: an interactive emulation, and a built-in camera for each stream. */
public final class DemoMatch {
  private static final String SCENARIO =
      """
      {"layout": [{"shape": "disc", "radius_m": 12.5, "phones": 100}],
       "streams": [{"name": "main", "mbps": 3.2, "renditions_mbps": [2.4, 1.6, 0.8, 0.4],
                    "segment_ms": 200, "audience": 0.6},
                   {"name": "goal", "mbps": 0.8, "renditions_mbps": [0.4],
                    "segment_ms": 200, "audience": 0.2},
                   {"name": "corner", "mbps": 0.8, "renditions_mbps": [0.4],
                    "segment_ms": 200, "audience": 0.1},
                   {"name": "wide", "mbps": 0.8, "renditions_mbps": [0.4],
                    "segment_ms": 200, "audience": 0.1}]}
      """;

  private static final int FULL_SIZE_CORE_COUNT = 4;
  private static final int REDUCED_PHONE_COUNT = 40;
  private static final long POLL_INTERVAL_MS = 1000;

  private final Scenario scenario;
  private final Emulation emulation;
  private final DemoGoal goal;

  /** Returns once every camera has published. Closing {@code resources} ends the match. */
  public DemoMatch(Scenario scenario, KeyDirectory keys, Path directory, ResourceStack resources)
      throws IOException, InterruptedException {
    this.scenario = scenario;
    emulation =
        resources.addResource(
            Emulation.start(
                scenario,
                new EmulationOptions(
                    directory,
                    EmulationOptions.DEFAULT_PHONES_PER_PROCESS,
                    /* warmUp= */ false,
                    /* interactive= */ true,
                    EmulationOptions.Network.createLoopback(keys))));
    BuiltInCamera.View[] views = BuiltInCamera.View.values();
    List<DemoCamera> cameras = new ArrayList<>();
    for (StreamSettings stream : scenario.streams()) {
      cameras.add(
          resources.addResource(
              new DemoCamera(
                  emulation.getVenue(),
                  keys,
                  stream.name(),
                  new BuiltInCamera(views[cameras.size() % views.length], stream.getFormat()),
                  directory.resolve("spool-" + cameras.size()))));
    }
    // All angles show the same instant only if the cameras start together.
    OriginApiClient api = new OriginApiClient(emulation.getVenue(), keys);
    goal = new DemoGoal(emulation, api, Instant.now());
    cameras.forEach(DemoCamera::startCapture);
    for (DemoCamera camera : cameras) {
      camera.awaitFirstSegment();
    }
    if (!cameras.isEmpty()) {
      List<String> names = scenario.streams().stream().map(StreamSettings::name).toList();
      api.sendRequest("PUT", "streams/order", Map.of("names", names));
    }
  }

  /** Returns the demo's scenario for this machine, changed by {@code assignments}. */
  public static Scenario createScenario(int durationS, List<String> assignments) {
    List<String> allAssignments = new ArrayList<>(List.of("duration_s=" + durationS));
    if (Runtime.getRuntime().availableProcessors() < FULL_SIZE_CORE_COUNT) {
      allAssignments.add("layout.0.phones=" + REDUCED_PHONE_COUNT);
    }
    allAssignments.addAll(assignments);
    return ScenarioParser.parseJson(SCENARIO, Path.of(""), allAssignments);
  }

  public Emulation getEmulation() {
    return emulation;
  }

  public EmulatedVenue createDashboardVenue() throws IOException {
    return new DemoVenue(emulation, goal);
  }

  /** Waits for the end of the scenario, and reports each failure of the emulation once. */
  public void awaitEnd(Consumer<String> failureListener) throws InterruptedException {
    Set<String> reportedFailures = new HashSet<>();
    Snapshot snapshot = emulation.getSnapshot();
    // The wall clock decides, because the time of a failed medium stands still.
    long endNs = System.nanoTime() + (long) (1e9 * (scenario.durationS() - snapshot.timeS()));
    for (; System.nanoTime() - endNs < 0; snapshot = emulation.getSnapshot()) {
      snapshot.failures().stream().filter(reportedFailures::add).forEach(failureListener);
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }
}

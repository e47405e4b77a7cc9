package org.gareplay.emulator.realtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.gareplay.client.GaReplayClient;
import org.gareplay.emulator.harness.Histories;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.realtime.control.HostHealth;
import org.gareplay.emulator.realtime.radio.LagCounter;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs real processes. No assertion depends on a deadline being met. */
@Timeout(300)
class EmulationTest {
  private static final String SCENARIO =
      """
      {"duration_s": 10, "warmup_s": 0, "playout_delay_ms": 60000,
       "origin": {"replicas": 1}, "tower": {"edges_per_sector": 1},
       "layout": [{"shape": "disc", "radius_m": 5, "phones": 8}],
       "streams": [{"name": "live", "mbps": 0.2}]}
      """;

  @TempDir Path directory;

  @Test
  void runWritesAReportAndLeavesNoProcessOrData() throws IOException {
    List<ProcessHandle> processes;
    Report report;
    try (Emulation emulation =
        Emulation.start(parseScenario(), new EmulationOptions(directory, 7, false, false, null))) {
      processes = listProcesses("NodeProcess");
      report = emulation.awaitReport(timeS -> {});
    }

    assertThat(processes).hasSize(4).noneMatch(ProcessHandle::isAlive);
    assertThat(report.formatViolations()).isEmpty();
    assertThat(report.getNumber("payload_phone_count")).isEqualTo(8);
    assertThat(report.json().at("/real_time/medium_windows/count").asLong()).isPositive();
    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder("history.jsonl", "report.json", "report.html", "logs");
  }

  @Test
  void serverFaultsAndRenditionsWorkOnRealProcesses() throws IOException {
    Scenario scenario =
        parseScenario(
            "duration_s=16",
            "origin.replicas=3",
            "radio.rssi=false",
            "streams.0.segment_ms=500",
            "streams.0.renditions_mbps=[0.1]",
            """
   clips=[{"name": "goal", "at_s": 1, "duration_s": 1, "segment_ms": 500, "renditions_mbps": [0.1], "audience": 0.5}]""",
            """
   events=[{"at_s": 1, "duration_s": 1, "action": "cut", "links": ["origin"], "leader_only": true, "target": {"role": "edge"}},
           {"at_s": 1, "duration_s": 1, "action": "clock_step", "offset_ms": 600000, "target": {"role": "origin_leader"}},
           {"at_s": 3.3, "duration_s": 1, "action": "crash", "target": {"role": "camera"}},
           {"at_s": 8, "duration_s": 1, "action": "crash", "disk_age_s": 5, "target": {"role": "origin", "count": 1}}]""");
    try (Emulation emulation =
        Emulation.start(scenario, new EmulationOptions(directory, 8, false, false, null))) {
      Report report = emulation.awaitReport(timeS -> {});
      assertThat(report.json().path("warnings").toString()).doesNotContain("ended unexpectedly");
    }

    assertThat(Histories.readEvents(directory, HistoryEvent.Captured.class))
        .extracting(HistoryEvent.Captured::segment)
        .contains(6, 12)
        .doesNotContain(7, 11);
    assertThat(Histories.readEvents(directory, HistoryEvent.Published.class))
        .extracting(HistoryEvent.Published::segment)
        .contains(0, 6);
    assertThat(Histories.readEvents(directory, HistoryEvent.ClipPublished.class))
        .singleElement()
        .matches(clip -> clip.renditions().size() == 2);
  }

  /** The upload needs 4 s of commits. Beside a new attempt per second, it would need about 50 s. */
  @Test
  void slowUploadIsNotSubmittedAgain() throws IOException {
    Scenario scenario =
        parseScenario(
            "duration_s=15",
            "origin.fsync_ms=100",
            """
   clips=[{"name": "goal", "at_s": 0, "duration_s": 4, "segment_ms": 100, "audience": 0}]""");
    try (Emulation emulation =
        Emulation.start(scenario, new EmulationOptions(directory, 8, false, false, null))) {
      emulation.awaitReport(timeS -> {});
    }

    assertThat(Histories.readEvents(directory, HistoryEvent.ClipPublished.class)).hasSize(1);
  }

  @Test
  void warmUpLeavesNoSegmentsInTheRun() throws IOException {
    try (Emulation emulation =
        Emulation.start(
            parseScenario("layout.0.phones=50"),
            new EmulationOptions(directory, 50, true, false, null))) {
      assertThat(emulation.awaitReport(timeS -> {}).formatViolations()).isEmpty();
    }

    assertThat(Histories.readEvents(directory, HistoryEvent.Published.class))
        .extracting(HistoryEvent.Published::segment)
        .startsWith(0);
  }

  @Test
  void localClientReceivesASavedSegmentAfterTheServersWereKilled() throws Exception {
    byte[] source = new byte[50_000];
    new Random(1).nextBytes(source);
    CompletableFuture<Manifest> saved = new CompletableFuture<>();
    try (Emulation emulation =
            Emulation.start(
                parseScenario("duration_s=600"),
                new EmulationOptions(directory, 7, false, true, null));
        PublisherClient publisher =
            PublisherClient.start(
                emulation.getVenue(),
                emulation.getKeys(),
                "live",
                StreamFormat.BASIC,
                directory.resolve("spool"),
                saved::complete)) {
      publisher.addChunk(new CaptureChunk(Layers.createChunk(source, 5000, 2000, true)), true);
      saved.get();
      List<ProcessHandle> servers = listProcesses("ORIGIN|EDGE");
      for (String target : List.of("{\"role\": \"origin\"}", "{\"role\": \"edge\"}", "{}")) {
        emulation.injectEvent(
            "{\"at_s\": 0, \"action\": \"crash\", \"duration_s\": 0.5, \"wipe\": %b, \"target\": %s}"
                .formatted(target.equals("{}"), target));
      }
      for (ProcessHandle server : servers) {
        server.onExit().get();
      }
      double restartTimeS = emulation.getSnapshot().timeS() + 1;
      while (emulation.getSnapshot().timeS() < restartTimeS) {
        Thread.sleep(50);
      }

      assertThat(servers).hasSize(2);
      assertThat(fetchFirstSegment(emulation.getLocalClient()).get()).isEqualTo(source);
    }
  }

  @Test
  void phoneInItsOwnProcessRestartsWithAWipedCache() throws IOException {
    Scenario scenario =
        parseScenario(
            "duration_s=6",
            "layout.0.phones=1",
            """
            events=[{"at_s": 1, "duration_s": 0.5, "action": "crash", "wipe": true, "target": {}}]""");
    try (Emulation emulation =
        Emulation.start(scenario, new EmulationOptions(directory, 1, true, false, null))) {
      Report report = emulation.awaitReport(timeS -> {});

      assertThat(report.json().path("warnings").toString()).doesNotContain("ended unexpectedly");
    }
  }

  @Test
  void tooManyProcessesAreRefusedBeforeAnyStarts() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                Emulation.start(
                    parseScenario("layout.0.phones=300"),
                    new EmulationOptions(directory, 1, false, false, null)))
        .withMessageContaining("--phones-per-process is 1");
  }

  @Test
  void runThatLosesAProcessForGoodIsIncomplete() throws IOException {
    try (Emulation emulation =
        Emulation.start(parseScenario(), new EmulationOptions(directory, 8, false, false, null))) {
      listProcesses("PHONE").forEach(ProcessHandle::destroyForcibly);
      assertThat(emulation.awaitReport(timeS -> {}).getExitCode()).isEqualTo(2);
    }
  }

  @Test
  void runThatEndsBeforeItsStartLeavesNoEarlierResults() throws IOException {
    Path output = Files.createDirectory(directory.resolve("run"));
    for (String name : List.of("history.jsonl", "report.json", "report.html", "phones.csv")) {
      Files.createFile(output.resolve(name));
    }
    KeyGenerator.generateKeys(directory.resolve("keys"), List.of());
    try (ServerSocket occupied = new ServerSocket(0)) {
      EmulationOptions.Network network =
          new EmulationOptions.Network(
              new Address(Address.LOOPBACK_HOST, occupied.getLocalPort()),
              new KeyDirectory(directory.resolve("keys")),
              Map.of(),
              0);
      assertThatIOException()
          .isThrownBy(
              () ->
                  Emulation.start(
                      parseScenario(), new EmulationOptions(output, 8, false, false, network)));
    }
    assertThat(output).isEmptyDirectory();
  }

  @Test
  void scenariosPauseIsNotReportedAsLag() {
    HostHealth late =
        new HostHealth(new LagCounter.Totals(1, 1, 4_000_000), LagCounter.Totals.ZERO, 0, 0, 0);
    RemoteProcess process = new RemoteProcess(null, 0, false);
    assertThat(process.takeHealth(1_000_000, late)).isEqualTo(late);

    process.markResumed();

    assertThat(process.takeHealth(5_000_000, late)).isEqualTo(HostHealth.ZERO);
    assertThat(process.takeHealth(6_000_000, late)).isEqualTo(late);
  }

  @Test
  void lagIsReportedAsLag() {
    RunHealth health = new RunHealth(parseScenario());
    health.addWindow(0, 30_000, LagCounter.Totals.ZERO, 0);

    assertThat(health.finishFigures(1)).containsEntry("kept_up", false);
    assertThat(health.getWarnings())
        .singleElement()
        .asString()
        .contains("The medium could not keep up");
  }

  private Scenario parseScenario(String... assignments) {
    return ScenarioParser.parseJson(SCENARIO, directory, List.of(assignments));
  }

  private static List<ProcessHandle> listProcesses(String pattern) throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      // ProcessHandle.info() truncates a command line with a long class path.
      if (Pattern.compile(pattern)
          .matcher(Files.readString(Path.of("/proc/" + child.pid() + "/cmdline")))
          .find()) {
        processes.add(child);
      }
    }
    return processes;
  }

  private static CompletableFuture<byte[]> fetchFirstSegment(GaReplayClient client) {
    CompletableFuture<byte[]> fetched = new CompletableFuture<>();
    client.addListener(
        new PhoneListener() {
          @Override
          public void onSegmentPlayed(
              String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {}

          @Override
          public void onSegmentFetched(String stream, int segment, byte[] bytes) {
            fetched.complete(bytes);
          }
        });
    client.requestSegments("live", 0, 0);
    return fetched;
  }
}

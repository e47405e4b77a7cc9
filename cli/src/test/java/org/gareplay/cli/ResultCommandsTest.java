package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.BoundingBox;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gareplay.player.TestBrowser;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code sweep} once, then {@code check} and {@code compare} on its output. */
class ResultCommandsTest {
  @TempDir static Path directory;

  private record Execution(int exitCode, String output) {}

  @BeforeAll
  static void runSweep() throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("small.json"),
            """
        {"duration_s": 14, "layout": [{"shape": "disc", "radius_m": 5, "phones": 8}]}
        """);

    Execution sweep =
        executeCommand(
            "sweep",
            scenario,
            "--out",
            directory,
            "--vary",
            "streams.0.mbps=0.2,0.4",
            "--require",
            "full_share=1");

    assertThat(sweep.output).containsPattern("small streams.0.mbps=0.4 +1/1 +1 ");
    assertThat(sweep.exitCode).isZero();
  }

  @Test
  void checkAcceptsARecordedHistory() {
    Execution check = executeCommand("check", getRunDirectory("0.2").resolve("history.jsonl"));

    assertThat(check.output)
        .contains("integrity: held", "durability: held", "playout: held", "failover: held");
    assertThat(check.exitCode).isZero();
  }

  @Test
  void checkExitsWith1IfOneOutcomeIsRemoved() throws IOException {
    Execution check = checkWithoutLine("\"played\",\"phone\":3,\"stream\":\"live\",\"segment\":4");

    assertThat(check.output).contains("playout: BROKEN", "phone 3 gave no outcome for segment 4");
    assertThat(check.exitCode).isEqualTo(1);
  }

  @Test
  void checkExitsWith2IfTheHistoryIsTruncated() throws IOException {
    Execution check = checkWithoutLine("run_ended");

    assertThat(check.output).contains("truncated");
    assertThat(check.exitCode).isEqualTo(2);
  }

  @Test
  void compareShowsOneColumnPerRun() {
    Path page = directory.resolve("two.html");

    Execution compare =
        executeCommand(
            "compare",
            getRunDirectory("0.2"),
            getRunDirectory("0.4").resolve("report.json"),
            "--html",
            page);

    assertThat(compare.output).containsPattern("scored_count +16 +16");
    assertThat(page).content().contains("mbps=0.2", "mbps=0.4");
  }

  @Test
  void pagesDrawTheirChartsInChromium() {
    List<String> errors = new ArrayList<>();
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.onPageError(errors::add);

      page.navigate(getRunDirectory("0.2").resolve("report.html").toUri().toString());
      assertThat(page.locator("#seats .legend").textContent()).isEqualTo("all full: 8");
      assertThat(page.locator("svg:has(path)").count()).isEqualTo(4);

      page.navigate(directory.resolve("compare.html").toUri().toString());
      assertThat(page.locator("#tower path").count()).isEqualTo(2);
      assertThat(page.locator("#table").textContent()).contains("tower_copies");
    }
    assertThat(errors).isEmpty();
  }

  @Test
  void reportCountsCrashedHeadsAsCrashed() {
    Path run =
        simulateEvent(
            "heads", "\"action\": \"crash\", \"target\": {\"role\": \"head\", \"count\": 3}");
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(run.resolve("report.html").toUri().toString());
      assertThat(page.locator("#mark-counts").textContent())
          .isEqualTo("○ lost as a head: 3 · ✕ crashed: 3");
    }
  }

  @Test
  void reportShowsAGapWhileNothingIsCaptured() {
    Path run =
        simulateEvent(
            "gap",
            "\"action\": \"crash\", \"duration_s\": 6, \"target\": {\"role\": \"camera\"}",
            "--set=warmup_s=2",
            "--set=duration_s=20",
            "--set=streams.0.mbps=0.2");
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(run.resolve("report.html").toUri().toString());
      assertThat(page.locator("#outcomes path[stroke='var(--full)']").count()).isEqualTo(2);
    }
  }

  @Test
  void pagesShowNoDurationWithoutSamples() {
    Path run = simulateEvent("empty", "\"action\": \"crash\", \"target\": {\"role\": \"camera\"}");
    Path file = directory.resolve("empty.html");
    assertThat(executeCommand("compare", getRunDirectory("0.2"), run, "--html", file).output)
        .containsPattern("wait_p99_ms +[0-9.]+ +n/a");
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(run.resolve("report.html").toUri().toString());
      assertThat(page.locator("#tiles").textContent()).contains("Wait, p99n/a");
      page.navigate(file.toUri().toString());
      assertThat(page.locator("tr:has(th:text-is('wait_p99_ms')) td").last().textContent())
          .isEqualTo("n/a");
    }
  }

  @Test
  void sweepRefusesToVaryTheSeedBesideSeeds() {
    Execution sweep =
        executeCommand(
            "sweep",
            directory.resolve("small.json"),
            "--out",
            directory.resolve("seeds"),
            "--vary",
            "seed=1,2",
            "--seeds",
            "3");
    assertThat(sweep.output).contains("--seeds");
    assertThat(sweep.exitCode).isEqualTo(2);
  }

  @Test
  void compareDrawsAnInfiniteWaitAsTheWorst() {
    Path run =
        simulateEvent(
            "cut",
            "\"action\": \"cut\", \"links\": [\"radio_rx\"], \"target\": {}",
            "--set=tower.sector_mbps=0.5");
    Path file = directory.resolve("infinite.html");
    executeCommand("compare", getRunDirectory("0.2"), run, "--html", file);
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(file.toUri().toString());
      Locator cells = page.locator("tr:has(th:text-is('wait_p99_ms')) td");
      assertThat(cells.last().textContent()).isEqualTo("∞");
      assertThat(cells.last().getAttribute("style")).isEqualTo("--bar: 100%;");
      assertThat(page.locator("#wait .legend span").last().textContent())
          .contains("infinite above");
      // Both curves end at the right edge, and the one with infinite waits ends lower.
      BoundingBox finiteCurve = page.locator("#wait path").first().boundingBox();
      BoundingBox infiniteCurve = page.locator("#wait path").last().boundingBox();
      assertThat(infiniteCurve.x + infiniteCurve.width)
          .isCloseTo(finiteCurve.x + finiteCurve.width, within(1.0));
      assertThat(infiniteCurve.y).isGreaterThan(finiteCurve.y + 10);
    }
  }

  /** Runs the scenario with one event at 5 s, and returns its output directory. */
  private static Path simulateEvent(String name, String eventFields, String... options) {
    Path run = directory.resolve(name);
    List<Object> arguments =
        new ArrayList<>(List.of("simulate", directory.resolve("small.json"), "--out", run));
    arguments.add("--set=events=[{\"at_s\": 5, " + eventFields + "}]");
    arguments.addAll(List.of(options));
    Execution simulation = executeCommand(arguments.toArray());
    assertThat(run.resolve("report.html")).as(simulation.output).exists();
    return run;
  }

  @Test
  void searchExitsWith1IfNoValuePasses() {
    Execution search =
        executeCommand(
            "search",
            directory.resolve("small.json"),
            "--out",
            directory.resolve("search"),
            "--path",
            "streams.0.mbps",
            "--from",
            "0.1",
            "--to",
            "0.2",
            "--step",
            "0.1",
            "--require",
            "tower_copies<0.5");

    assertThat(search.output).contains("No value passed.");
    assertThat(search.exitCode).isEqualTo(1);
  }

  private static Execution checkWithoutLine(String text) throws IOException {
    List<String> lines = Files.readAllLines(getRunDirectory("0.2").resolve("history.jsonl"));
    return executeCommand(
        "check",
        Files.write(
            directory.resolve("edited.jsonl"),
            lines.stream().filter(line -> !line.contains(text)).toList()));
  }

  private static Path getRunDirectory(String mbps) {
    return directory.resolve("small_streams.0.mbps=" + mbps).resolve("seed-1");
  }

  private static Execution executeCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        Main.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new Execution(exitCode, output.toString());
  }
}

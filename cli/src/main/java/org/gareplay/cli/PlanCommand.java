package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.gareplay.emulator.plan.Ground;
import org.gareplay.emulator.plan.Plan;
import org.gareplay.emulator.plan.PlannedRadio;
import org.gareplay.emulator.plan.Planner;
import org.gareplay.emulator.scenario.Limits;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "plan",
    description = {
      "Form blocks from seat coordinates, write the venue file and tickets, and simulate a match day.",
      "Exits with 1 if no channel width meets the target."
    })
final class PlanCommand implements Callable<Integer> {
  private static final List<Integer> WIDTHS_MHZ = List.of(20, 40, 80);
  private static final int MAX_TIME_LIMIT_MIN = 10_000;

  enum RadioKind {
    LINUX,
    ANDROID
  }

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "SEATS",
      description = "CSV file. Columns: x_m, y_m, z_m, and optionally stand and tier.")
  private Path seatFile;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "New or empty directory.")
  private Path outputDirectory;

  @Option(
      names = "--target-mbps",
      paramLabel = "MBPS",
      description = "Mean bitrate that every stand should get (default: ${DEFAULT-VALUE}).")
  private double targetMbps = 2;

  @Option(
      names = "--sector-mbps",
      paramLabel = "MBPS",
      description = "Downlink capacity of each tower sector (default: ${DEFAULT-VALUE}).")
  private double sectorMbps = 100;

  @Option(
      names = "--widths",
      split = ",",
      paramLabel = "MHZ",
      defaultValue = "20,40,80",
      description = "Channel widths to simulate (default: ${DEFAULT-VALUE}).")
  private List<Integer> widthsMhz;

  @Option(
      names = "--radio",
      paramLabel = "RADIO",
      description =
          "The phones' radio: linux (default), which is compared with android, or android.")
  private RadioKind radioKind = RadioKind.LINUX;

  @Option(
      names = "--no-aggregation",
      description = "Sends one frame per transmission at 40 and 80 MHz too.")
  private boolean noAggregation;

  @Option(
      names = "--multicast-mbps",
      paramLabel = "MBPS",
      description =
          "The access point's multicast rate, for the Android app (default: ${DEFAULT-VALUE}).")
  private int multicastMbps = 12;

  @Option(
      names = "--sample",
      paramLabel = "COUNT",
      description =
          "Phones per block, more in a wide one (default: every seat, or as many as time allows).")
  private @Nullable Integer sampleSize;

  @Option(
      names = "--time-limit-min",
      paramLabel = "MINUTES",
      description = "Approximate duration on 8 cores (default: ${DEFAULT-VALUE}).")
  private int timeLimitMin = 10;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "Simulated time, of which 14 s are not scored (default: 20 to 44, as time allows).")
  private @Nullable Integer durationS;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "Thread count, which does not change the result (default: one per core).")
  private int threadCount =
      Math.min(Runtime.getRuntime().availableProcessors(), SimulateCommand.MAX_THREAD_COUNT);

  @Override
  public Integer call() throws IOException, InterruptedException {
    SeatSurvey survey = SeatSurvey.readFile(seatFile);
    Ground ground = survey.ground();
    Planner.Options options = getOptions();
    Files.createDirectories(outputDirectory.toAbsolutePath().resolveSibling(""));
    Plan plan;
    try (StagedPath staged = StagedPath.replaceEmptyDirectory(outputDirectory)) {
      Path directory = Files.createDirectory(staged.getPath());
      KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
      KeyGenerator.generateKeys(keys.path(), List.of());
      TicketTable table = new TicketTable(keys, ground.listBlocks().size());
      KeyGenerator.writeSecretFile(directory.resolve("tickets.csv"), survey.formatTickets(table));
      ProgressPrinter progress = new ProgressPrinter(spec.commandLine().getErr());
      plan =
          new Planner(
                  ground,
                  options,
                  directory,
                  share -> progress.printProgress(share, Math.round(100 * share) + " %"))
              .writePlan();
      staged.commitContent();
    }
    spec.commandLine().getOut().println(plan.formatSummary());
    spec.commandLine()
        .getOut()
        .println("Seat map: " + outputDirectory.resolve(Plan.PAGE_FILE_NAME));
    return plan.meetsTarget() ? 0 : 1;
  }

  private Planner.Options getOptions() {
    checkRange("--duration", durationS, Planner.MIN_DURATION_S, Limits.MAX_DURATION_S);
    checkRange("--time-limit-min", timeLimitMin, 1, MAX_TIME_LIMIT_MIN);
    checkRange("--target-mbps", targetMbps, 0, Planner.MAX_TARGET_MBPS);
    checkRange("--sector-mbps", sectorMbps, 1, 1_000_000);
    checkRange("--sample", sampleSize, Planner.MIN_SAMPLE_SIZE, 1000);
    checkRange("--threads", threadCount, 1, SimulateCommand.MAX_THREAD_COUNT);
    if (widthsMhz.isEmpty() || !WIDTHS_MHZ.containsAll(widthsMhz)) {
      throw new IllegalArgumentException(
          "--widths must be among " + WIDTHS_MHZ + ", got " + widthsMhz);
    }
    if (Rate.findAtMost(multicastMbps).getMbps() != multicastMbps) {
      throw new IllegalArgumentException(
          "--multicast-mbps must be 6, 9, 12, 18, 24, 36, 48 or 54, got " + multicastMbps);
    }
    PlannedRadio android = PlannedRadio.createAndroid(multicastMbps);
    boolean isAndroid = radioKind == RadioKind.ANDROID;
    return new Planner.Options(
        isAndroid ? android : PlannedRadio.createLinux(!noAggregation),
        isAndroid ? null : android,
        // Multicast frames are 20 MHz wide on any channel.
        isAndroid ? List.of(20) : WIDTHS_MHZ.stream().filter(widthsMhz::contains).toList(),
        sampleSize,
        durationS,
        targetMbps,
        sectorMbps,
        timeLimitMin,
        threadCount);
  }

  private static void checkRange(String name, @Nullable Number value, int min, int max) {
    if (value != null && !(value.doubleValue() >= min && value.doubleValue() <= max)) {
      throw new IllegalArgumentException(
          name + " must be from " + min + " to " + max + ", got " + value);
    }
  }
}

package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The roles of a crowd benchmark, each a process on any host. See docs/load-tests.md. */
@Command(
    name = "crowd",
    description =
        "Load real servers with a crowd. Run it in the directory that has venue.json and keys.",
    scope = CommandLine.ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class CrowdCommand {
  private static final Path DIRECTORY = Path.of("").toAbsolutePath();

  /** Exits with 1 on a missed limit, 2 on bad input, and 70 on a defect. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CrowdCommand())
            .setExecutionExceptionHandler(CrowdCommand::reportFailure)
            .execute(arguments));
  }

  private static int reportFailure(
      Exception failure, CommandLine command, CommandLine.ParseResult unused) {
    if (failure instanceof IOException || failure instanceof IllegalArgumentException) {
      command.getErr().println("crowd: " + failure);
      return 2;
    }
    failure.printStackTrace(command.getErr());
    return 70;
  }

  @Command(name = "prepare", description = "Write venue.json and keys for a bowl.")
  void prepareVenue(
      @Option(names = "--phones", paramLabel = "COUNT", defaultValue = "100000") int phoneCount,
      @Option(names = "--phones-per-sector", paramLabel = "COUNT", defaultValue = "10000")
          int phonesPerSector,
      @Option(
              names = "--origins",
              paramLabel = "HOST",
              split = ",",
              required = true,
              description = "The hosts of the three replicas.")
          List<String> originHosts,
      @Option(
              names = "--edges",
              paramLabel = "HOST",
              split = ",",
              required = true,
              description =
                  "The edges' hosts, by id; a short list repeats. Sector N has 2N and 2N+1.")
          List<String> edgeHosts)
      throws IOException {
    CrowdVenue.createVenue(
        DIRECTORY, CrowdVenue.createBowl(phoneCount, phonesPerSector), originHosts, edgeHosts);
  }

  @Command(
      name = "cameras",
      description = "Publish four cameras, sample the servers, and download all video at the end.")
  void runCameras(
      @Mixin RunOptions run,
      @Option(
              names = "--data",
              paramLabel = "DIR",
              required = true,
              description = "For the spools.")
          Path dataDirectory)
      throws IOException, InterruptedException {
    new CameraWorker(new CrowdVenue(DIRECTORY), run).runCameras(dataDirectory);
  }

  @Command(name = "phones", description = "Run a range of the phones.")
  void runPhones(
      @Mixin RunOptions run,
      @Option(
              names = "--first",
              paramLabel = "ID",
              required = true,
              description = "The first phone: a multiple of 100.")
          int firstPhoneId,
      @Option(
              names = "--count",
              paramLabel = "COUNT",
              required = true,
              description = "A multiple of 100, up to " + CrowdWorker.MAX_PHONE_COUNT + ".")
          int phoneCount,
      @Option(names = "--threads", paramLabel = "COUNT", defaultValue = "2") int threadCount,
      @Option(
              names = "--rush-after-s",
              paramLabel = "SECONDS",
              description = "From then after the start, each phone asks for a cut within 5 s.")
          @Nullable Integer rushAfterS)
      throws IOException, InterruptedException {
    CrowdVenue venue = new CrowdVenue(DIRECTORY);
    int firstBlock = firstPhoneId == 0 ? 0 : CrowdVenue.countBlocks(firstPhoneId);
    int endBlock = firstBlock + CrowdVenue.countBlocks(phoneCount);
    if (endBlock > venue.file.blocks().size() || phoneCount > CrowdWorker.MAX_PHONE_COUNT) {
      throw new IllegalArgumentException(
          "--first %d and --count %d exceed the venue's %d blocks, or %d phones per process"
              .formatted(
                  firstPhoneId,
                  phoneCount,
                  venue.file.blocks().size(),
                  CrowdWorker.MAX_PHONE_COUNT));
    }
    Long rushAtUs = rushAfterS == null ? null : run.getStartUs() + 1_000_000L * rushAfterS;
    new CrowdWorker(venue, run, rushAtUs).runBlocks(firstBlock, endBlock, threadCount);
  }

  @Command(name = "leader", description = "Print the leader's id, or exit with 1.")
  int printLeader() throws IOException, InterruptedException {
    OptionalInt leaderId = new CrowdVenue(DIRECTORY).findLeader();
    leaderId.ifPresent(System.out::println);
    return leaderId.isPresent() ? 0 : 1;
  }

  @Command(name = "check", description = "Merge the histories of one run, and check its limits.")
  int checkHistories(
      @Option(
              names = "--fault",
              paramLabel = "UNIX_SECONDS=NAME",
              description = "When a fault or its repair began; fractions are allowed.")
          @Nullable Map<Double, String> faultNamesByTimeS,
      @Parameters(paramLabel = "DIR", description = "Holds all histories, at any depth.")
          Path historyDirectory)
      throws IOException {
    List<CrowdReport.Fault> faults = new ArrayList<>();
    if (faultNamesByTimeS != null) {
      faultNamesByTimeS.forEach(
          (timeS, name) -> faults.add(new CrowdReport.Fault(name, (long) (1e6 * timeS))));
    }
    CrowdReport report =
        new CrowdReport(new CrowdVenue(DIRECTORY).file, HistoryFile.readEvents(historyDirectory));
    return report.printFigures(faults) ? 0 : 1;
  }
}

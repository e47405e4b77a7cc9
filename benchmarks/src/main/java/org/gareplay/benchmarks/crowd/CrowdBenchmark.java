package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.benchmarks.crowd.Deployment.Server;
import org.gareplay.server.transport.ServerClock;

/**
 * Runs the servers and each {@link CrowdCommand} of a crowd on this host, and injects its faults.
 * {@code benchmarks/run crowd}, {@code crowd-faults} and {@code fan-rush} start it.
 */
public final class CrowdBenchmark {
  private static final String HISTORY_DIRECTORY = "histories";

  /** The generators load their classes, and the cameras get their streams. */
  private static final int START_DELAY_S = 15;

  private static final int STEADY_END_S = CrowdReport.MAX_ENROLMENT_S + 21;
  private static final int RUSH_S = 5 + HttpCut.TIMEOUT_S;

  private interface FaultAction {
    void applyFault() throws Exception;
  }

  private record Step(String name, int durationS, FaultAction action) {}

  private final Deployment deployment;
  private final CrowdVenue venue;
  private final List<Step> steps = new ArrayList<>();
  private Server target = new Server("edge", 0);

  private CrowdBenchmark(Deployment deployment) {
    this.deployment = deployment;
    venue = deployment.venue;
  }

  /**
   * Arguments: the directory of the launchers, the phones in all and per sector, and what follows
   * the steady state: none, rush, or faults of the leader, an edge or all.
   */
  public static void main(String[] arguments) throws Exception {
    if (!List.of("none", "rush", "leader", "edge", "all").contains(arguments[3])) {
      throw new IllegalArgumentException("expected leader, edge or all, got " + arguments[3]);
    }
    boolean met;
    try (Deployment deployment =
        new Deployment(
            Path.of(arguments[0]),
            CrowdVenue.createBowl(
                Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])))) {
      met = new CrowdBenchmark(deployment).runBenchmark(arguments[3]);
    }
    System.exit(met ? 0 : 1);
  }

  private boolean runBenchmark(String scenario) throws Exception {
    System.out.printf(
        "Servers and generators share %d cores%n", Runtime.getRuntime().availableProcessors());
    if (scenario.matches("leader|all")) {
      addFaults(this::awaitLeader, "leader", 5, 10);
    }
    if (scenario.matches("edge|all")) {
      // A member notices a failed edge only with its next status, up to 10 s later.
      addFaults(() -> new Server("edge", 0), "edge", 15, 25);
    }
    deployment.startServers(
        Stream.concat(
                IntStream.range(0, CrowdVenue.ORIGIN_COUNT)
                    .mapToObj(id -> new Server("origin", id)),
                IntStream.range(0, venue.file.edges().size())
                    .mapToObj(id -> new Server("edge", id)))
            .toList());
    long startS = ServerClock.getNowUs() / 1_000_000 + START_DELAY_S;
    List<Process> generators = startGenerators(startS, scenario.equals("rush"));
    List<CrowdReport.Fault> faults = injectFaults(startS + STEADY_END_S);
    for (Process generator : generators) {
      if (generator.waitFor() != 0) {
        throw new IOException("a generator exited with " + generator.exitValue());
      }
    }
    deployment.checkProcesses();
    List<Event> history = HistoryFile.readEvents(venue.directory.resolve(HISTORY_DIRECTORY));
    return new CrowdReport(venue.file, history).printFigures(faults);
  }

  private List<Process> startGenerators(long startS, boolean rush) throws IOException {
    int durationS = STEADY_END_S + (rush ? RUSH_S : steps.stream().mapToInt(Step::durationS).sum());
    String run =
        " --start %d --duration-s %d --output %s".formatted(startS, durationS, HISTORY_DIRECTORY);
    List<Process> generators = new ArrayList<>();
    generators.add(deployment.startGenerator("cameras", "cameras --data spools" + run));
    int blockCount = venue.file.blocks().size();
    int workerCount =
        -Math.floorDiv(-blockCount, CrowdVenue.countBlocks(CrowdWorker.MAX_PHONE_COUNT));
    int coreCount = Runtime.getRuntime().availableProcessors();
    int threadCount = Math.max(2, Math.min(4, coreCount / 2 / workerCount));
    for (int index = 0; index < workerCount; index++) {
      int firstId = blockCount * index / workerCount * CrowdVenue.PHONES_PER_BLOCK;
      int endId = blockCount * (index + 1) / workerCount * CrowdVenue.PHONES_PER_BLOCK;
      String phones =
          "phones --first %d --count %d --threads %d"
              .formatted(firstId, endId - firstId, threadCount);
      generators.add(
          deployment.startGenerator(
              "phones-" + firstId, phones + run + (rush ? " --rush-after-s " + STEADY_END_S : "")));
    }
    return generators;
  }

  private void addFaults(Callable<Server> selector, String name, int faultS, int recoveryS) {
    steps.addAll(
        List.of(
            new Step(name + " killed", faultS, () -> deployment.killServer(selectTarget(selector))),
            new Step(name + " restarted", recoveryS, () -> deployment.startServer(target)),
            new Step(
                name + " paused", faultS, () -> deployment.setPaused(selectTarget(selector), true)),
            new Step(name + " resumed", recoveryS, () -> deployment.setPaused(target, false)),
            new Step(
                name + " cut off", faultS, () -> deployment.cutOffServer(selectTarget(selector))),
            new Step(name + " reconnected", recoveryS, deployment::healNetwork)));
  }

  private Server selectTarget(Callable<Server> selector) throws Exception {
    target = selector.call();
    return target;
  }

  private List<CrowdReport.Fault> injectFaults(long firstS) throws Exception {
    List<CrowdReport.Fault> faults = new ArrayList<>();
    long dueUs = TimeUnit.SECONDS.toMicros(firstS);
    for (Step step : steps) {
      TimeUnit.MICROSECONDS.sleep(dueUs - ServerClock.getNowUs());
      deployment.checkProcesses();
      System.err.println(step.name + ": " + step.durationS + " s");
      faults.add(new CrowdReport.Fault(step.name, ServerClock.getNowUs()));
      step.action.applyFault();
      dueUs += TimeUnit.SECONDS.toMicros(step.durationS);
    }
    return faults;
  }

  private Server awaitLeader() throws Exception {
    deployment.requireCondition("a leader", () -> venue.findLeader().isPresent());
    return new Server("origin", venue.findLeader().orElseThrow());
  }
}

package org.gareplay.benchmarks.crowd;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.benchmarks.Report;
import org.gareplay.benchmarks.crowd.Deployment.Server;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.benchmarks.crowd.HistoryChecker.Period;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/**
 * Runs a crowd of {@link LightPhone}s and four cameras against real origin and edge processes, with
 * TLS. {@code benchmarks/run crowd}, {@code crowd-faults} and {@code fan-rush} start it.
 */
public final class CrowdBenchmark {
  private static final int CAMERA_COUNT = 4;

  /** With two connections per phone, a worker needs fewer than 20,000 file descriptors. */
  private static final int MAX_BLOCKS_PER_WORKER = 80;

  private static final List<String> PROCESS_GROUPS = List.of("origin", "edge", "phones");
  private static final int WARM_UP_S = 30;
  private static final int MEASUREMENT_S = 20;
  private static final int RUSH_RECOVERY_S = 10;

  private static final double MAX_ENROLMENT_S = 60;
  private static final double MAX_STRIPE_DELAY_MS = 20;
  private static final double MAX_GAP_MS = 1000;
  private static final double MAX_CUT_DELAY_MS = 500;
  private static final double MAX_PUBLICATION_LAG_MS = 100;
  private static final double MAX_SERVER_CORES = 24;

  /** The last generations of a run, and those that a fault interrupts, cannot be decoded. */
  private static final double MAX_UNVERIFIED_PERCENT = 10;

  private final Deployment deployment;
  private final int blockCount;
  private final int phoneCount;
  private final Queue<Event> history = new ConcurrentLinkedQueue<>();
  private final Set<Integer> enrolledPhoneIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger answeredCutCount = new AtomicInteger();
  private final List<Process> workers = new ArrayList<>();
  private final List<CompletableFuture<Void>> historyReaders = new ArrayList<>();
  private final List<Period> faultPeriods = new ArrayList<>();
  private final Report report = new Report();

  private CrowdBenchmark(Deployment deployment) {
    this.deployment = deployment;
    blockCount = deployment.venue.blocks().size();
    phoneCount = blockCount * CrowdWorker.PHONES_PER_BLOCK;
  }

  /**
   * Arguments: the servers' launcher, the phones in all and per sector, and what follows the steady
   * state: none, rush, or faults of the leader, an edge or all.
   */
  public static void main(String[] arguments) throws Exception {
    if (!List.of("none", "rush", "leader", "edge", "all").contains(arguments[3])) {
      throw new IllegalArgumentException("expected leader, edge or all, got " + arguments[3]);
    }
    int blockCount = parseBlockCount(arguments[1]);
    int blocksPerSector = Math.min(blockCount, parseBlockCount(arguments[2]));
    CrowdBenchmark benchmark;
    try (Deployment deployment =
        new Deployment(arguments[0], Deployment.createBowl(blockCount, blocksPerSector))) {
      benchmark = new CrowdBenchmark(deployment);
      benchmark.runBenchmark(arguments[3]);
    }
    System.exit(benchmark.report.hasMiss() ? 1 : 0);
  }

  private static int parseBlockCount(String phoneCountText) {
    int count = Integer.parseInt(phoneCountText);
    if (count <= 0 || count % CrowdWorker.PHONES_PER_BLOCK != 0) {
      throw new IllegalArgumentException(
          "phone count must be a positive multiple of 100, got " + count);
    }
    return count / CrowdWorker.PHONES_PER_BLOCK;
  }

  private void runBenchmark(String scenario) throws Exception {
    int coreCount = Runtime.getRuntime().availableProcessors();
    System.out.printf(
        "%d phones, %d edges and %d cameras; servers and generators share %d cores%n",
        phoneCount, deployment.venue.edges().size(), CAMERA_COUNT, coreCount);
    startServers();
    Period steady;
    Period rush = null;
    long endUs;
    Cameras cameras = new Cameras(deployment, CAMERA_COUNT, history::add);
    try (cameras) {
      deployment.requireCondition(
          "the cameras", () -> cameras.getNamesByStreamId().size() == CAMERA_COUNT);
      startWorkers(coreCount);
      double[] cpuTimesS = readCpuTimesS();
      deployment.waitUntil(() -> enrolledPhoneIds.size() == phoneCount);
      printCpuUse("enrolment: CPU seconds", cpuTimesS, 1);
      measurePeriod("warm-up", WARM_UP_S);
      steady = measureSteadyState();
      if (scenario.equals("rush")) {
        rush = measureRush();
        measurePeriod("recovery", RUSH_RECOVERY_S);
      }
      if (scenario.matches("leader|all")) {
        injectFaults(() -> new Server("origin", awaitLeader()), "leader", 5, 10);
      }
      if (scenario.matches("edge|all")) {
        // A member notices a failed edge only with its next status, up to 10 s later.
        injectFaults(() -> new Server("edge", 0), "edge", 15, 25);
      }
      endUs = ServerClock.getNowUs();
      report.checkCount("failed cameras", cameras.countFailures(), 0);
    }
    stopWorkers();
    downloadSegments(cameras);
    printFigures(new HistoryChecker(history, blockCount, phoneCount), steady, rush, endUs);
  }

  private void startServers() throws Exception {
    deployment.startServers(
        Stream.concat(
                IntStream.range(0, Deployment.ORIGIN_COUNT)
                    .mapToObj(id -> new Server("origin", id)),
                IntStream.range(0, deployment.venue.edges().size())
                    .mapToObj(id -> new Server("edge", id)))
            .toList());
  }

  private void startWorkers(int coreCount) throws IOException {
    int workerCount = (blockCount + MAX_BLOCKS_PER_WORKER - 1) / MAX_BLOCKS_PER_WORKER;
    int threadCount = Math.max(2, Math.min(4, coreCount / 2 / workerCount));
    for (int index = 0; index < workerCount; index++) {
      Process worker =
          deployment.startWorker(
              blockCount * index / workerCount,
              blockCount * (index + 1) / workerCount,
              threadCount);
      workers.add(worker);
      historyReaders.add(
          CompletableFuture.runAsync(() -> readHistory(worker), task -> new Thread(task).start()));
    }
  }

  private void readHistory(Process worker) {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(worker.getInputStream()))) {
      while (true) {
        Event event = Event.readFrom(input);
        history.add(event);
        if (event.kind() == Kind.ENROLLED) {
          enrolledPhoneIds.add(event.subjectId());
        } else if (event.kind() == Kind.CUT_ANSWERED) {
          answeredCutCount.incrementAndGet();
        }
      }
    } catch (EOFException e) {
      // The exit code shows whether the history is complete.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stopWorkers() throws IOException, InterruptedException {
    for (Process worker : workers) {
      worker.getOutputStream().close();
    }
    for (Process worker : workers) {
      if (worker.waitFor() != 0) {
        throw new IOException("a worker exited with " + worker.exitValue());
      }
    }
    historyReaders.forEach(CompletableFuture::join);
  }

  private Period measurePeriod(String name, int durationS) throws Exception {
    return measurePeriod(name, ServerClock.getNowUs(), durationS);
  }

  private Period measurePeriod(String name, long startUs, int durationS) throws Exception {
    System.err.println(name + ": " + durationS + " s");
    Thread.sleep(1000L * durationS);
    deployment.checkProcesses();
    return new Period(name, startUs, ServerClock.getNowUs());
  }

  private Period measureSteadyState() throws Exception {
    double[] cpuTimesS = readCpuTimesS();
    Period period = measurePeriod("steady", MEASUREMENT_S);
    double durationS = (period.endUs() - period.startUs()) / 1e6;
    double[] coreCounts = printCpuUse("cores", cpuTimesS, durationS);
    report.checkLimit("cores of all servers", coreCounts[0] + coreCounts[1], MAX_SERVER_CORES);
    return period;
  }

  private Period measureRush() throws Exception {
    double[] cpuTimesS = readCpuTimesS();
    long startUs = ServerClock.getNowUs();
    for (Process worker : workers) {
      worker.getOutputStream().write(0);
      worker.getOutputStream().flush();
    }
    long endUs = startUs + CrowdWorker.RUSH_US + 1_000_000L * HttpCut.TIMEOUT_S;
    deployment.waitUntil(
        () -> answeredCutCount.get() == phoneCount || ServerClock.getNowUs() > endUs);
    Period period = new Period("rush", startUs, ServerClock.getNowUs());
    printCpuUse("rush: cores", cpuTimesS, (period.endUs() - startUs) / 1e6);
    return period;
  }

  private double[] readCpuTimesS() {
    return PROCESS_GROUPS.stream().mapToDouble(deployment::getCpuTimeS).toArray();
  }

  /** Prints and returns each group's CPU time since {@code startTimesS}, over {@code divisor}. */
  private double[] printCpuUse(String name, double[] startTimesS, double divisor) {
    double[] values = readCpuTimesS();
    for (int index = 0; index < values.length; index++) {
      values[index] = (values[index] - startTimesS[index]) / divisor;
      report.printFigure(
          name + " of the " + PROCESS_GROUPS.get(index) + " processes", values[index]);
    }
    return values;
  }

  private void injectFaults(Callable<Server> target, String name, int faultS, int recoveryS)
      throws Exception {
    Server killed = target.call();
    injectFault(name + " killed", faultS, () -> deployment.killServer(killed));
    injectFault(name + " restarted", recoveryS, () -> deployment.startServer(killed));
    Server paused = target.call();
    injectFault(name + " paused", faultS, () -> deployment.setPaused(paused, true));
    injectFault(name + " resumed", recoveryS, () -> deployment.setPaused(paused, false));
    Server isolated = target.call();
    injectFault(name + " cut off", faultS, () -> deployment.cutOffServer(isolated));
    injectFault(name + " reconnected", recoveryS, deployment::healNetwork);
  }

  private interface Fault {
    void applyFault() throws IOException, InterruptedException;
  }

  /** Each period starts where the previous one ended, so that no event is left out. */
  private void injectFault(String name, int durationS, Fault fault) throws Exception {
    long startUs =
        faultPeriods.isEmpty()
            ? ServerClock.getNowUs()
            : faultPeriods.get(faultPeriods.size() - 1).endUs();
    fault.applyFault();
    faultPeriods.add(measurePeriod(name, startUs, durationS));
  }

  private int awaitLeader() throws Exception {
    deployment.requireCondition("a leader", () -> deployment.findLeader().isPresent());
    return deployment.findLeader().orElseThrow();
  }

  private void downloadSegments(Cameras cameras) throws Exception {
    VenueFile.Node leader = deployment.venue.origins().get(awaitLeader());
    for (Event event : history.stream().filter(e -> e.kind() == Kind.ACKNOWLEDGED).toList()) {
      String stream = cameras.getNamesByStreamId().get(event.subjectId());
      String path = "/api/v1/streams/" + stream + "/segments/" + event.number();
      byte[] segment = deployment.fetchResource(leader, path);
      if (segment != null) {
        long hash = Sha256.hashBytes(segment).word0();
        history.add(Event.createEvent(Kind.DOWNLOADED, event.subjectId(), event.number(), hash));
      }
    }
  }

  private void printFigures(
      HistoryChecker checker, Period steady, @Nullable Period rush, long endUs) {
    report.checkLimit("enrolment of all phones, s", checker.getEnrolmentS(), MAX_ENROLMENT_S);
    printActivity(checker, new Period("enrolment", 0, steady.startUs()));
    report.printFigure("heads per block", (double) checker.countHeads(steady.endUs()) / blockCount);
    report.printFigure("publication lag p99, ms", checker.getPublicationLagMs(steady, 0.99));
    report.printFigure("origin to first stripe p50, ms", checker.getStripeDelayMs(steady, 0.5));
    double delayMs = checker.getStripeDelayMs(steady, 0.99);
    if (faultPeriods.isEmpty() && rush == null) {
      report.checkLimit("origin to first stripe p99, ms", delayMs, MAX_STRIPE_DELAY_MS);
    } else {
      report.printFigure("origin to first stripe p99, ms", delayMs);
    }
    printPeriod(checker, steady, 0);
    if (rush != null) {
      checker
          .countAnswersByStatus()
          .forEach((status, count) -> report.printCount("cuts with HTTP status " + status, count));
      report.checkCount("cuts that were not saved", checker.countUnsavedCuts(), 0);
      report.checkLimit("saved cuts p99, ms", checker.getCutDelayMs(0.99), MAX_CUT_DELAY_MS);
      report.checkLimit(
          "rush: publication lag p99, ms",
          checker.getPublicationLagMs(rush, 0.99),
          MAX_PUBLICATION_LAG_MS);
      printPeriod(checker, rush, 0);
    }
    faultPeriods.forEach(period -> printPeriod(checker, period, 1));
    report.checkCount("phones without an edge at the end", checker.countUnenrolledPhones(endUs), 0);
    long correctCount = checker.countSymbols(Kind.CORRECT_SYMBOLS);
    long unverifiedCount = checker.countSymbols(Kind.UNVERIFIED_SYMBOLS);
    report.printCount("verified symbols", correctCount);
    report.checkLimit(
        "unverified symbols, %",
        100.0 * unverifiedCount / (unverifiedCount + correctCount), MAX_UNVERIFIED_PERCENT);
    report.checkCount("wrong symbols", checker.countSymbols(Kind.WRONG_SYMBOLS), 0);
    report.checkCount("wrong records", checker.countWrongRecords(), 0);
    report.checkCount("lost acknowledgements", checker.countLostAcknowledgements(), 0);
  }

  private void printPeriod(HistoryChecker checker, Period period, int maxMoveCount) {
    String prefix = period.name() + ": ";
    report.checkLimit(
        prefix + "longest stripe gap, ms", checker.getLongestGapMs(period), MAX_GAP_MS);
    report.checkCount(
        prefix + "most moves of a phone", checker.getMaxMoveCount(period), maxMoveCount);
    printActivity(checker, period);
  }

  private void printActivity(HistoryChecker checker, Period period) {
    String prefix = period.name() + ": ";
    report.printFigure(prefix + "generator's lag p99, ms", checker.getGeneratorLagMs(period, 0.99));
    report.printCount(prefix + "moves", checker.countEvents(Kind.MOVED, period));
    report.printCount(prefix + "ended head terms", checker.countEvents(Kind.TERM_ENDED, period));
  }
}

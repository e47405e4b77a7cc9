package org.gareplay.benchmarks.crowd;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.benchmarks.Report;
import org.gareplay.benchmarks.crowd.Deployment.Server;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.benchmarks.crowd.HistoryChecker.Period;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;

/** Runs 16 cameras and many {@link LightEdge}s against real origin processes, with TLS. */
public final class FanOutBenchmark {
  private static final int CAMERA_COUNT = Directory.MAX_STREAM_COUNT;
  private static final int BLOCKS_PER_SECTOR = 4;
  private static final int WARM_UP_S = 30;
  private static final int MEASUREMENT_S = 20;

  /** Video of the measured period that arrives even later counts as missing. */
  private static final int DRAIN_S = 2;

  private static final double MAX_LAG_MS = 100;

  private final Deployment deployment;
  private final int edgeCount;
  private final LightEdge.SharedState shared = new LightEdge.SharedState();
  private final Report report = new Report();

  private FanOutBenchmark(Deployment deployment) {
    this.deployment = deployment;
    edgeCount = deployment.venue.file.edges().size();
  }

  /** Arguments: the directory of the launchers, and the number of edges. */
  public static void main(String[] arguments) throws Exception {
    int edgeCount = Integer.parseInt(arguments[1]);
    if (edgeCount <= 0 || edgeCount % CrowdVenue.EDGES_PER_SECTOR != 0) {
      throw new IllegalArgumentException("edge count must be positive and even, got " + edgeCount);
    }
    FanOutBenchmark benchmark;
    try (Deployment deployment =
        new Deployment(
            Path.of(arguments[0]), createSectors(edgeCount / CrowdVenue.EDGES_PER_SECTOR))) {
      benchmark = new FanOutBenchmark(deployment);
      benchmark.runBenchmark();
    }
    System.exit(benchmark.report.hasMiss() ? 1 : 0);
  }

  /** The sectors are out of each other's range, so the air does not limit their renditions. */
  private static List<VenueFile.Block> createSectors(int sectorCount) {
    return IntStream.range(0, BLOCKS_PER_SECTOR * sectorCount)
        .mapToObj(
            block -> {
              int sector = block / BLOCKS_PER_SECTOR;
              int row = sector / 10;
              return new VenueFile.Block(
                  500 * (sector % 10) + 6 * (block % BLOCKS_PER_SECTOR), 500 * row, sector);
            })
        .toList();
  }

  private void runBenchmark() throws Exception {
    int coreCount = Runtime.getRuntime().availableProcessors();
    System.out.printf(
        "%d cameras and %d edges; origins and generator share %d cores%n",
        CAMERA_COUNT, edgeCount, coreCount);
    deployment.startServers(
        IntStream.range(0, CrowdVenue.ORIGIN_COUNT)
            .mapToObj(id -> new Server("origin", id))
            .toList());
    Period steady;
    try (Cameras cameras =
        new Cameras(
            deployment.venue, deployment.venue.directory, CAMERA_COUNT, shared.history::add)) {
      deployment.requireCondition(
          "the cameras", () -> cameras.getNamesByStreamId().size() == CAMERA_COUNT);
      startEdges(EventLoops.createGroup("edges", Math.max(2, coreCount / 2)));
      Thread.sleep(1000L * WARM_UP_S);
      steady = measureSteadyState();
      Thread.sleep(1000L * DRAIN_S);
      deployment.checkProcesses();
      report.checkCount("failed cameras", cameras.countFailures(), 0);
    }
    printFigures(new HistoryChecker(List.copyOf(shared.history), 0, 0), steady);
  }

  private void startEdges(EventLoopGroup loops) throws Exception {
    for (int index = 0; index < edgeCount; index++) {
      int edgeId = index;
      EventLoop loop = loops.next();
      loop.submit(
              () -> {
                LightEdge.startEdge(deployment, edgeId, loop, shared);
                return edgeId;
              })
          .get();
    }
  }

  private Period measureSteadyState() throws IOException, InterruptedException {
    long startUs = ServerClock.getNowUs();
    double originTimeS = deployment.getCpuTimeS("origin");
    double ownTimeS = getOwnCpuTimeS();
    shared.receivedBytes.reset();
    StallProbe stalls =
        StallProbe.measureStalls(deployment.venue.directory, startUs + 1_000_000L * MEASUREMENT_S);
    Period period = new Period("steady", startUs, ServerClock.getNowUs());
    double durationS = (period.endUs() - startUs) / 1e6;
    report.printFigure(
        "traffic to the edges, Gbit/s", 8e-9 * shared.receivedBytes.sum() / durationS);
    report.printFigure(
        "cores of the origin processes",
        (deployment.getCpuTimeS("origin") - originTimeS) / durationS);
    report.printFigure("cores of the cameras and edges", (getOwnCpuTimeS() - ownTimeS) / durationS);
    report.printFigure("longest sync of the shared disk, ms", stalls.syncUs() / 1e3);
    report.printFigure("longest stall of the generator, ms", stalls.processUs() / 1e3);
    return period;
  }

  private static double getOwnCpuTimeS() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private void printFigures(HistoryChecker checker, Period steady) {
    report.checkLimit(
        "publication lag p99, ms", checker.getPublicationLagMs(steady, 0.99), MAX_LAG_MS);
    System.out.println(
        "cameras with a late acknowledgement, by second since the edges started: "
            + checker.countLateCameras(
                new Period("run", steady.startUs() - 1_000_000L * WARM_UP_S, steady.endUs()),
                (long) (1000 * MAX_LAG_MS)));
    report.printFigure("capture to edge p50, ms", checker.getEdgeLagMs(steady, 0.5));
    report.checkLimit("capture to edge p99, ms", checker.getEdgeLagMs(steady, 0.99), MAX_LAG_MS);
    long expectedCount =
        (long) edgeCount * LightEdge.WATCHED_STREAM_COUNT * checker.countSegmentsPerCamera(steady);
    report.printCount("segments that edges relay", expectedCount);
    report.checkCount(
        "of those, not pushed in time",
        Math.max(0, expectedCount - checker.countRelayableSegments(steady)),
        0);
    report.printCount("segments that edges fetched", checker.countEvents(Kind.FETCHED, steady));
    report.printCount("verified symbols", checker.countSymbols(Kind.CORRECT_SYMBOLS));
    report.checkCount("wrong symbols", checker.countSymbols(Kind.WRONG_SYMBOLS), 0);
    report.checkCount("wrong records", checker.countWrongRecords(), 0);
  }
}

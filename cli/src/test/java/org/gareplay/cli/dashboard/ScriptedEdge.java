package org.gareplay.cli.dashboard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.edge.StatusWindow;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.KeyDirectory;

/** An edge of 400 blocks whose {@code /status} reports 4 s of the activity that a test sets. */
final class ScriptedEdge implements AutoCloseable {
  static final int BLOCK_COUNT = 400;
  static final EdgeStatus.LatestSegment FRESH_SEGMENT =
      new EdgeStatus.LatestSegment(500, 2000, false);
  private static final long DURATION_MS = 4000;
  private static final Map<Outcome, Integer> PLAYED_KBPS =
      Map.of(Outcome.FULL, 4000, Outcome.REDUCED, 1600);

  volatile List<EdgeStatus.Stream> streams = List.of(createStream("main", 40_000, Outcome.FULL));
  volatile int blockCount = BLOCK_COUNT;
  volatile int earlierPhoneCount;
  volatile int overloadedBlockCount;
  volatile Map<Outcome, Double> viewerCounts = Map.of(Outcome.FULL, 100.0);
  volatile int towerMbps = 320;
  volatile double towerDemand = 0.1;
  volatile double sectorMbps = 4000;
  volatile int sampleCount = 15;
  volatile boolean hung;
  volatile long clockSkewMs;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final HttpService http;

  ScriptedEdge(KeyDirectory keys) throws IOException {
    http = new HttpService(new Address(Address.LOOPBACK_HOST, 0), keys, config -> {});
    http.getRoutes()
        .get(
            "/status",
            context -> {
              if (!hung || closed.await(2, TimeUnit.MINUTES)) {
                context.json(createReport());
              }
            });
    http.start();
  }

  /** Returns a live stream whose viewers all report {@code outcome}. */
  static EdgeStatus.Stream createStream(String name, int viewerCount, Outcome outcome) {
    return new EdgeStatus.Stream(
        name,
        false,
        FRESH_SEGMENT,
        viewerCount,
        0,
        Map.of(outcome, 1000L),
        1000L * PLAYED_KBPS.getOrDefault(outcome, 0),
        0);
  }

  int getPort() {
    return http.getPort();
  }

  @Override
  public void close() {
    closed.countDown();
    http.close();
  }

  private EdgeReport createReport() {
    List<EdgeStatus.Cluster> clusters = new ArrayList<>();
    for (int block = 0; block < blockCount; block++) {
      boolean overloaded = block < overloadedBlockCount;
      clusters.add(
          new EdgeStatus.Cluster(
              block,
              100,
              List.of(1, 2, 3, 4, 5),
              18,
              1.6,
              overloaded ? 1.3 : 0.7,
              towerDemand,
              overloaded ? Map.of(Outcome.KEY_ONLY, 100.0) : viewerCounts,
              new EdgeStatus.ZoneCapacity(
                  overloaded ? 5 : 10, Map.of("live", 3.2), overloaded ? 1.6 : 0)));
    }
    EdgeStatus status =
        new EdgeStatus(
            0,
            160_000,
            0,
            streams,
            clusters,
            Map.of("downlink_bytes", 125 * DURATION_MS * towerMbps));
    StatusWindow window = new StatusWindow();
    List<EdgeStatus.Cluster> earlierClusters = new ArrayList<>();
    for (int block = 0; block < Math.max(1, blockCount); block++) {
      int phoneCount = block == 0 ? earlierPhoneCount : 0;
      earlierClusters.add(
          new EdgeStatus.Cluster(
              block, phoneCount, List.of(), 18, 1.6, 0, towerDemand, Map.of(), null));
    }
    for (int index = 0; index < sampleCount; index++) {
      window.addSample(0, new EdgeStatus(0, 0, 0, List.of(), earlierClusters, Map.of()));
    }
    return new EdgeReport(
        System.currentTimeMillis(),
        true,
        clockSkewMs,
        sectorMbps,
        status,
        window.measureActivity(DURATION_MS, status),
        null);
  }
}

package org.gareplay.server.edge.audience;

import io.javalin.config.RoutesConfig;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.ServerClock;
import org.jspecify.annotations.Nullable;

/** Connects an edge's audience records to its feed and its HTTP endpoint. */
public final class AudienceService implements AutoCloseable {
  private final OriginFeed feed;
  private final AudienceStore store;
  private final Executor loop;
  private AudienceRecorder recorder;
  private @Nullable EdgeNode recordedEdge;

  public AudienceService(OriginFeed feed, Executor loop, @Nullable Path dataDirectory) {
    this.loop = loop;
    this.feed = feed;
    store = new AudienceStore(dataDirectory == null ? null : dataDirectory.resolve("audience"));
    recorder = new AudienceRecorder(store);
  }

  /** Runs on the feed's thread. All edges date their samples by the origin's wall clock. */
  public void recordSample(long nowUs) {
    if (feed.getMatchId() != 0) {
      feed.callEdge(nowUs, (edge, matchUs) -> storeSample(nowUs, edge, matchUs));
    }
  }

  private void storeSample(long nowUs, EdgeNode edge, long matchUs) {
    if (!edge.equals(recordedEdge)) {
      recordedEdge = edge;
      recorder = new AudienceRecorder(store); // The former node's unsettled ids must stay stored.
    }
    recorder
        .addSample(
            feed.getMatchId(),
            getOriginTimeMs(nowUs),
            feed.isConnected(nowUs),
            edge.takeAudience(matchUs))
        .thenRunAsync(() -> edge.onAudienceStored(matchUs), loop);
  }

  /** Notes that an earlier process of this edge was running at the match time {@code matchUs}. */
  public void addEarlierRun(long nowUs, long matchUs) {
    recorder.addEarlierRun(getOriginTimeMs(nowUs) - (feed.getMatchTimeUs(nowUs) - matchUs) / 1000);
  }

  private long getOriginTimeMs(long nowUs) {
    long wallClockUs = nowUs + ServerClock.getWallClockOffsetUs();
    return wallClockUs / 1000 - feed.getWallClockSkewMs(nowUs, wallClockUs);
  }

  /** Returns why the records cannot be stored, or null if they can. */
  public @Nullable String findProblem() {
    return store.findProblem();
  }

  public void addRoutes(RoutesConfig routes, String monitorToken) {
    routes.get(
        "/audience",
        context -> {
          HttpService.requireToken(context, Role.MONITOR, monitorToken);
          context.json(store.listMatches());
        });
    routes.get(
        "/audience/{match}",
        context -> {
          HttpService.requireToken(context, Role.MONITOR, monitorToken);
          context.contentType("application/x-ndjson");
          store.copyRecords(context.pathParam("match"), context.res().getOutputStream());
        });
  }

  @Override
  public void close() {
    store.close();
  }
}

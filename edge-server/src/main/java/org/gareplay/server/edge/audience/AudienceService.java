package org.gareplay.server.edge.audience;

import io.javalin.config.RoutesConfig;
import java.nio.file.Path;
import org.gareplay.server.feed.OriginFeed;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.ServerClock;
import org.jspecify.annotations.Nullable;

/** Connects an edge's audience records to its feed and its HTTP endpoint. */
public final class AudienceService implements AutoCloseable {
  private final OriginFeed feed;
  private final AudienceStore store;
  private final AudienceRecorder recorder;

  public AudienceService(OriginFeed feed, @Nullable Path dataDirectory) {
    this.feed = feed;
    store = new AudienceStore(dataDirectory == null ? null : dataDirectory.resolve("audience"));
    recorder = new AudienceRecorder(store);
  }

  /** Runs on the feed's thread. All edges date their samples by the origin's wall clock. */
  public void recordSample(long nowUs) {
    if (feed.getMatchId() != 0) {
      long wallClockUs = nowUs + ServerClock.getWallClockOffsetUs();
      long timeMs = wallClockUs / 1000 - feed.getWallClockSkewMs(nowUs, wallClockUs);
      feed.callEdge(
          nowUs,
          (edge, matchUs) ->
              recorder.addSample(
                  feed.getMatchId(), timeMs, feed.isConnected(nowUs), edge.takeAudience(matchUs)));
    }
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

package org.gareplay.server.api;

import io.javalin.http.Context;
import io.javalin.http.GoneResponse;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.TooManyRequestsResponse;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Command;
import org.gareplay.server.origin.CommandException;
import org.gareplay.server.origin.CommandResult;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hosts fans' live cameras. A feed's transcoder runs on the replica that its name identifies; the
 * other replicas forward its requests there.
 */
final class FeedRoutes implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(FeedRoutes.class);
  private static final Pattern FEED_NAME = Pattern.compile("fan-([0-2])[0-9a-f]{10}");
  private static final int MAX_FEED_COUNT = 4;
  private static final int MAX_PIECE_BYTES = 4 << 20;
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(30);

  private final OriginReplica replica;
  private final OriginOptions options;
  private final Map<String, FanFeed> feeds = new ConcurrentHashMap<>();
  private final RateLimiter limiter = new RateLimiter("live feeds", 3, Duration.ofMinutes(5));
  private final ScheduledExecutorService watchdog =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("feed-watchdog", true));
  private @Nullable HttpClient httpClient;

  FeedRoutes(OriginReplica replica) {
    this.replica = replica;
    options = replica.getOptions();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // expireFeeds handles its own failures.
  void addRoutes(ApiRouter router) {
    router.addFanRoute("POST feeds", this::startFeed);
    router.addTransferRoute(
        "POST feeds/{name}/data",
        routeToHost(
            context -> {
              int offset = Requests.readQueryInteger(context, "offset", 0, Integer.MAX_VALUE, -1);
              getOwnFeed(context)
                  .appendInput(offset, () -> Requests.readBody(context, MAX_PIECE_BYTES));
              ClipRoutes.sendClip(replica, context, context.pathParam("name"));
            }));
    router.addFanRoute(
        "DELETE feeds/{name}",
        routeToHost(
            context -> {
              getOwnFeed(context).endInput();
              ClipRoutes.sendClip(replica, context, context.pathParam("name"));
            }));
    watchdog.scheduleWithFixedDelay(this::expireFeeds, 2, 2, TimeUnit.SECONDS);
  }

  private void startFeed(Context context) throws IOException {
    String title = Requests.readTitle(context, "Fan camera");
    String name = ClipRoutes.createUniqueName("fan-" + options.replicaId());
    FanFeed feed = admitFeed(context, name);
    try {
      replica.executeCommand(
          new Command.AddClip(
              new Clip(
                  name,
                  title,
                  Clip.Kind.FAN_FEED,
                  Clip.State.PENDING,
                  feed.getPhoneId(),
                  options.hooks().clockUs().getAsLong() / 1000,
                  Clip.Content.NONE)));
    } catch (RuntimeException e) {
      feeds.remove(name);
      feed.abort();
      throw e;
    }
    feed.start();
    ClipRoutes.sendClip(replica, context.status(HttpStatus.CREATED), name);
  }

  private synchronized FanFeed admitFeed(Context context, String name) throws IOException {
    int phoneId = ApiRouter.getPhoneId(context);
    feeds.values().removeIf(FanFeed::isFinished);
    if (feeds.values().stream().filter(feed -> feed.getPhoneId() != phoneId).count()
        >= MAX_FEED_COUNT) {
      throw new TooManyRequestsResponse(
          "this replica already hosts its limit of " + MAX_FEED_COUNT + " live feeds");
    }
    limiter.acquireToken(context);
    // A fan who reloads the page replaces the earlier feed.
    feeds.values().stream().filter(feed -> feed.getPhoneId() == phoneId).forEach(FanFeed::abort);
    FanFeed feed = new FanFeed(replica, name, phoneId);
    feeds.put(name, feed);
    return feed;
  }

  /** Also withdraws the feeds that this replica hosted before a crash. */
  private void expireFeeds() {
    try {
      feeds.values().removeIf(FanFeed::isFinished);
      feeds.values().forEach(FanFeed::abortIfTimedOut);
      Predicate<Clip> abandoned =
          clip ->
              clip.kind() == Clip.Kind.FAN_FEED
                  && clip.state() != Clip.State.WITHDRAWN
                  && findHostId(clip.name()) == options.replicaId()
                  && !feeds.containsKey(clip.name());
      for (Clip clip :
          replica
              .queryMatch(
                  match ->
                      match.getCatalogue().listClips(abandoned, Integer.MAX_VALUE, MAX_FEED_COUNT))
              .clips()) {
        replica.executeCommand(new Command.ModerateClip(clip.name(), false));
      }
    } catch (RuntimeException e) {
      logger.debug("cannot expire feeds now", e);
    }
  }

  private FanFeed getOwnFeed(Context context) {
    Clip clip = ClipRoutes.getVisibleClip(replica, context, context.pathParam("name"));
    if (clip.phoneId() != ApiRouter.getPhoneId(context)) {
      ApiRouter.requireOperator(context, "another fan's feed");
    }
    FanFeed feed = getFeed(clip.name());
    if (clip.state() == Clip.State.WITHDRAWN) {
      feed.abort();
      throw new GoneResponse("an operator ended feed \"" + clip.name() + "\"");
    }
    return feed;
  }

  private FanFeed getFeed(String name) {
    FanFeed feed = feeds.get(name);
    if (feed == null || feed.isFinished()) {
      throw new GoneResponse("feed \"" + name + "\" has ended");
    }
    return feed;
  }

  byte[] getLatestSegment(String name) {
    byte[] segment = getFeed(name).getLatestSegment();
    if (segment.length == 0) {
      throw new NotFoundResponse("feed \"" + name + "\" has no video yet");
    }
    return segment;
  }

  private int findHostId(String name) {
    Matcher matcher = FEED_NAME.matcher(name);
    return matcher.matches()
        ? Integer.parseInt(matcher.group(1)) % options.venue().origins().size()
        : options.replicaId();
  }

  /**
   * Runs {@code handler} here, unless the path parameter {@code name} is another replica's feed.
   */
  Handler routeToHost(Handler handler) {
    return context -> {
      int hostId = findHostId(context.pathParam("name"));
      if (hostId == options.replicaId()) {
        handler.handle(context);
      } else {
        forwardRequest(context, hostId);
      }
    };
  }

  private void forwardRequest(Context context, int hostId)
      throws IOException, InterruptedException {
    String query = context.queryString() == null ? "" : "?" + context.queryString();
    URI uri =
        URI.create(
            options.venue().origins().get(hostId).getHttpAddress().toHttpUri()
                + context.path()
                + query);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .timeout(FORWARD_TIMEOUT)
            .header("Authorization", context.header("Authorization"))
            .method(
                context.method().name(),
                HttpRequest.BodyPublishers.ofByteArray(Requests.readBody(context, MAX_PIECE_BYTES)))
            .build();
    try {
      HttpResponse<byte[]> response =
          getHttpClient().send(request, HttpResponse.BodyHandlers.ofByteArray());
      response.headers().firstValue("Content-Type").ifPresent(context::contentType);
      context
          .status(response.statusCode())
          .header("Cache-Control", "no-store")
          .result(response.body());
    } catch (IOException e) {
      throw new CommandException(
          CommandResult.Status.UNAVAILABLE,
          "replica " + hostId + ", which hosts the feed, is unreachable");
    }
  }

  private synchronized HttpClient getHttpClient() throws IOException {
    if (httpClient == null) {
      httpClient = options.keys().createHttpClient();
    }
    return httpClient;
  }

  @Override
  public void close() {
    watchdog.shutdown();
    feeds.values().forEach(FanFeed::abort);
    try {
      for (FanFeed feed : feeds.values()) {
        feed.awaitFinished();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

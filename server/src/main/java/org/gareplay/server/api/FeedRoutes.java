package org.gareplay.server.api;

import io.javalin.http.Context;
import io.javalin.http.GoneResponse;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Command;
import org.gareplay.server.origin.CommandException;
import org.gareplay.server.origin.CommandResult;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;

/**
 * Starts, fills, resumes and ends fans' live cameras. The catalogue names the replica that
 * transcodes each one; the other replicas forward its requests there.
 */
final class FeedRoutes implements AutoCloseable {
  static final String AGE_HEADER = "X-Segment-Age-Ms";

  /**
   * The digit is the first host, which a replica needs until it has applied the feed's creation.
   */
  private static final Pattern FEED_NAME = Pattern.compile("fan-([0-2])[0-9a-f]{10}");

  private static final int MAX_PIECE_BYTES = 4 << 20;

  private final OriginReplica replica;
  private final OriginOptions options;
  private final FeedHost host;
  private final PeerForwarder forwarder;
  private final RateLimiter startLimiter = new RateLimiter("live feeds", 3, Duration.ofMinutes(5));
  private final RateLimiter resumeLimiter =
      new RateLimiter("resumptions", 5, Duration.ofSeconds(10));

  FeedRoutes(OriginReplica replica) {
    this.replica = replica;
    options = replica.getOptions();
    host = new FeedHost(replica);
    forwarder = new PeerForwarder(replica, List.of("Content-Type", AGE_HEADER));
  }

  void addRoutes(ApiRouter router) {
    router.addFanRoute("POST feeds", this::startFeed);
    router.addFanRoute("POST feeds/{name}/resume", this::resumeFeed);
    router.addTransferRoute("POST feeds/{name}/data", routeToHost(this::appendPiece));
    router.addFanRoute("DELETE feeds/{name}", routeToHost(this::endFeed));
  }

  private void startFeed(Context context) throws IOException {
    Clip clip =
        new Clip(
                ClipRoutes.createUniqueName("fan-" + options.replicaId()),
                Requests.readTitle(context, "Fan camera"),
                Clip.Kind.FAN_FEED,
                Clip.State.PENDING,
                ApiRouter.getPhoneId(context),
                options.hooks().clockUs().getAsLong() / 1000,
                Clip.Content.NONE)
            .withFeed(new Clip.Feed(options.replicaId(), ""));
    host.startFeed(clip, new Command.AddClip(clip), () -> startLimiter.acquireToken(context));
    ClipRoutes.sendClip(replica, context.status(HttpStatus.CREATED), clip.name());
  }

  private void resumeFeed(Context context) throws IOException {
    Clip clip = getOwnClip(context);
    host.startFeed(
        clip,
        new Command.MoveFeed(clip.name(), options.replicaId()),
        () -> resumeLimiter.acquireToken(context));
    ClipRoutes.sendClip(replica, context, clip.name());
  }

  private void appendPiece(Context context) throws Exception {
    int offset = Requests.readQueryInteger(context, "offset", 0, Integer.MAX_VALUE, -1);
    String name = getOwnClip(context).name();
    FanFeed feed = getTranscoder(name);
    try {
      feed.appendInput(offset, () -> Requests.readBody(context, MAX_PIECE_BYTES));
    } catch (IOException | RuntimeException e) {
      // If the transcoder was closed meanwhile, its cause is the better answer.
      String reason = feed.getAbortReason();
      if (reason != null) {
        throw new GoneResponse(reason);
      }
      if (feed.isReleased()) {
        throw createLossError(name);
      }
      throw e;
    }
    ClipRoutes.sendClip(replica, context, name);
  }

  private void endFeed(Context context) throws IOException {
    Clip clip = getOwnClip(context);
    FanFeed feed = host.findFeed(clip.name());
    if (feed == null) {
      replica.executeCommand(
          new Command.EndFeed(
              clip.name(), new Clip.Feed(clip.feed().hostId(), FanFeed.STOPPED_REASON)));
    } else {
      feed.endInput();
    }
    ClipRoutes.sendClip(replica, context, clip.name());
  }

  private Clip getOwnClip(Context context) {
    Clip clip = ClipRoutes.getVisibleClip(replica, context, context.pathParam("name"));
    if (clip.phoneId() != ApiRouter.getPhoneId(context)) {
      ApiRouter.requireOperator(context, "another fan's feed");
    }
    return checkOpenFeed(clip);
  }

  private static Clip checkOpenFeed(Clip clip) {
    if (clip.kind() != Clip.Kind.FAN_FEED) {
      throw new NotFoundResponse("clip \"" + clip.name() + "\" is not a live feed");
    }
    if (!clip.isOpen()) {
      throw new GoneResponse(
          clip.state() == Clip.State.ENDED
              ? clip.feed().endReason()
              : "an operator ended the camera");
    }
    return clip;
  }

  /** A replica that is cut off must neither swallow video nor declare the others lost. */
  private FanFeed getTranscoder(String name) {
    if (replica.getStatus().replica().leaderId() < 0) {
      throw new CommandException(CommandResult.Status.UNAVAILABLE, "the replica knows no leader");
    }
    FanFeed feed = host.findFeed(name);
    if (feed == null) {
      throw createLossError(name);
    }
    return feed;
  }

  /** A transcoder also disappears when its feed ends, which may be since the request began. */
  private HttpResponseException createLossError(String name) {
    checkOpenFeed(replica.queryMatch(match -> match.getCatalogue().getClip(name)));
    return new HttpResponseException(
        HttpStatus.PRECONDITION_FAILED.getCode(),
        "the transcoder of feed \"%s\" was lost; resume it within %d s, and send a new recording"
            .formatted(name, FeedHost.RESUME_TIMEOUT.toSeconds()));
  }

  FanFeed.RecentVideo getRecentVideo(Clip clip) {
    FanFeed.RecentVideo video = getTranscoder(checkOpenFeed(clip).name()).getRecentVideo();
    if (video.segments().isEmpty()) {
      throw new NotFoundResponse("feed \"" + clip.name() + "\" has no video yet");
    }
    return video;
  }

  /**
   * Runs {@code handler} here, unless the path parameter {@code name} is a reachable peer's feed.
   */
  Handler routeToHost(Handler handler) {
    return context -> {
      int hostId = findHostId(context.pathParam("name"));
      if (hostId != options.replicaId() && forwarder.isReachable(hostId)) {
        forwarder.forwardRequest(context, hostId, Requests.readBody(context, MAX_PIECE_BYTES));
      } else {
        handler.handle(context);
      }
    };
  }

  private int findHostId(String name) {
    Matcher matcher = FEED_NAME.matcher(name);
    if (!matcher.matches()) {
      return options.replicaId();
    }
    return replica
        .queryMatch(match -> Optional.ofNullable(match.getCatalogue().findClip(name)))
        .map(clip -> clip.isOpen() ? clip.feed().hostId() : options.replicaId())
        .orElse(Integer.parseInt(matcher.group(1)));
  }

  @Override
  public void close() {
    host.close();
  }
}

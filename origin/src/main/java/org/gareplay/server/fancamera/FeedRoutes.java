package org.gareplay.server.fancamera;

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
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.ClipRoutes;
import org.gareplay.server.api.PeerForwarder;
import org.gareplay.server.api.RateLimiter;
import org.gareplay.server.api.Requests;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/**
 * Starts, fills, resumes and ends fans' live cameras. The catalogue names the replica that
 * transcodes each one; the other replicas forward its requests there.
 */
public final class FeedRoutes implements AutoCloseable {
  public static final String AGE_HEADER = "X-Segment-Age-Ms";

  /**
   * The digit is the first host, which a replica needs until it has applied the feed's creation.
   */
  private static final Pattern FEED_NAME = Directory.FAN_CAMERA_NAME;

  /** Below the timeouts of a forwarding replica and of the player. */
  private static final Duration END_TIMEOUT = Duration.ofSeconds(20);

  private final OriginReplica replica;
  private final OriginOptions options;
  private final ReplicaMonitor monitor;
  private final FeedHost host;
  private final PeerForwarder forwarder;
  private final PieceReader pieces = new PieceReader(Runtime.getRuntime().maxMemory());
  private final RateLimiter startLimiter = new RateLimiter("live feeds", 3, Duration.ofMinutes(5));
  private final RateLimiter resumeLimiter =
      new RateLimiter("resumptions", 5, Duration.ofSeconds(10));

  public FeedRoutes(OriginReplica replica) throws IOException {
    this.replica = replica;
    options = replica.getOptions();
    forwarder = new PeerForwarder(replica, List.of("Content-Type", "Retry-After", AGE_HEADER));
    monitor = new ReplicaMonitor(options.replicaId(), options.venue().origins().size());
    host = new FeedHost(replica, monitor);
  }

  public void addRoutes(ApiRouter router) {
    router.addFanRoute("POST feeds", this::startFeed);
    router.addFanRoute("POST feeds/{name}/resume", this::resumeFeed);
    router.addTransferRoute("POST feeds/{name}/data", this::receivePiece);
    router.addFanRoute("DELETE feeds/{name}", this::receiveEndRequest);
    router.allowReplicaToken("POST feeds/{name}/resume");
    router.allowReplicaToken("POST feeds/{name}/data");
    router.allowReplicaToken("DELETE feeds/{name}");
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
    host.startFeed(context, clip, new Command.AddClip(clip), startLimiter);
    ClipRoutes.sendClip(replica, context.status(HttpStatus.CREATED), clip.name());
  }

  private void resumeFeed(Context context) throws IOException, InterruptedException {
    Clip clip = getOwnClip(context);
    int peerId = monitor.findHealthyPeerId();
    if (monitor.isDiskFull() && peerId >= 0) {
      forwarder.forwardRequest(context, peerId, new byte[0]);
      return;
    }
    host.startFeed(
        context, clip, new Command.MoveFeed(clip.name(), options.replicaId()), resumeLimiter);
    ClipRoutes.sendClip(replica, context, clip.name());
  }

  private void receivePiece(Context context) throws Exception {
    pieces.readPiece(
        context, piece -> runOnHost(context, piece, local -> appendPiece(local, piece)));
  }

  private void appendPiece(Context context, byte[] piece) throws IOException {
    Clip clip = getOwnClip(context);
    String name = clip.name();
    FanFeed feed = getTranscoder(clip);
    int offset = Requests.readOffset(context);
    FeedInput.Result result;
    try {
      result = feed.appendInput(offset, piece);
    } catch (IOException e) {
      // If the transcoder was closed meanwhile, its cause is the better answer.
      checkInputIsOpen(feed);
      throw e;
    }
    if (result == FeedInput.Result.BUSY) {
      throw new CommandException(
          CommandResult.Status.CONFLICT,
          "the pieces of feed \"" + name + "\" must be sent one at a time");
    }
    if (result != FeedInput.Result.ACCEPTED) {
      checkInputIsOpen(feed);
      throw createResumeError(
          "the piece at offset %d does not belong to the recording of feed \"%s\""
              .formatted(offset, name));
    }
    ClipRoutes.sendClip(replica, context, name);
  }

  private void checkInputIsOpen(FanFeed feed) {
    String reason = feed.getAbortReason();
    if (feed.isReleased()) {
      throw createLossError(feed.getName());
    }
    if (reason != null) {
      throw new GoneResponse(reason);
    }
  }

  /** The feed's host ends it on another thread or replica, so the audit log gets the request. */
  private void receiveEndRequest(Context context) throws Exception {
    if (ApiRouter.isAudited(context)) {
      replica.executeCommand(new Command.RequestFeedEnd(context.pathParam("name")));
    }
    routeToHost(this::endFeed).handle(context);
  }

  /** Succeeds only once the feed has ended with all of its video saved. */
  private void endFeed(Context context) throws InterruptedException {
    Clip clip = getOwnClip(context);
    String name = clip.name();
    FanFeed feed = clip.feed().hostId() == options.replicaId() ? host.findFeed(name) : null;
    if (feed == null) {
      feed = host.endOrphan(clip, FanFeed.STOPPED_REASON);
    }
    if (feed != null) {
      feed.abort(FanFeed.STOPPED_REASON);
      feed.awaitFinished(END_TIMEOUT);
    }
    Clip result = replica.queryMatch(match -> match.getCatalogue().getClip(name));
    if (!result.feed().endReason().equals(FanFeed.STOPPED_REASON)) {
      checkOpenFeed(result);
      throw new CommandException(
          CommandResult.Status.UNAVAILABLE,
          "replica %d has not saved the last video of feed \"%s\" yet; repeat the request"
              .formatted(result.feed().hostId(), name));
    }
    ClipRoutes.sendClip(replica, context, name);
  }

  private Clip getOwnClip(Context context) {
    Clip clip = ClipRoutes.getVisibleClip(replica, context, context.pathParam("name"));
    if (clip.phoneId() != ApiRouter.getPhoneId(context)) {
      ApiRouter.requireOperator(context, "another fan's feed");
    }
    return checkOpenFeed(clip);
  }

  static Clip checkOpenFeed(Clip clip) {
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
  private FanFeed getTranscoder(Clip clip) {
    if (replica.getStatus().replica().leaderId() < 0) {
      throw new CommandException(CommandResult.Status.UNAVAILABLE, "the replica knows no leader");
    }
    FanFeed feed = host.findFeed(clip.name());
    if (feed == null || clip.feed().hostId() != options.replicaId()) {
      throw createLossError(clip.name());
    }
    return feed;
  }

  /** A transcoder also disappears when its feed ends, which may be since the request began. */
  private HttpResponseException createLossError(String name) {
    checkOpenFeed(replica.queryMatch(match -> match.getCatalogue().getClip(name)));
    return createResumeError("the transcoder of feed \"" + name + "\" was lost");
  }

  private static HttpResponseException createResumeError(String cause) {
    return new HttpResponseException(
        HttpStatus.PRECONDITION_FAILED.getCode(),
        "%s; resume it within %d s, and send a new recording"
            .formatted(cause, FeedHost.RESUME_TIMEOUT.toSeconds()));
  }

  public FeedPreview.RecentVideo getRecentVideo(Clip clip) {
    FeedPreview.RecentVideo video = getTranscoder(checkOpenFeed(clip)).getRecentVideo();
    if (video.segments().isEmpty()) {
      throw new NotFoundResponse("feed \"" + clip.name() + "\" has no video yet");
    }
    return video;
  }

  /** Runs {@code handler} here, unless the path parameter {@code name} is a healthy peer's feed. */
  public Handler routeToHost(Handler handler) {
    return context -> runOnHost(context, new byte[0], handler);
  }

  private void runOnHost(Context context, byte[] body, Handler handler) throws Exception {
    int hostId = findHostId(context.pathParam("name"));
    if (hostId != options.replicaId()
        && forwarder.isReachable(hostId)
        && !monitor.isDegraded(hostId)) {
      forwarder.forwardRequest(context, hostId, body);
    } else {
      handler.handle(context);
    }
  }

  /** See {@link FeedHost#findFeed}. */
  public @Nullable FanFeed findFeed(String name) {
    return host.findFeed(name);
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

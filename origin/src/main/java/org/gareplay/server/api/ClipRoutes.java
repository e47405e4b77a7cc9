package org.gareplay.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gareplay.protocol.edge.session.CutService;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.message.Names;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.MomentCut;
import org.gareplay.server.origin.state.Catalogue;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** Cuts, lists, edits, approves and withdraws clips. */
public final class ClipRoutes {
  private static final int FAN_CUT_SECONDS = Command.CutForFan.DURATION_MS / 1000;
  private static final long TRANSCODING_POLL_MS = 50;

  /** Below the timeouts of the command line and the dashboard. */
  private static final Duration TRANSCODING_TIMEOUT = Duration.ofSeconds(20);

  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * A clip as openapi.yaml describes it.
   *
   * @param phoneId shown only to operators
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record ClipView(
      String name,
      String title,
      @Nullable String streamTitle,
      String kind,
      String state,
      int durationMs,
      long createdAtMs,
      int segmentCount,
      @Nullable Integer phoneId,
      String rank,
      int inMs,
      int outMs,
      boolean approved,
      boolean hidden,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean transcoding,
      @Nullable String transcodingError,
      @Nullable String endReason,
      @Nullable MomentView moment) {}

  record MomentView(
      String at, int instantMs, List<AngleView> angles, List<String> omittedStreams) {}

  record AngleView(
      int angle, String stream, int startMs, int durationMs, int inMs, int outMs, boolean hidden) {}

  record ClipList(
      List<ClipView> clips,
      @Nullable Integer nextBefore,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer pendingCount) {}

  /**
   * What a {@link ClipView} needs of the match. Only this is taken on the replica's thread, which
   * also runs Raft.
   *
   * @param hiddenAngles bit {@code i} is set if angle {@code i} is hidden
   */
  private record ClipSnapshot(
      Clip clip,
      @Nullable String streamTitle,
      boolean approved,
      boolean transcoding,
      @Nullable String error,
      int hiddenAngles) {}

  private record PageSnapshot(
      List<ClipSnapshot> clips, @Nullable Integer nextBefore, int pendingCount) {}

  record CutRequest(
      @Nullable String stream,
      @Nullable String name,
      @Nullable String title,
      @Nullable Integer lastSeconds,
      @Nullable Integer first,
      @Nullable Integer last,
      @Nullable Long inMs,
      @Nullable Long outMs) {}

  private final OriginReplica replica;
  private final RateLimiter cutLimiter =
      new RateLimiter(
          "cuts", CutService.BURST_COUNT, Duration.ofSeconds(CutService.REFILL_INTERVAL_S));

  public ClipRoutes(OriginReplica replica) {
    this.replica = replica;
  }

  public void addRoutes(ApiRouter router) {
    router.addFanRoute("GET clips", this::listClips);
    router.addFanRoute("POST clips", this::cutClip);
    router.addFanRoute("GET clips/{name}", this::sendVisibleClip);
    router.addOperatorRoute("POST clips/{name}/approve", this::approveClip);
    addEditRoute(router, "reject", Command.RejectClip::new);
    addEditRoute(router, "withdraw", name -> new Command.ModerateClip(name, false));
    addEditRoute(router, "pin", name -> new Command.SetClipPinned(name, true));
    addEditRoute(router, "unpin", name -> new Command.SetClipPinned(name, false));
    router.addOperatorRoute(
        "PUT clips/{name}/title",
        context ->
            executeCommand(
                context,
                new Command.SetClipTitle(
                    context.pathParam("name"), Requests.readTitleBody(context))));
  }

  private void addEditRoute(ApiRouter router, String action, Function<String, Command> factory) {
    router.addOperatorRoute(
        "POST clips/{name}/" + action,
        context -> executeCommand(context, factory.apply(context.pathParam("name"))));
  }

  /** A fan's upload is published only once it is transcoded, which goes on after a 202. */
  private void approveClip(Context context) throws InterruptedException {
    String name = replica.executeCommand(new Command.ModerateClip(context.pathParam("name"), true));
    long deadlineNs = System.nanoTime() + TRANSCODING_TIMEOUT.toNanos();
    while (replica.queryMatch(match -> match.getUploads().isTranscoding(name))) {
      if (System.nanoTime() > deadlineNs || ApiRouter.awaitShutdown(context, TRANSCODING_POLL_MS)) {
        sendClip(replica, context.status(HttpStatus.ACCEPTED), name);
        return;
      }
    }
    if (!replica.queryMatch(match -> match.getCatalogue().wasApproved(name))) {
      throw new ConflictResponse(
          "clip \"" + name + "\" was deleted or could not be transcoded, and is not published");
    }
    sendClip(replica, context, name);
  }

  private void executeCommand(Context context, Command command) {
    sendClip(replica, context, replica.executeCommand(command));
  }

  private void listClips(Context context) {
    boolean operator = ApiRouter.isOperator(context);
    Clip.State state =
        readConstant(context, "state", Clip.State.class, operator ? "all" : "published");
    if (state != Clip.State.PUBLISHED) {
      ApiRouter.requireOperator(context, "listing unpublished clips");
    }
    ClipEntry.Rank rank = readConstant(context, "rank", ClipEntry.Rank.class, "all");
    int limit = Requests.readQueryInteger(context, "limit", 1, 500, 50);
    int before =
        Requests.readQueryInteger(context, "before", 0, Integer.MAX_VALUE, Integer.MAX_VALUE);
    PageSnapshot snapshot =
        replica.queryMatch(
            match -> {
              Predicate<Clip> filter =
                  clip ->
                      (state == null || clip.state() == state)
                          && (rank == null || clip.getRank() == rank)
                          && (operator || !isHidden(match, clip));
              Catalogue.Page page = match.getCatalogue().listClips(filter, before, limit);
              return new PageSnapshot(
                  page.clips().stream().map(clip -> takeSnapshot(match, clip)).toList(),
                  page.nextBefore(),
                  match.getCatalogue().getPendingCount());
            });
    context.json(
        new ClipList(
            snapshot.clips.stream().map(clip -> describeClip(clip, operator)).toList(),
            snapshot.nextBefore,
            operator ? Integer.valueOf(snapshot.pendingCount) : null));
  }

  /** Returns the constant that a query parameter names, or null for {@code all}. */
  private static <T extends Enum<T>> @Nullable T readConstant(
      Context context, String parameter, Class<T> type, String defaultText) {
    String text =
        Objects.requireNonNullElse(Requests.readQueryText(context, parameter), defaultText);
    List<String> names =
        Stream.of(type.getEnumConstants()).map(ClipRoutes::formatConstant).toList();
    if (!text.equals("all") && !names.contains(text)) {
      throw new IllegalArgumentException(
          parameter + " must be one of all, " + String.join(", ", names));
    }
    return text.equals("all") ? null : type.getEnumConstants()[names.indexOf(text)];
  }

  private void cutClip(Context context) throws IOException {
    CutRequest request = Requests.readJson(context, CutRequest.class);
    String stream = Requests.requireField(request.stream(), "stream");
    if (ApiRouter.isOperator(context)) {
      executeCommand(context, createOfficialCut(stream, request));
      return;
    }
    // Fans choose no text and no length, so their cuts need no approval.
    Integer last = request.last();
    boolean labelled =
        Stream.of(request.name(), request.title())
            .anyMatch(text -> text != null && !text.isEmpty());
    if (labelled
        || !request.equals(
            new CutRequest(
                stream,
                request.name(),
                request.title(),
                FAN_CUT_SECONDS,
                null,
                last,
                null,
                null))) {
      ApiRouter.requireOperator(
          context,
          "a cut with a name, a title or a range other than last_seconds " + FAN_CUT_SECONDS);
    }
    Command command =
        new Command.CutForFan(
            stream,
            last == null
                ? -1
                : Requests.parseInteger("last", last.toString(), 0, SegmentId.MAX_NUMBER));
    cutLimiter.acquireToken(context);
    executeCommand(context, command);
  }

  private static Command createOfficialCut(String stream, CutRequest request) {
    String name = Objects.requireNonNullElse(request.name(), "");
    String title = Objects.requireNonNullElse(request.title(), "");
    long fieldCount =
        Stream.of(
                request.lastSeconds(),
                request.first(),
                request.last(),
                request.inMs(),
                request.outMs())
            .filter(Objects::nonNull)
            .count();
    if (fieldCount == 2 && request.first() != null && request.last() != null) {
      return new Command.CutClip(name, title, stream, request.first(), request.last());
    }
    if (fieldCount == 2 && request.inMs() != null && request.outMs() != null) {
      return new Command.CutInterval(name, title, stream, request.inMs(), request.outMs());
    }
    Integer seconds = request.lastSeconds();
    if (fieldCount != 1 || seconds == null) {
      throw new IllegalArgumentException(
          "expected either last_seconds, or first and last, or in_ms and out_ms");
    }
    return new Command.CutRecentClip(
        name,
        title,
        stream,
        1000
            * Requests.parseInteger(
                "last_seconds", seconds.toString(), 1, ClipEntry.MAX_DURATION_MS / 1000));
  }

  /**
   * A fan sees the own submissions, and published clips unless they are hidden. Others give 404. A
   * moment gets the content of the query's {@code angle}, by default of the first that the caller
   * may see.
   */
  public static Clip getVisibleClip(OriginReplica replica, Context context, String name) {
    int phoneId = ApiRouter.getPhoneId(context);
    int angle = Requests.readQueryInteger(context, "angle", 0, Directory.MAX_STREAM_COUNT - 1, -1);
    return replica.queryMatch(
        match -> selectAngle(match, getVisibleClip(match, phoneId, name), angle, phoneId));
  }

  private static Clip selectAngle(MatchState match, Clip clip, int index, int phoneId) {
    List<Clip> angles = clip.listAngles();
    Predicate<Clip> visible = angle -> phoneId == Clip.OPERATOR || !isAngleHidden(match, angle);
    if (index < 0) {
      return angles.stream().filter(visible).findFirst().orElse(clip);
    }
    if (index >= angles.size() || !visible.test(angles.get(index))) {
      throw new NotFoundResponse("clip \"" + clip.name() + "\" has no angle " + index);
    }
    return angles.get(index);
  }

  private static Clip getVisibleClip(MatchState match, int phoneId, String name) {
    Clip clip = match.getCatalogue().getClip(name);
    if ((clip.state() != Clip.State.PUBLISHED || isHidden(match, clip))
        && phoneId != Clip.OPERATOR
        && phoneId != clip.phoneId()) {
      throw new NotFoundResponse("clip \"" + name + "\" does not exist");
    }
    return clip;
  }

  /** Describes the clip that the request has changed or has already been allowed to see. */
  public static void sendClip(OriginReplica replica, Context context, String name) {
    boolean operator = ApiRouter.isOperator(context);
    context.json(
        describeClip(
            replica.queryMatch(match -> takeSnapshot(match, match.getCatalogue().getClip(name))),
            operator));
  }

  private void sendVisibleClip(Context context) {
    String name = context.pathParam("name");
    int phoneId = ApiRouter.getPhoneId(context);
    context.json(
        describeClip(
            replica.queryMatch(match -> takeSnapshot(match, getVisibleClip(match, phoneId, name))),
            phoneId == Clip.OPERATOR));
  }

  public static String createUniqueName(String prefix) {
    return prefix + HexFormat.of().toHexDigits(RANDOM.nextLong(), 10);
  }

  private static ClipSnapshot takeSnapshot(MatchState match, Clip clip) {
    return new ClipSnapshot(
        clip,
        clip.kind() == Clip.Kind.FAN_FEED ? getStreamTitle(match, clip) : null,
        match.getCatalogue().wasApproved(clip.name()),
        match.getUploads().isTranscoding(clip.name()),
        match.getUploads().findError(clip.name()),
        findHiddenAngles(match, clip));
  }

  private static ClipView describeClip(ClipSnapshot snapshot, boolean forOperator) {
    Clip clip = snapshot.clip;
    Clip.Content content = clip.content();
    return new ClipView(
        clip.name(),
        clip.title(),
        snapshot.streamTitle,
        formatConstant(clip.kind()),
        formatConstant(clip.state()),
        content.getPlayedMs(),
        clip.createdAtMs(),
        clip.segmentCount(),
        forOperator && clip.phoneId() >= 0 ? Integer.valueOf(clip.phoneId()) : null,
        formatConstant(clip.getRank()),
        content.inMs(),
        content.outMs(),
        snapshot.approved,
        isHidden(clip, snapshot.hiddenAngles),
        snapshot.transcoding,
        forOperator ? snapshot.error : null,
        clip.state() == Clip.State.ENDED ? clip.feed().endReason() : null,
        describeMoment(clip, snapshot.hiddenAngles));
  }

  private static @Nullable MomentView describeMoment(Clip clip, int hiddenAngles) {
    MomentCut moment = clip.moment();
    if (moment == null) {
      return null;
    }
    List<AngleView> angles = new ArrayList<>();
    for (Moment.Angle angle : moment.video().angles()) {
      int index = angles.size();
      Clip.Content content = Clip.Content.fromAngle(angle);
      angles.add(
          new AngleView(
              index,
              moment.streams().get(index),
              angle.startMs(),
              content.getPlayedMs(),
              content.inMs(),
              content.outMs(),
              (hiddenAngles >> index & 1) != 0));
    }
    return new MomentView(
        Timestamps.formatTime(moment.atMs()),
        moment.video().instantMs(),
        angles,
        moment.omittedStreams());
  }

  private static boolean isHidden(MatchState match, Clip clip) {
    return isHidden(clip, findHiddenAngles(match, clip));
  }

  private static boolean isHidden(Clip clip, int hiddenAngles) {
    MomentCut moment = clip.moment();
    return Integer.bitCount(hiddenAngles) == (moment == null ? 1 : moment.streams().size());
  }

  /** See {@link ClipSnapshot}. */
  private static int findHiddenAngles(MatchState match, Clip clip) {
    MomentCut moment = clip.moment();
    if (moment == null) {
      return isAngleHidden(match, clip) ? 1 : 0;
    }
    List<Moment.Angle> angles = moment.video().angles();
    int hiddenAngles = 0;
    for (int index = 0; index < angles.size(); index++) {
      hiddenAngles |= isAngleHidden(match, clip, angles.get(index).streamId()) ? 1 << index : 0;
    }
    return hiddenAngles;
  }

  private static boolean isAngleHidden(MatchState match, Clip clip) {
    return isAngleHidden(match, clip, clip.content().streamId());
  }

  /**
   * Phones neither list nor play the video of a stopped stream. A withdrawn camera's replays are
   * hidden until they are withdrawn too.
   */
  private static boolean isAngleHidden(MatchState match, Clip clip, int streamId) {
    return match.getDirectory().isStopped(streamId)
        || (clip.isOpen() && match.getCatalogue().isWithdrawnFeed(streamId));
  }

  private static String getStreamTitle(MatchState match, Clip feed) {
    Directory.Entry stream = match.getDirectory().findStream(feed.name());
    return stream == null ? Names.shortenToStreamTitle(feed.title()) : stream.title();
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}

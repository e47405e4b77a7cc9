package org.gareplay.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.origin.Catalogue;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Command;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** Cuts, lists, approves and withdraws clips. */
final class ClipRoutes {
  private static final int FAN_CUT_SECONDS = 10;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** {@code phoneId} is shown only to operators. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record ClipView(
      String name,
      String title,
      String kind,
      String state,
      int durationMs,
      long createdAtMs,
      int segmentCount,
      @Nullable Integer phoneId) {}

  record ClipList(List<ClipView> clips, @Nullable Integer nextBefore) {}

  record CutRequest(
      @Nullable String stream,
      @Nullable String name,
      @Nullable String title,
      @Nullable Integer lastSeconds,
      @Nullable Integer first,
      @Nullable Integer last) {}

  private final OriginReplica replica;
  private final RateLimiter cutLimiter = new RateLimiter("cuts", 5, Duration.ofSeconds(5));

  ClipRoutes(OriginReplica replica) {
    this.replica = replica;
  }

  void addRoutes(ApiRouter router) {
    router.addFanRoute("GET clips", this::listClips);
    router.addFanRoute("POST clips", this::cutClip);
    router.addFanRoute(
        "GET clips/{name}", context -> sendClip(replica, context, context.pathParam("name")));
    router.addOperatorRoute("POST clips/{name}/approve", context -> moderateClip(context, true));
    router.addOperatorRoute("POST clips/{name}/withdraw", context -> moderateClip(context, false));
  }

  private void listClips(Context context) {
    Predicate<Clip> filter = readStateFilter(context);
    int limit = Requests.readQueryInteger(context, "limit", 1, 500, 50);
    int before =
        Requests.readQueryInteger(context, "before", 0, Integer.MAX_VALUE, Integer.MAX_VALUE);
    Catalogue.Page page =
        replica.queryMatch(match -> match.getCatalogue().listClips(filter, before, limit));
    context.json(
        new ClipList(
            page.clips().stream().map(clip -> describeClip(context, clip)).toList(),
            page.nextBefore()));
  }

  private static Predicate<Clip> readStateFilter(Context context) {
    String name =
        Objects.requireNonNullElse(
            context.queryParam("state"), ApiRouter.isOperator(context) ? "all" : "published");
    if (!name.equals("published")) {
      ApiRouter.requireOperator(context, "listing unpublished clips");
    }
    if (name.equals("all")) {
      return clip -> true;
    }
    Clip.State state =
        Stream.of(Clip.State.values())
            .filter(value -> formatConstant(value).equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "state must be all, published, pending or withdrawn"));
    return clip -> clip.state() == state;
  }

  private void cutClip(Context context) throws IOException {
    CutRequest request = Requests.readJson(context, CutRequest.class);
    String stream = Requests.requireField(request.stream(), "stream");
    Command command = createCutCommand(stream, request);
    // Fans choose no text and no range, so they add at most one clip per segment to the catalogue.
    if (!command.equals(new Command.CutRecentClip("", "", stream, FAN_CUT_SECONDS * 1000))) {
      ApiRouter.requireOperator(
          context,
          "a cut with a name, a title or a range other than last_seconds " + FAN_CUT_SECONDS);
    }
    cutLimiter.acquireToken(context);
    if (replica.queryMatch(match -> match.getStream(stream).stopped())) {
      ApiRouter.requireOperator(context, "a cut from a stopped stream");
    }
    sendClip(replica, context, replica.executeCommand(command));
  }

  private static Command createCutCommand(String stream, CutRequest request) {
    String name = Objects.requireNonNullElse(request.name(), "");
    String title = Objects.requireNonNullElse(request.title(), "");
    Integer seconds = request.lastSeconds();
    if (seconds == null && request.first() != null && request.last() != null) {
      return new Command.CutClip(name, title, stream, request.first(), request.last());
    }
    if (seconds == null || request.first() != null || request.last() != null) {
      throw new IllegalArgumentException("expected either last_seconds, or first and last");
    }
    return new Command.CutRecentClip(
        name,
        title,
        stream,
        1000
            * Requests.parseInteger(
                "last_seconds", seconds.toString(), 1, UploadNormaliser.MAX_DURATION_SECONDS));
  }

  private void moderateClip(Context context, boolean approved) {
    sendClip(
        replica,
        context,
        replica.executeCommand(new Command.ModerateClip(context.pathParam("name"), approved)));
  }

  /** A fan sees published clips and the fan's own submissions; others appear not to exist. */
  static Clip getVisibleClip(OriginReplica replica, Context context, String name) {
    Clip clip = replica.queryMatch(match -> match.getCatalogue().getClip(name));
    if (clip.state() != Clip.State.PUBLISHED
        && !ApiRouter.isOperator(context)
        && clip.phoneId() != ApiRouter.getPhoneId(context)) {
      throw new NotFoundResponse("clip \"" + name + "\" does not exist");
    }
    return clip;
  }

  static void sendClip(OriginReplica replica, Context context, String name) {
    context.json(describeClip(context, getVisibleClip(replica, context, name)));
  }

  static String createUniqueName(String prefix) {
    return prefix + HexFormat.of().toHexDigits(RANDOM.nextLong(), 10);
  }

  private static ClipView describeClip(Context context, Clip clip) {
    boolean showsSubmitter = ApiRouter.isOperator(context) && clip.phoneId() != Clip.OPERATOR;
    return new ClipView(
        clip.name(),
        clip.title(),
        formatConstant(clip.kind()),
        formatConstant(clip.state()),
        clip.durationMs(),
        clip.createdAtMs(),
        clip.segmentCount(),
        showsSubmitter ? clip.phoneId() : null);
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}

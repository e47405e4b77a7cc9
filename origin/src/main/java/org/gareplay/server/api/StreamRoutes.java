package org.gareplay.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** Lists, ranks, stops and resumes live streams, and serves their saved segments. */
public final class StreamRoutes {
  private static final int DEADLINE_POLL_COUNT = 300;
  private static final long DEADLINE_POLL_MS = 10;

  record StreamView(
      String name,
      String title,
      int streamId,
      boolean stopped,
      boolean ended,
      int floorKbps,
      long durationMs,
      int segmentCount,
      List<MatchState.FormatPeriod> formats,
      int segmentMs,
      int gopMs,
      List<Integer> renditionKbps) {}

  record StreamList(
      int playoutDelayMs,
      List<StreamView> streams,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<StreamView> archived) {}

  record SegmentList(int streamId, List<Integer> streamIds, List<SegmentView> segments) {}

  record OrderRequest(@Nullable List<@Nullable String> names) {}

  record FloorRequest(@Nullable Integer kbps) {}

  private final OriginReplica replica;
  private final SegmentReader downloads;

  public StreamRoutes(OriginReplica replica, SegmentReader downloads) {
    this.replica = replica;
    this.downloads = downloads;
  }

  public void addRoutes(ApiRouter router) {
    router.addFanRoute("GET streams", this::listStreams);
    router.addOperatorRoute("PUT streams/order", this::rankStreams);
    router.addOperatorRoute("PUT streams/{name}/floor", this::setFloor);
    router.addOperatorRoute(
        "PUT streams/{name}/title",
        context ->
            changeStreams(
                context,
                new Command.SetStreamTitle(
                    context.pathParam("name"), Requests.readTitleBody(context))));
    router.addOperatorRoute(
        "POST streams/{name}/stop",
        context ->
            changeStreams(context, new Command.SetStreamStopped(context.pathParam("name"), true)));
    router.addOperatorRoute(
        "POST streams/{name}/resume",
        context ->
            changeStreams(context, new Command.SetStreamStopped(context.pathParam("name"), false)));
    router.addOperatorRoute(
        "DELETE streams/{name}",
        context -> changeStreams(context, new Command.RemoveStream(context.pathParam("name"))));
    router.addOperatorRoute("GET streams/{name}/segments", this::listSegments);
    router.addImmutableRoute("GET streams/{name}/segments/{number}", this::sendSegment);
  }

  private void listStreams(Context context) {
    boolean operator = ApiRouter.isOperator(context);
    context.json(
        replica.<StreamList>queryMatch(
            match ->
                new StreamList(
                    match.getDirectory().playoutDelayMs(),
                    describeStreams(match, match.getDirectory().streams()),
                    operator ? describeStreams(match, match.listArchivedStreams()) : null)));
  }

  private static List<StreamView> describeStreams(MatchState match, List<Directory.Entry> entries) {
    return entries.stream()
        .map(
            entry ->
                new StreamView(
                    entry.name(),
                    entry.title(),
                    entry.streamId(),
                    entry.stopped(),
                    entry.ended(),
                    entry.floorKbps(),
                    match.getDurationMs(entry.streamId()),
                    match.getSegmentCount(entry.streamId()),
                    match.listFormats(entry.streamId()),
                    entry.format().segmentMs(),
                    entry.format().gopMs(),
                    entry.format().renditionKbps()))
        .toList();
  }

  private void rankStreams(Context context) throws IOException {
    OrderRequest request = Requests.readJson(context, OrderRequest.class);
    List<String> names =
        Requests.requireField(request.names(), "names").stream()
            .map(name -> Objects.requireNonNullElse(name, ""))
            .toList();
    changeStreams(context, new Command.RankStreams(names));
  }

  private void setFloor(Context context) throws IOException {
    int kbps = Requests.requireField(Requests.readJson(context, FloorRequest.class).kbps(), "kbps");
    changeStreams(context, new Command.SetStreamFloor(context.pathParam("name"), kbps));
  }

  private void changeStreams(Context context, Command command) {
    replica.executeCommand(command);
    listStreams(context);
  }

  private void listSegments(Context context) throws InterruptedException {
    String name = context.pathParam("name");
    int first = Requests.readQueryInteger(context, "first", 0, SegmentId.MAX_NUMBER, 0);
    int limit = Requests.readQueryInteger(context, "limit", 1, 500, 100);
    int rendition = readRendition(context);
    int requestedId = readStreamId(context);
    int streamId = replica.queryMatch(match -> selectStreamId(match, name, requestedId));
    List<SegmentId> segments =
        replica.queryMatch(
            match -> match.listSegments(new SegmentId(streamId, first, rendition), limit));
    awaitFinalDeadlines(replica, segments);
    context.json(
        replica.<SegmentList>queryMatch(
            match ->
                new SegmentList(
                    streamId,
                    match.listStreamIds(name),
                    segments.stream()
                        .map(segment -> describeSegment(match, name, segment))
                        .toList())));
  }

  private static SegmentView describeSegment(MatchState match, String name, SegmentId segment) {
    return SegmentView.describeSegment(name, match.readManifest(segment));
  }

  /** A deadline becomes final one sync after its segment is committed. */
  static void awaitFinalDeadlines(OriginReplica replica, List<SegmentId> segments)
      throws InterruptedException {
    for (int attempt = 0; attempt < DEADLINE_POLL_COUNT; attempt++) {
      if (replica.queryMatch(match -> segments.stream().allMatch(match::hasKnownDeadline))) {
        return;
      }
      Thread.sleep(DEADLINE_POLL_MS);
    }
    throw new CommandException(
        CommandResult.Status.UNAVAILABLE, "the deadline of the latest segment is not final yet");
  }

  /** Returns 0 if the request means the latest stream of its name. */
  private static int readStreamId(Context context) {
    return Requests.readQueryInteger(context, "stream_id", 0, Integer.MAX_VALUE, 0);
  }

  private static int selectStreamId(MatchState match, String name, int requestedId) {
    if (requestedId == 0) {
      return match.getSavedStream(name).streamId();
    }
    if (!match.listStreamIds(name).contains(requestedId)) {
      throw new CommandException(
          CommandResult.Status.NOT_FOUND,
          "stream_id is %d, expected one of %s".formatted(requestedId, match.listStreamIds(name)));
    }
    return requestedId;
  }

  public static int readRendition(Context context) {
    return Requests.readQueryInteger(
        context, "rendition", 0, StreamFormat.MAX_RENDITION_COUNT - 1, 0);
  }

  private void sendSegment(Context context) throws IOException, InterruptedException {
    String name = context.pathParam("name");
    int number =
        Requests.parseInteger("number", context.pathParam("number"), 0, SegmentId.MAX_NUMBER);
    int rendition = readRendition(context);
    int requestedId = readStreamId(context);
    SegmentId segment =
        replica.queryMatch(
            match -> new SegmentId(selectStreamId(match, name, requestedId), number, rendition));
    downloads.readSegments(
        List.of(segment),
        source -> {
          context.contentType("video/mp4").res().setContentLength(source.length);
          context.res().getOutputStream().write(source);
        });
  }
}

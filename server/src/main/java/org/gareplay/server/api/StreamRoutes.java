package org.gareplay.server.api;

import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.Command;
import org.gareplay.server.origin.CommandException;
import org.gareplay.server.origin.CommandResult;
import org.gareplay.server.origin.OriginMessage;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** Lists, ranks, stops and resumes live streams, and serves their saved segments. */
final class StreamRoutes {
  private static final int REPAIR_ATTEMPT_COUNT = 20;
  private static final long REPAIR_POLL_MS = 50;

  record StreamView(String name, int streamId, boolean stopped, int segmentCount) {}

  record StreamList(int playoutDelayMs, List<StreamView> streams) {}

  record OrderRequest(@Nullable List<@Nullable String> names) {}

  private final OriginReplica replica;

  StreamRoutes(OriginReplica replica) {
    this.replica = replica;
  }

  void addRoutes(ApiRouter router) {
    router.addFanRoute("GET streams", this::listStreams);
    router.addOperatorRoute("PUT streams/order", this::rankStreams);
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
    router.addOperatorRoute("GET streams/{name}/segments/{number}", this::sendSegment);
  }

  private void listStreams(Context context) {
    context.json(
        replica.<StreamList>queryMatch(
            match ->
                new StreamList(
                    match.getDirectory().playoutDelayMs(),
                    match.getDirectory().streams().stream()
                        .map(
                            entry ->
                                new StreamView(
                                    entry.name(),
                                    entry.streamId(),
                                    entry.stopped(),
                                    match.getSegmentCount(entry.streamId())))
                        .toList())));
  }

  private void rankStreams(Context context) throws IOException {
    OrderRequest request = Requests.readJson(context, OrderRequest.class);
    List<String> names =
        Requests.requireField(request.names(), "names").stream()
            .map(name -> Objects.requireNonNullElse(name, ""))
            .toList();
    changeStreams(context, new Command.RankStreams(names));
  }

  private void changeStreams(Context context, Command command) {
    replica.executeCommand(command);
    listStreams(context);
  }

  private void listSegments(Context context) {
    String name = context.pathParam("name");
    int first = Requests.readQueryInteger(context, "first", 0, SegmentId.MAX_NUMBER, 0);
    int limit = Requests.readQueryInteger(context, "limit", 1, 500, 100);
    List<SegmentView> segments =
        replica.queryMatch(
            match -> {
              int streamId = match.getStream(name).streamId();
              return IntStream.range(
                      first, Math.min(first + limit, match.getSegmentCount(streamId)))
                  .mapToObj(
                      number ->
                          SegmentView.describeSegment(
                              name, match.readManifest(new SegmentId(streamId, number))))
                  .toList();
            });
    context.json(Map.of("segments", segments));
  }

  private void sendSegment(Context context) throws InterruptedException {
    String name = context.pathParam("name");
    int number =
        Requests.parseInteger("number", context.pathParam("number"), 0, SegmentId.MAX_NUMBER);
    SegmentId segment =
        replica.queryMatch(match -> new SegmentId(match.getStream(name).streamId(), number));
    context.contentType("video/mp4").result(readSource(replica, segment));
  }

  /** Returns the camera's bytes. Waits briefly if the file is being repaired from a peer. */
  static byte[] readSource(OriginReplica replica, SegmentId segment) throws InterruptedException {
    for (int attempt = 0; attempt < REPAIR_ATTEMPT_COUNT; attempt++) {
      Optional<OriginMessage.StoredSegment> stored =
          replica.queryMatch(
              match -> {
                if (!match.isSaved(segment)) {
                  throw new NotFoundResponse("segment " + segment.number() + " is not stored");
                }
                return Optional.ofNullable(match.readSegment(segment));
              });
      if (stored.isPresent()) {
        return stored.get().joinLayers();
      }
      Thread.sleep(REPAIR_POLL_MS);
    }
    throw new CommandException(
        CommandResult.Status.UNAVAILABLE,
        "the file of segment "
            + segment.number()
            + " is damaged, and no reachable replica has a copy");
  }
}

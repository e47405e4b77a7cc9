package org.gareplay.server.api;

import io.javalin.http.Context;
import io.javalin.http.ServiceUnavailableResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.plan.MomentPlanner;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.transport.Json;
import org.jspecify.annotations.Nullable;

/** Cuts all cameras at one instant. The clip routes list and edit the result. */
public final class MomentRoutes {
  /** How long ago a client first sent a request that it repeats. */
  static final String AGE_HEADER = "X-Age-Ms";

  private static final double DEFAULT_BEFORE_SECONDS = 10;
  private static final int MAX_SECONDS = Command.CutMoment.MAX_DURATION_MS / 1000;
  private static final int MAX_KEY_LENGTH = 200;

  /** How far the out point may lie in the future. */
  private static final long MAX_WAIT_MS = 60_000;

  /** The leader gets the command this early, and waits for the last segments itself. */
  private static final long SUBMISSION_LEAD_MS = 200;

  record MomentRequest(
      @Nullable String at,
      @Nullable Double beforeS,
      @Nullable Double afterS,
      @Nullable String title,
      @Nullable List<@Nullable String> streams,
      @Nullable String idempotencyKey) {}

  private final OriginReplica replica;

  /** Leaves most of the operators' concurrent requests to the other routes. */
  private final RequestPool waitingRequests = new RequestPool("moments that wait", 16, 16);

  public MomentRoutes(OriginReplica replica) {
    this.replica = replica;
  }

  public void addRoutes(ApiRouter router) {
    router.addOperatorRoute("POST moments", this::cutMoment);
  }

  private void cutMoment(Context context) throws IOException, InterruptedException {
    long arrivedAtMs =
        replica.getWallTimeMs() - ApiRouter.getRequestAgeMs(context) - readAgeMs(context);
    Command.CutMoment command =
        createCommand(Requests.readJson(context, MomentRequest.class), arrivedAtMs);
    if (replica.queryMatch(match -> match.getCatalogue().findClip(command.name()) == null)) {
      var unused = replica.queryMatch(match -> MomentPlanner.listCameras(match, command));
      awaitOutPoint(context, command);
    }
    ClipRoutes.sendClip(replica, context, replica.executeCommand(command));
  }

  private static long readAgeMs(Context context) {
    String text = Objects.requireNonNullElse(context.header(AGE_HEADER), "0");
    if (!text.matches("\\d{1,9}")) {
      throw new IllegalArgumentException("header " + AGE_HEADER + " must have 1 to 9 digits");
    }
    return Long.parseLong(text);
  }

  static Command.CutMoment createCommand(MomentRequest request, long nowMs) throws IOException {
    String key =
        Objects.requireNonNullElseGet(request.idempotencyKey(), () -> UUID.randomUUID().toString());
    if (key.isEmpty() || key.length() > MAX_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "field \"idempotency_key\" must have 1 to " + MAX_KEY_LENGTH + " characters");
    }
    List<@Nullable String> requestedStreams = request.streams();
    if (requestedStreams != null && requestedStreams.isEmpty()) {
      throw new IllegalArgumentException("field \"streams\" must name a stream, or be absent");
    }
    List<String> streams =
        requestedStreams == null
            ? List.of()
            : requestedStreams.stream().map(name -> Objects.requireNonNullElse(name, "")).toList();
    String at = request.at();
    long atMs = at == null ? nowMs : Timestamps.parseTimeMs("at", at);
    int beforeMs = convertToMs("before_s", request.beforeS(), DEFAULT_BEFORE_SECONDS);
    int afterMs = convertToMs("after_s", request.afterS(), 0);
    String title = Objects.requireNonNullElse(request.title(), "").strip();
    List<Object> fields = List.of(at == null ? "now" : atMs, beforeMs, afterMs, title, streams);
    return new Command.CutMoment(
        "moment-" + HexFormat.of().toHexDigits(hashBytes(key.getBytes(StandardCharsets.UTF_8))),
        title,
        atMs,
        beforeMs,
        afterMs,
        streams,
        hashBytes(Json.MAPPER.writeValueAsBytes(fields)));
  }

  private static long hashBytes(byte[] bytes) {
    return Sha256.hashBytes(bytes).word0();
  }

  private static int convertToMs(String field, @Nullable Double seconds, double defaultSeconds) {
    double value = Objects.requireNonNullElse(seconds, defaultSeconds);
    if (!(value >= 0 && value <= MAX_SECONDS)) {
      throw new IllegalArgumentException(
          "field \"" + field + "\" must be a number from 0 to " + MAX_SECONDS);
    }
    return (int) Math.round(1000 * value);
  }

  private void awaitOutPoint(Context context, Command.CutMoment command)
      throws InterruptedException {
    long outMs = command.atMs() + command.afterMs();
    long remainingMs = outMs - replica.getWallTimeMs();
    if (remainingMs > MAX_WAIT_MS) {
      throw new IllegalArgumentException(
          "the out point %s lies %d s in the future, limit is %d s"
              .formatted(
                  Timestamps.formatTime(outMs),
                  Math.round(remainingMs / 1000.0),
                  MAX_WAIT_MS / 1000));
    }
    if (remainingMs <= SUBMISSION_LEAD_MS) {
      return;
    }
    waitingRequests.acquirePermit(context, Clip.OPERATOR);
    try {
      // No Retry-After, because a client that repeated a request without "at" would cut a later
      // time.
      if (ApiRouter.awaitShutdown(context, remainingMs - SUBMISSION_LEAD_MS)) {
        throw new ServiceUnavailableResponse(
            "the replica is stopping; repeat the request on another, with \"at\" "
                + Timestamps.formatTime(command.atMs()));
      }
    } finally {
      waitingRequests.releasePermit(Clip.OPERATOR);
    }
  }
}

package org.gareplay.cli.fan;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.javalin.Javalin;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.validation.ValidationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.gareplay.client.GaReplayClient;
import org.gareplay.protocol.record.Directory;
import org.jspecify.annotations.Nullable;

/** The JSON API of the fan page. Every error has the body {@code {"error": MESSAGE}}. */
final class FanApi {
  static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);

  private static final int CLIP_PAGE_SIZE = 20;
  private static final int STATUS_TIMEOUT_SECONDS = 5;

  record Subscription(@Nullable String stream) {
    Subscription {
      if (stream != null
          && (stream.isEmpty()
              || stream.getBytes(StandardCharsets.UTF_8).length > Directory.MAX_NAME_BYTES)) {
        throw new IllegalArgumentException(
            "stream must have 1 to " + Directory.MAX_NAME_BYTES + " bytes");
      }
    }
  }

  private FanApi() {}

  static void addRoutes(Javalin server, GaReplayClient client, FanSession session) {
    server.get(
        "/api/state",
        context ->
            context.json(
                session.getState(
                    client.getStatus().get(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS))));
    server.put(
        "/api/subscription",
        context -> {
          session.subscribeStream(parseBody(context, Subscription.class).stream());
          context.status(HttpStatus.NO_CONTENT);
        });
    server.put(
        "/api/settings",
        context -> {
          session.setDutyLimits(parseBody(context, FanSettings.class).toLimits());
          context.status(HttpStatus.NO_CONTENT);
        });
    server.get("/api/clips", context -> listClips(context, session.getReplays()));
    server.get(
        "/api/clips/{name}",
        context ->
            context.json(
                HlsRoutes.requireFound(
                    session.getReplays().findSummary(context.pathParam("name")), "clip")));
    server.exception(
        HttpResponseException.class,
        (error, context) ->
            context
                .status(error.getStatus())
                .json(Map.of("error", String.valueOf(error.getMessage()))));
    server.exception(
        ValidationException.class,
        (error, context) ->
            context
                .status(HttpStatus.BAD_REQUEST)
                .json(
                    Map.of(
                        "error",
                        String.join(", ", error.getErrors().keySet()) + " must be an integer")));
  }

  private static void listClips(Context context, ReplayLibrary replays) {
    int before = context.queryParamAsClass("before", Integer.class).getOrDefault(Integer.MAX_VALUE);
    var clips = replays.listClips(before, CLIP_PAGE_SIZE + 1);
    context.json(
        Map.of(
            "clips",
            clips.stream().limit(CLIP_PAGE_SIZE).toList(),
            "has_more",
            clips.size() > CLIP_PAGE_SIZE));
  }

  private static <T> T parseBody(Context context, Class<T> type) throws IOException {
    try {
      T body = JSON.readValue(context.bodyAsBytes(), type);
      if (body == null) {
        throw new BadRequestResponse("the body must be a JSON object");
      }
      return body;
    } catch (JsonProcessingException e) {
      throw new BadRequestResponse(
          "invalid body: "
              + (e.getCause() instanceof IllegalArgumentException cause
                  ? cause.getMessage()
                  : e.getOriginalMessage()));
    }
  }
}

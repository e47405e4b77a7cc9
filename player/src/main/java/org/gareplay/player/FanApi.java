package org.gareplay.player;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.apache.hc.core5.http.HttpStatus;
import org.gareplay.client.GaReplayClient;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.phone.cut.CutRequester;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;
import org.jspecify.annotations.Nullable;

/** The JSON API of the fan page. */
final class FanApi {
  private static final int CLIP_PAGE_SIZE = 20;
  private static final int STATUS_TIMEOUT_SECONDS = 5;

  private FanApi() {}

  static void addRoutes(
      Router router,
      GaReplayClient client,
      FanSession session,
      ClipCatalogue catalogue,
      ClipDownloads downloads) {
    router.addRoute(
        "GET /api/state",
        exchange -> {
          // Read first, because a status says nothing about a rejection that arrives after it.
          PhoneListener.Failure earlierFailure = session.getFailure();
          PhoneStatus status = awaitStatus(client);
          if (status.enrolled()) {
            session.clearRejection(earlierFailure);
          }
          exchange.sendJson(session.describeState(status, exchange.getQueryNumber("behind_ms", 0)));
        });
    router.addRoute(
        "PUT /api/subscription",
        exchange -> {
          session.subscribeStream(parseStream(exchange.readJson().path("stream")));
          exchange.setStatus(HttpStatus.SC_NO_CONTENT);
        });
    router.addRoute(
        "PUT /api/settings",
        exchange -> {
          session.setDutyLimits(FanSettings.parseLimits(exchange.readJson()));
          exchange.setStatus(HttpStatus.SC_NO_CONTENT);
        });
    router.addRoute(
        "POST /api/leave",
        exchange -> {
          HttpError.requireFound(session.getLeaveListener(), "leave action").run();
          exchange.setStatus(HttpStatus.SC_NO_CONTENT);
        });
    router.addRoute("POST /api/cuts", exchange -> saveCut(exchange, client, downloads));
    router.addRoute("GET /api/clips", exchange -> listClips(exchange, catalogue));
    router.addRoute(
        "GET /api/clips/*",
        exchange ->
            exchange.sendJson(
                describeClip(downloads.lookUpClip(exchange.getPathText()), catalogue)));
  }

  private static void saveCut(Exchange exchange, GaReplayClient client, ClipDownloads downloads)
      throws IOException, InterruptedException {
    JsonNode request = exchange.readJson();
    JsonNode last = request.path("last");
    if (!request.path("stream").isTextual() || !(last.isMissingNode() || last.isInt())) {
      throw new IllegalArgumentException("stream must be a name, and last a segment number");
    }
    CutResult result;
    try {
      result =
          client
              .requestCut(request.path("stream").textValue(), last.asInt(FanCut.LATEST))
              .get(2 * CutRequester.TIMEOUT_US, TimeUnit.MICROSECONDS);
    } catch (CancellationException | ExecutionException | TimeoutException e) {
      result = CutResult.UNCONFIRMED;
    }
    if (result.status() != CutResult.Status.SAVED) {
      throw new HttpError(result.status().getHttpStatus(), result.text());
    }
    downloads.awaitSavedCut(result);
    exchange.sendJson(Exchange.createObject().put("name", result.text()));
  }

  static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static PhoneStatus awaitStatus(GaReplayClient client) throws InterruptedException {
    try {
      return client.getStatus().get(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (CancellationException | ExecutionException | TimeoutException e) {
      throw new HttpError(HttpStatus.SC_SERVICE_UNAVAILABLE, "the phone does not answer: " + e);
    }
  }

  private static @Nullable String parseStream(JsonNode stream) {
    if (stream.isNull()) {
      return null;
    }
    int byteCount =
        stream.isTextual() ? stream.textValue().getBytes(StandardCharsets.UTF_8).length : 0;
    if (byteCount == 0 || byteCount > Directory.MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "stream must have 1 to " + Directory.MAX_NAME_BYTES + " bytes, or be null");
    }
    return stream.textValue();
  }

  private static void listClips(Exchange exchange, ClipCatalogue catalogue) {
    long before = exchange.getQueryNumber("before", Long.MAX_VALUE);
    long limit = exchange.getQueryNumber("limit", CLIP_PAGE_SIZE);
    String rank = exchange.getQueryText("rank");
    List<ClipEntry.Rank> ranks =
        Arrays.stream(ClipEntry.Rank.values())
            .filter(value -> rank == null || rank.equals(formatConstant(value)))
            .collect(Collectors.toList());
    if (ranks.isEmpty()) {
      throw new IllegalArgumentException("rank must be pinned, official or fan, got " + rank);
    }
    List<ClipEntry> clips = catalogue.listClips(ranks, before, limit + 1);
    ObjectNode page = Exchange.createObject().put("has_more", clips.size() > limit);
    ArrayNode rows = page.putArray("clips");
    clips.stream().limit(limit).forEach(clip -> rows.add(describeClip(clip, catalogue)));
    exchange.sendJson(page);
  }

  private static JsonNode describeClip(ClipEntry clip, ClipCatalogue catalogue) {
    ObjectNode row =
        describeVideo(clip, catalogue)
            .put("sequence", clip.ordinal())
            .put("title", clip.title())
            .put("rank", formatConstant(clip.rank()));
    Moment moment = clip.moment();
    if (moment != null) {
      ArrayNode angles =
          row.putObject("moment")
              .put("name", ClipEntry.getEntryName(clip.name()))
              .put("instant_ms", moment.instantMs())
              .putArray("angles");
      for (ClipEntry angle : catalogue.listPlayableAngles(clip)) {
        Directory.Entry camera = catalogue.findCamera(angle);
        angles.add(
            describeVideo(angle, catalogue)
                .put("title", camera == null ? null : camera.title())
                .put("stream", camera == null ? null : camera.name())
                .put("start_ms", angle.getMomentStartMs()));
      }
    }
    return row;
  }

  private static ObjectNode describeVideo(ClipEntry clip, ClipCatalogue catalogue) {
    return Exchange.createObject()
        .put("name", clip.name())
        .put("in_ms", ClipDownloads.convertToPlaylistMs(clip, clip.inMs()))
        .put("duration_ms", clip.outMs() - clip.inMs())
        .put("has_thumbnail", catalogue.findThumbnail(clip.name()) != null);
  }
}

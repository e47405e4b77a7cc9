package org.gareplay.server.fancamera;

import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.Requests;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** Resolves the withheld segments of a fan's camera, and forgets those of a lost spool. */
public final class WithheldRoutes {
  /** The tokens are strings, because JSON numbers have fewer than 64 bits. */
  record TokenList(List<String> tokens) {}

  record PublishRequest(@Nullable Integer timeoutS) {}

  record ForgetRequest(@Nullable String spool) {}

  private static final int DEFAULT_TIMEOUT_SECONDS = 60;

  private final OriginReplica replica;

  public WithheldRoutes(OriginReplica replica) {
    this.replica = replica;
  }

  public void addRoutes(ApiRouter router) {
    router.addOperatorRoute("GET feeds/{name}/withheld", this::sendTokens);
    router.addOperatorRoute("GET feeds/{name}/withheld/{token}", this::sendFile);
    router.addOperatorRoute("DELETE feeds/{name}/withheld/{token}", this::deleteSegment);
    router.addOperatorRoute("POST feeds/{name}/withheld/publish", this::publishSegments);
    router.addOperatorRoute("POST spools/forget", this::forgetSpool);
  }

  private void publishSegments(Context context) throws IOException {
    int timeoutSeconds =
        Objects.requireNonNullElse(
            Requests.readJson(context, PublishRequest.class).timeoutS(), DEFAULT_TIMEOUT_SECONDS);
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException("field \"timeout_s\" must be at least 1");
    }
    String name = context.pathParam("name");
    context.json(
        WithheldRelease.publishSegments(
            replica, name, listTokens(name), Duration.ofSeconds(timeoutSeconds)));
  }

  private void forgetSpool(Context context) throws IOException {
    String spool =
        Requests.requireField(Requests.readJson(context, ForgetRequest.class).spool(), "spool");
    if (spool.equals(WithheldSegments.REPLICATED)
        || replica.getStatus().ingest().withheld().stream()
            .noneMatch(segments -> segments.spool().equals(spool))) {
      throw new CommandException(
          CommandResult.Status.NOT_FOUND,
          "the status lists no withheld segments in \"" + spool + "\"");
    }
    OriginOptions options = replica.getOptions();
    if (!PublisherClient.reportNoneWithheld(
        options.venue(), options.keys(), /* stream= */ null, spool)) {
      throw new CommandException(CommandResult.Status.UNAVAILABLE, "the leader did not answer");
    }
    context.json(new ForgetRequest(spool));
  }

  private List<Long> listTokens(String name) {
    return replica.queryMatch(
        match -> match.getWithheldSegments().listTokens(match.getCatalogue().getClip(name).name()));
  }

  private void sendTokens(Context context) {
    List<Long> tokens = listTokens(context.pathParam("name"));
    context.json(new TokenList(tokens.stream().map(String::valueOf).toList()));
  }

  private void sendFile(Context context) {
    String name = context.pathParam("name");
    long token = readToken(context);
    byte[] file = replica.queryMatch(match -> match.getWithheldSegments().readFile(name, token));
    context.contentType(ContentType.APPLICATION_OCTET_STREAM).result(file);
  }

  private void deleteSegment(Context context) {
    String name = context.pathParam("name");
    replica.executeCommand(
        new Command.ChangeRecording(
            new RecordingChange.DeleteWithheld(
                replica.queryMatch(match -> match.getCatalogue().getClip(name).name()),
                readToken(context))));
    sendTokens(context);
  }

  private static long readToken(Context context) {
    try {
      return Long.parseLong(context.pathParam("token"));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("token must be a signed 64-bit integer", e);
    }
  }
}

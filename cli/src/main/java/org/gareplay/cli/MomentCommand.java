package org.gareplay.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.gareplay.server.transport.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "moment",
    description = {
      "Publish one replay with an angle from each camera, and print it as one JSON line.",
      "The clip command lists, renames, pins and withdraws it."
    })
final class MomentCommand implements Callable<Integer> {
  /** The origin waits up to 60 s for the out point. */
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Mixin private OriginApiOptions api;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Time of the event, such as 2026-05-16T15:04:05.250Z (default: now).")
  private @Nullable String at;

  @Option(
      names = "--before-s",
      paramLabel = "SECONDS",
      description = "Video before the event (default: 10).")
  private @Nullable Double beforeSeconds;

  @Option(
      names = "--after-s",
      paramLabel = "SECONDS",
      description = "Video after the event, for which the command waits (default: 0).")
  private @Nullable Double afterSeconds;

  @Option(names = "--title", description = "Title that fans see.")
  private @Nullable String title;

  @Option(
      names = "--streams",
      paramLabel = "NAME",
      split = ",",
      description = "Cameras in the order of the angles (default: all but fans').")
  private @Nullable List<String> streams;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "A repetition with the same key and options prints the same moment.")
  private @Nullable String idempotencyKey;

  @Override
  public Integer call() throws IOException {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("at", at)
            .put("before_s", beforeSeconds)
            .put("after_s", afterSeconds)
            .put("title", title)
            .put(
                "idempotency_key",
                Objects.requireNonNullElse(idempotencyKey, UUID.randomUUID().toString()))
            .putPOJO("streams", streams);
    api.printJson(api.connect().sendIdempotentRequest("POST", "moments", body, TIMEOUT));
    return 0;
  }
}

package org.gareplay.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.gareplay.server.message.Names;
import org.gareplay.server.transport.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code clip} command. */
@Command(
    name = "clip",
    description = {
      "Cut, upload, list, rename, pin, approve or withdraw replays.",
      "Prints each clip as one JSON line."
    })
final class ClipCommand {
  /** The options that label a new clip. */
  static final class Labels {
    @Option(names = "--name", description = "Unique name (default: generated).")
    private @Nullable String name;

    @Option(names = "--title", defaultValue = "", description = "Title that fans see.")
    private String title;
  }

  /** The options that select segments of a live stream. */
  static final class Range {
    @Option(names = "--stream", defaultValue = "live", description = "Stream name (default: live).")
    private String stream;

    @Option(
        names = "--last-seconds",
        paramLabel = "SECONDS",
        description = "Length of a clip that ends now (default: 10).")
    private @Nullable Integer lastSeconds;

    @Option(names = "--first", paramLabel = "SEGMENT", description = "First segment number.")
    private @Nullable Integer first;

    @Option(
        names = "--last",
        paramLabel = "SEGMENT",
        description = "Last segment number, inclusive.")
    private @Nullable Integer last;

    @Option(
        names = "--in-ms",
        paramLabel = "MS",
        description = "In point, from the start of the stream's saved video.")
    private @Nullable Long inMs;

    @Option(names = "--out-ms", paramLabel = "MS", description = "Out point.")
    private @Nullable Long outMs;
  }

  @Command(name = "cut", description = "Publish a part of a live stream as a replay.")
  void cutClip(@Mixin OriginApiOptions api, @Mixin Labels labels, @Mixin Range range)
      throws IOException {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("stream", range.stream)
            .put("name", labels.name)
            .put("title", labels.title)
            .put("first", range.first)
            .put("last", range.last)
            .put("in_ms", range.inMs)
            .put("out_ms", range.outMs)
            .put("last_seconds", range.lastSeconds);
    if (Stream.of(range.lastSeconds, range.first, range.last, range.inMs, range.outMs)
        .allMatch(Objects::isNull)) {
      body.put("last_seconds", 10);
    }
    api.printJson(api.connect().sendRequest("POST", "clips", body));
  }

  @Command(name = "upload", description = "Publish a video file of at most 64 s as a replay.")
  void uploadClip(
      @Mixin OriginApiOptions api, @Mixin Labels labels, @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    String query =
        "?title="
            + URLEncoder.encode(Names.checkTitle(labels.title), StandardCharsets.UTF_8)
            + (labels.name == null ? "" : "&name=" + Names.checkClipName(labels.name));
    api.printJson(api.connect().uploadFile("uploads" + query, file));
  }

  @Command(name = "list", description = "List clips, newest first.")
  void listClips(
      @Mixin OriginApiOptions api,
      @Option(
              names = "--state",
              paramLabel = "STATE",
              defaultValue = "all",
              description = "all (default), published, pending, ended or withdrawn.")
          String state)
      throws IOException {
    api.printPages(
        "clips?state=" + URLEncoder.encode(state, StandardCharsets.UTF_8) + "&", "clips");
  }

  @Command(name = "rename", description = "Change the title that fans see. The name stays.")
  void renameClip(
      @Mixin OriginApiOptions api,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "TITLE") String title)
      throws IOException {
    sendRequest(api, "PUT", name, "title", Map.of("title", title));
  }

  @Command(name = "pin", description = "Keep a replay at the top of the fans' list.")
  void pinClip(@Mixin OriginApiOptions api, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    sendRequest(api, "POST", name, "pin", null);
  }

  @Command(name = "unpin", description = "Return a pinned replay to its position.")
  void unpinClip(@Mixin OriginApiOptions api, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    sendRequest(api, "POST", name, "unpin", null);
  }

  @Command(name = "approve", description = "Publish a fan's pending upload or live feed.")
  void approveClip(@Mixin OriginApiOptions api, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    sendRequest(api, "POST", name, "approve", null);
  }

  @Command(
      name = "withdraw",
      description =
          "Withdraw a clip, or a fan's camera with its replays, for good. A pending upload is deleted.")
  void withdrawClip(@Mixin OriginApiOptions api, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    sendRequest(api, "POST", name, "withdraw", null);
  }

  private static void sendRequest(
      OriginApiOptions api, String method, String name, String action, @Nullable Object body)
      throws IOException {
    api.printJson(
        api.connect()
            .sendRequest(method, "clips/" + Names.checkClipName(name) + "/" + action, body));
  }
}

package org.gareplay.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.gareplay.server.message.Names;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code stream} command. */
@Command(
    name = "stream",
    description = {
      "List, rename, rank, stop, resume or remove live streams, or set their floors.",
      "Prints each stream as one JSON line, most important first."
    })
final class StreamCommand {
  @Command(name = "list", description = "List the streams.")
  void listStreams(@Mixin OriginApiOptions api) throws IOException {
    sendRequest(api, "GET", "streams", null);
  }

  @Command(name = "rename", description = "Change the title that fans see. The name stays.")
  void renameStream(
      @Mixin OriginApiOptions api,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "TITLE") String title)
      throws IOException {
    sendRequest(
        api, "PUT", "streams/" + Names.checkStreamName(name) + "/title", Map.of("title", title));
  }

  @Command(name = "rank", description = "Move streams to the top, most important first.")
  void rankStreams(
      @Mixin OriginApiOptions api,
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names)
      throws IOException {
    sendRequest(api, "PUT", "streams/order", Map.of("names", names));
  }

  @Command(
      name = "floor",
      description = "Give a stream this bitrate wherever it is watched, before audiences count.")
  void setFloor(
      @Mixin OriginApiOptions api,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "KBPS", description = "In kbit/s; 0 removes the floor.") int kbps)
      throws IOException {
    sendRequest(
        api, "PUT", "streams/" + Names.checkStreamName(name) + "/floor", Map.of("kbps", kbps));
  }

  @Command(
      name = "stop",
      description = "Stop a stream on all phones, and discard its video until it is resumed.")
  void stopStream(@Mixin OriginApiOptions api, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    sendRequest(api, "POST", "streams/" + Names.checkStreamName(name) + "/stop", null);
  }

  @Command(name = "resume", description = "Resume a stopped stream.")
  void resumeStream(@Mixin OriginApiOptions api, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    sendRequest(api, "POST", "streams/" + Names.checkStreamName(name) + "/resume", null);
  }

  @Command(name = "remove", description = "Take a stopped stream off the list. Its clips stay.")
  void removeStream(@Mixin OriginApiOptions api, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    sendRequest(api, "DELETE", "streams/" + Names.checkStreamName(name), null);
  }

  private static void sendRequest(
      OriginApiOptions api, String method, String path, @Nullable Object body) throws IOException {
    api.connect().sendRequest(method, path, body).path("streams").forEach(api::printJson);
  }
}

package org.gareplay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.server.api.OriginApiClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands that call the origin's HTTP API share. */
final class OriginApiOptions {
  private static final int MAX_TOKEN_BYTES = 1024;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Mixin private DeploymentOptions deployment;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:GAREPLAY_TOKEN_FILE}",
      description =
          "An operator's token (default: $GAREPLAY_TOKEN_FILE, or else admin.token of the keys).")
  private @Nullable Path tokenFile;

  OriginApiClient connect() throws IOException {
    return tokenFile == null
        ? new OriginApiClient(deployment.readVenue(), deployment.getKeys())
        : new OriginApiClient(deployment.readVenue(), deployment.getKeys(), readToken(tokenFile));
  }

  private static String readToken(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      String token = new String(input.readNBytes(MAX_TOKEN_BYTES), StandardCharsets.UTF_8).strip();
      if (!token.matches("\\p{Graph}+")) {
        throw new IOException(file + " must contain one token and nothing else");
      }
      return token;
    }
  }

  /** Prints the items in {@code field} of all pages. {@code path} ends with ? or &amp;. */
  void printPages(String path, String field) throws IOException {
    OriginApiClient client = connect();
    for (int before = Integer.MAX_VALUE; before > 0; ) {
      JsonNode page = client.sendRequest("GET", path + "limit=500&before=" + before, null);
      page.path(field).forEach(this::printJson);
      before = page.path("next_before").asInt(0);
    }
  }

  int readBlockCount() throws IOException {
    return deployment.readVenue().blocks().size();
  }

  void printJson(JsonNode value) {
    spec.commandLine().getOut().println(value);
  }
}

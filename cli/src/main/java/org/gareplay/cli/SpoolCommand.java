package org.gareplay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.publisher.SpoolPaths;
import org.gareplay.server.publisher.WithheldFiles;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.VenueFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code spool} command. */
@Command(
    name = "spool",
    description = {
      "Publish or discard the segments that a publisher has withheld.",
      "They may be video of a stop, of an earlier match, or older than the saved video."
    })
final class SpoolCommand {
  /** The origin deletes each published segment with its own commit. */
  private static final Duration DELETION_TIMEOUT = Duration.ofMinutes(2);

  @Spec private CommandSpec spec;

  @Command(
      name = "publish",
      description = {
        "Append the withheld segments and the rest of the spool to the stream, which fans then see.",
        "Stop the stream's publishers first. Prints one JSON line for each saved segment."
      })
  void publishSegments(
      @Mixin DeploymentOptions deployment, @Mixin SpoolOptions spool, @Mixin DrainOptions drain)
      throws IOException {
    drain.checkOptions();
    if (spool.isInOrigin()) {
      publishFeedSegments(connectApi(deployment), spool.getStream(), drain.getTimeout());
      return;
    }
    Path directory = spool.findExistingDirectory(deployment);
    VenueFile venue = deployment.readVenue();
    try (SegmentPrinter printer =
            new SegmentPrinter(spool.getStream(), spec.commandLine().getOut());
        PublisherClient publisher =
            PublisherClient.startRelease(
                venue, deployment.getKeys(), spool.getStream(), directory, printer::printSegment)) {
      drain.drainSpool(
          publisher, directory.toString(), "spool publish", /* discardedFrameCount= */ 0);
      warnUnlessReported(publisher.awaitReported());
    }
  }

  private void publishFeedSegments(OriginApiClient api, String stream, Duration timeout)
      throws IOException {
    JsonNode result =
        api.sendIdempotentRequest(
            "POST",
            getWithheldPath(stream) + "/publish",
            Map.of("timeout_s", timeout.toSeconds()),
            timeout.plus(DELETION_TIMEOUT));
    result.path("segments").forEach(spec.commandLine().getOut()::println);
    int withheldCount = result.path("withheld_count").asInt();
    if (withheldCount > 0) {
      String reason = result.path("reason").asText();
      throw new IOException(
          "%d segment(s) stay withheld in the origin: %s"
              .formatted(
                  withheldCount, reason.isEmpty() ? "--drain-timeout-s has passed" : reason));
    }
  }

  @Command(
      name = "discard",
      description = "Delete the withheld segments for good. The publisher may keep running.")
  void discardSegments(@Mixin DeploymentOptions deployment, @Mixin SpoolOptions spool)
      throws IOException {
    if (spool.isInOrigin()) {
      OriginApiClient api = connectApi(deployment);
      String path = getWithheldPath(spool.getStream());
      JsonNode tokens = api.sendRequest("GET", path, null).path("tokens");
      for (JsonNode token : tokens) {
        api.sendRequest("DELETE", path + "/" + token.asText(), null);
      }
      printDiscardCount(WithheldSegments.REPLICATED, tokens.size());
      return;
    }
    VenueFile venue = deployment.readVenue();
    Path directory = spool.findExistingDirectory(deployment);
    String stream = WithheldFiles.readStream(directory).orElse(spool.getStream());
    printDiscardCount(directory.toString(), WithheldFiles.deleteFiles(directory));
    warnUnlessReported(
        PublisherClient.reportNoneWithheld(
            venue, deployment.getKeys(), stream, SpoolPaths.describeLocation(directory)));
  }

  @Command(
      name = "forget",
      description =
          "Remove a spool that was lost or moved from the problems of 'status'. Deletes nothing.")
  void forgetSpool(
      @Mixin DeploymentOptions deployment,
      @Parameters(paramLabel = "HOST:PATH", description = "The spool as 'status' names it.")
          String location)
      throws IOException {
    // An operator's host lacks publisher.token, and a publisher's host lacks admin.token.
    if (Files.exists(deployment.getKeys().path().resolve("admin.token"))) {
      connectApi(deployment).sendRequest("POST", "spools/forget", Map.of("spool", location));
    } else if (!PublisherClient.reportNoneWithheld(
        deployment.readVenue(), deployment.getKeys(), /* stream= */ null, location)) {
      throw new IOException("the origin did not answer");
    }
  }

  private void printDiscardCount(String location, int segmentCount) {
    spec.commandLine()
        .getOut()
        .println(
            Json.MAPPER
                .createObjectNode()
                .put("spool", location)
                .put("discarded_segments", segmentCount));
  }

  private static OriginApiClient connectApi(DeploymentOptions deployment) throws IOException {
    return new OriginApiClient(deployment.readVenue(), deployment.getKeys());
  }

  private static String getWithheldPath(String stream) {
    return "feeds/" + stream + "/withheld";
  }

  private void warnUnlessReported(boolean reported) {
    if (!reported) {
      spec.commandLine()
          .getErr()
          .println(
              "The origin did not answer: 'status' may list the segments until this spool is used again, or 'spool forget' runs.");
    }
  }
}

package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.api.WithheldFeedClient;
import org.gareplay.server.origin.entry.WithheldSegments;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.publisher.SpoolPaths;
import org.gareplay.server.publisher.WithheldFiles;
import org.gareplay.server.storage.Directories;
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
    if (!spool.isInOrigin()) {
      Path directory = spool.findExistingDirectory(deployment);
      releaseSpool(deployment, spool, directory, drain, directory.toString());
      return;
    }
    WithheldFeedClient segments = listFeedSegments(deployment, spool);
    Path directory = Files.createTempDirectory("gareplay-spool");
    try {
      segments.downloadSegments(directory);
      try {
        releaseSpool(deployment, spool, directory, drain, "the origin");
      } finally {
        segments.deletePublishedSegments(directory);
      }
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private void releaseSpool(
      DeploymentOptions deployment,
      SpoolOptions spool,
      Path directory,
      DrainOptions drain,
      String location)
      throws IOException {
    VenueFile venue = deployment.readVenue();
    try (SegmentPrinter printer =
            new SegmentPrinter(spool.getStream(), spec.commandLine().getOut());
        PublisherClient publisher =
            PublisherClient.startRelease(
                venue, deployment.getKeys(), spool.getStream(), directory, printer::printSegment)) {
      drain.drainSpool(publisher, location, "spool publish", /* discardedFrameCount= */ 0);
      warnUnlessReported(publisher.awaitReported());
    }
  }

  @Command(
      name = "discard",
      description = "Delete the withheld segments for good. The publisher may keep running.")
  void discardSegments(@Mixin DeploymentOptions deployment, @Mixin SpoolOptions spool)
      throws IOException {
    if (spool.isInOrigin()) {
      printDiscardCount(
          WithheldSegments.REPLICATED, listFeedSegments(deployment, spool).deleteSegments());
      return;
    }
    VenueFile venue = deployment.readVenue();
    String stream = spool.getStream();
    Path directory = spool.findExistingDirectory(deployment);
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
    if (!PublisherClient.reportNoneWithheld(
        deployment.readVenue(), deployment.getKeys(), SpoolOptions.DEFAULT_STREAM, location)) {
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

  private static WithheldFeedClient listFeedSegments(
      DeploymentOptions deployment, SpoolOptions spool) throws IOException {
    return new WithheldFeedClient(
        new OriginApiClient(deployment.readVenue(), deployment.getKeys()), spool.getStream());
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

package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.gareplay.server.edge.EdgeServer;
import org.gareplay.server.transport.Shutdown;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "edge", description = "Run one edge: enrol phones and stripe video to their heads.")
final class EdgeCommand implements Callable<Integer> {
  @Mixin private DeploymentOptions deployment;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "N",
      description = "Index of this edge in the venue file's edges.")
  private int edgeId;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "Directory for the match report's records, and the receipt that reveals old disks of the origin (default: edge-N).")
  private @Nullable Path dataDirectory;

  @Override
  public Integer call() throws IOException {
    EdgeServer server =
        EdgeServer.start(
            new EdgeServer.Options(deployment.readVenue(), deployment.getKeys(), edgeId),
            Objects.requireNonNullElse(dataDirectory, Path.of("edge-" + edgeId)));
    LoggerFactory.getLogger(EdgeCommand.class)
        .atInfo()
        .addKeyValue("edge_id", edgeId)
        .addKeyValue("port", server.getPort())
        .addKeyValue("http_port", server.getHttpPort())
        .log("edge started");
    Shutdown.runUntilSignal(server);
    return 0;
  }
}

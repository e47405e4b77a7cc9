package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code origin} command. */
@Command(name = "origin", description = "Run one origin replica with its HTTP API.")
final class OriginCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private DeploymentOptions deployment;

  @Option(
      names = "--id",
      defaultValue = "0",
      description = "Index of this replica in the venue file's origins (default: 0).")
  private int replicaId;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "Directory that stores the match.")
  private Path dataDirectory;

  @Option(
      names = "--playout-delay-ms",
      paramLabel = "MS",
      defaultValue = "2000",
      description = "Time from a segment's publication to its deadline (default: 2000).")
  private int playoutDelayMs;

  @Option(
      names = "--restored",
      description =
          "The data directory may be an old copy. This is the default; it overrides --disk-is-current.")
  private boolean restored;

  @Option(
      names = "--disk-is-current",
      description =
          "A last resort: resume with one other replica. If either one's data directory is an old"
              + " copy, this loses acknowledged data; starting the lost replica on an empty directory"
              + " does not. It acts once, and again only after a start without it.")
  private boolean diskIsCurrent;

  @Override
  public Integer call() throws IOException {
    OriginOptions options =
        new OriginOptions(
            deployment.readVenue(),
            deployment.getKeys(),
            replicaId,
            dataDirectory,
            playoutDelayMs,
            diskIsCurrent && !restored ? StartMode.CURRENT_DISK : StartMode.NORMAL,
            OriginOptions.Hooks.NONE,
            formatStartCommand());
    try (OriginServer server = OriginServer.start(options)) {
      Runtime.getRuntime().addShutdownHook(new Thread(server::close, "shutdown"));
      LoggerFactory.getLogger(OriginCommand.class)
          .atInfo()
          .addKeyValue("replica_id", replicaId)
          .addKeyValue("api", options.venue().origins().get(replicaId).getHttpAddress().toHttpUri())
          .log("origin started");
      server.getReplica().awaitTermination();
    }
    return 0;
  }

  /** Returns this process's command line, without the options that describe the disk. */
  private String formatStartCommand() {
    return spec.root().commandLine().getParseResult().expandedArgs().stream()
        .filter(argument -> !argument.equals("--restored") && !argument.equals("--disk-is-current"))
        .map(
            argument ->
                argument.matches("[\\w./=:@+-]+")
                    ? argument
                    : "'" + argument.replace("'", "'\\''") + "'")
        .collect(Collectors.joining(" ", "gareplay ", ""));
  }
}

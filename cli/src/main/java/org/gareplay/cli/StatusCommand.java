package org.gareplay.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.gareplay.server.dashboard.DeploymentStatus;
import org.gareplay.server.dashboard.Health;
import org.gareplay.server.dashboard.StatusClient;
import org.gareplay.server.dashboard.StatusFormatter;
import org.gareplay.server.transport.VenueFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description =
        "Show every server's state and what fans receive of each stream. Exits with 1 on a problem.")
final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Option(names = "--json", description = "Print the complete reports as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    VenueFile venue = deployment.readVenue();
    DeploymentStatus status = new StatusClient(venue, deployment.getKeys()).fetchStatus();
    Health health = Health.assessDeployment(status, venue.tower());
    spec.commandLine()
        .getOut()
        .println(
            json
                ? StatusFormatter.formatJson(status, health)
                : StatusFormatter.formatText(status, health));
    return health.problems().isEmpty() ? 0 : 1;
  }
}

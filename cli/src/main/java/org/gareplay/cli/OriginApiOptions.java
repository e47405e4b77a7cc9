package org.gareplay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.gareplay.server.api.OriginApiClient;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** What the commands that call the origin's HTTP API share. */
final class OriginApiOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Mixin private DeploymentOptions deployment;

  OriginApiClient connect() throws IOException {
    return new OriginApiClient(deployment.readVenue(), deployment.getKeys());
  }

  int readBlockCount() throws IOException {
    return deployment.readVenue().blocks().size();
  }

  void printJson(JsonNode value) {
    spec.commandLine().getOut().println(value);
  }
}

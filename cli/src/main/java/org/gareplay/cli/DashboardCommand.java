package org.gareplay.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.gareplay.server.dashboard.DashboardServer;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.Shutdown;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "dashboard",
    description = "Serve the operator dashboard; sign in with an operator's token.")
final class DashboardCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      defaultValue = Address.LOOPBACK_HOST,
      description =
          "Host in the dashboard's URL (default: ${DEFAULT-VALUE}). Any other than a loopback IP address uses TLS; see keygen --host.")
  private String host;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "8090",
      description = "Port (default: ${DEFAULT-VALUE}).")
  private int port;

  @Override
  public Integer call() throws IOException {
    DashboardServer server =
        DashboardServer.start(
            new Address(host, port), deployment.readVenue(), deployment.getKeys(), null);
    spec.commandLine()
        .getOut()
        .println("Dashboard: " + new Address(host, server.getPort()).toHttpUri() + "/");
    Shutdown.runUntilSignal(server);
    return 0;
  }
}

package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.realtime.control.ProcessId;
import org.gareplay.emulator.realtime.host.Host;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.ResourceStack;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "host",
    description = "Run this machine's phones, edges or origin replicas for one run of 'medium'.")
final class HostCommand implements Callable<Integer> {
  @Mixin private MediumOptions medium;

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "phone, edge or origin.")
  private NodeId.Kind role;

  @Option(
      names = "--index",
      paramLabel = "N",
      description = "Index among the hosts of this role (default: 0).")
  private int index;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "Name or IP address of this machine; required for edge and origin.")
  private @Nullable String advertisedHost;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "First of two consecutive ports per server (default: 7500 for origin, 7600 for edge).")
  private int port;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Directory for logs, and for the nodes' disks during the run.")
  private Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    if (!Host.ROLES.contains(role)) {
      throw new IllegalArgumentException("--role: expected phone, edge or origin");
    }
    if (advertisedHost == null && role != NodeId.Kind.PHONE) {
      throw new IllegalArgumentException("--advertise is required for the edge and origin roles");
    }
    int defaultPort = role == NodeId.Kind.ORIGIN ? 7500 : 7600;
    Address serverAddress =
        new Address(
            Objects.requireNonNullElse(advertisedHost, Address.LOOPBACK_HOST),
            port == 0 ? defaultPort : port);
    try (ResourceStack resources = new ResourceStack()) {
      resources
          .addResource(
              new Host(
                  new Host.Options(
                      new ProcessId(role, index),
                      medium.getAddress(),
                      medium.getKeys(),
                      serverAddress,
                      outputDirectory,
                      outputDirectory.resolve("logs"))))
          .awaitFinish();
    }
    return 0;
  }
}

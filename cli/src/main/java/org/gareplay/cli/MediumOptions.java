package org.gareplay.cli;

import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyDirectory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The medium's address and the keys of a distributed emulation, as a picocli mixin. */
final class MediumOptions {
  @Option(
      names = "--medium",
      required = true,
      paramLabel = "HOST",
      description = "Name or IP address of the medium's machine.")
  private String host;

  @Option(
      names = "--medium-port",
      paramLabel = "PORT",
      description = "The medium's TCP and UDP port (default: ${DEFAULT-VALUE}).")
  private int port = 7400;

  @Mixin private KeyOptions keyOptions;

  Address getAddress() {
    return new Address(host, port);
  }

  KeyDirectory getKeys() {
    return keyOptions.getKeys();
  }
}

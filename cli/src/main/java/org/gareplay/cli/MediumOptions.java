package org.gareplay.cli;

import java.nio.file.Path;
import org.gareplay.server.net.Address;
import org.gareplay.server.net.KeyDirectory;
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

  @Option(
      names = "--keys",
      paramLabel = "DIR",
      defaultValue = "${env:GAREPLAY_KEYS:-keys}",
      description = "Key directory (default: GAREPLAY_KEYS, or keys).")
  private Path keyDirectory;

  Address getAddress() {
    return new Address(host, port);
  }

  KeyDirectory getKeys() {
    return new KeyDirectory(keyDirectory);
  }
}

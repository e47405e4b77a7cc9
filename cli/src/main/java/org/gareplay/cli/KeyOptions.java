package org.gareplay.cli;

import java.nio.file.Path;
import org.gareplay.server.transport.KeyDirectory;
import picocli.CommandLine.Option;

/** The option that locates the key directory. */
final class KeyOptions {
  @Option(
      names = "--keys",
      paramLabel = "DIR",
      defaultValue = "${env:GAREPLAY_KEYS:-keys}",
      description = "Key directory (default: GAREPLAY_KEYS, or keys).")
  private Path keyDirectory;

  KeyDirectory getKeys() {
    return new KeyDirectory(keyDirectory);
  }
}

package org.gareplay.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code rotate-key} command. */
@Command(
    name = "rotate-key",
    description =
        "Replace and revoke the signing key for the rest of the match, without a gap in playback.")
final class RotateKeyCommand implements Callable<Integer> {
  @Mixin private OriginApiOptions api;

  @Override
  public Integer call() throws IOException {
    api.printJson(api.connect().sendRequest("POST", "keys/rotate", null));
    return 0;
  }
}

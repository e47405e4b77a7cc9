package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that locate a deployment's venue file and key directory. */
public final class DeploymentOptions {
  @Option(
      names = "--venue",
      paramLabel = "FILE",
      defaultValue = "${env:GAREPLAY_VENUE:-venue.json}",
      description = "Venue file (default: GAREPLAY_VENUE, or venue.json).")
  private Path venueFile;

  @Mixin private KeyOptions keyOptions;

  public VenueFile readVenue() throws IOException {
    return VenueFile.readFile(venueFile);
  }

  public Path getVenuePath() {
    return venueFile;
  }

  public KeyDirectory getKeys() {
    return keyOptions.getKeys();
  }
}

package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.message.Names;
import org.gareplay.server.publisher.SpoolPaths;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a stream's spool. */
final class SpoolOptions {
  static final String DEFAULT_STREAM = "live";

  @Option(
      names = "--stream",
      paramLabel = "NAME",
      defaultValue = DEFAULT_STREAM,
      description = "Stream name (default: live).")
  private String stream;

  @Option(
      names = "--spool",
      paramLabel = "DIR",
      description =
          "Directory for unacknowledged segments (default: spool/NAME beside the venue file, or in ~/.local/state/gareplay if that is read-only).")
  private @Nullable Path directory;

  String getStream() {
    return Names.checkStreamName(stream);
  }

  /** Returns whether the options select a fan's camera, whose withheld segments are replicated. */
  boolean isInOrigin() {
    return directory == null && Directory.FAN_CAMERA_NAME.matcher(stream).matches();
  }

  Path findExistingDirectory(DeploymentOptions deployment) throws IOException {
    Path path = findDirectory(deployment);
    if (!SpoolPaths.isSpool(path)) {
      throw new IOException("spool " + path + " does not exist; pass --stream or --spool");
    }
    return path;
  }

  Path findDirectory(DeploymentOptions deployment) throws IOException {
    return directory != null
        ? directory
        : SpoolPaths.findDefault(
            stream,
            deployment.getVenuePath(),
            Path.of(System.getProperty("user.home"), ".local", "state", "gareplay"),
            Path.of("").toAbsolutePath());
  }
}

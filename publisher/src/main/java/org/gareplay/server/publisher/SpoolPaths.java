package org.gareplay.server.publisher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.server.message.Names;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;

/** Locates spools. */
public final class SpoolPaths {
  private static final String PARENT_NAME = "spool";
  private static final int MAX_LOCATION_BYTES = 255;

  private SpoolPaths() {}

  /**
   * Returns {@code spool/STREAM} beside {@code venueFile}, or in {@code stateDirectory} if that is
   * not writable. Earlier releases used {@code workingDirectory}; such a spool is returned as long
   * as it holds video.
   *
   * @throws IOException if both hold video, because sending one could supersede the other
   */
  public static Path findDefault(
      String stream, Path venueFile, Path stateDirectory, Path workingDirectory)
      throws IOException {
    Path relative = Path.of(PARENT_NAME, Names.checkStreamName(stream));
    Path base = stateDirectory;
    if (Files.isRegularFile(venueFile)) {
      Path venueDirectory = venueFile.toRealPath().resolveSibling("");
      Path existing = venueDirectory.resolve(relative);
      while (!Files.exists(existing)) {
        existing = existing.resolveSibling("");
      }
      base = Files.isWritable(existing) ? venueDirectory : stateDirectory;
    }
    Path current = base.resolve(relative);
    Path former = workingDirectory.resolve(relative);
    if (!holdsVideo(former)) {
      return current;
    }
    if (holdsVideo(current) && !Files.isSameFile(current, former)) {
      throw new IOException(
          "%s and %s both hold unsent video; send the older one first with 'publish --drain --spool DIR'"
              .formatted(former, current));
    }
    return former;
  }

  /** Returns whether a publisher has used {@code directory}, or it has a copy of segments. */
  public static boolean isSpool(Path directory) throws IOException {
    return Files.exists(directory.resolve(FileDisk.LOCK_FILE)) || holdsVideo(directory);
  }

  private static boolean holdsVideo(Path directory) throws IOException {
    return Files.isDirectory(directory)
        && Directories.listEntries(directory).stream()
            .map(file -> file.getFileName().toString())
            .anyMatch(Spool::isSegmentFile);
  }

  /** Returns {@code HOST:PATH} of an existing directory, without its start if it is too long. */
  public static String describeLocation(Path directory) throws IOException {
    String location = findHostName() + ":" + directory.toRealPath();
    while (location.getBytes(StandardCharsets.UTF_8).length > MAX_LOCATION_BYTES) {
      location = location.substring(location.offsetByCodePoints(0, 1));
    }
    return location;
  }

  /** Avoids {@link InetAddress#getLocalHost} on Linux, because it can block on a DNS server. */
  private static String findHostName() throws IOException {
    Path kernelFile = Path.of("/proc/sys/kernel/hostname");
    try {
      return Files.isReadable(kernelFile)
          ? Files.readAllLines(kernelFile).get(0)
          : InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      return "localhost";
    }
  }
}

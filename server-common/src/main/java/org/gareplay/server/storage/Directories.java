package org.gareplay.server.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Inspects, syncs and removes directories. */
public final class Directories {
  private Directories() {}

  public static boolean isEmptyDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.findAny().isEmpty();
    }
  }

  public static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /** Like {@link Path#toRealPath}, but {@code path}, or the target of its link, may be absent. */
  public static Path resolveLinks(Path path) throws IOException {
    if (!Files.notExists(path)) {
      return path.toRealPath();
    }
    return Files.isSymbolicLink(path)
        ? resolveLinks(path.resolveSibling(Files.readSymbolicLink(path)))
        : path.toAbsolutePath();
  }

  /** Lets the service account that owns {@code model} use what root wrote to {@code directory}. */
  public static void copyOwnerToEntries(Path model, Path directory) throws IOException {
    UserPrincipal owner = Files.getOwner(model);
    for (Path entry : listEntries(directory)) {
      if (Files.getAttribute(entry, "unix:uid").equals(0)) {
        Files.setOwner(entry, owner);
      }
      if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
        copyOwnerToEntries(model, entry);
      }
    }
  }

  /** Makes a file's content or a directory's entries durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Deletes {@code directory} if it exists. Symbolic links are not followed. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}

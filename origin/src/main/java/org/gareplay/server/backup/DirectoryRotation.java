package org.gareplay.server.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.transport.ResourceStack;

/** Makes room for a new match: renames data directories and spools, and leaves fresh ones. */
public final class DirectoryRotation {
  /** Which revocations of season tickets the next match gets. */
  public enum Revocations {
    /** Refuses a directory in which damage may hide one. */
    ALL,
    READABLE,
    NONE
  }

  private record Move(Path source, Path target) {}

  private DirectoryRotation() {}

  /**
   * Appends {@code suffix} to the name of each directory that has been used. Changes nothing if
   * that fails for one, or if one is in use or does not belong to an origin or a publisher.
   *
   * @param listener receives each old and new path
   */
  public static void rotateDirectories(
      List<Path> directories,
      String suffix,
      Revocations revocations,
      BiConsumer<Path, Path> listener)
      throws IOException {
    boolean accessReset = revocations == Revocations.NONE;
    List<Path> sources = new ArrayList<>();
    List<Move> moves = new ArrayList<>();
    try (ResourceStack resources = new ResourceStack()) {
      for (Path directory : directories) {
        // A symbolic link keeps pointing to the disk that it selects.
        Path source = directory.toRealPath();
        boolean resetNeeded = accessReset && Files.exists(source.resolve(CarriedAccess.FILE_NAME));
        if (!sources.contains(source) && (resetNeeded || !isUnused(source))) {
          if (!resetNeeded) {
            checkDirectory(source);
          }
          resources.addResource(new FileDisk(source));
          if (revocations == Revocations.ALL) {
            checkRevocations(source);
          }
          Path target = Path.of(source + suffix);
          Path fresh = resources.addResource(new StagedPath(target)).getPath();
          createFreshDirectory(source, fresh, accessReset);
          sources.add(source);
          moves.addAll(List.of(new Move(source, target), new Move(fresh, source)));
        }
      }
      moveAllOrNone(moves);
    }
    sources.forEach(source -> listener.accept(source, Path.of(source + suffix)));
  }

  private static void checkRevocations(Path source) throws IOException {
    if (CarriedAccess.mayLackRevocations(new ReadOnlyDisk(source))) {
      throw new IOException(
          source
              + " may have lost revocations of season tickets, because its log is damaged; run the"
              + " origin until this replica has caught up, or pass --allow-partial and repeat them"
              + " in the new match");
    }
  }

  private static void createFreshDirectory(Path source, Path fresh, boolean accessReset)
      throws IOException {
    // Copies the owner and the mode, but no entry.
    Files.copy(source, fresh, StandardCopyOption.COPY_ATTRIBUTES);
    List<Long> retiredIds = listRetiredIds(source);
    if (!retiredIds.isEmpty()) {
      DirectoryMarkers.writeRetiredMarker(fresh, retiredIds);
    }
    CarriedAccess carried = CarriedAccess.collectRestrictions(new ReadOnlyDisk(source));
    (accessReset ? carried.withoutRevocations() : carried).writeFile(fresh);
    Directories.copyOwnerToEntries(source, fresh);
  }

  private static void moveAllOrNone(List<Move> moves) throws IOException {
    ArrayDeque<Move> completed = new ArrayDeque<>();
    try {
      for (Move move : moves) {
        Files.move(move.source, move.target, StandardCopyOption.ATOMIC_MOVE);
        completed.push(move);
      }
      for (Move move : moves) {
        Directories.syncPath(move.target.resolveSibling(""));
      }
    } catch (IOException e) {
      for (Move move : completed) {
        Files.move(move.target, move.source, StandardCopyOption.ATOMIC_MOVE);
      }
      throw e;
    }
  }

  /** Returns whether {@code directory} exists, and no server has used it since its rotation. */
  static boolean isUnused(Path directory) throws IOException {
    return Files.isDirectory(directory)
        && Directories.listEntries(directory).stream()
            .map(entry -> entry.getFileName().toString())
            .allMatch(
                name ->
                    name.equals(DirectoryMarkers.RETIRED_FILE)
                        || name.equals(CarriedAccess.FILE_NAME)
                        || name.equals("lost+found")
                        || name.startsWith(StagedPath.TEMPORARY_PREFIX));
  }

  /** Returns the matches that the next replica in {@code directory} must not copy. */
  private static List<Long> listRetiredIds(Path directory) {
    ReadOnlyDisk disk = new ReadOnlyDisk(directory);
    List<Long> retiredIds = new ArrayList<>(DirectoryMarkers.readRetiredIds(disk));
    long matchId = StoredLog.readReplicatedMatchId(disk);
    if (matchId != 0) {
      retiredIds.add(matchId);
    }
    return retiredIds;
  }

  private static void checkDirectory(Path source) throws IOException {
    if (!Files.isRegularFile(source.resolve("lock"))
        && !Files.isRegularFile(source.resolve(StoredLog.FILE_NAME))) {
      throw new IOException(source + " is neither an origin's data directory nor a spool");
    }
  }
}

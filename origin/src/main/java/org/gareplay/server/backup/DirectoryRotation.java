package org.gareplay.server.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.InterruptionMarkers;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.transport.ResourceStack;

/** Makes room for a new match: renames data directories and spools, and leaves fresh ones. */
public final class DirectoryRotation {
  /** Precedes the time in the name of a retired directory. */
  public static final String NAME_INFIX = ".until-";

  /** Which revocations of season tickets the next match gets. */
  public enum Revocations {
    /** Refuses a directory in which damage may hide one. */
    ALL,
    READABLE,
    NONE
  }

  interface MountTest {
    boolean isMounted(Path directory) throws IOException;
  }

  private record Move(Path source, Path target) {}

  private DirectoryRotation() {}

  /**
   * Appends {@code suffix} to the name of each directory that has been used. Changes nothing if
   * that fails for one, or if one is in use or does not belong to an origin or a publisher. A
   * {@link MountedDirectory} changes last; after a failure there, a repeated call completes it.
   *
   * @param listener receives each old and new path
   */
  public static void rotateDirectories(
      List<Path> directories,
      String suffix,
      Revocations revocations,
      BiConsumer<Path, Path> listener)
      throws IOException {
    rotateDirectories(directories, suffix, revocations, listener, StagedPath::isMounted);
  }

  static void rotateDirectories(
      List<Path> directories,
      String suffix,
      Revocations revocations,
      BiConsumer<Path, Path> listener,
      MountTest mounts)
      throws IOException {
    boolean accessReset = revocations == Revocations.NONE;
    Set<Path> sources = new LinkedHashSet<>();
    for (Path directory : directories) {
      resolveInterruptedRenames(directory);
      if (RestoreMarker.isInterrupted(directory)) {
        new RestoreMarker(directory).close();
      }
      // A symbolic link keeps pointing to the disk that it selects.
      sources.add(directory.toRealPath());
    }
    List<Move> renames = new ArrayList<>();
    List<Move> reportedMoves = new ArrayList<>();
    Map<Path, Path> freshByArchive = new LinkedHashMap<>();
    try (ResourceStack resources = new ResourceStack()) {
      for (Path source : sources) {
        boolean interrupted = Files.exists(source.resolve(FileDisk.INCOMPLETE_ROTATION_FILE));
        if (interrupted) {
          resources.addResource(FileDisk.lockForWriting(source));
          MountedDirectory.undoInterruptedRotation(source);
        }
        boolean resetNeeded = accessReset && Files.exists(source.resolve(CarriedAccess.FILE_NAME));
        if (resetNeeded || !isUnused(source)) {
          if (!resetNeeded) {
            checkDirectory(source);
          }
          if (!interrupted) {
            resources.addResource(FileDisk.lockForWriting(source));
          }
          if (revocations == Revocations.ALL) {
            checkRevocations(source);
          }
          boolean mounted = mounts.isMounted(source);
          Path target =
              mounted ? MountedDirectory.getArchive(source, suffix) : Path.of(source + suffix);
          Path fresh = resources.addResource(new StagedPath(target)).getPath();
          createFreshDirectory(source, fresh, accessReset);
          reportedMoves.add(new Move(source, target));
          if (mounted) {
            freshByArchive.put(target, fresh);
          } else {
            Path next = InterruptionMarkers.getNextDirectory(source);
            renames.addAll(
                List.of(new Move(fresh, next), new Move(source, target), new Move(next, source)));
          }
        }
      }
      moveAllOrNone(renames);
      for (Map.Entry<Path, Path> entry : freshByArchive.entrySet()) {
        MountedDirectory.replaceEntries(entry.getKey(), entry.getValue());
      }
    }
    reportedMoves.forEach(move -> listener.accept(move.source, move.target));
  }

  /**
   * Completes the renames of an earlier run if the match has left {@code directory}, and otherwise
   * undoes them. A service manager may have created an empty directory meanwhile.
   */
  private static void resolveInterruptedRenames(Path directory) throws IOException {
    Path source = Directories.resolveLinks(directory);
    Path next = InterruptionMarkers.getNextDirectory(source);
    if (Files.notExists(next)) {
      return;
    }
    if (Files.notExists(source) || Directories.isEmptyDirectory(source)) {
      moveAllOrNone(List.of(new Move(next, source)));
    } else {
      // The lock excludes a run that is still between its renames.
      try (FileChannel unused = FileDisk.lockForWriting(source)) {
        Directories.deleteRecursively(next);
      }
    }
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
        && Directories.listEntries(directory).stream().allMatch(DirectoryRotation::isLeftByRotation)
        && Files.notExists(directory.resolve(FileDisk.INCOMPLETE_ROTATION_FILE));
  }

  static boolean isLeftByRotation(Path entry) {
    return entry.endsWith(DirectoryMarkers.RETIRED_FILE)
        || entry.endsWith(CarriedAccess.FILE_NAME)
        || MountedDirectory.isPermanent(entry);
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

package org.gareplay.server.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.LaterRestrictions;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.ReadOnlyDisk;

/** Reads what {@code match new} has moved out of a data directory. */
final class RetiredDirectories {
  /**
   * {@code creationId} is the time of a clip's creation, or the request id of an upload's start.
   */
  private record Identity(String name, long creationId) {}

  private RetiredDirectories() {}

  /** Returns what {@code backup} lacks of the restrictions in this host's copies of its match. */
  static LaterRestrictions collectLaterRestrictions(Path backup, Path dataDirectory)
      throws IOException {
    ReadOnlyDisk backupDisk = new ReadOnlyDisk(backup);
    long dataSetId = StoredLog.readDataSetId(backupDisk);
    List<ReadOnlyDisk> copies =
        listDirectories(dataDirectory).stream()
            .map(ReadOnlyDisk::new)
            .filter(disk -> dataSetId != 0 && StoredLog.readDataSetId(disk) == dataSetId)
            .toList();
    LaterRestrictions later = new LaterRestrictions();
    if (copies.isEmpty()) {
      return later;
    }
    Set<Identity> stored = new HashSet<>();
    visitChanges(backupDisk, change -> identifySubject(change).ifPresent(stored::add));
    for (ReadOnlyDisk copy : copies) {
      // After a restore, a name can belong to another clip than in the retired history.
      Set<String> sharedClipNames = new HashSet<>();
      Set<String> sharedNames = new HashSet<>();
      LaterRestrictions found =
          new LaterRestrictions(later.serialsByPhoneId(), new HashSet<>(), new HashSet<>());
      visitChanges(
          copy,
          change -> {
            found.addChange(change);
            identifySubject(change)
                .filter(stored::contains)
                .ifPresent(
                    identity ->
                        (change.clip() == null ? sharedNames : sharedClipNames).add(identity.name));
          });
      sharedNames.addAll(sharedClipNames);
      found.clipNames().stream().filter(sharedClipNames::contains).forEach(later.clipNames()::add);
      found.deletedUploadNames().stream()
          .filter(sharedNames::contains)
          .forEach(later.deletedUploadNames()::add);
    }
    visitChanges(backupDisk, later::removeChange);
    return later;
  }

  private static void visitChanges(ReadOnlyDisk disk, Consumer<Change> visitor) {
    StoredLog.visitPayloads(disk, payload -> visitor.accept(MatchEntry.parseChange(payload)));
  }

  private static Optional<Identity> identifySubject(Change change) {
    return change.recording() instanceof UploadChange.Start start
        ? Optional.of(new Identity(start.clipName(), change.requestId()))
        : Optional.ofNullable(change.clip())
            .map(clip -> new Identity(clip.name(), clip.createdAtMs()));
  }

  /** Those beside {@code dataDirectory} include other replicas', which may have stopped later. */
  private static List<Path> listDirectories(Path dataDirectory) throws IOException {
    Path directory = Directories.resolveLinks(dataDirectory);
    List<Path> retired = new ArrayList<>();
    for (Path parent : List.of(directory.resolveSibling(""), directory)) {
      if (Files.isDirectory(parent) && Files.isReadable(parent)) {
        Directories.listEntries(parent).stream()
            .filter(entry -> entry.getFileName().toString().contains(DirectoryRotation.NAME_INFIX))
            .filter(entry -> Files.isReadable(entry.resolve(StoredLog.FILE_NAME)))
            .forEach(retired::add);
      }
    }
    return retired;
  }
}

package org.gareplay.server.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.LaterRestrictions;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.ReadOnlyDisk;

/** Reads what {@code match new} has moved out of a data directory. */
final class RetiredDirectories {
  private RetiredDirectories() {}

  /** Returns what {@code backup} lacks of the restrictions in this host's copies of its match. */
  static LaterRestrictions collectLaterRestrictions(Path backup, Path dataDirectory)
      throws IOException {
    ReadOnlyDisk backupDisk = new ReadOnlyDisk(backup);
    long dataSetId = StoredLog.readDataSetId(backupDisk);
    LaterRestrictions later = new LaterRestrictions();
    for (Path retired : listDirectories(dataDirectory)) {
      ReadOnlyDisk disk = new ReadOnlyDisk(retired);
      if (dataSetId != 0 && StoredLog.readDataSetId(disk) == dataSetId) {
        StoredLog.visitPayloads(disk, payload -> later.addChange(MatchEntry.parseChange(payload)));
      }
    }
    if (!later.isEmpty()) {
      Set<String> storedClipNames = new HashSet<>();
      StoredLog.visitPayloads(
          backupDisk,
          payload -> {
            Change change = MatchEntry.parseChange(payload);
            later.removeChange(change);
            if (change.clip() != null) {
              storedClipNames.add(change.clip().name());
            }
          });
      // The restored match may give the name of a later clip to another one.
      later.clipNames().retainAll(storedClipNames);
    }
    return later;
  }

  private static List<Path> listDirectories(Path dataDirectory) throws IOException {
    Path directory = Directories.resolveLinks(dataDirectory);
    List<Path> retired = new ArrayList<>();
    for (Path prefix :
        List.of(Path.of(directory + "."), MountedDirectory.getArchive(directory, "."))) {
      Path parent = prefix.resolveSibling("");
      if (Files.isDirectory(parent) && Files.isReadable(parent)) {
        Directories.listEntries(parent).stream()
            .filter(entry -> entry.toString().startsWith(prefix.toString()))
            .filter(entry -> Files.isRegularFile(entry.resolve(StoredLog.FILE_NAME)))
            .forEach(retired::add);
      }
    }
    return retired;
  }
}

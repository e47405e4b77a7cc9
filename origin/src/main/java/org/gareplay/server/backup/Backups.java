package org.gareplay.server.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.io.DigestOutputStream;
import org.gareplay.server.fancamera.LegacyRecordings;
import org.gareplay.server.origin.entry.LaterRestrictions;
import org.gareplay.server.origin.state.StoredMatch;
import org.gareplay.server.replication.BlobId;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.replication.LogMerger;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.InterruptionMarkers;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.storage.StorageFormatException;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.ResourceStack;
import org.jspecify.annotations.Nullable;

/**
 * Creates, verifies and restores backups. A backup is a copy of one replica's log and segment
 * files, with any {@link LegacyRecordings} and a summary.
 */
public final class Backups {
  private static final String SUMMARY_FILE = "backup.json";

  /**
   * What a backup holds.
   *
   * @param logSha256 reveals a truncated log, which a replica would accept as a torn write
   * @param partial whether acknowledged segments may be missing; false in a backup of 81c4eb3
   * @param lastEntryAt the wall-clock time up to which the backup is whole; null for older releases
   * @param recordingBytes the size of the {@link LegacyRecordings}
   */
  public record Summary(
      int replicaId,
      int replicaCount,
      String matchId,
      int segmentCount,
      String logSha256,
      boolean partial,
      @Nullable String lastEntryAt,
      long recordingBytes) {}

  /** Where a blob's file is. Files with their final names share one, which saves a path each. */
  private record Source(Path directory, @Nullable String temporaryName) {}

  private final byte[] signingKey;
  private final boolean partialAllowed;

  /** {@code signingKey} is the match's first key, without which a replica cannot open it. */
  public Backups(byte[] signingKey) {
    this(signingKey, false);
  }

  /** With {@code partialAllowed}, a match that may lack acknowledged segments is accepted. */
  public Backups(byte[] signingKey, boolean partialAllowed) {
    this.signingKey = signingKey;
    this.partialAllowed = partialAllowed;
  }

  /**
   * Copies the newest log of some stopped replicas, with its files, to the new directory {@code
   * backup}, and verifies the copy. Two replicas are a majority, so one has every committed entry.
   * Damaged logs are merged, and each file comes from a directory in which it is intact.
   */
  public Summary createBackup(List<Path> dataDirectories, Path backup) throws IOException {
    try (ResourceStack locks = new ResourceStack();
        StagedPath staged = new StagedPath(backup)) {
      for (Path directory : dataDirectories) {
        InterruptionMarkers.checkComplete(directory);
        if (!Files.isRegularFile(directory.resolve(StoredLog.FILE_NAME))) {
          throw new IOException(directory + " is not an origin's data directory: it has no log");
        }
        locks.addResource(FileDisk.lockForReading(directory));
      }
      Path copy = createPrivateDirectory(staged.getPath());
      boolean complete = copyNewestLog(dataDirectories, copy.resolve(StoredLog.FILE_NAME));
      if (!complete && !partialAllowed) {
        throw new IOException(
            dataDirectories
                + " may lack acknowledged segments, because the match could continue without them;"
                + " back up a replica that was stopped later, add a second replica's"
                + " directory with another --data, or pass --allow-partial");
      }
      StoredMatch match = new StoredMatch(copy, signingKey);
      complete &= copySegmentFiles(match, dataDirectories, copy);
      LegacyRecordings.copyRecordings(match.getUnimportedFeedNames(), dataDirectories, copy);
      complete &= checkFeedMajority(match, dataDirectories);
      Summary summary = createSummary(match, copy, !complete);
      Files.writeString(
          staged.getPath().resolve(SUMMARY_FILE),
          Json.MAPPER.writeValueAsString(summary) + "\n",
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.DSYNC);
      verifyBackup(staged.getPath());
      staged.commitContent();
      return summary;
    }
  }

  /** Returns whether {@code directories} have each accepted piece, which only a majority stores. */
  private boolean checkFeedMajority(StoredMatch match, List<Path> directories) throws IOException {
    Map<Integer, Boolean> completeById = new HashMap<>();
    for (Path directory : directories) {
      try {
        completeById.merge(
            StoredLog.readConfig(new ReadOnlyDisk(directory)).replicaId(),
            LegacyRecordings.isComplete(directory),
            Boolean::logicalOr);
      } catch (StorageFormatException ignored) {
        // A directory whose replica is unknown does not count.
      }
    }
    Set<String> feedNames = match.getUnimportedFeedNames();
    int replicaCount = match.getConfig().replicaCount();
    boolean complete =
        feedNames.isEmpty()
            || completeById.size() == replicaCount
            || 2 * Collections.frequency(completeById.values(), true) > replicaCount;
    if (!complete && !partialAllowed) {
      throw new IOException(
          ("%s may lack accepted video of the fans' cameras %s, which have not ended; run the"
                  + " origin until they have, add another replica's directory with --data,"
                  + " or pass --allow-partial")
              .formatted(directories, feedNames));
    }
    return complete;
  }

  /** Returns whether the new file {@code target} provably has every committed entry. */
  private boolean copyNewestLog(List<Path> directories, Path target) throws IOException {
    Map<Path, StoredMatch> matches = new LinkedHashMap<>();
    boolean damaged = false;
    for (Path directory : directories) {
      try {
        matches.put(directory, new StoredMatch(directory, signingKey));
      } catch (StorageFormatException e) {
        // Any other cause, such as a wrong key, fails again on the merged log.
        damaged = true;
      }
    }
    if (damaged) {
      LogMerger merger = new LogMerger();
      directories.forEach(directory -> merger.addDirectory(new ReadOnlyDisk(directory)));
      merger.writeLog(target);
      return merger.isComplete()
          || matches.values().stream()
              .anyMatch(
                  match -> match.isComplete() && !merger.hasCommitAfter(match.getEntryCount()));
    }
    Path newest =
        matches.entrySet().stream()
            .reduce(
                (first, second) -> second.getValue().isNewerThan(first.getValue()) ? second : first)
            .orElseThrow()
            .getKey();
    copyPrivateFile(newest.resolve(StoredLog.FILE_NAME), target);
    return isComplete(matches.values());
  }

  private static boolean isComplete(Collection<StoredMatch> matches) throws IOException {
    if (matches.stream().map(StoredMatch::getRunningId).distinct().count() > 1) {
      throw new IOException("the data directories hold different matches or restores");
    }
    if (matches.stream().anyMatch(StoredMatch::isOutdated)) {
      return false;
    }
    List<StoredMatch> current =
        matches.stream()
            .filter(match -> matches.stream().noneMatch(match::isSupersededBy))
            .toList();
    return current.stream().anyMatch(StoredMatch::isComplete)
        || current.stream().map(match -> match.getConfig().replicaId()).distinct().count() > 1;
  }

  public Summary verifyBackup(Path backup) throws IOException {
    Summary summary = readSummary(backup);
    return verifyContent(backup, summary);
  }

  /** Returns {@code expected}, marked as partial if a file is missing and that is allowed. */
  private Summary verifyContent(Path directory, Summary expected) throws IOException {
    StoredMatch match = openMatch(directory, expected);
    boolean complete = !locateSegmentFiles(match, List.of(directory)).contains(null);
    long recordingBytes = LegacyRecordings.countBytes(directory);
    if (recordingBytes != expected.recordingBytes() && !partialAllowed) {
      throw new StorageFormatException(
          "the recordings of fans' cameras have %d bytes, expected %d; --allow-partial accepts that"
              .formatted(recordingBytes, expected.recordingBytes()));
    }
    complete &= recordingBytes == expected.recordingBytes();
    return createSummary(match, directory, expected.partial() || !complete);
  }

  /** Copies {@code backup} to a new or empty {@code dataDirectory}, and verifies the copy. */
  public Summary restoreBackup(Path backup, Path dataDirectory) throws IOException {
    Summary summary = readSummary(backup);
    StoredMatch match = openMatch(backup, summary);
    InterruptionMarkers.checkRotation(dataDirectory);
    LaterRestrictions later = RetiredDirectories.collectLaterRestrictions(backup, dataDirectory);
    if (!Files.isDirectory(dataDirectory)) {
      try (StagedPath staged = new StagedPath(dataDirectory)) {
        summary = copyBackup(backup, match, summary, staged.getPath());
        later.writeFile(staged.getPath());
        staged.commitContent();
      }
      return summary;
    }
    // An existing directory may be a mount point, and what match new left must outlast a failure.
    try (RestoreMarker marker = new RestoreMarker(dataDirectory);
        StagedPath staged = new StagedPath(dataDirectory.resolve(StoredLog.FILE_NAME))) {
      summary = copyBackup(backup, match, summary, staged.getPath());
      later.writeFile(staged.getPath());
      Directories.copyOwnerToEntries(dataDirectory, staged.getPath());
      staged.commitEntries();
      marker.commitRestore();
    }
    return summary;
  }

  private Summary copyBackup(Path backup, StoredMatch match, Summary expected, Path copy)
      throws IOException {
    createPrivateDirectory(copy);
    copyPrivateFile(backup.resolve(StoredLog.FILE_NAME), copy.resolve(StoredLog.FILE_NAME));
    copySegmentFiles(match, List.of(backup), copy);
    LegacyRecordings.copyRecordings(match.getUnimportedFeedNames(), List.of(backup), copy);
    Summary summary = verifyContent(copy, expected);
    DirectoryMarkers.writeRestoredMarker(copy);
    return summary;
  }

  private static Summary readSummary(Path backup) throws IOException {
    Path file = backup.resolve(SUMMARY_FILE);
    try (InputStream input = Files.newInputStream(file)) {
      return Json.MAPPER.readerFor(Summary.class).readValue(input);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not a backup's summary", e);
    }
  }

  private StoredMatch openMatch(Path directory, Summary expected) throws IOException {
    if (expected.partial() && !partialAllowed) {
      throw new IOException(
          directory + " may lack acknowledged segments; --allow-partial accepts it");
    }
    if (!computeLogHash(directory).equals(expected.logSha256())) {
      throw new StorageFormatException("the log does not match the hash in " + SUMMARY_FILE);
    }
    return new StoredMatch(directory, signingKey);
  }

  private static Summary createSummary(StoredMatch match, Path directory, boolean partial)
      throws IOException {
    return new Summary(
        match.getConfig().replicaId(),
        match.getConfig().replicaCount(),
        formatMatchId(match),
        match.getSegmentCount(),
        computeLogHash(directory),
        partial,
        Objects.toString(match.findLastEntryTime(), null),
        LegacyRecordings.countBytes(directory));
  }

  private static String formatMatchId(StoredMatch match) {
    return HexFormat.of().toHexDigits(match.getMatchId());
  }

  private static String computeLogHash(Path directory) throws IOException {
    try (DigestOutputStream digest = new DigestOutputStream(new SHA256Digest())) {
      Files.copy(directory.resolve(StoredLog.FILE_NAME), digest);
      return HexFormat.of().formatHex(digest.getDigest());
    }
  }

  private static Path createPrivateDirectory(Path directory) throws IOException {
    return Files.createDirectory(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /**
   * Returns the source of an intact copy of each blob of {@code match}, or null if it has none.
   * That throws unless a partial match is allowed.
   */
  private List<@Nullable Source> locateSegmentFiles(StoredMatch match, List<Path> directories) {
    List<BlobId> blobs = match.listBlobs();
    List<@Nullable Source> sources = new ArrayList<>(Collections.nCopies(blobs.size(), null));
    for (Path directory : directories) {
      Function<BlobId, @Nullable String> finder =
          StoredLog.createFileFinder(new ReadOnlyDisk(directory));
      Source shared = new Source(directory, null);
      for (int index = 0; index < blobs.size(); index++) {
        BlobId blob = blobs.get(index);
        String name = sources.get(index) == null ? finder.apply(blob) : null;
        if (name != null) {
          sources.set(
              index, name.equals(blob.getFileName()) ? shared : new Source(directory, name));
        }
      }
    }
    if (sources.contains(null) && !partialAllowed) {
      throw new StorageFormatException(
          "file %s is missing or corrupt in %s; --allow-partial leaves out all %d such files"
              .formatted(
                  blobs.get(sources.indexOf(null)).getFileName(),
                  directories,
                  Collections.frequency(sources, null)));
    }
    return sources;
  }

  /** Returns whether no file is missing. Also syncs the log, which {@code target} holds. */
  private boolean copySegmentFiles(StoredMatch match, List<Path> directories, Path target)
      throws IOException {
    List<@Nullable Source> sources = locateSegmentFiles(match, directories);
    List<BlobId> copied = new ArrayList<>();
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      if (source != null) {
        BlobId blob = match.listBlobs().get(index);
        String name = Objects.requireNonNullElse(source.temporaryName(), blob.getFileName());
        copyPrivateFile(source.directory().resolve(name), target.resolve(blob.getFileName()));
        copied.add(blob);
      }
    }
    syncFile(target.resolve(StoredLog.FILE_NAME));
    // Concurrent syncs share the file system's journal commits.
    copied.parallelStream().forEach(blob -> syncFile(target.resolve(blob.getFileName())));
    return copied.size() == sources.size();
  }

  /** The copy is writable for its owner, also if {@code source} is write-protected. */
  private static Path copyPrivateFile(Path source, Path target) throws IOException {
    return Files.setPosixFilePermissions(
        Files.copy(source, target), PosixFilePermissions.fromString("rw-------"));
  }

  private static void syncFile(Path file) {
    try {
      Directories.syncPath(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

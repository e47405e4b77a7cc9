package org.gareplay.server.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.io.DigestOutputStream;
import org.gareplay.server.origin.StoredMatch;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.storage.FileDisk;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.storage.StorageFormatException;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.ResourceStack;

/**
 * Creates, verifies and restores backups. A backup is a copy of one replica's log and segment
 * files, with a summary.
 */
public final class Backups {
  private static final String SUMMARY_FILE = "backup.json";

  /**
   * What a backup holds.
   *
   * @param logSha256 reveals a truncated log, which a replica would accept as a torn write
   * @param partial whether acknowledged segments may be missing; false in a backup of 81c4eb3
   */
  public record Summary(
      int replicaId,
      int replicaCount,
      String matchId,
      int segmentCount,
      String logSha256,
      boolean partial) {}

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
   */
  public Summary createBackup(List<Path> dataDirectories, Path backup) throws IOException {
    try (ResourceStack locks = new ResourceStack();
        StagedPath staged = new StagedPath(backup)) {
      Map<Path, StoredMatch> matches = new LinkedHashMap<>();
      for (Path directory : dataDirectories) {
        if (!Files.isRegularFile(directory.resolve(StoredLog.FILE_NAME))) {
          throw new IOException(directory + " is not an origin's data directory: it has no log");
        }
        locks.addResource(new FileDisk(directory));
        matches.put(directory, new StoredMatch(directory, signingKey));
      }
      Map.Entry<Path, StoredMatch> newest =
          matches.entrySet().stream()
              .reduce(
                  (first, second) ->
                      second.getValue().isNewerThan(first.getValue()) ? second : first)
              .orElseThrow();
      Summary summary =
          createSummary(newest.getValue(), newest.getKey(), !isComplete(matches.values()));
      if (summary.partial() && !partialAllowed) {
        throw new IOException(
            newest.getKey()
                + " may lack acknowledged segments, because the other replicas could continue after"
                + " it stopped; back up a replica that was stopped later, add a second replica's"
                + " directory with another --data, or pass --allow-partial");
      }
      copyMatch(newest.getValue(), newest.getKey(), staged.getPath());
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

  private static boolean isComplete(Collection<StoredMatch> matches) throws IOException {
    if (matches.stream().map(Backups::formatMatchId).distinct().count() > 1) {
      throw new IOException("the data directories hold different matches");
    }
    return matches.stream().anyMatch(StoredMatch::isComplete)
        || matches.stream().map(match -> match.getConfig().replicaId()).distinct().count() > 1;
  }

  public Summary verifyBackup(Path backup) throws IOException {
    Summary summary = readSummary(backup);
    openMatch(backup, summary).verifySegmentFiles();
    return summary;
  }

  /** Copies {@code backup} to a new or empty {@code dataDirectory}, and verifies the copy. */
  public Summary restoreBackup(Path backup, Path dataDirectory) throws IOException {
    Summary summary = readSummary(backup);
    StoredMatch match = openMatch(backup, summary);
    if (DirectoryRotation.holdsOnlyMarker(dataDirectory)) {
      Files.delete(dataDirectory.resolve(DirectoryMarkers.RETIRED_FILE));
    }
    try (StagedPath staged = StagedPath.replaceEmptyDirectory(dataDirectory)) {
      copyMatch(match, backup, staged.getPath());
      openMatch(staged.getPath(), summary).verifySegmentFiles();
      DirectoryMarkers.writeRestoredMarker(staged.getPath());
      staged.commitContent();
    }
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
        match.getState().getTotalSegmentCount(),
        computeLogHash(directory),
        partial);
  }

  private static String formatMatchId(StoredMatch match) {
    return HexFormat.of().toHexDigits(match.getState().getMatchId());
  }

  private static String computeLogHash(Path directory) throws IOException {
    try (DigestOutputStream digest = new DigestOutputStream(new SHA256Digest())) {
      Files.copy(directory.resolve(StoredLog.FILE_NAME), digest);
      return HexFormat.of().formatHex(digest.getDigest());
    }
  }

  /** Skips a missing file: the verification of the copy decides whether the match needs it. */
  private static void copyMatch(StoredMatch match, Path source, Path target) throws IOException {
    Files.createDirectory(
        target, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    List<String> names =
        Stream.concat(Stream.of(StoredLog.FILE_NAME), match.listSegmentFiles().stream())
            .distinct()
            .filter(name -> Files.exists(source.resolve(name)))
            .toList();
    for (String name : names) {
      Files.copy(source.resolve(name), target.resolve(name));
    }
    // Concurrent syncs share the file system's journal commits.
    names.parallelStream().forEach(name -> syncFile(target.resolve(name)));
  }

  private static void syncFile(Path file) {
    try {
      Directories.syncPath(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

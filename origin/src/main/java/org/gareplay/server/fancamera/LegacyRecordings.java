package org.gareplay.server.fancamera;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.RecordingChange.Checkpoint;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;

/**
 * The recordings of open feeds that releases up to da272c7e kept beside the log. Each replica has a
 * prefix of each recording, which it imports into the log once.
 */
public final class LegacyRecordings {
  private static final String DIRECTORY_NAME = "gareplay-recordings";
  private static final String INCOMPLETE_MARKER = "recordings-incomplete";
  private static final String CHECKPOINT_SUFFIX = ".checkpoint";
  private static final Pattern FILE_NAME = Pattern.compile("(.+)\\.(\\d{1,18})");

  private record Copy(String feedName, long id, Path file, Checkpoint checkpoint) {}

  private LegacyRecordings() {}

  /** Stores the longest copy of each recording of {@code feedNames} durably in {@code target}. */
  public static void copyRecordings(Set<String> feedNames, List<Path> sources, Path target)
      throws IOException {
    Path directory = target.resolve(DIRECTORY_NAME);
    for (Path source : sources) {
      for (Copy copy : listCopies(source)) {
        Path file = directory.resolve(copy.file().getFileName());
        if (feedNames.contains(copy.feedName())
            && Files.size(copy.file()) > file.toFile().length()) {
          Files.createDirectories(directory);
          copyPrivateFile(copy.file(), file);
          copyPrivateFile(getCheckpointFile(copy.file()), getCheckpointFile(file));
          Directories.syncPath(directory);
        }
      }
    }
  }

  /** Returns whether the replica of {@code dataDirectory} had copied its peers' recordings. */
  public static boolean isComplete(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(DIRECTORY_NAME))
        && Files.notExists(dataDirectory.resolve(INCOMPLETE_MARKER));
  }

  /** Returns the total size of the usable recordings in a data directory or backup. */
  public static long countBytes(Path directory) throws IOException {
    return listCopies(directory).stream().mapToLong(copy -> copy.file().toFile().length()).sum();
  }

  /**
   * Commits this replica's copies, and deletes them. May be repeated after any failure.
   *
   * @throws CommandException while the origin is unavailable
   */
  static void importRecordings(OriginReplica replica) throws IOException {
    replica.awaitCurrent();
    int replicaId = replica.getOptions().replicaId();
    Path dataDirectory = replica.getOptions().dataDirectory();
    for (Copy copy : listCopies(dataDirectory)) {
      try {
        importCopy(replica, copy);
      } catch (CommandException e) {
        // Any other refusal means that the recording is finished, or its feed has ended.
        if (FeedSaver.isTransient(e)) {
          throw e;
        }
      }
    }
    for (Clip feed :
        replica.queryMatch(
            match ->
                match
                    .getCatalogue()
                    .listClips(
                        clip -> match.getRecordings().awaitsImport(clip.name(), replicaId)))) {
      replica.executeCommand(
          new Command.ChangeRecording(new RecordingChange.MarkImported(feed.name(), replicaId)));
    }
    Directories.deleteRecursively(dataDirectory.resolve(DIRECTORY_NAME));
    Files.deleteIfExists(dataDirectory.resolve(INCOMPLETE_MARKER));
  }

  private static void importCopy(OriginReplica replica, Copy copy) throws IOException {
    try (InputStream input = Files.newInputStream(copy.file())) {
      for (int offset = 0; offset < Files.size(copy.file()); offset += AddPiece.MAX_BYTES) {
        byte[] bytes = input.readNBytes(AddPiece.MAX_BYTES);
        replica.executeCommand(
            new Command.ChangeRecording(
                new AddPiece(copy.feedName(), copy.id(), offset, bytes.length, copy.checkpoint()),
                Command.ChangeRecording.ANY_HOST,
                bytes));
      }
    }
  }

  /** A recording without a checkpoint had no piece after its feed's approval. */
  private static List<Copy> listCopies(Path dataDirectory) throws IOException {
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    List<Copy> copies = new ArrayList<>();
    for (Path file :
        Files.exists(directory) ? Directories.listEntries(directory) : List.<Path>of()) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (name.matches() && getCheckpointFile(file).toFile().length() == 2 * Long.BYTES) {
        ByteBuffer fields = ByteBuffer.wrap(Files.readAllBytes(getCheckpointFile(file)));
        Checkpoint checkpoint = new Checkpoint(fields.getLong(), fields.getLong(), 0);
        copies.add(new Copy(name.group(1), Long.parseLong(name.group(2)), file, checkpoint));
      }
    }
    return copies;
  }

  private static Path getCheckpointFile(Path file) {
    return Path.of(file + CHECKPOINT_SUFFIX);
  }

  private static void copyPrivateFile(Path source, Path target) throws IOException {
    Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-------"));
    Directories.syncPath(target);
  }
}

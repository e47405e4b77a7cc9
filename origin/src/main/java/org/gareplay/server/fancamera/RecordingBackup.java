package org.gareplay.server.fancamera;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Copies the accepted pieces of fans' feeds, which the log does not hold until they are saved. */
public final class RecordingBackup {
  private static final int CHUNK_BYTES = 1 << 20;

  private RecordingBackup() {}

  /** Stores the longest copy of each recording of {@code feedNames} durably in {@code target}. */
  public static void copyRecordings(Set<String> feedNames, List<Path> sources, Path target)
      throws IOException {
    RecordingStore copies = new RecordingStore(target);
    for (Path source : sources) {
      for (StoredRecording recording : new RecordingStore(source).listRecordings()) {
        StoredRecording.Checkpoint checkpoint = recording.getCheckpoint();
        if (checkpoint != null && feedNames.contains(recording.getFeedName())) {
          StoredRecording copy = copies.openRecording(recording.getFeedName(), recording.getId());
          while (copy.getByteCount() < recording.getByteCount()) {
            long offset = copy.getByteCount();
            byte[] bytes = recording.readBytes(offset, CHUNK_BYTES);
            if (bytes.length == 0) {
              throw new IOException(recording.getFile() + " ends early, at byte " + offset);
            }
            copy.writeBytes(offset, bytes, /* approved= */ true);
          }
          copy.syncFiles(checkpoint);
        }
      }
    }
  }

  /** Returns whether the replica of {@code dataDirectory} had copied its peers' recordings. */
  public static boolean isComplete(Path dataDirectory) {
    return !MissingRecordings.isMarked(dataDirectory);
  }

  /** Returns the total size of the usable recordings in a data directory or backup. */
  public static long countBytes(Path directory) throws IOException {
    return new RecordingStore(directory)
        .listRecordings().stream()
            .filter(recording -> recording.getCheckpoint() != null)
            .mapToLong(StoredRecording::getByteCount)
            .sum();
  }
}

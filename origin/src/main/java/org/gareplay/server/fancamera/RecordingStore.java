package org.gareplay.server.fancamera;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.server.storage.Directories;

/** The recordings of which this replica has a copy. Thread-safe. */
public final class RecordingStore {
  private static final Pattern FILE_NAME = Pattern.compile("(.+)\\.(\\d{1,18})");

  private final Path directory;
  private final List<StoredRecording> recordings = new ArrayList<>();

  public RecordingStore(Path dataDirectory) throws IOException {
    directory = dataDirectory.resolve("gareplay-recordings");
    for (Path file :
        Files.exists(directory) ? Directories.listEntries(directory) : List.<Path>of()) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        recordings.add(
            new StoredRecording(directory, name.group(1), Long.parseLong(name.group(2))));
      }
    }
  }

  /** Returns the existing copy, or else an empty one. */
  synchronized StoredRecording openRecording(String feedName, long id) throws IOException {
    for (StoredRecording recording : listRecordings(feedName)) {
      if (recording.getId() == id) {
        return recording;
      }
    }
    if (!Files.exists(directory)) {
      Directories.syncPath(Files.createDirectory(directory).resolveSibling(""));
    }
    StoredRecording recording = new StoredRecording(directory, feedName, id);
    recordings.add(recording);
    return recording;
  }

  /** Returns the oldest first. */
  public synchronized List<StoredRecording> listRecordings() {
    return recordings.stream().sorted(Comparator.comparingLong(StoredRecording::getId)).toList();
  }

  List<StoredRecording> listRecordings(String feedName) {
    return listRecordings().stream()
        .filter(recording -> recording.getFeedName().equals(feedName))
        .toList();
  }

  void deleteRecording(StoredRecording recording) throws IOException {
    recording.deleteFiles();
    synchronized (this) {
      recordings.remove(recording);
    }
  }
}

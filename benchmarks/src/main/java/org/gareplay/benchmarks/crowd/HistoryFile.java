package org.gareplay.benchmarks.crowd;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The compressed events of one generator process. Thread-safe. */
final class HistoryFile implements AutoCloseable {
  private static final String SUFFIX = ".history";

  private final DataOutputStream output;

  /** Refuses to overwrite the history of another run. */
  HistoryFile(Path directory, String name) throws IOException {
    Path file = Files.createDirectories(directory).resolve(name + SUFFIX);
    output =
        new DataOutputStream(
            new BufferedOutputStream(
                new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))));
  }

  synchronized void writeEvent(Event event) {
    try {
      event.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  /** Returns the events of all histories in and below {@code directory}. */
  static List<Event> readEvents(Path directory) throws IOException {
    List<Event> events = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(SUFFIX)).toList()) {
        try (DataInputStream input =
            new DataInputStream(
                new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
          while (true) {
            events.add(Event.readFrom(input));
          }
        } catch (EOFException expected) {
          // The checker requires each history's last events, so it notices a truncated one.
        }
      }
    }
    return events;
  }
}

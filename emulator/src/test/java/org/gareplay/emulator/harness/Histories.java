package org.gareplay.emulator.harness;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryReader;

/** Reads the history of a finished run. */
public final class Histories {
  private Histories() {}

  public static <T extends HistoryEvent> List<T> readEvents(Path outputDirectory, Class<T> type)
      throws IOException {
    List<HistoryEvent> events = new ArrayList<>();
    try (InputStream input = Files.newInputStream(outputDirectory.resolve("history.jsonl"))) {
      HistoryReader.readEvents(input, events::add);
    }
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}

package org.gareplay.emulator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithLength;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gareplay.emulator.check.HistoryChecker;
import org.gareplay.emulator.history.HistoryEvent.FailoverClock;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.HeadLost;
import org.gareplay.emulator.history.HistoryEvent.HeadStarted;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.protocol.phone.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryFormatTest {
  private static List<HistoryEvent> createEvents() {
    return TestHistory.createValid()
        .addOffline(7000, 0)
        .addPlayed(7000, 1, 3, Outcome.SKIPPED)
        .addCrash(7000, 0)
        .addRequest(8000, 1, TestHistory.LIVE, 0)
        .addFetch(9000, 1, HistoryEvent.Source.ofClip("goal"), 0)
        .addEvent(new HistoryEvent.TowerCollapsed(1000))
        .addEvent(TestHistory.createClip(1, 200, 0))
        .addShortSegment(41)
        .addPlayed(9000, 1, 41, Outcome.REDUCED)
        .addEvent(
            new Fault(1_234_567, "cut", true, List.of(1), List.of("edge-0"), List.of("tower")))
        .addEvent(new HeadStarted(5, 1, 0, 2))
        .addEvent(new HeadLost(6, 1, 0, true))
        .addEvent(new FailoverClock(7, 1, 6L, 0, false))
        .getSortedEvents();
  }

  static Stream<byte[]> createSeeds() throws IOException {
    return Stream.of(writeEvents(createEvents()));
  }

  @Test
  void everyEventTypeSurvivesARoundTrip() throws IOException {
    List<HistoryEvent> events = createEvents();

    assertThat(events).extracting(EventType::findType).containsAll(EventType.VALUES);
    assertThat(readEvents(writeEvents(events))).isEqualTo(events);
  }

  @Test
  void linesHaveTheDocumentedFields() throws IOException {
    byte[] bytes =
        writeEvents(
            List.of(
                new Played(1500, 2, "live", 3, Outcome.KEY_ONLY, 1, "ab", 1250),
                new Fault(2000, "crash", false, List.of(4), List.of("edge-1"), List.of())));

    assertThat(new String(bytes, StandardCharsets.UTF_8))
        .isEqualTo(
            """
        {"t_ms":1.500,"event":"played","phone":2,"stream":"live","segment":3,"outcome":"key_only","rendition":1,"sha256":"ab","verified_ms":1.250}
        {"t_ms":2.000,"event":"fault","action":"crash","nodes":[4,"edge-1"]}
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"t_ms": 4, "event": "run_ended"}                  | line 2: t_ms: expected time order
      {"t_ms": 6, "event": "playd"}                      | line 2: event: expected one of
      {"t_ms": 6, "event": "online", "cluster": 0}       | line 2: phone: missing
      {"t_ms": 6, "event": "run_started", "version": 3}  | line 2: version: expected
      {"t_ms": 6, "eve                                   | invalid JSON at line 2
      null                                               | line 2: expected an object
      """)
  void errorNamesTheLine(String line, String expectedMessage) {
    byte[] bytes =
        ("{\"t_ms\": 5, \"event\": \"run_ended\"}\n" + line).getBytes(StandardCharsets.UTF_8);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readEvents(bytes))
        .withMessageStartingWith(expectedMessage);
  }

  @Test
  void oversizedEventIsRefused() {
    byte[] bytes =
        ("{\"nodes\": [" + "1,".repeat(2_000_000) + "1]}").getBytes(StandardCharsets.UTF_8);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readEvents(bytes))
        .withMessageContaining("longer than the limit");
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "90s")
  void acceptedHistoryCanBeCheckedAndWrittenAgain(byte @NotNull @WithLength(max = 8192) [] bytes)
      throws IOException {
    List<HistoryEvent> events;
    try {
      events = readEvents(bytes);
    } catch (IllegalArgumentException expected) {
      return;
    }
    HistoryChecker checker = new HistoryChecker();
    events.forEach(checker);
    checker.finishCheck();
    assertThat(readEvents(writeEvents(events))).isEqualTo(events);
  }

  private static byte[] writeEvents(List<HistoryEvent> events) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (HistoryWriter writer = new HistoryWriter(output)) {
      events.forEach(writer);
    }
    return output.toByteArray();
  }

  private static List<HistoryEvent> readEvents(byte[] bytes) throws IOException {
    List<HistoryEvent> events = new ArrayList<>();
    HistoryReader.readEvents(new ByteArrayInputStream(bytes), events::add);
    return events;
  }
}

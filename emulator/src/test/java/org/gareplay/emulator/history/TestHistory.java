package org.gareplay.emulator.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Fetched;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.Requested;
import org.gareplay.emulator.history.HistoryEvent.RunEnded;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.gareplay.protocol.phone.Outcome;

/** Builds a history from events in any order. Times are in milliseconds. */
public final class TestHistory {
  public static final HistoryEvent.Source LIVE = HistoryEvent.Source.ofStream("live");

  public static final long SEGMENT_US = 2_000_000;

  private final List<HistoryEvent> events = new ArrayList<>();

  public static String createHash(int segment) {
    return "%064x".formatted(segment);
  }

  public static String createKeyHash(int segment) {
    return "f%063x".formatted(segment);
  }

  /** Returns a top rendition of 1,000 bytes and a lower one of 250. */
  public static List<HistoryEvent.Rendition> createRenditions(int segment) {
    return List.of(
        new HistoryEvent.Rendition(createHash(segment), createKeyHash(segment), 1000),
        new HistoryEvent.Rendition("a%063x".formatted(segment), "b%063x".formatted(segment), 250));
  }

  /** Returns the publication of the clip {@code goal}, which consists of live segments. */
  public static HistoryEvent.ClipPublished createClip(
      long timeUs, int durationMs, int... segments) {
    return new HistoryEvent.ClipPublished(
        timeUs,
        "goal",
        Collections.nCopies(segments.length, durationMs),
        IntStream.range(0, 2)
            .mapToObj(
                rendition -> {
                  List<HistoryEvent.Rendition> sources =
                      IntStream.of(segments)
                          .mapToObj(segment -> createRenditions(segment).get(rendition))
                          .toList();
                  return new HistoryEvent.ClipRendition(
                      sources.stream().map(HistoryEvent.Rendition::sha256).toList(),
                      sources.stream().map(HistoryEvent.Rendition::byteCount).toList());
                })
            .toList());
  }

  /** Returns a valid history of 60 s in which phones 0 and 1 play segments 0 to 2. */
  public static TestHistory createValid() {
    TestHistory history =
        new TestHistory()
            .addEvent(new RunStarted(0, 3, 2000, 0))
            .addEvent(new RunEnded(60_000_000));
    history.addOnline(0, 0).addOnline(0, 1);
    for (int segment = 0; segment < 3; segment++) {
      long timeMs = 2000L * segment + 2100;
      history
          .addSegment(segment)
          .addPlayed(timeMs, 0, segment, Outcome.FULL)
          .addPlayed(timeMs, 1, segment, Outcome.FULL);
    }
    return history;
  }

  public TestHistory addEvent(HistoryEvent event) {
    events.add(event);
    return this;
  }

  public TestHistory addCapture(int segment) {
    return addEvent(
        new Captured(
            (segment + 1) * SEGMENT_US, "live", segment, 2000, true, createRenditions(segment)));
  }

  /** Adds a segment of 1,000 bytes that is published 10 ms after its capture. */
  public TestHistory addSegment(int segment) {
    long timeUs = (segment + 1) * SEGMENT_US + 10_000;
    return addCapture(segment)
        .addEvent(
            new Published(
                timeUs,
                "live",
                segment,
                createHash(segment),
                createKeyHash(segment),
                timeUs + 2_000_000));
  }

  /** Adds a 200 ms segment of a stream that has a key frame in every tenth. */
  public TestHistory addShortSegment(int segment) {
    long timeUs = (segment + 1) * 200_000L;
    return addEvent(
            new Captured(
                timeUs, "live", segment, 200, segment % 10 == 0, createRenditions(segment)))
        .addEvent(
            new Published(
                timeUs,
                "live",
                segment,
                createHash(segment),
                createKeyHash(segment),
                timeUs + 2_000_000));
  }

  /** Each cluster has two phones. */
  public TestHistory addOnline(long timeMs, int phone) {
    return addEvent(new Online(1000 * timeMs, phone, phone / 2, "live"));
  }

  public TestHistory addOffline(long timeMs, int phone) {
    return addEvent(new Offline(1000 * timeMs, phone, phone / 2, "live"));
  }

  public TestHistory addPlayed(long timeMs, int phone, int segment, Outcome outcome) {
    boolean skipped = outcome == Outcome.SKIPPED;
    HistoryEvent.Rendition source =
        createRenditions(segment).get(outcome == Outcome.REDUCED ? 1 : 0);
    String hash = outcome.isWhole() ? source.sha256() : source.keySha256();
    return addEvent(
        new Played(
            1000 * timeMs,
            phone,
            "live",
            segment,
            outcome,
            outcome == Outcome.REDUCED ? 1 : 0,
            skipped ? null : hash,
            skipped ? 0 : 1000 * timeMs));
  }

  public TestHistory addRequest(long timeMs, int phone, HistoryEvent.Source source, int segment) {
    return addEvent(new Requested(1000 * timeMs, phone, source, segment));
  }

  public TestHistory addFetch(long timeMs, int phone, HistoryEvent.Source source, int segment) {
    return addEvent(new Fetched(1000 * timeMs, phone, source, segment, 0, createHash(segment)));
  }

  public TestHistory addCrash(long timeMs, int phone) {
    return addEvent(new Fault(1000 * timeMs, "crash", false, List.of(phone), List.of(), List.of()));
  }

  public TestHistory addRestart(long timeMs, int phone) {
    return addEvent(new Fault(1000 * timeMs, "crash", true, List.of(phone), List.of(), List.of()));
  }

  public TestHistory removePlayed(int phone, int segment) {
    events.removeIf(
        event ->
            event instanceof Played played
                && played.phone() == phone
                && played.segment() == segment);
    return this;
  }

  public TestHistory removeEvents(Class<? extends HistoryEvent> type) {
    events.removeIf(type::isInstance);
    return this;
  }

  public List<HistoryEvent> getSortedEvents() {
    List<HistoryEvent> sorted = new ArrayList<>();
    ReorderBuffer buffer = new ReorderBuffer(sorted::add);
    events.forEach(buffer);
    buffer.flushBefore(Long.MAX_VALUE);
    return sorted;
  }
}

package org.gareplay.emulator.history;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.ClipPublished;
import org.gareplay.emulator.history.HistoryEvent.FailoverClock;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Fetched;
import org.gareplay.emulator.history.HistoryEvent.HeadLost;
import org.gareplay.emulator.history.HistoryEvent.HeadStarted;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.Requested;
import org.gareplay.emulator.history.HistoryEvent.RunEnded;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** Streams the events of a JSON Lines history. Unknown fields are ignored. */
public final class HistoryReader {
  /** Bounds the memory of one event. A fault on 100,000 phones has 0.6 million characters. */
  private static final int MAX_EVENT_LENGTH = 2 << 20;

  private static final double MAX_TIME_MS = 1e12;
  private static final int SHA256_LENGTH = 64;
  private static final int MAX_SEGMENT_MS = 60_000;
  private static final int MAX_CLIP_SEGMENT_COUNT = 10_000;

  private HistoryReader() {}

  /**
   * Passes each event to {@code sink} and returns their number.
   *
   * @throws IllegalArgumentException naming the line, if an event is malformed or out of time order
   */
  public static long readEvents(InputStream input, Consumer<HistoryEvent> sink) throws IOException {
    long eventCount = 0;
    long previousUs = 0;
    try (BoundedParser parser = new BoundedParser(Json.MAPPER.createParser(input))) {
      while (parser.startEvent()) {
        int line = parser.currentTokenLocation().getLineNr();
        HistoryEvent event;
        try {
          JsonField field = new JsonField("", Json.MAPPER.readTree(parser));
          event = readEvent(field);
          if (event.timeUs() < previousUs) {
            throw field
                .getMember("t_ms")
                .createTypeError(
                    "time order, at least " + JsonField.formatNumber(previousUs / 1e3));
          }
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException("line " + line + ": " + e.getMessage(), e);
        }
        sink.accept(event);
        previousUs = event.timeUs();
        eventCount++;
      }
    } catch (JsonProcessingException | CharConversionException e) {
      throw Json.createSyntaxError(e);
    }
    return eventCount;
  }

  private static HistoryEvent readEvent(JsonField event) {
    EventType type = event.getMember("event").getChoice(EventType.VALUES, EventType::getJsonName);
    long timeUs = readTimeUs(event, "t_ms");
    return switch (type) {
      case PLAYED -> readPlayed(event, timeUs);
      case REQUESTED ->
          new Requested(
              timeUs, readInt(event, "phone"), readSource(event), readInt(event, "segment"));
      case FETCHED ->
          new Fetched(
              timeUs,
              readInt(event, "phone"),
              readSource(event),
              readInt(event, "segment"),
              readRenditionNumber(event),
              event.getMember("sha256").readOptional(HistoryReader::readHash));
      case ONLINE ->
          new Online(
              timeUs,
              readInt(event, "phone"),
              readInt(event, "cluster"),
              readName(event, "stream"));
      case OFFLINE ->
          new Offline(
              timeUs,
              readInt(event, "phone"),
              readInt(event, "cluster"),
              readName(event, "stream"));
      case CAPTURED ->
          new Captured(
              timeUs,
              readName(event, "stream"),
              readInt(event, "segment"),
              event
                  .getMember("duration_ms", HistoryEvent.DEFAULT_SEGMENT_MS)
                  .getInt(1, MAX_SEGMENT_MS),
              event.getMember("key_frame", true).getBoolean(),
              readRenditions(event, HistoryReader::readRendition));
      case PUBLISHED ->
          new Published(
              timeUs,
              readName(event, "stream"),
              readInt(event, "segment"),
              readHash(event.getMember("sha256")),
              readHash(event.getMember("key_sha256")),
              readTimeUs(event, "deadline_ms"));
      case CLIP_PUBLISHED -> readClipPublished(event, timeUs);
      case FAULT, FAULT_ENDED -> readFault(event, timeUs, type == EventType.FAULT_ENDED);
      case HEAD_STARTED ->
          new HeadStarted(
              timeUs,
              readInt(event, "phone"),
              readInt(event, "cluster"),
              readOptionalInt(event, "replaces"));
      case HEAD_LOST ->
          new HeadLost(
              timeUs,
              readInt(event, "phone"),
              readInt(event, "cluster"),
              event.getMember("withholding", false).getBoolean());
      case FAILOVER_CLOCK ->
          new FailoverClock(
              timeUs,
              readOptionalInt(event, "phone"),
              event.getMember("lost_ms").isPresent() ? readTimeUs(event, "lost_ms") : null,
              readInt(event, "cluster"),
              event.getMember("running").getBoolean());
      case RUN_STARTED ->
          new RunStarted(
              timeUs,
              event.getMember("version").getInt(1, RunStarted.LATEST_VERSION),
              readInt(event, "phone_count"),
              readInt(event, "playout_delay_ms"),
              readTimeUs(event, "warmup_ms"));
      case TOWER_COLLAPSED -> new HistoryEvent.TowerCollapsed(timeUs);
      case RUN_ENDED -> new RunEnded(timeUs);
    };
  }

  private static Played readPlayed(JsonField event, long timeUs) {
    Outcome outcome = event.getMember("outcome").getEnum(Outcome.class);
    boolean skipped = outcome == Outcome.SKIPPED;
    return new Played(
        timeUs,
        readInt(event, "phone"),
        readName(event, "stream"),
        readInt(event, "segment"),
        outcome,
        skipped ? 0 : readRenditionNumber(event),
        skipped ? null : event.getMember("sha256").readOptional(HistoryReader::readHash),
        skipped ? 0 : readTimeUs(event, "verified_ms"));
  }

  private static int readRenditionNumber(JsonField event) {
    return event.getMember("rendition", 0).getInt(0, StreamFormat.MAX_RENDITION_COUNT - 1);
  }

  /** Reads the top rendition from the event's own fields, and the others from its list. */
  private static <T> List<T> readRenditions(JsonField event, Function<JsonField, T> reader) {
    List<T> renditions = new ArrayList<>(List.of(reader.apply(event)));
    renditions.addAll(
        event
            .getMember("renditions", List.of())
            .getList(0, StreamFormat.MAX_RENDITION_COUNT - 1, reader));
    return renditions;
  }

  private static HistoryEvent.Rendition readRendition(JsonField rendition) {
    return new HistoryEvent.Rendition(
        readHash(rendition.getMember("sha256")),
        readHash(rendition.getMember("key_sha256")),
        readInt(rendition, "bytes"));
  }

  private static ClipPublished readClipPublished(JsonField event, long timeUs) {
    int count =
        event.getMember("segment_sha256").getList(1, MAX_CLIP_SEGMENT_COUNT, hash -> hash).size();
    return new ClipPublished(
        timeUs,
        readName(event, "clip"),
        event
            .getMember(
                "segment_duration_ms", Collections.nCopies(count, HistoryEvent.DEFAULT_SEGMENT_MS))
            .getList(count, count, duration -> duration.getInt(1, MAX_SEGMENT_MS)),
        readRenditions(
            event,
            rendition ->
                new HistoryEvent.ClipRendition(
                    rendition
                        .getMember("segment_sha256")
                        .getList(count, count, HistoryReader::readHash),
                    rendition
                        .getMember("segment_bytes")
                        .getList(count, count, bytes -> bytes.getInt(0, Integer.MAX_VALUE)))));
  }

  private static Fault readFault(JsonField event, long timeUs, boolean undo) {
    List<JsonField> nodes = event.getMember("nodes").getList(0, Integer.MAX_VALUE, node -> node);
    return new Fault(
        timeUs,
        readName(event, "action"),
        undo,
        nodes.stream()
            .filter(node -> !node.node().isTextual())
            .map(node -> node.getInt(0, Integer.MAX_VALUE))
            .toList(),
        nodes.stream().filter(node -> node.node().isTextual()).map(JsonField::getString).toList(),
        event.getMember("links", List.of()).getList(0, 5, JsonField::getString));
  }

  private static HistoryEvent.Source readSource(JsonField event) {
    boolean isClip = event.node().hasNonNull("clip");
    return new HistoryEvent.Source(readName(event, isClip ? "clip" : "stream"), isClip);
  }

  private static int readInt(JsonField event, String key) {
    return event.getMember(key).getInt(0, Integer.MAX_VALUE);
  }

  private static @Nullable Integer readOptionalInt(JsonField event, String key) {
    return event.getMember(key).readOptional(field -> field.getInt(0, Integer.MAX_VALUE));
  }

  /** Rejects control characters, because names are printed to terminals. */
  private static String readName(JsonField event, String key) {
    String name = event.getMember(key).getString();
    if (name.chars().anyMatch(Character::isISOControl)) {
      throw event.getMember(key).createTypeError("a name without control characters");
    }
    return name;
  }

  private static long readTimeUs(JsonField event, String key) {
    return Math.round(1000 * event.getMember(key).getDouble(0, MAX_TIME_MS));
  }

  private static String readHash(JsonField field) {
    String hash = field.getString();
    if (hash.length() != SHA256_LENGTH || !hash.chars().allMatch(HexFormat::isHexDigit)) {
      throw field.createTypeError(SHA256_LENGTH + " hexadecimal digits");
    }
    return hash.toLowerCase(Locale.ROOT);
  }

  /** Refuses an event once it is longer than {@link #MAX_EVENT_LENGTH}. */
  private static final class BoundedParser extends JsonParserDelegate {
    private int eventLength;

    BoundedParser(JsonParser parser) {
      super(parser);
    }

    /** Advances to the first token of the next event; returns false at the end of the input. */
    boolean startEvent() throws IOException {
      eventLength = 0;
      return nextToken() != null;
    }

    @Override
    public JsonToken nextToken() throws IOException {
      eventLength += delegate.getTextLength() + 1;
      if (eventLength > MAX_EVENT_LENGTH) {
        throw new IllegalArgumentException(
            "event is longer than the limit of " + MAX_EVENT_LENGTH + " characters");
      }
      return delegate.nextToken();
    }
  }
}

package org.gareplay.emulator.history;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.gareplay.emulator.json.Json;
import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/** Writes events as JSON Lines. Equal events give equal bytes. */
public final class HistoryWriter implements Consumer<HistoryEvent>, Closeable {

  private interface FieldWriter<T> {
    void writeFields(T value) throws IOException;
  }

  private final JsonGenerator generator;

  /** Takes ownership of {@code output}. */
  public HistoryWriter(OutputStream output) throws IOException {
    generator = Json.MAPPER.createGenerator(output).setRootValueSeparator(null);
  }

  @Override
  public void accept(HistoryEvent event) {
    try {
      generator.writeStartObject();
      writeTime("t_ms", event.timeUs());
      generator.writeStringField("event", EventType.findType(event).getJsonName());
      writeFields(event);
      generator.writeEndObject();
      generator.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    generator.close();
  }

  private void writeFields(HistoryEvent event) throws IOException {
    if (event instanceof Played played) {
      generator.writeNumberField("phone", played.phone());
      writeSegment(played.stream(), played.segment());
      generator.writeStringField("outcome", played.outcome().name().toLowerCase(Locale.ROOT));
      if (played.outcome() != Outcome.SKIPPED) {
        if (played.outcome() != Outcome.FULL || played.rendition() != 0) {
          generator.writeNumberField("rendition", played.rendition());
        }
        writeHash(played.sha256());
        writeTime("verified_ms", played.verifiedUs());
      }
    } else if (event instanceof Captured captured) {
      writeCaptured(captured);
    } else if (event instanceof Published published) {
      writeSegment(published.stream(), published.segment());
      writeHash(published.sha256());
      generator.writeStringField("key_sha256", published.keySha256());
      writeTime("deadline_ms", published.deadlineUs());
    } else if (event instanceof ClipPublished clip) {
      writeClip(clip);
    } else if (event instanceof Online online) {
      writePhone(online.phone(), online.cluster());
      generator.writeStringField("stream", online.stream());
    } else if (event instanceof Offline offline) {
      writePhone(offline.phone(), offline.cluster());
      generator.writeStringField("stream", offline.stream());
    } else if (event instanceof Requested requested) {
      writeRequest(requested.phone(), requested.source(), requested.segment());
    } else if (event instanceof Fetched fetched) {
      writeRequest(fetched.phone(), fetched.source(), fetched.segment());
      generator.writeNumberField("rendition", fetched.rendition());
      writeHash(fetched.sha256());
    } else if (event instanceof Fault fault) {
      generator.writeStringField("action", fault.action());
      generator.writePOJOField(
          "nodes", Stream.concat(fault.phones().stream(), fault.servers().stream()).toList());
      if (!fault.links().isEmpty()) {
        generator.writePOJOField("links", fault.links());
      }
    } else if (event instanceof HeadStarted head) {
      writePhone(head.phone(), head.cluster());
      writeOptionalNumber("replaces", head.replaces());
    } else if (event instanceof HeadLost head) {
      writePhone(head.phone(), head.cluster());
      if (head.withholding()) {
        generator.writeBooleanField("withholding", true);
      }
    } else if (event instanceof FailoverClock clock) {
      writeOptionalNumber("phone", clock.phone());
      if (clock.lostAtUs() != null) {
        writeTime("lost_ms", clock.lostAtUs());
      }
      generator.writeNumberField("cluster", clock.cluster());
      generator.writeBooleanField("running", clock.running());
    } else if (event instanceof RunStarted run) {
      generator.writeNumberField("version", run.version());
      generator.writeNumberField("phone_count", run.phoneCount());
      generator.writeNumberField("playout_delay_ms", run.playoutDelayMs());
      writeTime("warmup_ms", run.warmupUs());
    }
  }

  private void writeCaptured(Captured captured) throws IOException {
    writeSegment(captured.stream(), captured.segment());
    generator.writeNumberField("duration_ms", captured.durationMs());
    generator.writeBooleanField("key_frame", captured.keyFrame());
    writeRenditions(
        captured.renditions(),
        rendition -> {
          writeHash(rendition.sha256());
          generator.writeStringField("key_sha256", rendition.keySha256());
          generator.writeNumberField("bytes", rendition.byteCount());
        });
  }

  private void writeClip(ClipPublished clip) throws IOException {
    generator.writeStringField("clip", clip.clip());
    generator.writePOJOField("segment_duration_ms", clip.durationsMs());
    writeRenditions(
        clip.renditions(),
        rendition -> {
          generator.writePOJOField("segment_sha256", rendition.sha256s());
          generator.writePOJOField("segment_bytes", rendition.byteCounts());
        });
  }

  /** Writes the top rendition's fields into the event, and the others into a list. */
  private <T> void writeRenditions(List<T> renditions, FieldWriter<T> writer) throws IOException {
    writer.writeFields(renditions.get(0));
    generator.writeArrayFieldStart("renditions");
    for (T rendition : renditions.subList(1, renditions.size())) {
      generator.writeStartObject();
      writer.writeFields(rendition);
      generator.writeEndObject();
    }
    generator.writeEndArray();
  }

  private void writeTime(String key, long timeUs) throws IOException {
    generator.writeNumberField(key, BigDecimal.valueOf(timeUs, 3));
  }

  private void writeSegment(String stream, int segment) throws IOException {
    generator.writeStringField("stream", stream);
    generator.writeNumberField("segment", segment);
  }

  private void writePhone(int phone, int cluster) throws IOException {
    generator.writeNumberField("phone", phone);
    generator.writeNumberField("cluster", cluster);
  }

  private void writeRequest(int phone, HistoryEvent.Source source, int segment) throws IOException {
    generator.writeNumberField("phone", phone);
    generator.writeStringField(source.isClip() ? "clip" : "stream", source.name());
    generator.writeNumberField("segment", segment);
  }

  private void writeOptionalNumber(String key, @Nullable Integer value) throws IOException {
    if (value != null) {
      generator.writeNumberField(key, value);
    }
  }

  private void writeHash(@Nullable String sha256) throws IOException {
    if (sha256 != null) {
      generator.writeStringField("sha256", sha256);
    }
  }
}

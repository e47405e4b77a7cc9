package org.gareplay.server.origin;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * An item of the catalogue as the operator sees it. Phones learn only of published replays.
 *
 * @param phoneId the ticket of the fan who submitted it, or {@link #OPERATOR}
 * @param createdAtMs wall-clock time
 */
public record Clip(
    String name,
    String title,
    Kind kind,
    State state,
    int phoneId,
    long createdAtMs,
    Content content) {
  public static final int OPERATOR = -1;

  /** The saved segments of a clip. A fan's feed has none. */
  public record Content(
      int streamId, StreamFormat format, List<ClipEntry.Run> runs, int durationMs) {
    public static final Content NONE = new Content(0, StreamFormat.BASIC, List.of(), 0);
  }

  /** Where the video comes from. */
  public enum Kind {
    /** Segments of a live stream. */
    CUT,
    /** A file, stored under a stream id of its own. */
    UPLOAD,
    /** A fan's live camera. Once approved, it becomes the live stream of the same name. */
    FAN_FEED
  }

  /** The stage of moderation. Withdrawal is final. */
  public enum State {
    PENDING,
    PUBLISHED,
    WITHDRAWN
  }

  public Clip {
    Names.checkClipName(name);
    Names.checkTitle(title);
  }

  public int durationMs() {
    return content.durationMs;
  }

  public int segmentCount() {
    return content.runs.stream().mapToInt(ClipEntry.Run::count).sum();
  }

  public SegmentId firstSegment() {
    return new SegmentId(content.streamId, content.runs.get(0).firstNumber());
  }

  /** Returns the top rendition of each segment. */
  public List<SegmentId> listSegments() {
    return content.runs.stream()
        .flatMapToInt(run -> IntStream.range(run.firstNumber(), run.firstNumber() + run.count()))
        .mapToObj(number -> new SegmentId(content.streamId, number))
        .toList();
  }

  Clip withState(State newState) {
    return new Clip(name, title, kind, newState, phoneId, createdAtMs, content);
  }

  Clip withTitle(String newTitle) {
    return new Clip(name, newTitle, kind, state, phoneId, createdAtMs, content);
  }

  static Clip readFrom(WireReader in) {
    return readFrom(
        in,
        content ->
            new Content(
                content.readInt32(),
                StreamFormats.readFormat(content),
                content.readList(ClipEntry.MAX_RUN_COUNT, ClipEntry.Run::readFrom),
                content.readInt32()));
  }

  static Clip readFrom(WireReader in, Function<WireReader, Content> contentReader) {
    return new Clip(
        in.readString(),
        in.readString(),
        Kind.valueOf(in.readString()),
        State.valueOf(in.readString()),
        in.readInt32(),
        in.readInt64(),
        contentReader.apply(in));
  }

  void writeTo(WireWriter writer) {
    writer.writeString(name).writeString(title).writeString(kind.name()).writeString(state.name());
    writer.writeInt32(phoneId).writeInt64(createdAtMs).writeInt32(content.streamId);
    StreamFormats.writeFormat(writer, content.format)
        .writeList(content.runs, ClipEntry.Run::writeRun)
        .writeInt32(content.durationMs);
  }
}

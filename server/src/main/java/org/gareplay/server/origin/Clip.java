package org.gareplay.server.origin;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * An item of the catalogue as the operator sees it. Phones learn only of published replays.
 *
 * @param phoneId the ticket of the fan who submitted it, or {@link #OPERATOR}
 */
public record Clip(
    String name,
    String title,
    Kind kind,
    State state,
    int phoneId,
    long createdAtMs,
    int durationMs,
    SegmentId firstSegment,
    int segmentCount) {
  public static final int OPERATOR = -1;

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

  public List<SegmentId> listSegments() {
    return IntStream.range(0, segmentCount)
        .mapToObj(index -> new SegmentId(firstSegment.streamId(), firstSegment.number() + index))
        .toList();
  }

  Clip withState(State newState) {
    return new Clip(
        name, title, kind, newState, phoneId, createdAtMs, durationMs, firstSegment, segmentCount);
  }

  Clip withTitle(String newTitle) {
    return new Clip(
        name, newTitle, kind, state, phoneId, createdAtMs, durationMs, firstSegment, segmentCount);
  }

  static Clip readFrom(WireReader in) {
    return new Clip(
        in.readString(),
        in.readString(),
        Kind.valueOf(in.readString()),
        State.valueOf(in.readString()),
        in.readInt32(),
        in.readInt64(),
        in.readInt32(),
        SegmentId.readFrom(in),
        in.readUint8());
  }

  void writeTo(WireWriter writer) {
    writer.writeString(name).writeString(title).writeString(kind.name()).writeString(state.name());
    firstSegment
        .writeTo(writer.writeInt32(phoneId).writeInt64(createdAtMs).writeInt32(durationMs))
        .writeInt8(segmentCount);
  }
}

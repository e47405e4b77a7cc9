package org.gareplay.protocol.tower;

import java.nio.charset.StandardCharsets;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** A fan's replay of the 10 s of {@code stream} that end with segment {@code last}. */
public record FanCut(String stream, int last) {
  /** The value of {@code last} for the stream's latest segment. */
  public static final int LATEST = -1;

  public FanCut {
    if (!isValid(stream, last)) {
      throw new IllegalArgumentException(describeRange());
    }
  }

  private static boolean isValid(String stream, int last) {
    int byteCount = stream.getBytes(StandardCharsets.UTF_8).length;
    return byteCount > 0
        && byteCount <= Directory.MAX_NAME_BYTES
        && last >= LATEST
        && last <= SegmentId.MAX_NUMBER;
  }

  private static String describeRange() {
    return "stream must have 1 to "
        + Directory.MAX_NAME_BYTES
        + " bytes, and last must be -1 to "
        + SegmentId.MAX_NUMBER;
  }

  public static FanCut readFrom(WireReader reader) {
    String stream = reader.readString();
    int last = reader.readInt32();
    if (!isValid(stream, last)) {
      throw new MalformedMessageException(describeRange());
    }
    return new FanCut(stream, last);
  }

  public static WireWriter writeCut(WireWriter writer, FanCut cut) {
    return writer.writeString(cut.stream).writeInt32(cut.last);
  }
}

package org.gareplay.server.message;

import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What a publisher knows about a chunk's capture without trusting a wall clock.
 *
 * @param matchId of the publisher's latest commit receipt at the capture, or 0 if it had none
 * @param committedIndex of that receipt: the log up to this index precedes the capture
 */
public record CaptureContext(Source source, long matchId, int committedIndex) {
  public static final CaptureContext NONE = new CaptureContext(Source.EARLIER_RUN, 0, 0);

  /** How the chunk came to be sent. The code is the index in {@link #ALL}. */
  public enum Source {
    /** The sender captured it, so one monotonic clock links its capture to the present. */
    CURRENT_RUN,
    /** Only wall clocks link its capture to the present. */
    EARLIER_RUN,
    /** It was withheld, and an operator has decided to publish it. */
    RELEASED;

    private static final List<Source> ALL = List.of(values());
  }

  /** Returns the last index of the log of {@code currentMatchId} known to precede the capture. */
  public int getPrecedingIndex(long currentMatchId) {
    return matchId == currentMatchId ? committedIndex : 0;
  }

  static CaptureContext readFrom(WireReader in) {
    int code = WireReader.checkRange("capture source", in.readUint8(), 0, Source.ALL.size() - 1);
    return new CaptureContext(Source.ALL.get(code), in.readInt64(), in.readInt32());
  }

  WireWriter writeTo(WireWriter writer) {
    return writer
        .writeInt8(Source.ALL.indexOf(source))
        .writeInt64(matchId)
        .writeInt32(committedIndex);
  }
}

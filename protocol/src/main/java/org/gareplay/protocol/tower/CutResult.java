package org.gareplay.protocol.tower;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The outcome of a {@link FanCut}.
 *
 * @param text the clip's name if it is saved, and otherwise the reason; at most 255 bytes
 * @param sequence 0 unless the cut is saved. From the origin, its newest clip sequence; from an
 *     edge, the sequence of the clip's entry that includes the cut.
 */
public record CutResult(Status status, String text, int sequence) {
  public static final CutResult UNCONFIRMED =
      new CutResult(Status.UNCONFIRMED, "the venue's server did not answer");

  /** The wire code is the index in {@link #ALL}. */
  public enum Status {
    SAVED(200),
    INVALID(400),
    STREAM_STOPPED(403),
    NOT_FOUND(404),
    WITHDRAWN(409),
    RATE_LIMITED(429),
    /** The only failure after which the cut may still be saved. */
    UNCONFIRMED(503),
    DISK_FULL(507);

    private static final List<Status> ALL = Arrays.asList(values());

    private final int httpStatus;

    Status(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    /** Returns the status with which the origin's HTTP API reports this outcome. */
    public int getHttpStatus() {
      return httpStatus;
    }
  }

  public CutResult(Status status, String text) {
    this(status, text, 0);
  }

  public static CutResult readFrom(WireReader reader) {
    int code = WireReader.checkRange("cut status", reader.readUint8(), 0, Status.ALL.size() - 1);
    return new CutResult(Status.ALL.get(code), reader.readString(), reader.readInt32());
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer.writeInt8(Status.ALL.indexOf(status)).writeString(text).writeInt32(sequence);
  }
}

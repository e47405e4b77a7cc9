package org.gareplay.server.origin.entry;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The segments that wait in one spool for an operator's decision.
 *
 * @param spool its location, as {@code HOST:PATH}, or {@link #REPLICATED}
 */
public record WithheldSegments(String stream, String spool, int segmentCount) {
  /** The location of a fan camera's segments, which all replicas store. */
  public static final String REPLICATED = "";

  static WithheldSegments readFrom(WireReader in) {
    return new WithheldSegments(
        in.readString(), in.readString(), in.readInt32("withheld count", 0, Integer.MAX_VALUE));
  }

  void writeTo(WireWriter out) {
    out.writeString(stream).writeString(spool).writeInt32(segmentCount);
  }
}

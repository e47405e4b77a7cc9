package org.gareplay.protocol.radio;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The number of further symbols that a phone needs to decode one generation. */
public record Deficit(long generationId, int symbolCount) {
  public static Deficit readFrom(WireReader reader) {
    return new Deficit(reader.readInt64(), reader.readUint16());
  }

  public void writeTo(WireWriter writer) {
    writer.writeInt64(generationId).writeInt16(symbolCount);
  }
}

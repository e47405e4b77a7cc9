package org.gareplay.protocol.edge.coordinator;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The answer to the {@link Demand} with the same {@code id}.
 *
 * @param rendition an index into {@link Demand#renditionKbps}
 * @param kbps the element at that index
 */
public record Grant(int id, int rendition, int kbps) {
  static Grant readFrom(WireReader reader) {
    return new Grant(reader.readInt32(), reader.readUint8(), reader.readInt32());
  }

  static void writeTo(WireWriter writer, Grant grant) {
    writer.writeInt32(grant.id).writeInt8(grant.rendition).writeInt32(grant.kbps);
  }
}

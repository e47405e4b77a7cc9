package org.gareplay.protocol.access;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** Revokes the tickets of {@code phoneId} whose serial is below {@code serial}, for one match. */
public record Revocation(int phoneId, int serial) {
  public static final int MAX_SERIAL = 255;

  public Revocation {
    if (serial < 1 || serial > MAX_SERIAL) {
      throw new IllegalArgumentException(
          "ticket " + phoneId + " has serial " + serial + ", expected 1 to " + MAX_SERIAL);
    }
  }

  public static Revocation readFrom(WireReader reader) {
    return new Revocation(
        reader.readInt32(), WireReader.checkRange("serial", reader.readUint8(), 1, MAX_SERIAL));
  }

  public static void writeRevocation(WireWriter writer, Revocation revocation) {
    writer.writeInt32(revocation.phoneId).writeInt8(revocation.serial);
  }
}

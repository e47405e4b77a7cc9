package org.gareplay.protocol.radio;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What live video leaves of the channel. The coordinator grants it, and heads advertise it.
 *
 * @param contentionPercent the share of the time that frames outside the turns may take
 * @param replayKbps the bitrate at which replays fit
 */
public record SpareAirtime(int contentionPercent, int replayKbps) {
  /** What a phone assumes until it has heard a head. */
  public static final SpareAirtime UNLIMITED = new SpareAirtime(100, 0xffff);

  public static SpareAirtime readFrom(WireReader reader) {
    return new SpareAirtime(
        WireReader.checkRange("contention share", reader.readUint8(), 0, 100), reader.readUint16());
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer.writeInt8(contentionPercent).writeInt16(replayKbps);
  }
}

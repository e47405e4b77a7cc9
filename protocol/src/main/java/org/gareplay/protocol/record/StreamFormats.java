package org.gareplay.protocol.record;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The wire encoding of a {@link StreamFormat}. */
public final class StreamFormats {
  private StreamFormats() {}

  public static StreamFormat readFormat(WireReader reader) {
    int segmentMs = reader.readUint16();
    int gopMs = reader.readUint16();
    List<Integer> renditionKbps = new ArrayList<>();
    for (int count = reader.readUint8(); count > 0; count--) {
      renditionKbps.add(reader.readUint8() << 16 | reader.readUint16());
    }
    try {
      return new StreamFormat(segmentMs, gopMs, renditionKbps);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException(String.valueOf(e.getMessage()));
    }
  }

  public static WireWriter writeFormat(WireWriter writer, StreamFormat format) {
    writer.writeInt16(format.segmentMs()).writeInt16(format.gopMs());
    writer.writeInt8(format.getRenditionCount());
    format.renditionKbps().forEach(kbps -> writer.writeInt8(kbps >> 16).writeInt16(kbps));
    return writer;
  }
}

package org.gareplay.emulator.realtime.radio;

import org.gareplay.client.Radio;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** A frame on its way to the medium. {@code sentAtNs} is on the medium's clock. */
@SuppressWarnings("ArrayRecordComponent") // Passed through without copying; never compared.
record SentFrame(int phone, int sequence, long sentAtNs, Rate rate, int powerDbm, byte[] payload) {
  SentFrame {
    Radio.checkFrameLength(payload);
  }

  static SentFrame readFrom(WireReader reader) {
    return new SentFrame(
        reader.readUint16(),
        reader.readInt32(),
        reader.readInt64(),
        Rate.findAtMost(reader.readUint8()),
        reader.readInt8(),
        reader.readBlob());
  }

  byte[] toRecord() {
    return new WireWriter(21 + payload.length)
        .writeInt8(RecordType.FRAME)
        .writeInt16(phone)
        .writeInt32(sequence)
        .writeInt64(sentAtNs)
        .writeInt8(rate.getMbps())
        .writeInt8(powerDbm)
        .writeBlob(payload)
        .toByteArray();
  }
}

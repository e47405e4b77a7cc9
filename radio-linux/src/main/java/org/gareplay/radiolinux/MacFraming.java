package org.gareplay.radiolinux;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import org.gareplay.protocol.radio.RadioProfile;
import org.jspecify.annotations.Nullable;

/** Wraps payloads in 802.11 broadcast data frames, which a fixed BSSID marks as GaReplay's. */
final class MacFraming {
  private static final int HEADER_BYTES = 24;
  private static final int ADDRESS_BYTES = 6;
  private static final int SOURCE_OFFSET = 10;
  private static final int BSSID_OFFSET = 16;
  private static final byte DATA_FRAME = 0x08;
  private static final byte LOCAL_UNICAST = 0x02;

  private final ByteBuffer header;

  /** Draws a source address, by which this radio recognises its own frames. */
  MacFraming(Random random) {
    byte[] source = new byte[ADDRESS_BYTES];
    random.nextBytes(source);
    source[0] = LOCAL_UNICAST;
    header =
        ByteBuffer.allocate(HEADER_BYTES)
            .put(new byte[] {DATA_FRAME, 0, 0, 0})
            .put(HexFormat.of().parseHex("ffffffffffff"))
            .put(source)
            .put(HexFormat.of().parseHex("024761526570"));
  }

  byte[] createPacket(byte[] radiotapHeader, byte[] payload) {
    return ByteBuffer.allocate(radiotapHeader.length + HEADER_BYTES + payload.length)
        .put(radiotapHeader)
        .put(header.array())
        .put(payload)
        .array();
  }

  /** Returns the payload, or null unless another GaReplay radio sent {@code frame}. */
  byte @Nullable [] extractPayload(ByteBuffer frame) {
    int payloadBytes = frame.limit() - HEADER_BYTES;
    if (payloadBytes < 0
        || payloadBytes > RadioProfile.MAX_FRAME_BYTES
        || frame.get(0) != DATA_FRAME
        || !hasOwnAddress(frame, BSSID_OFFSET)
        || hasOwnAddress(frame, SOURCE_OFFSET)) {
      return null;
    }
    byte[] payload = new byte[payloadBytes];
    frame.get(HEADER_BYTES, payload);
    return payload;
  }

  private boolean hasOwnAddress(ByteBuffer frame, int offset) {
    return frame.slice(offset, ADDRESS_BYTES).equals(header.slice(offset, ADDRESS_BYTES));
  }
}

package org.gareplay.radiolinux;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.gareplay.protocol.radio.RadioProfile;

/**
 * Wraps one to four payloads in an 802.11 broadcast data frame, which the BSSID marks as
 * GaReplay's. The BSSID's two lowest bits count the payloads before the last; each of those has a
 * 16-bit length.
 */
final class MacFraming {
  private static final int HEADER_BYTES = 24;
  private static final int ADDRESS_BYTES = 6;
  private static final int SOURCE_OFFSET = 10;
  private static final int BSSID_OFFSET = 16;
  private static final int COUNT_OFFSET = BSSID_OFFSET + ADDRESS_BYTES - 1;
  private static final int COUNT_MASK = 0x03;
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

  byte[] createPacket(byte[] radiotapHeader, List<byte[]> payloads) {
    int lengthCount = payloads.size() - 1;
    int bodyBytes =
        Short.BYTES * lengthCount + payloads.stream().mapToInt(payload -> payload.length).sum();
    ByteBuffer packet =
        ByteBuffer.allocate(radiotapHeader.length + HEADER_BYTES + bodyBytes)
            .put(radiotapHeader)
            .put(header.array())
            .put(
                radiotapHeader.length + COUNT_OFFSET,
                (byte) (header.get(COUNT_OFFSET) | lengthCount));
    for (byte[] payload : payloads.subList(0, lengthCount)) {
      packet.putShort((short) payload.length).put(payload);
    }
    return packet.put(payloads.get(lengthCount)).array();
  }

  /** Returns no payload unless {@code frame} is well-formed and another GaReplay radio sent it. */
  List<byte[]> extractPayloads(ByteBuffer frame) {
    if (frame.limit() < HEADER_BYTES
        || frame.get(0) != DATA_FRAME
        || !matchesHeader(frame, BSSID_OFFSET, ADDRESS_BYTES - 1)
        || (frame.get(COUNT_OFFSET) & ~COUNT_MASK) != header.get(COUNT_OFFSET)
        || matchesHeader(frame, SOURCE_OFFSET, ADDRESS_BYTES)) {
      return List.of();
    }
    ByteBuffer body = frame.slice(HEADER_BYTES, frame.limit() - HEADER_BYTES);
    List<byte[]> payloads = new ArrayList<>();
    for (int lengthCount = frame.get(COUNT_OFFSET) & COUNT_MASK; lengthCount >= 0; lengthCount--) {
      if (lengthCount > 0 && body.remaining() < Short.BYTES) {
        return List.of();
      }
      int length = lengthCount > 0 ? Short.toUnsignedInt(body.getShort()) : body.remaining();
      if (length > Math.min(body.remaining(), RadioProfile.MAX_FRAME_BYTES)) {
        return List.of();
      }
      byte[] payload = new byte[length];
      body.get(payload);
      payloads.add(payload);
    }
    return payloads;
  }

  private boolean matchesHeader(ByteBuffer frame, int offset, int length) {
    return frame.slice(offset, length).equals(header.slice(offset, length));
  }
}

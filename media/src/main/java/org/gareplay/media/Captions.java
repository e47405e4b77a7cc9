package org.gareplay.media;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads and writes CEA-608 captions in H.264 frames, as ATSC A/53 part 4 defines them. A triplet is
 * a byte that names the field, and that field's two bytes.
 */
public final class Captions {
  public static final int TRIPLET_BYTES = 3;

  /** The count of a frame's triplets has 5 bits. */
  public static final int MAX_TRIPLET_COUNT = 31;

  private static final int REGISTERED_USER_DATA = 4;
  private static final byte[] IDENTIFIER = {(byte) 0xb5, 0, 0x31, 'G', 'A', '9', '4', 3};
  private static final int PROCESS_FLAG = 0x40;
  private static final int VALID_FIELD_1 = 0xfc;

  private Captions() {}

  /**
   * Returns the triplets in a NAL unit from x264, which has at most one message, without padding
   * and without CEA-708.
   */
  public static byte[] readTriplets(byte[] unit) {
    ByteArrayOutputStream triplets = new ByteArrayOutputStream();
    ByteRange range = new ByteRange(0, unit.length);
    if (NalUnits.getType(unit, range) == NalUnits.SEI) {
      readMessage(new BitReader(unit, range), triplets);
    }
    return triplets.toByteArray();
  }

  /**
   * Returns {@code frame} after a unit with at most {@link #MAX_TRIPLET_COUNT} of the triplets from
   * {@link #readTriplets}. No triplet starts with a byte that would need emulation prevention.
   */
  public static byte[] addTriplets(byte[] frame, byte[] triplets) {
    int payloadBytes = IDENTIFIER.length + 2 + triplets.length + 1;
    int unitBytes = 3 + payloadBytes + 1;
    return ByteBuffer.allocate(NalUnits.LENGTH_BYTES + unitBytes + frame.length)
        .putInt(unitBytes)
        .put(new byte[] {NalUnits.SEI, REGISTERED_USER_DATA, (byte) payloadBytes})
        .put(IDENTIFIER)
        .put(new byte[] {(byte) (PROCESS_FLAG | triplets.length / TRIPLET_BYTES), -1})
        .put(triplets)
        .put(new byte[] {-1, (byte) 0x80}) // marker_bits and rbsp_trailing_bits
        .put(frame)
        .array();
  }

  private static void readMessage(BitReader bits, ByteArrayOutputStream triplets) {
    if (bits.readBits(8) != REGISTERED_USER_DATA) {
      return;
    }
    int payloadBytes = 0;
    for (int addend = 0xff; addend == 0xff; payloadBytes += addend) {
      addend = bits.readBits(8);
    }
    byte[] payload = new byte[payloadBytes];
    for (int index = 0; index < payloadBytes; index++) {
      payload[index] = (byte) bits.readBits(8);
    }
    if (!Arrays.equals(Arrays.copyOf(payload, IDENTIFIER.length), IDENTIFIER)) {
      return;
    }
    for (int offset = IDENTIFIER.length + 2;
        offset + TRIPLET_BYTES < payloadBytes;
        offset += TRIPLET_BYTES) {
      boolean padding = ((payload[offset + 1] | payload[offset + 2]) & 0x7f) == 0;
      // The bits are cc_valid, and the upper one of cc_type.
      if ((payload[offset] & 6) == 4 && !padding) {
        triplets.write(VALID_FIELD_1 | (payload[offset] & 1));
        triplets.write(payload, offset + 1, 2);
      }
    }
  }
}

package org.gareplay.radiolinux;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;

/** The header that precedes each frame on a monitor interface, as radiotap.org defines it. */
final class Radiotap {
  /** An 802.11 frame without its checksum. */
  record Reception(ByteBuffer frame, float rssiDbm) {}

  // Bits of the presence mask. Fields follow in this order, each aligned to its natural size.
  private static final int TSFT = 1;
  private static final int FLAGS = 1 << 1;
  private static final int RATE = 1 << 2;
  private static final int CHANNEL = 1 << 3;
  private static final int FHSS = 1 << 4;
  private static final int ANTENNA_SIGNAL = 1 << 5;
  private static final int TX_FLAGS = 1 << 15;
  private static final int MCS = 1 << 19;
  private static final int VHT = 1 << 21;
  private static final int EXTENDED = 1 << 31;

  private static final int FIXED_BYTES = 8;
  private static final int MCS_BYTES = 3;
  private static final int VHT_BYTES = 12;
  private static final int FLAG_FCS_PRESENT = 0x10;
  private static final int FLAG_BAD_FCS = 0x40;
  private static final int FCS_BYTES = 4;
  private static final short TX_FLAG_NO_ACK = 0x0008;
  private static final byte MCS_KNOWN_WIDTH_INDEX_AND_GUARD = 0x07;
  private static final byte MCS_WIDTH_40 = 1;
  private static final short VHT_KNOWN_GUARD_AND_WIDTH = 0x0044;
  private static final byte VHT_WIDTH_80 = 4;
  private static final int VHT_STREAM_COUNT = 1;

  private Radiotap() {}

  /**
   * Selects a rate with one stream: of 802.11n at 20 or 40 MHz, and of 802.11ac at 80. Linux 6.1
   * sends other rates than those requested through 802.11a's field; see journal/injection-radio.md.
   */
  static byte[] createHeader(int widthMhz, Rate rate) {
    boolean isVht = widthMhz == 80;
    int headerBytes = FIXED_BYTES + Short.BYTES + (isVht ? VHT_BYTES : MCS_BYTES);
    ByteBuffer header =
        ByteBuffer.allocate(headerBytes)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putShort((short) 0)
            .putShort((short) headerBytes)
            .putInt(TX_FLAGS | (isVht ? VHT : MCS))
            .putShort(TX_FLAG_NO_ACK);
    if (isVht) {
      header
          .putShort(VHT_KNOWN_GUARD_AND_WIDTH)
          .put((byte) 0)
          .put(VHT_WIDTH_80)
          .put((byte) (getMcsIndex(rate) << 4 | VHT_STREAM_COUNT));
    } else {
      header
          .put(MCS_KNOWN_WIDTH_INDEX_AND_GUARD)
          .put(widthMhz == 40 ? MCS_WIDTH_40 : 0)
          .put((byte) getMcsIndex(rate));
    }
    return header.array();
  }

  /** Returns null if the header is malformed or reports a wrong checksum. */
  static @Nullable Reception parsePacket(ByteBuffer bytes) {
    ByteBuffer packet = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    if (packet.limit() < FIXED_BYTES || packet.get(0) != 0) {
      return null;
    }
    int headerBytes = Short.toUnsignedInt(packet.getShort(2));
    if (headerBytes < FIXED_BYTES || headerBytes > packet.limit()) {
      return null;
    }
    int present = packet.getInt(4);
    int offset = FIXED_BYTES;
    while (offset <= headerBytes && (packet.getInt(offset - 4) & EXTENDED) != 0) {
      offset += 4;
    }
    int flagsOffset = skipField(offset, present & TSFT, 8, 8);
    offset = skipField(flagsOffset, present & FLAGS, 1, 1);
    offset = skipField(offset, present & RATE, 1, 1);
    offset = skipField(offset, present & CHANNEL, 2, 4);
    int signalOffset = skipField(offset, present & FHSS, 2, 2);
    if (skipField(signalOffset, present & ANTENNA_SIGNAL, 1, 1) > headerBytes) {
      return null;
    }
    int flags = (present & FLAGS) == 0 ? 0 : packet.get(flagsOffset);
    int frameBytes =
        packet.limit() - headerBytes - ((flags & FLAG_FCS_PRESENT) == 0 ? 0 : FCS_BYTES);
    if ((flags & FLAG_BAD_FCS) != 0 || frameBytes < 0) {
      return null;
    }
    return new Reception(
        packet.slice(headerBytes, frameBytes),
        (present & ANTENNA_SIGNAL) == 0 ? RadioProfile.NO_RSSI : packet.get(signalOffset));
  }

  /** Returns the index with the same modulation. 9 Mbit/s has none; 12 needs only 0.1 dB more. */
  private static int getMcsIndex(Rate rate) {
    return switch (rate) {
      case MBPS_6 -> 0;
      case MBPS_9, MBPS_12 -> 1;
      case MBPS_18 -> 2;
      case MBPS_24 -> 3;
      case MBPS_36 -> 4;
      case MBPS_48 -> 5;
      case MBPS_54 -> 6;
    };
  }

  private static int skipField(int offset, int presentBit, int alignment, int fieldBytes) {
    return presentBit == 0 ? offset : (offset + alignment - 1) / alignment * alignment + fieldBytes;
  }
}

package org.gareplay.media;

import java.nio.ByteBuffer;
import java.util.Locale;

/**
 * The sequence parameter set of progressive 4:2:0 H.264 without frame reordering (ITU-T H.264,
 * section 7.3.2.1.1).
 */
final class SequenceParameters {
  /** Offset of the first parameter set's 16-bit length in a decoder configuration. */
  private static final int LENGTH_OFFSET = 6;

  private static final int HIGH_PROFILE = 100;
  private static final int DECODE_ORDER_COUNT_TYPE = 2;
  private static final int MACROBLOCK_PIXELS = 16;
  private static final int MAX_MACROBLOCKS_PER_SIDE = 1024;

  /** The RFC 6381 name. */
  final String codec;

  final int id;
  final int frameNumberBits;
  final int macroblockCount;
  final int width;
  final int height;

  /** Parses the payload of an {@code avcC} box. */
  SequenceParameters(byte[] decoderConfig) {
    int offset = LENGTH_OFFSET + 2;
    int length =
        decoderConfig.length < offset ? 0 : ByteBuffer.wrap(decoderConfig).getChar(LENGTH_OFFSET);
    BitReader bits =
        new BitReader(
            decoderConfig, new ByteRange(offset, Math.min(length, decoderConfig.length - offset)));
    int profileAndLevel = bits.readBits(24);
    codec = String.format(Locale.ROOT, "avc1.%06x", profileAndLevel);
    id = bits.readCode(31);
    if (profileAndLevel >> 16 >= HIGH_PROFILE) {
      requireElement("chroma_format_idc", bits.readCode(3), 1);
      bits.readCode(6); // bit_depth_luma_minus8
      bits.readCode(6); // bit_depth_chroma_minus8
      bits.readFlag(); // qpprime_y_zero_transform_bypass_flag
      requireElement("seq_scaling_matrix_present_flag", bits.readBits(1), 0);
    }
    frameNumberBits = bits.readCode(12) + 4;
    requireElement("pic_order_cnt_type", bits.readCode(2), DECODE_ORDER_COUNT_TYPE);
    bits.readCode(16); // max_num_ref_frames
    bits.readFlag(); // gaps_in_frame_num_value_allowed_flag
    int columnCount = bits.readCode(MAX_MACROBLOCKS_PER_SIDE) + 1;
    int rowCount = bits.readCode(MAX_MACROBLOCKS_PER_SIDE) + 1;
    macroblockCount = columnCount * rowCount;
    requireElement("frame_mbs_only_flag", bits.readBits(1), 1);
    bits.readFlag(); // direct_8x8_inference_flag
    boolean cropped = bits.readFlag();
    width = columnCount * MACROBLOCK_PIXELS - (cropped ? readCroppedPixels(bits) : 0);
    height = rowCount * MACROBLOCK_PIXELS - (cropped ? readCroppedPixels(bits) : 0);
  }

  private static int readCroppedPixels(BitReader bits) {
    return 2 * (bits.readCode(MACROBLOCK_PIXELS) + bits.readCode(MACROBLOCK_PIXELS));
  }

  private static void requireElement(String name, int actual, int expected) {
    if (actual != expected) {
      throw new MalformedMediaException(name + " is " + actual + ", expected " + expected);
    }
  }
}

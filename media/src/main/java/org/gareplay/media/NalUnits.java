package org.gareplay.media;

import java.nio.ByteBuffer;

/** Finds H.264 NAL units in a frame, where each has a 32-bit length prefix. */
final class NalUnits {
  static final int LENGTH_BYTES = 4;
  static final int SLICE = 1;
  static final int IDR_SLICE = 5;
  static final int SEI = 6;
  static final int PICTURE_PARAMETERS = 8;
  static final int FILLER = 12;

  /** The {@code nal_ref_idc} bits of a header, set on units that later frames refer to. */
  static final int REFERENCE_BITS = 0x60;

  private NalUnits() {}

  static int getType(byte[] bytes, ByteRange unit) {
    return bytes[unit.offset()] & 0x1f;
  }

  /** Returns the first slice of the frame at {@code frame}, without its length prefix. */
  static ByteRange findFirstSlice(byte[] bytes, ByteRange frame) {
    int offset = frame.offset();
    while (frame.getEnd() - offset > LENGTH_BYTES) {
      ByteRange unit = new ByteRange(offset + LENGTH_BYTES, ByteBuffer.wrap(bytes).getInt(offset));
      if (unit.length() < 1 || unit.length() > frame.getEnd() - unit.offset()) {
        break;
      }
      if (getType(bytes, unit) == SLICE || getType(bytes, unit) == IDR_SLICE) {
        return unit;
      }
      offset = unit.getEnd();
    }
    throw new MalformedMediaException("the frame at " + frame + " has no H.264 slice");
  }
}

package org.gareplay.media;

/** Encodes a black H.264 key frame, under the picture parameter set of {@link SkipFrames}. */
final class BlackFrame {
  private static final int I_SLICE_TYPE = 7;

  /** Adjacent key frames need different ids, and the encoder alternates between 0 and 1. */
  private static final int PICTURE_ID = 2;

  /** The signed code of +25, for a quantiser of 51: one DC level then changes the luma by 14. */
  private static final int QUANTISER_DELTA_CODE = 49;

  private static final int DC_PREDICTED_MACROBLOCK_TYPE = 3;

  private BlackFrame() {}

  /** The first macroblock is predicted as grey and corrected; all others are predicted from it. */
  static byte[] encodeFrame(SequenceParameters sequence) {
    BitWriter slice =
        new BitWriter(NalUnits.REFERENCE_BITS | NalUnits.IDR_SLICE)
            .writeCode(0) // first_mb_in_slice
            .writeCode(I_SLICE_TYPE)
            .writeCode(SkipFrames.PICTURE_PARAMETERS_ID)
            .writeBits(0, sequence.frameNumberBits)
            .writeCode(PICTURE_ID)
            .writeBits(0, 2) // The default marking.
            .writeCode(QUANTISER_DELTA_CODE);
    for (int index = 0; index < sequence.macroblockCount; index++) {
      slice
          .writeCode(DC_PREDICTED_MACROBLOCK_TYPE)
          .writeCode(0) // intra_chroma_pred_mode
          .writeCode(0); // mb_qp_delta
      if (index == 0) {
        slice
            .writeBits(0b000101, 6) // coeff_token: one coefficient
            .writeBits(1, 14) // level_prefix of -8
            .writeBits(1, 1); // total_zeros: none
      } else {
        slice.writeBits(1, 1); // coeff_token: no coefficient
      }
    }
    return ByteArrays.concatenateBytes(
        SkipFrames.encodePictureParameters(sequence), slice.finishUnit());
  }
}

package org.gareplay.media;

import static org.gareplay.media.ByteArrays.concatenateBytes;

/**
 * Encodes H.264 frames that repeat the preceding picture: one P slice of skipped macroblocks. They
 * bring their own picture parameter set, which selects CAVLC whatever the source uses.
 */
final class SkipFrames {
  /** The encoder uses only id 0. */
  static final int PICTURE_PARAMETERS_ID = 1;

  private static final int P_SLICE_TYPE = 5;

  private final SequenceParameters sequence;
  private int frameNumber;

  /** Continues after {@code previous}, which must be a reference frame. */
  SkipFrames(SequenceParameters sequence, Sample previous) {
    this.sequence = sequence;
    BitReader header =
        new BitReader(
            previous.buffer(), NalUnits.findFirstSlice(previous.buffer(), previous.range()));
    header.readCode(sequence.macroblockCount); // first_mb_in_slice
    header.readCode(9); // slice_type
    header.readCode(255); // pic_parameter_set_id
    frameNumber = header.readBits(sequence.frameNumberBits);
  }

  byte[] encodeNextFrame() {
    frameNumber++;
    byte[] slice =
        new BitWriter(NalUnits.REFERENCE_BITS | NalUnits.SLICE)
            .writeCode(0) // first_mb_in_slice
            .writeCode(P_SLICE_TYPE)
            .writeCode(PICTURE_PARAMETERS_ID)
            .writeBits(frameNumber, sequence.frameNumberBits)
            .writeBits(0, 3) // The default reference count, reference list and marking.
            .writeCode(0) // slice_qp_delta
            .writeCode(sequence.macroblockCount) // mb_skip_run
            .finishUnit();
    return concatenateBytes(encodePictureParameters(sequence), slice);
  }

  static byte[] encodePictureParameters(SequenceParameters sequence) {
    return new BitWriter(NalUnits.REFERENCE_BITS | NalUnits.PICTURE_PARAMETERS)
        .writeCode(PICTURE_PARAMETERS_ID)
        .writeCode(sequence.id)
        .writeBits(0, 2) // CAVLC; no field order.
        .writeCode(0) // num_slice_groups_minus1
        .writeCode(0) // num_ref_idx_l0_default_active_minus1
        .writeCode(0) // num_ref_idx_l1_default_active_minus1
        .writeBits(0, 3) // No weighted prediction.
        .writeCode(0) // pic_init_qp_minus26
        .writeCode(0) // pic_init_qs_minus26
        .writeCode(0) // chroma_qp_index_offset
        .writeBits(0, 3) // No deblocking control, constrained prediction or redundant slices.
        .finishUnit();
  }
}

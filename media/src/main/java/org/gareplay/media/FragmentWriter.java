package org.gareplay.media;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Serialises samples as one {@code moof} and {@code mdat} pair. */
final class FragmentWriter {
  private static final int MFHD_BYTES = 16;
  private static final int TFHD_BYTES = 16;
  private static final int TFDT_BYTES = 20;
  private static final int TRUN_HEADER_BYTES = 20;
  private static final int TRUN_ENTRY_BYTES = 16;
  private static final int VERSION_1 = 1 << 24;
  private static final int TRUN_FIELDS =
      FragmentParser.TRUN_DATA_OFFSET
          | FragmentParser.TRUN_DURATION
          | FragmentParser.TRUN_SIZE
          | FragmentParser.TRUN_FLAGS
          | FragmentParser.TRUN_COMPOSITION_OFFSET;

  private FragmentWriter() {}

  /** {@code samples} must have video, whose start time gives an increasing sequence number. */
  static byte[] writeFragment(InitSegment init, Samples samples) {
    int sequenceNumber = 1 + (int) init.video.convertToMs(samples.video().get(0).decodeTime());
    int videoBytes = countPayloadBytes(samples.video());
    int mdatBytes = Box.HEADER_BYTES + videoBytes + countPayloadBytes(samples.audio());
    int moofBytes =
        Box.HEADER_BYTES
            + MFHD_BYTES
            + countTrafBytes(samples.video())
            + countTrafBytes(samples.audio());
    ByteBuffer output = ByteBuffer.allocate(moofBytes + mdatBytes);
    writeHeader(output, moofBytes, "moof");
    writeHeader(output, MFHD_BYTES, "mfhd").putInt(0).putInt(sequenceNumber);
    writeTraf(output, init.video, samples.video(), moofBytes + Box.HEADER_BYTES);
    writeTraf(output, init.audio, samples.audio(), moofBytes + Box.HEADER_BYTES + videoBytes);
    writeHeader(output, mdatBytes, "mdat");
    writePayloads(output, samples.video());
    writePayloads(output, samples.audio());
    return output.array();
  }

  private static void writeTraf(
      ByteBuffer output, Track track, List<Sample> samples, int dataOffset) {
    if (samples.isEmpty()) {
      return;
    }
    writeHeader(output, countTrafBytes(samples), "traf");
    writeHeader(output, TFHD_BYTES, "tfhd")
        .putInt(FragmentParser.TFHD_DEFAULT_BASE_IS_MOOF)
        .putInt(track.id());
    writeHeader(output, TFDT_BYTES, "tfdt").putInt(VERSION_1).putLong(samples.get(0).decodeTime());
    writeHeader(output, TRUN_HEADER_BYTES + TRUN_ENTRY_BYTES * samples.size(), "trun");
    output.putInt(VERSION_1 | TRUN_FIELDS).putInt(samples.size()).putInt(dataOffset);
    for (Sample sample : samples) {
      output.putInt(sample.duration()).putInt(sample.range().length());
      output.putInt(sample.flags()).putInt(sample.compositionOffset());
    }
  }

  private static void writePayloads(ByteBuffer output, List<Sample> samples) {
    for (Sample sample : samples) {
      output.put(sample.buffer(), sample.range().offset(), sample.range().length());
    }
  }

  private static ByteBuffer writeHeader(ByteBuffer output, int size, String type) {
    return output.putInt(size).put(type.getBytes(StandardCharsets.ISO_8859_1));
  }

  private static int countTrafBytes(List<Sample> samples) {
    return samples.isEmpty()
        ? 0
        : Box.HEADER_BYTES
            + TFHD_BYTES
            + TFDT_BYTES
            + TRUN_HEADER_BYTES
            + TRUN_ENTRY_BYTES * samples.size();
  }

  static int countPayloadBytes(List<Sample> samples) {
    int byteCount = 0;
    for (Sample sample : samples) {
      byteCount += sample.range().length();
    }
    return byteCount;
  }
}

package org.gareplay.media;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Serialises the init segment of H.264 video with stereo AAC-LC (ISO/IEC 14496-12 and -14). */
final class InitSegmentWriter {
  private static final int VIDEO_ID = 1;
  private static final int AUDIO_ID = 2;
  private static final int VIDEO_TIMESCALE = 90_000;
  private static final int FIXED_ONE = 1 << 16;
  private static final int UNDETERMINED_LANGUAGE = 0x55c4;
  private static final byte[] IDENTITY_MATRIX =
      writeWords(FIXED_ONE, 0, 0, 0, FIXED_ONE, 0, 0, 0, 1 << 30);

  /** Elementary stream, decoder, AAC-LC at 48 kHz in stereo, and sync layer descriptors. */
  private static final byte[] AUDIO_DESCRIPTORS = {
    3,
    25,
    0,
    AUDIO_ID,
    0,
    4,
    17,
    0x40,
    0x15,
    0,
    0,
    0,
    0,
    0,
    0,
    0,
    0,
    0,
    0,
    0,
    5,
    2,
    0x11,
    (byte) 0x90,
    6,
    1,
    2
  };

  private InitSegmentWriter() {}

  /** {@code decoderConfig} is the payload of the {@code avcC} box. */
  static byte[] writeInitSegment(byte[] decoderConfig) {
    byte[] header =
        writeBox(
            "mvhd",
            writeWords(0, 0, 0, 1000, 0, FIXED_ONE, 1 << 24, 0, 0),
            IDENTITY_MATRIX,
            writeWords(0, 0, 0, 0, 0, 0, AUDIO_ID + 1));
    byte[] defaults =
        writeBox(
            "mvex",
            writeBox("trex", writeWords(0, VIDEO_ID, 1, 0, 0, 0)),
            writeBox("trex", writeWords(0, AUDIO_ID, 1, 0, 0, 0)));
    return ByteArrays.concatenateBytes(
        writeBox("ftyp", writeText("iso5"), writeWords(0), writeText("iso5iso6mp41")),
        writeBox("moov", header, writeVideoTrack(decoderConfig), writeAudioTrack(), defaults));
  }

  private static byte[] writeVideoTrack(byte[] decoderConfig) {
    SequenceParameters sequence = new SequenceParameters(decoderConfig);
    int dotsPerInch = 72 * FIXED_ONE;
    byte[] entry =
        writeBox(
            "avc1",
            writeWords(0, 1, 0, 0, 0, 0, sequence.width << 16 | sequence.height),
            writeWords(dotsPerInch, dotsPerInch, 0),
            ByteBuffer.allocate(38).putShort((short) 1).putInt(34, 24 << 16 | 0xffff).array(),
            writeBox("avcC", decoderConfig));
    return writeBox(
        "trak",
        writeTrackHeader(VIDEO_ID, 0, sequence.width, sequence.height),
        writeMedia("vide", VIDEO_TIMESCALE, writeBox("vmhd", writeWords(1, 0, 0)), entry));
  }

  private static byte[] writeAudioTrack() {
    int channelsAndBits = 2 << 16 | 16;
    byte[] entry =
        writeBox(
            "mp4a",
            writeWords(0, 1, 0, 0, channelsAndBits, 0, Packager.SAMPLE_RATE << 16),
            writeBox("esds", writeWords(0), AUDIO_DESCRIPTORS));
    return writeBox(
        "trak",
        writeTrackHeader(AUDIO_ID, 1 << 24, 0, 0),
        writeMedia("soun", Packager.SAMPLE_RATE, writeBox("smhd", writeWords(0, 0)), entry));
  }

  private static byte[] writeTrackHeader(int id, int volume, int width, int height) {
    int enabledFlags = 3;
    return writeBox(
        "tkhd",
        writeWords(enabledFlags, 0, 0, id, 0, 0, 0, 0, 0, volume),
        IDENTITY_MATRIX,
        writeWords(width * FIXED_ONE, height * FIXED_ONE));
  }

  private static byte[] writeMedia(String handler, int timescale, byte[] header, byte[] entry) {
    byte[] selfReference = writeBox("dref", writeWords(0, 1), writeBox("url ", writeWords(1)));
    byte[] emptyTables =
        writeBox(
            "stbl",
            writeBox("stsd", writeWords(0, 1), entry),
            writeBox("stts", writeWords(0, 0)),
            writeBox("stsc", writeWords(0, 0)),
            writeBox("stsz", writeWords(0, 0, 0)),
            writeBox("stco", writeWords(0, 0)));
    return writeBox(
        "mdia",
        writeBox("mdhd", writeWords(0, 0, 0, timescale, 0, UNDETERMINED_LANGUAGE << 16)),
        writeBox("hdlr", writeWords(0, 0), writeText(handler), new byte[13]),
        writeBox("minf", header, writeBox("dinf", selfReference), emptyTables));
  }

  private static byte[] writeBox(String type, byte[]... parts) {
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    for (byte[] part : parts) {
      payload.write(part, 0, part.length);
    }
    int size = Box.HEADER_BYTES + payload.size();
    return ByteBuffer.allocate(size)
        .putInt(size)
        .put(writeText(type))
        .put(payload.toByteArray())
        .array();
  }

  private static byte[] writeWords(int... words) {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES * words.length);
    buffer.asIntBuffer().put(words);
    return buffer.array();
  }

  private static byte[] writeText(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}

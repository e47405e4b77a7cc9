package org.gareplay.protocol.radio;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * One radio frame: version, type, header fields, body and CRC-32. Receivers can verify no header
 * field.
 *
 * @param fromHead whether the sender claims to be a head
 * @param powerDbm the transmit power, from which receivers derive the path loss
 * @param clockUs low 32 bits of the sender's turn clock when it queued the frame
 * @param tag a head's {@link FrameTags tag}, or 0. Each byte of the checksum is XORed with it,
 *     which leaves 24 bits to detect errors.
 */
public record Frame(
    int senderId, int block, boolean fromHead, int powerDbm, int clockUs, int tag, FrameBody body) {
  public static final int VERSION = 5;
  private static final int HEADER_BYTES = 13;
  private static final int CHECKSUM_BYTES = 4;
  private static final int TAG_PATTERN = 0x01010101;
  private static final int HEAD_FLAG = 0x80;

  /** The bytes on the air besides an encoded symbol or a record, link headers included. */
  public static final int OVERHEAD_BYTES =
      RadioProfile.LINK_HEADER_BYTES + HEADER_BYTES + Long.BYTES + CHECKSUM_BYTES;

  public static final int MAX_BODY_BYTES =
      RadioProfile.MAX_FRAME_BYTES - HEADER_BYTES - CHECKSUM_BYTES;

  /** Creates a frame without a tag. */
  public Frame(
      int senderId, int block, boolean fromHead, int powerDbm, int clockUs, FrameBody body) {
    this(senderId, block, fromHead, powerDbm, clockUs, 0, body);
  }

  /** Parses {@code bytes}, which a {@link FrameBody.Data} body retains. */
  public static Frame parseFrame(byte[] bytes) {
    WireReader.checkRange(
        "frame length", bytes.length, HEADER_BYTES + CHECKSUM_BYTES, RadioProfile.MAX_FRAME_BYTES);
    int length = bytes.length - CHECKSUM_BYTES;
    int difference = computeChecksum(bytes, length) ^ ByteBuffer.wrap(bytes).getInt(length);
    int tag = difference & 0xff;
    if (difference != tag * TAG_PATTERN) {
      throw new MalformedMessageException("frame checksum mismatch");
    }
    WireReader reader = new WireReader(bytes, 0, length);
    int version = reader.readUint8();
    if (version != VERSION) {
      throw new UnknownTypeException("frame version", version);
    }
    int typeAndFlag = reader.readUint8();
    return new Frame(
        reader.readInt32("sender", 0, Integer.MAX_VALUE),
        reader.readUint16(),
        (typeAndFlag & HEAD_FLAG) != 0,
        reader.readInt8(),
        reader.readInt32(),
        tag,
        FrameBody.readFrom(typeAndFlag & ~HEAD_FLAG, reader, bytes));
  }

  /** Returns whether an encoded frame carries video, without parsing it. */
  public static boolean isData(byte[] bytes) {
    int typeCode = bytes.length > 1 ? bytes[1] & (HEAD_FLAG - 1) : 0;
    return typeCode == FrameBody.Data.TYPE_CODE || typeCode >= FrameBody.Data.PROBE_TYPE_CODE;
  }

  /** Returns {@link #fromHead} of an encoded frame, without parsing it. */
  public static boolean isFromHead(byte[] bytes) {
    return (bytes[1] & HEAD_FLAG) != 0;
  }

  public byte[] toBytes() {
    WireWriter writer =
        body instanceof FrameBody.Data data
            ? new WireWriter(HEADER_BYTES + Long.BYTES + data.length() + CHECKSUM_BYTES)
            : new WireWriter();
    writer.writeInt8(VERSION).writeInt8(body.getTypeCode() | (fromHead ? HEAD_FLAG : 0));
    writer.writeInt32(senderId).writeInt16(block).writeInt8(powerDbm).writeInt32(clockUs);
    body.writeTo(writer);
    int length = writer.getSize();
    byte[] bytes = writer.writeInt32(0).toByteArray();
    ByteBuffer.wrap(bytes).putInt(length, computeChecksum(bytes, length) ^ (tag * TAG_PATTERN));
    return bytes;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}

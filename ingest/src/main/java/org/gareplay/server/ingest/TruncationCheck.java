package org.gareplay.server.ingest;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Recognises a file that ends inside an element of its container. ffmpeg decodes such a file as far
 * as it goes and succeeds, for some containers without any message.
 */
final class TruncationCheck {
  private static final List<String> FIRST_BOX_TYPES =
      List.of("ftyp", "moov", "mdat", "free", "wide", "skip");

  /** Other bytes after the last box may be a vendor's trailer. */
  private static final List<String> MEDIA_BOX_TYPES =
      List.of("moov", "styp", "sidx", "moof", "mdat");

  private static final String EBML_ID = "\u001aE\u00df\u00a3";
  private static final int MATROSKA_SEGMENT_ID = 0x18538067;
  private static final int TS_SYNC_BYTE = 0x47;
  private static final int TS_PACKET_BYTES = 188;

  /** The packets of M2TS have a prefix of 4 bytes, and those of DVB may have 16 parity bytes. */
  private static final List<Integer> TS_PACKET_SIZES = List.of(TS_PACKET_BYTES, 192, 204);

  /** Bounds the time of a check. An upload has far fewer frames. */
  private static final int MAX_ELEMENT_COUNT = 200_000;

  private static final int HEADER_BYTES = 1024;

  private TruncationCheck() {}

  /** Returns false for a container other than MP4, MOV, Matroska, WebM, AVI and MPEG-TS. */
  static boolean isTruncated(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      input.mark(HEADER_BYTES);
      String header = new String(input.readNBytes(HEADER_BYTES), StandardCharsets.ISO_8859_1);
      input.reset();
      if (FIRST_BOX_TYPES.stream().anyMatch(type -> header.startsWith(type, 4))) {
        skipBoxes(input);
      } else if (header.startsWith(EBML_ID)) {
        skipElements(input);
      } else if (header.startsWith("RIFF")) {
        skipChunks(input);
      } else {
        return endsInsidePacket(header, Files.size(file));
      }
      return false;
    } catch (EOFException e) {
      return true;
    }
  }

  /** ISO/IEC 14496-12, 4.2: size 1 announces a 64-bit size, and size 0 extends to the end. */
  private static void skipBoxes(DataInputStream input) throws IOException {
    String type = "";
    for (int count = 0; input.available() >= 8; count++) {
      long payloadBytes = Integer.toUnsignedLong(input.readInt()) - 8;
      type = readType(input);
      payloadBytes = payloadBytes == 1 - 8 ? input.readLong() - 16 : payloadBytes;
      if (count == MAX_ELEMENT_COUNT
          || payloadBytes < 0
          || (payloadBytes > input.available() && !MEDIA_BOX_TYPES.contains(type))) {
        return;
      }
      input.skipNBytes(payloadBytes);
    }
    if (type.equals("moof")) {
      throw new EOFException("the last moof box has no mdat box");
    }
  }

  /** RFC 8794, 6.2: the children of an element of unknown size follow its header. */
  private static void skipElements(DataInputStream input) throws IOException {
    int first;
    for (int count = 0; count < MAX_ELEMENT_COUNT && (first = input.read()) > 0; count++) {
      long id = readVariableInteger(input, first);
      long size = readVariableInteger(input, input.readUnsignedByte());
      long payloadBytes = size - Long.highestOneBit(size);
      if (payloadBytes != Long.highestOneBit(size) - 1) {
        input.skipNBytes(payloadBytes);
        if (id == MATROSKA_SEGMENT_ID) {
          return;
        }
      }
    }
  }

  /** The result includes the marker bit, whose position in {@code first} gives the length. */
  private static long readVariableInteger(DataInputStream input, int first) throws IOException {
    long value = first;
    for (int marker = 0x80; marker > first; marker >>= 1) {
      value = value << 8 | input.readUnsignedByte();
    }
    return value;
  }

  /**
   * A muxer that cannot seek leaves the size of a list at -1 or too small, and some count the
   * list's own header. Chunks are padded to even sizes.
   */
  private static void skipChunks(DataInputStream input) throws IOException {
    for (int count = 0; count < MAX_ELEMENT_COUNT && input.available() >= 8; count++) {
      String type = readType(input);
      int size = Integer.reverseBytes(input.readInt());
      if (type.equals("RIFF") || type.equals("LIST")) {
        if (size - 8L > input.available()) {
          throw new EOFException("the " + type + " list lacks a part of its " + size + " bytes");
        }
        input.skipNBytes(4);
      } else if (size >= 0 && (size <= input.available() || type.matches("\\d\\d(d[bc]|wb)"))) {
        input.skipNBytes(size);
        input.skipBytes(size & 1);
      } else {
        return;
      }
    }
  }

  private static boolean endsInsidePacket(String header, long fileBytes) {
    for (int packetBytes : TS_PACKET_SIZES) {
      int offset = packetBytes == 192 ? 4 : 0;
      if (header.length() == HEADER_BYTES
          && IntStream.range(0, HEADER_BYTES / packetBytes)
              .allMatch(index -> header.charAt(offset + index * packetBytes) == TS_SYNC_BYTE)) {
        return fileBytes % packetBytes != 0;
      }
    }
    return false;
  }

  private static String readType(DataInputStream input) throws IOException {
    return new String(input.readNBytes(4), StandardCharsets.ISO_8859_1);
  }
}

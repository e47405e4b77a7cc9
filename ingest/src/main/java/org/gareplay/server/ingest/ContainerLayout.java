package org.gareplay.server.ingest;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Follows the sizes of a container's elements, to recognise a file that ends inside one, or that is
 * a concatenation of several. ffmpeg decodes the former as far as it goes and ignores the later
 * headers of the latter, in some containers without any message.
 */
final class ContainerLayout {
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

  private static final int EBML_HEADER_ID = 0x1a45dfa3;
  private static final String FLV_SIGNATURE = "FLV\u0001";
  private static final String START_CODE_PREFIX = "\0\0\u0001";
  private static final int PROGRAM_END_ID = 0xb9;
  private static final int PACK_ID = 0xba;
  private static final int FLV_TAG_HEADER_BYTES = 11;

  /** Audio, video and script data. */
  private static final List<Integer> FLV_TAG_TYPES = List.of(8, 9, 18);

  /** Bounds the time of a check. An upload has far fewer frames. */
  private static final int MAX_UNTRUSTED_ELEMENT_COUNT = 200_000;

  private static final int HEADER_BYTES = 1024;

  /** Holds the index of a fragmented file. */
  private static final int BUFFER_BYTES = 8192;

  /** The offset of the sequence number in a moof box's payload. */
  private static final int SEQUENCE_NUMBER_OFFSET = 12;

  private final InputStream input;
  private final long fileBytes;
  private final List<Long> partOffsets = new ArrayList<>(List.of(0L));
  private int remainingElementCount;
  private long inputOffset;
  private long offset;
  private boolean truncated;
  private boolean fragmented;

  private ContainerLayout(InputStream input, long fileBytes, boolean trusted) throws IOException {
    this.input = new BufferedInputStream(input, BUFFER_BYTES);
    this.fileBytes = fileBytes;
    remainingElementCount = trusted ? Integer.MAX_VALUE : MAX_UNTRUSTED_ELEMENT_COUNT;
    skipContainer();
  }

  /**
   * Finds nothing in a container other than MP4, MOV, Matroska, WebM, AVI, FLV, MPEG-PS and
   * MPEG-TS, or beyond the limit for a file that is not {@code trusted}.
   */
  static ContainerLayout readLayout(Path file, boolean trusted) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return new ContainerLayout(input, Files.size(file), trusted);
    }
  }

  /** Like {@link #readLayout}, for a URL of {@code byteCount} bytes. */
  static ContainerLayout downloadLayout(Input input, long byteCount) throws IOException {
    try (Relay relay = new Relay(input)) {
      return new ContainerLayout(relay.getStream(), byteCount, /* trusted= */ true);
    }
  }

  boolean isTruncated() {
    return truncated;
  }

  /** Returns whether the file is MP4 with fragments. */
  boolean isFragmented() {
    return fragmented;
  }

  /** Returns the offset of each file within the concatenation, starting with 0. */
  List<Long> getPartOffsets() {
    return partOffsets;
  }

  private void skipContainer() throws IOException {
    String header = peekText(HEADER_BYTES);
    try {
      if (FIRST_BOX_TYPES.stream().anyMatch(type -> header.startsWith(type, 4))) {
        skipBoxes();
      } else if (header.startsWith(EBML_ID)) {
        skipElements();
      } else if (header.startsWith("RIFF")) {
        skipChunks();
      } else if (header.startsWith(FLV_SIGNATURE)) {
        skipTags();
      } else if (header.startsWith(START_CODE_PREFIX + (char) PACK_ID)) {
        skipPacks();
      } else {
        truncated = endsInsidePacket(header, fileBytes);
      }
    } catch (EOFException e) {
      truncated = true;
    }
  }

  /**
   * ISO/IEC 14496-12, 4.2: size 1 announces a 64-bit size, and size 0 extends to the end. A further
   * file has its own data, unlike an editor's stale index. A stream may repeat its index between
   * two consecutive fragments.
   */
  private void skipBoxes() throws IOException {
    String type = "";
    String index = "";
    String previousIndex = "";
    String sequenceNumber = "";
    boolean filled = false;
    long nextPartOffset = 0;
    while (hasElement(8)) {
      long boxOffset = offset;
      long boxBytes = readInteger(4);
      type = readText(4);
      long payloadBytes = (boxBytes == 1 ? readInteger(8) : boxBytes) - (offset - boxOffset);
      if (filled && !index.isEmpty() && (type.equals("ftyp") || type.equals("moov"))) {
        nextPartOffset = boxOffset;
        previousIndex = index;
        index = "";
        filled = false;
      }
      if (type.equals("moov") && payloadBytes > 0) {
        index = peekText((int) Math.min(payloadBytes, BUFFER_BYTES));
      } else if (type.equals("moof") && countRemainingBytes() >= SEQUENCE_NUMBER_OFFSET + 4) {
        String number = peekText(SEQUENCE_NUMBER_OFFSET + 4).substring(SEQUENCE_NUMBER_OFFSET);
        boolean continued = index.equals(previousIndex) && number.compareTo(sequenceNumber) > 0;
        nextPartOffset = continued ? 0 : nextPartOffset;
        sequenceNumber = number;
        fragmented = true;
      } else if (type.equals("mdat") && !filled) {
        filled = true;
        if (nextPartOffset > 0) {
          partOffsets.add(nextPartOffset);
        }
      }
      if (payloadBytes < 0
          || (payloadBytes > countRemainingBytes() && !MEDIA_BOX_TYPES.contains(type))) {
        return;
      }
      skipBytes(payloadBytes);
    }
    truncated = type.equals("moof") && remainingElementCount >= 0;
  }

  /** RFC 8794, 6.2: the children of an element of unknown size follow its header. */
  private void skipElements() throws IOException {
    while (hasElement(1) && !peekText(1).equals("\0")) {
      long elementOffset = offset;
      long id = readVariableInteger();
      if (id == EBML_HEADER_ID && elementOffset > 0) {
        partOffsets.add(elementOffset);
      }
      long size = readVariableInteger();
      long payloadBytes = size - Long.highestOneBit(size);
      if (payloadBytes != Long.highestOneBit(size) - 1) {
        skipBytes(payloadBytes);
        if (id == MATROSKA_SEGMENT_ID && !peekText(4).equals(EBML_ID)) {
          return;
        }
      }
    }
  }

  /** The result includes the marker bit, whose position in the first byte gives the length. */
  private long readVariableInteger() throws IOException {
    long first = readInteger(1);
    long value = first;
    for (int marker = 0x80; marker > first; marker >>= 1) {
      value = value << 8 | readInteger(1);
    }
    return value;
  }

  /**
   * A muxer that cannot seek leaves the size of a list at -1 or too small, and some count the
   * list's own header. Chunks are padded to even sizes. A large file continues in AVIX lists.
   */
  private void skipChunks() throws IOException {
    while (hasElement(8)) {
      long chunkOffset = offset;
      String type = readText(4);
      int size = Integer.reverseBytes((int) readInteger(4));
      if (type.equals("RIFF") || type.equals("LIST")) {
        if (size - 8L > countRemainingBytes()) {
          throw new EOFException("the " + type + " list lacks a part of its " + size + " bytes");
        }
        if (readText(4).equals("AVI ") && chunkOffset > 0) {
          partOffsets.add(chunkOffset);
        }
      } else if (size >= 0 && (size <= countRemainingBytes() || type.matches("\\d\\d(d[bc]|wb)"))) {
        skipBytes(size);
        offset += size & 1;
      } else {
        return;
      }
    }
  }

  /** A header or a tag is followed by its own size, which some writers omit at the end. */
  private void skipTags() throws IOException {
    while (hasElement(1)) {
      if (peekText(4).equals(FLV_SIGNATURE)) {
        if (offset > 0) {
          partOffsets.add(offset);
        }
        skipBytes(9);
      } else if (FLV_TAG_TYPES.contains((int) readInteger(1))) {
        skipBytes(readInteger(3) + FLV_TAG_HEADER_BYTES - 4);
      } else {
        return;
      }
      offset += 4;
    }
  }

  /** ISO/IEC 13818-1, 2.5.3. The pack header of MPEG-1 is shorter, and has no stuffing. */
  private void skipPacks() throws IOException {
    while (hasElement(4) && readText(3).equals(START_CODE_PREFIX)) {
      long id = readInteger(1);
      if (id == PACK_ID) {
        boolean mpeg2 = readInteger(1) >> 6 == 1;
        skipBytes(mpeg2 ? 8 : 7);
        skipBytes(mpeg2 ? readInteger(1) & 7 : 0);
      } else if (id > PACK_ID) {
        skipBytes(readInteger(2));
      } else if (id != PROGRAM_END_ID) {
        return;
      }
    }
  }

  private boolean hasElement(int minBytes) {
    return countRemainingBytes() >= minBytes && --remainingElementCount >= 0;
  }

  private long countRemainingBytes() {
    return fileBytes - offset;
  }

  private void skipBytes(long byteCount) throws EOFException {
    if (byteCount > countRemainingBytes()) {
      throw new EOFException(byteCount + " bytes at offset " + offset + " exceed the file");
    }
    offset += byteCount;
  }

  /** Reads an unsigned big-endian integer. */
  private long readInteger(int byteCount) throws IOException {
    return readText(byteCount).chars().asLongStream().reduce(0, (value, next) -> value << 8 | next);
  }

  private String readText(int byteCount) throws IOException {
    String text = peekText(byteCount);
    skipBytes(text.length() < byteCount ? Long.MAX_VALUE : byteCount);
    return text;
  }

  /** Returns fewer characters at the end of the file. */
  private String peekText(int byteCount) throws IOException {
    input.skipNBytes(offset - inputOffset);
    inputOffset = offset;
    input.mark(byteCount);
    byte[] bytes = input.readNBytes(byteCount);
    input.reset();
    return new String(bytes, StandardCharsets.ISO_8859_1);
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
}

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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows the sizes of a container's elements, to recognise a file that ends inside one, or that is
 * a concatenation of several. ffmpeg decodes the former as far as it goes and ignores the later
 * headers of the latter, in some containers without any message.
 */
final class ContainerLayout {
  /** Other bytes after the last box may be a vendor's trailer. */
  private static final List<String> MEDIA_BOX_TYPES =
      List.of("moov", "styp", "sidx", "moof", "mdat");

  private static final int MATROSKA_SEGMENT_ID = 0x18538067;
  private static final int EBML_HEADER_ID = 0x1a45dfa3;
  private static final String START_CODE_PREFIX = "\0\0\u0001";
  private static final int PROGRAM_END_ID = 0xb9;
  private static final int PACK_ID = 0xba;
  private static final int FLV_TAG_HEADER_BYTES = 11;
  private static final long ASF_HEADER_ID = 0x3026b275L;
  private static final long ASF_DATA_ID = 0x3626b275L;
  private static final int ASF_OBJECT_HEADER_BYTES = 24;
  private static final int OGG_FIRST_PAGE_FLAG = 2;

  private static final Pattern CHUNK_TYPE = Pattern.compile("[\\w ]{4}");

  /** Audio, video and script data. */
  private static final List<Integer> FLV_TAG_TYPES = List.of(8, 9, 18);

  /** Bounds the time of a check. An upload has far fewer frames. */
  private static final int MAX_UNTRUSTED_ELEMENT_COUNT = 200_000;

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
  private @Nullable Container container;
  private long containerOffset;
  private boolean truncated;
  private boolean damaged;
  private boolean fragmented;

  private ContainerLayout(InputStream input, long fileBytes, boolean trusted) throws IOException {
    this.input = new BufferedInputStream(input, BUFFER_BYTES);
    this.fileBytes = fileBytes;
    remainingElementCount = trusted ? Integer.MAX_VALUE : MAX_UNTRUSTED_ELEMENT_COUNT;
    try {
      skipContainers();
    } catch (EOFException e) {
      truncated = true;
    }
  }

  /**
   * Finds nothing in a file that is no {@link Container}, or beyond the limit for a file that is
   * not {@code trusted}.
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

  /** Returns whether an AVI file has other bytes than chunks among its frames. */
  boolean isDamaged() {
    return damaged;
  }

  /** Returns whether the file is MP4 with fragments. */
  boolean isFragmented() {
    return fragmented;
  }

  /** Returns the offset of each file within the concatenation, starting with 0. */
  List<Long> getPartOffsets() {
    return partOffsets;
  }

  /** Each method of a container returns at the header of another one. */
  private void skipContainers() throws IOException {
    container = findContainer();
    while (container != null) {
      containerOffset = offset;
      Container skipped = container;
      switch (skipped) {
        case MP4 -> skipBoxes();
        case MATROSKA -> skipElements();
        case AVI -> skipChunks();
        case FLV -> skipTags();
        case MPEG_PS -> skipPacks();
        case ASF -> skipObjects();
        case OGG -> skipPages();
        case MPEG_TS ->
            truncated |=
                countRemainingBytes() % Container.findPacketBytes(peekText(Container.HEADER_BYTES))
                    != 0;
      }
      if (container == skipped) {
        return;
      }
      partOffsets.add(offset);
    }
  }

  private @Nullable Container findContainer() throws IOException {
    String signature = peekText(Container.SIGNATURE_BYTES);
    return Container.findContainer(
        Container.mayBeTransportStream(signature) ? peekText(Container.HEADER_BYTES) : signature);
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
    truncated |= type.equals("moof") && remainingElementCount >= 0;
  }

  /** RFC 8794, 6.2: the children of an element of unknown size follow its header. */
  private void skipElements() throws IOException {
    while (hasElement(1) && !peekText(1).equals("\0")) {
      long elementOffset = offset;
      long id = readVariableInteger();
      if (id == EBML_HEADER_ID && elementOffset > containerOffset) {
        partOffsets.add(elementOffset);
      }
      long size = readVariableInteger();
      long payloadBytes = size - Long.highestOneBit(size);
      if (payloadBytes != Long.highestOneBit(size) - 1) {
        skipBytes(payloadBytes);
        if (id == MATROSKA_SEGMENT_ID && findContainer() == null) {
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
    long framesEndOffset = 0;
    while (hasElement(8)) {
      long chunkOffset = offset;
      String type = readText(4);
      int size = Integer.reverseBytes((int) readInteger(4));
      damaged |= offset < framesEndOffset && !CHUNK_TYPE.matcher(type).matches();
      if (type.equals("RIFF") || type.equals("LIST")) {
        if (size - 8L > countRemainingBytes()) {
          throw new EOFException("the " + type + " list lacks a part of its " + size + " bytes");
        }
        String listType = readText(4);
        if (listType.equals("AVI ") && chunkOffset > containerOffset) {
          partOffsets.add(chunkOffset);
        } else if (listType.equals("movi")) {
          framesEndOffset = chunkOffset + size;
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
      if (findContainer() == Container.FLV) {
        if (offset > containerOffset) {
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

  /** An object has a GUID and a size. A broadcast's data object leaves its packets out of that. */
  private void skipObjects() throws IOException {
    while (hasElement(ASF_OBJECT_HEADER_BYTES)) {
      long objectOffset = offset;
      long id = readInteger(4);
      skipBytes(12);
      long payloadBytes = Long.reverseBytes(readInteger(8)) - ASF_OBJECT_HEADER_BYTES;
      if (id == ASF_HEADER_ID && objectOffset > containerOffset) {
        partOffsets.add(objectOffset);
      }
      if (payloadBytes < 0 || (payloadBytes > countRemainingBytes() && id != ASF_DATA_ID)) {
        return;
      }
      skipBytes(payloadBytes);
    }
  }

  /** RFC 3533, sections 4 and 6: the first pages of a file's tracks precede all its other pages. */
  private void skipPages() throws IOException {
    boolean filled = false;
    while (hasElement(4) && findContainer() == Container.OGG) {
      long pageOffset = offset;
      skipBytes(5);
      boolean first = (readInteger(1) & OGG_FIRST_PAGE_FLAG) != 0;
      if (first && filled) {
        partOffsets.add(pageOffset);
      }
      filled = !first;
      skipBytes(20);
      skipBytes(readText((int) readInteger(1)).chars().sum());
    }
  }

  /** Returns false at the header of another container, which becomes the current one. */
  private boolean hasElement(int minBytes) throws IOException {
    if (countRemainingBytes() < minBytes || --remainingElementCount < 0) {
      return false;
    }
    Container found = findContainer();
    if (found == null || found == container) {
      return true;
    }
    container = found;
    return false;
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
}

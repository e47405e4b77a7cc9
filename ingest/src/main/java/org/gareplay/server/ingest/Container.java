package org.gareplay.server.ingest;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The containers whose {@link ContainerLayout} can be read. A header is text in ISO 8859-1. */
enum Container {
  MP4,
  MATROSKA,
  AVI,
  FLV,
  MPEG_PS,
  MPEG_TS,
  ASF,
  OGG;

  /** Enough to recognise all but MPEG-TS. */
  static final int SIGNATURE_BYTES = 12;

  static final int HEADER_BYTES = 1024;

  private static final List<String> FIRST_BOX_TYPES =
      List.of("ftyp", "moov", "mdat", "free", "wide", "skip");

  private static final Pattern BOX_HEADER = Pattern.compile(".{4}[a-z]{4}", Pattern.DOTALL);
  private static final int TS_SYNC_BYTE = 0x47;
  private static final int M2TS_PACKET_BYTES = 192;
  private static final int M2TS_PREFIX_BYTES = 4;

  /** The packets of DVB may have 16 parity bytes. */
  private static final List<Integer> TS_PACKET_SIZES = List.of(188, M2TS_PACKET_BYTES, 204);

  static @Nullable Container findContainer(String header) {
    // A box's size can equal another container's signature.
    if (BOX_HEADER.matcher(header).lookingAt()) {
      return FIRST_BOX_TYPES.contains(header.substring(4, 8)) ? MP4 : null;
    }
    return switch (header.substring(0, Math.min(4, header.length()))) {
      case "\u001aE\u00df\u00a3" -> MATROSKA;
      case "RIFF" -> header.startsWith("AVI", 8) ? AVI : null;
      case "FLV\u0001" -> FLV;
      case "\0\0\u0001\u00ba" -> MPEG_PS;
      case "0&\u00b2u" -> ASF;
      case "OggS" -> OGG;
      default -> findPacketBytes(header) > 0 ? MPEG_TS : null;
    };
  }

  static boolean mayBeTransportStream(String signature) {
    return signature.indexOf(TS_SYNC_BYTE) >= 0;
  }

  /** Returns the distance between the packets of MPEG-TS, or 0 for any other header. */
  static int findPacketBytes(String header) {
    for (int packetBytes : TS_PACKET_SIZES) {
      int offset = packetBytes == M2TS_PACKET_BYTES ? M2TS_PREFIX_BYTES : 0;
      if (header.length() == HEADER_BYTES
          && IntStream.range(0, HEADER_BYTES / packetBytes)
              .allMatch(index -> header.charAt(offset + index * packetBytes) == TS_SYNC_BYTE)) {
        return packetBytes;
      }
    }
    return 0;
  }
}

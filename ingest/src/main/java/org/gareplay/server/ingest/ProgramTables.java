package org.gareplay.server.ingest;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The PAT and PMTs of MPEG-TS (ISO/IEC 13818-1, section 2.4.4). Version numbers are ignored,
 * because spliced streams repeat them.
 */
final class ProgramTables {
  static final int PRIVATE_TYPE = 0x06;

  private static final int PAYLOAD_BYTES = TransportStreamDemuxer.PACKET_BYTES - 4;
  private static final int SECTION_HEADER_BYTES = 8;
  private static final int PMT_TABLE_ID = 2;
  private static final int REGISTRATION_TAG = 0x05;

  /** Bounds the work for each table of an upload. */
  private static final int MAX_PROGRAM_COUNT = 64;

  private static final Set<Integer> VIDEO_TYPES =
      Set.of(0x01, 0x02, 0x10, 0x1b, 0x21, 0x24, 0x32, 0x33, 0x42, 0xd1, 0xd2, 0xd4, 0xea);
  private static final Set<Integer> AUDIO_TYPES = Set.of(0x03, 0x04, 0x0f, 0x11, 0x81, 0x87, 0x8a);
  private static final Set<Integer> BLU_RAY_AUDIO_TYPES =
      Set.of(0x80, 0x82, 0x83, 0x84, 0x85, 0x86, 0xa1, 0xa2);

  /** DVB's descriptors, and registered formats. */
  private static final Set<String> AUDIO_DESCRIPTORS =
      Set.of("6a", "7a", "7b", "AC-3", "EAC3", "DTS1", "DTS2", "DTS3", "BSSD", "Opus");

  private static final Set<String> DATA_DESCRIPTORS =
      Set.of("45", "46", "56", "59", "KLVA", "ID3 ", "VANC");

  /** What a track carries, as far as its PMT says. */
  enum Medium {
    VIDEO,
    AUDIO,
    UNKNOWN,
    DATA
  }

  /**
   * One track of a PMT.
   *
   * @param codec the stream type and the descriptor that names the codec
   * @param entry the track's bytes in the PMT
   * @param programInfo the program's descriptors
   */
  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  record Declaration(
      int programNumber, int pid, Medium medium, String codec, byte[] entry, byte[] programInfo) {
    int getStreamType() {
      return entry[0] & 0xff;
    }
  }

  private final Map<Integer, ByteArrayOutputStream> partialSectionsByPid = new HashMap<>();
  private final Map<Integer, byte[]> latestSectionsByPid = new HashMap<>();
  private final Map<Integer, Integer> pidsByProgram = new LinkedHashMap<>();

  /** In the order of the first PMTs, which is that of ffmpeg's streams. */
  private final Map<Integer, List<Declaration>> tracksByProgram = new LinkedHashMap<>();

  private List<Declaration> tracks = List.of();

  /** Returns a PMT's entry without descriptors. */
  static byte[] createEntry(int streamType, int pid) {
    return ByteBuffer.allocate(5)
        .put((byte) streamType)
        .putChar((char) (0xe000 | pid))
        .putChar((char) 0xf000)
        .array();
  }

  /** Returns the packets of a PAT and of a PMT with these {@code entries}. */
  static byte[] createTables(int pmtPid, int pcrPid, byte[] programInfo, byte[] entries) {
    ByteArrayOutputStream packets = new ByteArrayOutputStream();
    writeSection(packets, 0, 0, ByteBuffer.allocate(4).putInt(0x1e000 | pmtPid).array());
    writeSection(
        packets,
        pmtPid,
        PMT_TABLE_ID,
        ByteBuffer.allocate(4 + programInfo.length + entries.length)
            .putChar((char) (0xe000 | pcrPid))
            .putChar((char) (0xf000 | programInfo.length))
            .put(programInfo)
            .put(entries)
            .array());
    return packets.toByteArray();
  }

  /** Returns the same list until a table changes. */
  List<Declaration> listTracks() {
    return tracks;
  }

  /** Returns the programs in the order of the PAT. */
  List<Integer> listProgramNumbers() {
    return List.copyOf(pidsByProgram.keySet());
  }

  /** Returns null if the program has had no PMT. */
  @Nullable List<Declaration> findTracks(int programNumber) {
    return tracksByProgram.containsKey(programNumber)
        ? tracks.stream().filter(track -> track.programNumber() == programNumber).toList()
        : null;
  }

  boolean isTablePid(int pid) {
    return pid == 0 || pidsByProgram.containsValue(pid);
  }

  /** Adds the payload of a packet of a table's PID. */
  void addPayload(int pid, boolean startsSection, byte[] packet, int offset) {
    ByteArrayOutputStream partial = partialSectionsByPid.remove(pid);
    int nextOffset =
        startsSection
            ? Math.min(packet.length, offset + 1 + (packet[offset] & 0xff))
            : packet.length;
    if (partial != null) {
      int start = startsSection ? offset + 1 : offset;
      partial.write(packet, start, nextOffset - start);
      readSections(pid, partial.toByteArray());
    }
    if (startsSection) {
      partialSectionsByPid.remove(pid);
      readSections(pid, Arrays.copyOfRange(packet, nextOffset, packet.length));
    }
  }

  private void readSections(int pid, byte[] bytes) {
    int offset = 0;
    while (offset < bytes.length && bytes[offset] != -1) {
      int end =
          offset
              + 3
              + (offset + 3 > bytes.length
                  ? 0
                  : ByteBuffer.wrap(bytes).getChar(offset + 1) & 0xfff);
      if (end > bytes.length) {
        ByteArrayOutputStream partial = new ByteArrayOutputStream();
        partial.write(bytes, offset, bytes.length - offset);
        partialSectionsByPid.put(pid, partial);
        return;
      }
      readSection(pid, Arrays.copyOfRange(bytes, offset, end));
      offset = end;
    }
  }

  private void readSection(int pid, byte[] section) {
    // Some muxers write wrong checksums, but damage does not repeat itself.
    boolean repeated = Arrays.equals(section, latestSectionsByPid.put(pid, section));
    if (section.length < SECTION_HEADER_BYTES + 8
        || (section[5] & 1) == 0
        || (computeCrc(section, section.length) != 0 && !repeated)) {
      return;
    }
    ByteBuffer fields = ByteBuffer.wrap(section, 0, section.length - Integer.BYTES);
    if (pid == 0 && section[0] == 0) {
      readAssociations(fields);
    } else if (section[0] == PMT_TABLE_ID && pidsByProgram.containsKey((int) fields.getChar(3))) {
      tracksByProgram.put((int) fields.getChar(3), parseTracks(section));
    }
    List<Declaration> listed = tracksByProgram.values().stream().flatMap(List::stream).toList();
    if (!describeTracks(listed).equals(describeTracks(tracks))) {
      tracks = listed;
    }
  }

  private static List<String> describeTracks(List<Declaration> declarations) {
    return declarations.stream()
        .map(track -> track.programNumber() + " " + track.pid() + " " + track.codec())
        .toList();
  }

  private void readAssociations(ByteBuffer section) {
    if (section.get(7) == 0) {
      pidsByProgram.clear();
    }
    for (int offset = SECTION_HEADER_BYTES; offset + 4 <= section.limit(); offset += 4) {
      if (section.getChar(offset) != 0 && pidsByProgram.size() < MAX_PROGRAM_COUNT) {
        pidsByProgram.put((int) section.getChar(offset), section.getChar(offset + 2) & 0x1fff);
      }
    }
    tracksByProgram.keySet().retainAll(pidsByProgram.keySet());
    partialSectionsByPid.keySet().removeIf(pid -> !isTablePid(pid));
    latestSectionsByPid.keySet().removeIf(pid -> !isTablePid(pid));
  }

  private static List<Declaration> parseTracks(byte[] bytes) {
    ByteBuffer section = ByteBuffer.wrap(bytes, 0, bytes.length - Integer.BYTES);
    int offset = Math.min(section.limit(), 12 + (section.getChar(10) & 0xfff));
    byte[] programInfo = Arrays.copyOfRange(bytes, 12, offset);
    List<String> programDescriptors = listDescriptors(programInfo, 0);
    boolean bluRay = programDescriptors.contains("HDMV") || programDescriptors.contains("HDPR");
    List<Declaration> declarations = new ArrayList<>();
    while (offset + 5 <= section.limit()) {
      int end = Math.min(section.limit(), offset + 5 + (section.getChar(offset + 3) & 0xfff));
      byte[] entry = Arrays.copyOfRange(bytes, offset, end);
      int type = entry[0] & 0xff;
      List<String> descriptors = listDescriptors(entry, 5);
      String audioFormat =
          descriptors.stream().filter(AUDIO_DESCRIPTORS::contains).findFirst().orElse("");
      Medium medium = Medium.UNKNOWN;
      if (VIDEO_TYPES.contains(type)) {
        medium = Medium.VIDEO;
      } else if (AUDIO_TYPES.contains(type)
          || !audioFormat.isEmpty()
          || (bluRay && BLU_RAY_AUDIO_TYPES.contains(type))) {
        medium = Medium.AUDIO;
      } else if (descriptors.stream().anyMatch(DATA_DESCRIPTORS::contains)) {
        medium = Medium.DATA;
      }
      int pid = section.getChar(offset + 1) & 0x1fff;
      declarations.add(
          new Declaration(section.getChar(3), pid, medium, type + audioFormat, entry, programInfo));
      offset = end;
    }
    return declarations;
  }

  /** Returns each registration's format, and each other descriptor's tag in hexadecimal. */
  private static List<String> listDescriptors(byte[] bytes, int start) {
    List<String> names = new ArrayList<>();
    for (int offset = start; offset + 2 <= bytes.length; offset += 2 + (bytes[offset + 1] & 0xff)) {
      names.add(
          bytes[offset] == REGISTRATION_TAG && offset + 6 <= bytes.length
              ? new String(bytes, offset + 2, 4, StandardCharsets.ISO_8859_1)
              : Integer.toHexString(bytes[offset] & 0xff));
    }
    return names;
  }

  private static void writeSection(
      ByteArrayOutputStream packets, int pid, int tableId, byte[] body) {
    ByteBuffer section = ByteBuffer.allocate(SECTION_HEADER_BYTES + body.length + Integer.BYTES);
    section.put((byte) tableId).putChar((char) (0xb000 | (section.limit() - 3)));
    section.put(new byte[] {0, 1, (byte) 0xc1, 0, 0}).put(body);
    section.putInt(computeCrc(section.array(), section.position()));
    // A pointer field of 0 precedes the section.
    byte[] payload = ByteBuffer.allocate(1 + section.limit()).put(1, section.array()).array();
    for (int index = 0; index * PAYLOAD_BYTES < payload.length; index++) {
      byte[] packet = new byte[TransportStreamDemuxer.PACKET_BYTES];
      Arrays.fill(packet, (byte) -1);
      int offset = index * PAYLOAD_BYTES;
      ByteBuffer.wrap(packet)
          .putInt(0x47000010 | (index == 0 ? 0x400000 : 0) | pid << 8 | (index & 0xf))
          .put(payload, offset, Math.min(PAYLOAD_BYTES, payload.length - offset));
      packets.writeBytes(packet);
    }
  }

  /** Unlike {@link java.util.zip.CRC32}, MPEG's CRC takes the most significant bit first. */
  private static int computeCrc(byte[] bytes, int length) {
    int crc = -1;
    for (int index = 0; index < length; index++) {
      crc ^= bytes[index] << 24;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = crc << 1 ^ (crc < 0 ? 0x04c11db7 : 0);
      }
    }
    return crc;
  }
}

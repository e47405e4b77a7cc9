package org.gareplay.server.origin.entry;

import java.util.List;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.OriginMessage.SectorPeak;
import org.gareplay.server.message.SegmentDeadline;
import org.jspecify.annotations.Nullable;

/**
 * The payload of one log entry.
 *
 * @param timeMs the match time at which the leader proposed it
 * @param wallOffsetMs the median replica's wall-clock time minus match time, or {@link
 *     #UNKNOWN_WALL_OFFSET_MS}
 * @param deadlines the deadlines of live segments that were published since the previous entry
 * @param peaks the edges' changed peaks; the bytes end before this list if nothing else remains
 * @param withheld a spool's changed count; the bytes end before it if it is null
 */
public record MatchEntry(
    long timeMs,
    long wallOffsetMs,
    Change change,
    List<SegmentDeadline> deadlines,
    List<SectorPeak> peaks,
    @Nullable WithheldSegments withheld) {
  public static final int MAX_DEADLINE_COUNT = 64;
  public static final int MAX_PEAK_COUNT = 128;

  /** Follows the first eight bytes, where version 1 has a boolean. */
  private static final int VERSION = 6;

  /** The offset in entries before version 4. It maps every wall-clock time into the past. */
  public static final long UNKNOWN_WALL_OFFSET_MS = Long.MAX_VALUE / 2;

  MatchEntry(long timeMs, Change change, List<SegmentDeadline> deadlines) {
    this(timeMs, UNKNOWN_WALL_OFFSET_MS, change, deadlines, List.of(), null);
  }

  /** {@code signer} signs the record of a version 1 entry again. */
  public static MatchEntry parseEntry(byte[] bytes, Signer signer) {
    return hasVersion(bytes)
        ? parseVersionedEntry(bytes)
        : LegacyEntries.parseEntry(new WireReader(bytes), signer);
  }

  /** Needs no key, and thus returns {@link Change#NONE} for an entry of version 1. */
  public static Change parseChange(byte[] bytes) {
    return hasVersion(bytes) ? parseVersionedEntry(bytes).change : Change.NONE;
  }

  static boolean hasVersion(byte[] bytes) {
    return bytes.length > Long.BYTES && Byte.toUnsignedInt(bytes[Long.BYTES]) >= 2;
  }

  static MatchEntry parseVersionedEntry(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    long timeMs = in.readInt64();
    int version = WireReader.checkRange("entry version", in.readUint8(), 2, VERSION);
    return new MatchEntry(
        timeMs,
        version >= 4 ? in.readInt64() : UNKNOWN_WALL_OFFSET_MS,
        Change.readFrom(in, version),
        in.readList(MAX_DEADLINE_COUNT, SegmentDeadline::readFrom),
        in.getRemaining() > 0 ? in.readList(MAX_PEAK_COUNT, SectorPeak::readFrom) : List.of(),
        in.getRemaining() > 0 ? WithheldSegments.readFrom(in) : null);
  }

  public byte[] toBytes() {
    WireWriter out =
        new WireWriter().writeInt64(timeMs).writeInt8(VERSION).writeInt64(wallOffsetMs);
    change.writeTo(out);
    out.writeList(deadlines, SegmentDeadline::writeDeadline);
    if (!peaks.isEmpty() || withheld != null) {
      out.writeList(peaks, (writer, peak) -> peak.writeFields(writer));
    }
    if (withheld != null) {
      withheld.writeTo(out);
    }
    return out.toByteArray();
  }
}

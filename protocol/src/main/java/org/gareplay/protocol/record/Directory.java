package org.gareplay.protocol.record;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The list of live streams, most important first.
 *
 * @param version increases with each change, also between matches: {@code max(previous + 1, now)}
 * @param matchId random for each match; each restore draws its lower half again. It scopes all
 *     names, numbers and keys
 * @param stoppedIds the archived streams that an operator stopped while {@code streams} was full
 * @param removedId the stream that this version removes from {@code stoppedIds} for good, or 0
 */
public record Directory(
    long version,
    long matchId,
    int playoutDelayMs,
    List<Entry> streams,
    List<Integer> stoppedIds,
    int removedId)
    implements RecordBody {
  public static final int MAX_STREAM_COUNT = 16;
  public static final int MAX_NAME_BYTES = 48;
  public static final int MAX_TITLE_BYTES = 48;
  public static final int MAX_FLOOR_KBPS = 0xffff;

  /** The names that the origin gives fans' cameras. The group is the first transcoding replica. */
  public static final Pattern FAN_CAMERA_NAME = Pattern.compile("fan-([0-2])[0-9a-f]{10}");

  /** The bits of {@code matchId} that a restore keeps. */
  public static final long ORIGINAL_MATCH_MASK = -1L << 32;

  static final int TYPE_CODE = 3;

  /** Distinguishes the optional {@code stoppedIds} from the fields of later versions. */
  private static final int STOPPED_IDS_TAG = 1;

  private static final int FLOORS_TAG = 2;

  /** What a node assumes until it has received a directory. */
  public static final Directory EMPTY = new Directory(-1, 0, 2000, Collections.emptyList());

  /**
   * One live stream.
   *
   * @param streamId random and non-zero, so that records of an earlier match cannot be replayed
   * @param stopped whether an operator stopped it; phones then neither play nor relay it
   * @param format the format of the stream's next segments; a restarted camera may change it
   * @param title what fans see; an empty one becomes {@code name}
   * @param ended whether its camera has finished or gone. Its replays stay, and video may return.
   * @param floorKbps the bitrate that it gets wherever it is watched, before audiences count; or 0
   */
  public record Entry(
      int streamId,
      String name,
      boolean stopped,
      StreamFormat format,
      String title,
      boolean ended,
      int floorKbps) {
    public Entry {
      title = title.isEmpty() ? name : title;
    }

    public Entry(
        int streamId,
        String name,
        boolean stopped,
        StreamFormat format,
        String title,
        boolean ended) {
      this(streamId, name, stopped, format, title, ended, 0);
    }

    public Entry(int streamId, String name, boolean stopped, StreamFormat format) {
      this(streamId, name, stopped, format, name, false);
    }

    public Entry(int streamId, String name, boolean stopped) {
      this(streamId, name, stopped, StreamFormat.BASIC);
    }

    /** Returns whether this is a fan's camera that has ended. No video follows, and none is due. */
    public boolean isEndedFanCamera() {
      return ended && FAN_CAMERA_NAME.matcher(name).matches();
    }

    public Entry withStopped(boolean newStopped) {
      return new Entry(streamId, name, newStopped, format, title, ended, floorKbps);
    }

    public Entry withFormat(StreamFormat newFormat) {
      return new Entry(streamId, name, stopped, newFormat, title, ended, floorKbps);
    }

    public Entry withTitle(String newTitle) {
      return new Entry(streamId, name, stopped, format, newTitle, ended, floorKbps);
    }

    public Entry withEnded(boolean newEnded) {
      return new Entry(streamId, name, stopped, format, title, newEnded, floorKbps);
    }

    public Entry withFloor(int newFloorKbps) {
      return new Entry(streamId, name, stopped, format, title, ended, newFloorKbps);
    }
  }

  public Directory(long version, long matchId, int playoutDelayMs, List<Entry> streams) {
    this(version, matchId, playoutDelayMs, streams, Collections.emptyList(), 0);
  }

  public @Nullable Entry findStream(String name) {
    return streams.stream().filter(entry -> entry.name.equals(name)).findFirst().orElse(null);
  }

  public @Nullable Entry findStream(int streamId) {
    int rank = getRank(streamId);
    return rank < 0 ? null : streams.get(rank);
  }

  /** Returns the position of the stream in {@link #streams}, or -1 if it is not a live stream. */
  public int getRank(int streamId) {
    for (int rank = 0; rank < streams.size(); rank++) {
      if (streams.get(rank).streamId == streamId) {
        return rank;
      }
    }
    return -1;
  }

  public boolean isStopped(int streamId) {
    int rank = getRank(streamId);
    return rank >= 0 ? streams.get(rank).stopped : stoppedIds.contains(streamId);
  }

  static Directory readFrom(WireReader reader, long matchId) {
    long version = reader.readInt64();
    int playoutDelayMs = reader.readInt32();
    List<Entry> streams =
        new ArrayList<>(
            reader.readList(
                MAX_STREAM_COUNT,
                in ->
                    new Entry(
                        in.readInt32(),
                        in.readString(),
                        in.readBoolean(),
                        StreamFormats.readFormat(in))));
    // The stored directories of release 81c4eb3 end here.
    if (reader.getRemaining() > 0) {
      int endedMask = reader.readUint16();
      for (int rank = 0; rank < streams.size(); rank++) {
        boolean ended = (endedMask >> rank & 1) != 0;
        streams.set(rank, streams.get(rank).withTitle(reader.readString()).withEnded(ended));
      }
    }
    List<Integer> stoppedIds = Collections.emptyList();
    int removedId = 0;
    int tag = readTag(reader);
    if (tag == STOPPED_IDS_TAG) {
      stoppedIds = reader.readList(SignedRecord.MAX_BYTES, WireReader::readInt32);
      removedId = reader.readInt32();
      tag = readTag(reader);
    }
    if (tag == FLOORS_TAG) {
      streams.replaceAll(entry -> entry.withFloor(reader.readUint16()));
    }
    return new Directory(version, matchId, playoutDelayMs, streams, stoppedIds, removedId);
  }

  private static int readTag(WireReader reader) {
    return reader.getRemaining() == 0 ? 0 : reader.readUint8();
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeInt64(version).writeInt32(playoutDelayMs);
    writer.writeList(
        streams,
        (out, entry) ->
            StreamFormats.writeFormat(
                out.writeInt32(entry.streamId).writeString(entry.name).writeBoolean(entry.stopped),
                entry.format));
    int endedMask = 0;
    for (int rank = 0; rank < streams.size(); rank++) {
      endedMask |= (streams.get(rank).ended ? 1 : 0) << rank;
    }
    writer.writeInt16(endedMask);
    streams.forEach(entry -> writer.writeString(entry.title.equals(entry.name) ? "" : entry.title));
    boolean floored = streams.stream().anyMatch(entry -> entry.floorKbps > 0);
    if (!stoppedIds.isEmpty() || removedId != 0) {
      writer.writeInt8(STOPPED_IDS_TAG);
      writer.writeList(stoppedIds, WireWriter::writeInt32).writeInt32(removedId);
    }
    if (floored) {
      writer.writeInt8(FLOORS_TAG);
      streams.forEach(entry -> writer.writeInt16(entry.floorKbps));
    }
  }
}

package org.gareplay.protocol.record;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One change to the clip catalogue: a replay as a list of saved segments, or its withdrawal. For
 * each {@code name}, the entry with the highest {@code sequence} holds. The segments' manifests
 * carry the hashes, and the first segment starts with a key frame.
 *
 * @param sequence position in the catalogue log of the match: 1, 2, 3 and so on without gaps
 * @param durationMs the length of all segments
 * @param runs the segment numbers, ascending
 * @param inMs where playback starts, from the start of the first segment
 * @param outMs where playback ends, from the start of the first segment
 * @param ordinal the clip's position in the order of creation, which later entries keep
 * @param moment the angles of a moment, of which the other fields describe one; otherwise null
 */
public record ClipEntry(
    long matchId,
    int sequence,
    String name,
    String title,
    boolean withdrawn,
    int durationMs,
    StreamFormat format,
    int streamId,
    List<Run> runs,
    int inMs,
    int outMs,
    Rank rank,
    int ordinal,
    @Nullable Moment moment)
    implements RecordBody {
  public static final int MAX_DURATION_MS = 64_000;

  /** Keeps the record within one frame. */
  public static final int MAX_RUN_COUNT = 160;

  public static final int MAX_TITLE_BYTES = 200;
  static final int TYPE_CODE = 4;
  private static final int MOMENT_TAG = 1;

  /** The origin allows it in no name, and URLs need not encode it. */
  private static final String ANGLE_SEPARATOR = "~";

  /** Phones keep up with this many of the newest entries, and look up older clips by name. */
  public static final int SYNCHRONISED_COUNT = 64;

  /** By {@link Rank}, and then newest first. */
  public static final Comparator<ClipEntry> DISPLAY_ORDER =
      Comparator.comparing(ClipEntry::rank).thenComparingInt(clip -> -clip.ordinal);

  /** The groups of the replay list, from the top. The wire code is the position in this list. */
  public enum Rank {
    PINNED,
    /** An operator's cut or upload. */
    OFFICIAL,
    /** A fan's cut or approved upload. */
    FAN;

    public static Rank readFrom(WireReader reader) {
      return values()[WireReader.checkRange("rank", reader.readUint8(), 0, values().length - 1)];
    }

    @SuppressWarnings("EnumOrdinal") // The order is part of the wire format.
    public WireWriter writeTo(WireWriter writer) {
      return writer.writeInt8(ordinal());
    }
  }

  /** Segments with consecutive numbers. */
  public record Run(int firstNumber, int count) {
    public static Run readFrom(WireReader reader) {
      int firstNumber = reader.readInt32("first number", 0, SegmentId.MAX_NUMBER);
      int maxCount =
          Math.min(
              getMaxSegmentCount(StreamFormat.MIN_SEGMENT_MS),
              SegmentId.MAX_NUMBER - firstNumber + 1);
      return new Run(
          firstNumber, WireReader.checkRange("run length", reader.readUint16(), 1, maxCount));
    }

    public static void writeRun(WireWriter writer, Run run) {
      writer.writeInt32(run.firstNumber).writeInt16(run.count);
    }
  }

  /** Describes a clip of one camera or file. */
  public ClipEntry(
      long matchId,
      int sequence,
      String name,
      String title,
      boolean withdrawn,
      int durationMs,
      StreamFormat format,
      int streamId,
      List<Run> runs,
      int inMs,
      int outMs,
      Rank rank,
      int ordinal) {
    this(
        matchId,
        sequence,
        name,
        title,
        withdrawn,
        durationMs,
        format,
        streamId,
        runs,
        inMs,
        outMs,
        rank,
        ordinal,
        null);
  }

  /** Describes an official clip that plays whole. */
  public ClipEntry(
      long matchId,
      int sequence,
      String name,
      String title,
      boolean withdrawn,
      int durationMs,
      StreamFormat format,
      int streamId,
      List<Run> runs) {
    this(
        matchId,
        sequence,
        name,
        title,
        withdrawn,
        durationMs,
        format,
        streamId,
        runs,
        0,
        durationMs,
        Rank.OFFICIAL,
        sequence);
  }

  /** Describes consecutive segments of {@link StreamFormat#BASIC}. */
  public ClipEntry(
      long matchId,
      int sequence,
      String name,
      String title,
      boolean withdrawn,
      int durationMs,
      SegmentId firstSegment,
      int segmentCount) {
    this(
        matchId,
        sequence,
        name,
        title,
        withdrawn,
        durationMs,
        StreamFormat.BASIC,
        firstSegment.streamId(),
        Collections.singletonList(new Run(firstSegment.number(), segmentCount)));
  }

  /** Returns how many segments of {@code segmentMs} the longest clip has. */
  public static int getMaxSegmentCount(int segmentMs) {
    return (MAX_DURATION_MS + segmentMs - 1) / segmentMs;
  }

  /** Returns the top rendition of the first segment. */
  public SegmentId firstSegment() {
    return getSegment(0);
  }

  public int getSegmentCount() {
    return runs.stream().mapToInt(Run::count).sum();
  }

  /** Returns the top rendition of the segment at {@code index} of the clip. */
  public SegmentId getSegment(int index) {
    int offset = index;
    for (Run run : runs) {
      if (offset >= 0 && offset < run.count) {
        return new SegmentId(streamId, run.firstNumber + offset);
      }
      offset -= run.count;
    }
    throw new IndexOutOfBoundsException(
        "index is " + index + ", but the clip has " + getSegmentCount() + " segments");
  }

  /** Returns the name of the catalogue entry that holds the clip or angle {@code name}. */
  public static String getEntryName(String name) {
    int separatorIndex = name.indexOf(ANGLE_SEPARATOR);
    return separatorIndex < 0 ? name : name.substring(0, separatorIndex);
  }

  /**
   * Returns each angle of a moment as a clip, in the order of {@link Moment#angles}; for any other
   * clip, only itself. The first has the entry's name, and the others {@code NAME~INDEX}.
   */
  public List<ClipEntry> listAngles() {
    if (moment == null) {
      return Collections.singletonList(this);
    }
    List<ClipEntry> clips = new ArrayList<>();
    for (Moment.Angle angle : moment.angles()) {
      clips.add(
          new ClipEntry(
              matchId,
              sequence,
              getEntryName(name) + (clips.isEmpty() ? "" : ANGLE_SEPARATOR + clips.size()),
              title,
              withdrawn,
              angle.durationMs(),
              angle.format(),
              angle.streamId(),
              angle.runs(),
              angle.inMs(),
              angle.outMs(),
              rank,
              ordinal,
              moment));
    }
    return Collections.unmodifiableList(clips);
  }

  /** Returns the element of {@link #listAngles} that has {@code angleName}, or null. */
  public @Nullable ClipEntry findAngle(String angleName) {
    return name.equals(angleName)
        ? this
        : listAngles().stream().filter(clip -> clip.name.equals(angleName)).findAny().orElse(null);
  }

  /** Returns a number that names this angle of this entry within the match. */
  public int getAngleId() {
    int angleIndex = 0;
    while (moment != null
        && angleIndex < moment.angles().size() - 1
        && moment.angles().get(angleIndex).streamId() != streamId) {
      angleIndex++;
    }
    return sequence * Directory.MAX_STREAM_COUNT + angleIndex;
  }

  /** Returns the {@link #sequence} of the entry that holds the angle {@code angleId}. */
  public static int getSequence(int angleId) {
    return angleId / Directory.MAX_STREAM_COUNT;
  }

  /** Returns the position of the in point on the moment's timeline, or 0 without a moment. */
  public int getMomentStartMs() {
    return moment == null
        ? 0
        : moment.angles().stream()
            .filter(angle -> angle.streamId() == streamId)
            .mapToInt(Moment.Angle::startMs)
            .findAny()
            .orElse(0);
  }

  public ClipEntry withMatchId(long newMatchId) {
    return copyEntry(newMatchId, inMs, outMs, rank, ordinal, moment);
  }

  private ClipEntry copyEntry(
      long newMatchId,
      int newInMs,
      int newOutMs,
      Rank newRank,
      int newOrdinal,
      @Nullable Moment newMoment) {
    return new ClipEntry(
        newMatchId,
        sequence,
        name,
        title,
        withdrawn,
        durationMs,
        format,
        streamId,
        runs,
        newInMs,
        newOutMs,
        newRank,
        newOrdinal,
        newMoment);
  }

  static ClipEntry readFrom(WireReader reader, long matchId) {
    int sequence = reader.readInt32("clip sequence", 1, 1 << 24);
    String name = reader.readString();
    String title = reader.readString();
    boolean withdrawn = reader.readBoolean();
    int durationMs = reader.readInt32();
    StreamFormat format = StreamFormats.readFormat(reader);
    int streamId = reader.readInt32();
    List<Run> runs = readRuns(reader, format);
    ClipEntry entry =
        new ClipEntry(
            matchId, sequence, name, title, withdrawn, durationMs, format, streamId, runs);
    // The stored entries of release 81c4eb3 end here.
    return reader.getRemaining() == 0 ? entry : entry.readPresentation(reader);
  }

  static List<Run> readRuns(WireReader reader, StreamFormat format) {
    List<Run> runs = reader.readList(MAX_RUN_COUNT, Run::readFrom);
    WireReader.checkRange(
        "clip segment count",
        runs.stream().mapToInt(Run::count).sum(),
        1,
        getMaxSegmentCount(format.segmentMs()));
    return runs;
  }

  private ClipEntry readPresentation(WireReader reader) {
    int newInMs = reader.readInt32("in point", 0, durationMs);
    int newOutMs = reader.readInt32("out point", newInMs, durationMs);
    return copyEntry(
        matchId,
        newInMs,
        newOutMs,
        Rank.readFrom(reader),
        reader.readInt32("clip ordinal", 0, 1 << 24),
        reader.getRemaining() > 0 && reader.readUint8() == MOMENT_TAG
            ? Moment.readFrom(reader)
            : null);
  }

  @Override
  public int getTypeCode() {
    return TYPE_CODE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeInt32(sequence).writeString(name).writeString(title);
    writer.writeBoolean(withdrawn).writeInt32(durationMs);
    StreamFormats.writeFormat(writer, format).writeInt32(streamId).writeList(runs, Run::writeRun);
    rank.writeTo(writer.writeInt32(inMs).writeInt32(outMs)).writeInt32(ordinal);
    if (moment != null) {
      moment.writeTo(writer.writeInt8(MOMENT_TAG));
    }
  }
}

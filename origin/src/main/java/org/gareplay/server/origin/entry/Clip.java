package org.gareplay.server.origin.entry;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.Names;
import org.jspecify.annotations.Nullable;

/**
 * An item of the catalogue as the operator sees it. Phones learn only of published replays.
 *
 * @param phoneId the ticket of the fan who submitted it, {@link #OPERATOR} or {@link #FANS}
 * @param createdAtMs wall-clock time
 * @param moment all angles of a moment, whose {@code content} is the first; otherwise null
 */
public record Clip(
    String name,
    String title,
    Kind kind,
    State state,
    int phoneId,
    long createdAtMs,
    Content content,
    boolean pinned,
    Feed feed,
    @Nullable MomentCut moment) {
  public static final int OPERATOR = -1;

  /** The submitter of a cut that any number of fans asked for. */
  public static final int FANS = -2;

  /**
   * The saved segments of a clip. A fan's feed has none, and a stream id only once it is live.
   *
   * @param durationMs the length of all segments
   * @param inMs where playback starts, from the start of the first segment
   * @param outMs where playback ends, from the start of the first segment
   */
  public record Content(
      int streamId,
      StreamFormat format,
      List<ClipEntry.Run> runs,
      int durationMs,
      int inMs,
      int outMs) {
    public static final Content NONE = new Content(0, StreamFormat.BASIC, List.of(), 0);

    /** Content that plays whole. */
    public Content(int streamId, StreamFormat format, List<ClipEntry.Run> runs, int durationMs) {
      this(streamId, format, runs, durationMs, 0, durationMs);
    }

    public static Content fromAngle(Moment.Angle angle) {
      return new Content(
          angle.streamId(),
          angle.format(),
          angle.runs(),
          angle.durationMs(),
          angle.inMs(),
          angle.outMs());
    }

    public Moment.Angle toAngle(int startMs) {
      return new Moment.Angle(streamId, format, runs, durationMs, inMs, outMs, startMs);
    }

    public int getPlayedMs() {
      return outMs - inMs;
    }

    /** Returns the top rendition of each segment. */
    public List<SegmentId> listSegments() {
      return runs.stream()
          .flatMapToInt(run -> IntStream.range(run.firstNumber(), run.firstNumber() + run.count()))
          .mapToObj(number -> new SegmentId(streamId, number))
          .toList();
    }

    public int getFirstNumber() {
      return runs.get(0).firstNumber();
    }

    public int getLastNumber() {
      ClipEntry.Run run = runs.get(runs.size() - 1);
      return run.firstNumber() + run.count() - 1;
    }

    /** Returns whether a segment belongs to both. {@code other} must have segments. */
    public boolean overlaps(Content other) {
      return streamId == other.streamId
          && !runs.isEmpty()
          && getFirstNumber() <= other.getLastNumber()
          && other.getFirstNumber() <= getLastNumber();
    }

    public Content withPoints(int newInMs, int newOutMs) {
      return new Content(streamId, format, runs, durationMs, newInMs, newOutMs);
    }
  }

  /**
   * Where a fan's live camera is transcoded.
   *
   * @param endReason why it ended, in words for the fan, or empty
   */
  public record Feed(int hostId, String endReason) {
    /** The format of every feed's stream. */
    public static final StreamFormat FORMAT = new StreamFormat(2000, 2000, List.of(1000, 400));

    /** Of other clips, and of the feeds of release 81c4eb3. */
    public static final Feed NONE = new Feed(-1, "");

    static Feed readFrom(WireReader in) {
      return new Feed(in.readInt8(), in.readString());
    }

    void writeTo(WireWriter writer) {
      writer.writeInt8(hostId).writeString(endReason);
    }
  }

  /** Where the video comes from. */
  public enum Kind {
    /** Segments of a live stream. */
    CUT,
    /** A file, stored under a stream id of its own. */
    UPLOAD,
    /** A fan's live camera. Once approved, it becomes the live stream of the same name. */
    FAN_FEED,
    /** Segments of several live streams, from the same interval. */
    MOMENT
  }

  /** The stage of moderation. Withdrawal is final. */
  public enum State {
    PENDING,
    PUBLISHED,
    /** A fan's camera that stopped without the operator. Its replays stay. */
    ENDED,
    WITHDRAWN
  }

  public Clip {
    Names.checkClipName(name);
    Names.checkTitle(title);
  }

  public Clip(
      String name,
      String title,
      Kind kind,
      State state,
      int phoneId,
      long createdAtMs,
      Content content) {
    this(name, title, kind, state, phoneId, createdAtMs, content, false, Feed.NONE, null);
  }

  /** Returns a published moment, whose content is its first angle. */
  public static Clip createMoment(String name, String title, long createdAtMs, MomentCut moment) {
    Content content = Content.fromAngle(moment.video().angles().get(0));
    return new Clip(
        name,
        title,
        Kind.MOMENT,
        State.PUBLISHED,
        OPERATOR,
        createdAtMs,
        content,
        /* pinned= */ false,
        Feed.NONE,
        moment);
  }

  /** Returns whether the clip has neither ended nor been withdrawn. */
  public boolean isOpen() {
    return state == State.PENDING || state == State.PUBLISHED;
  }

  /** Returns whether this is a fan's camera that is approved, and has not ended. */
  public boolean isApprovedFeed() {
    return state == State.PUBLISHED && kind == Kind.FAN_FEED;
  }

  /** Returns whether the clip is in the phones' catalogue. */
  public boolean isReplay() {
    return state == State.PUBLISHED && kind != Kind.FAN_FEED;
  }

  public ClipEntry.Rank getRank() {
    if (pinned) {
      return ClipEntry.Rank.PINNED;
    }
    return phoneId == OPERATOR ? ClipEntry.Rank.OFFICIAL : ClipEntry.Rank.FAN;
  }

  public int segmentCount() {
    return content.runs.stream().mapToInt(ClipEntry.Run::count).sum();
  }

  public SegmentId firstSegment() {
    return new SegmentId(content.streamId, content.getFirstNumber());
  }

  public List<SegmentId> listSegments() {
    return content.listSegments();
  }

  /** Returns a copy for each angle of a moment, with its content; for another clip, only itself. */
  public List<Clip> listAngles() {
    return moment == null ? List.of(this) : listContents().stream().map(this::withContent).toList();
  }

  /** Returns the content of each of {@link #listAngles}. */
  public List<Content> listContents() {
    return moment == null
        ? List.of(content)
        : moment.video().angles().stream().map(Content::fromAngle).toList();
  }

  /** Returns the record that phones get. */
  public ClipEntry toEntry(long matchId, int sequence, int ordinal) {
    return new ClipEntry(
        matchId,
        sequence,
        name,
        title,
        state == State.WITHDRAWN,
        content.durationMs,
        content.format,
        content.streamId,
        content.runs,
        content.inMs,
        content.outMs,
        getRank(),
        ordinal,
        moment == null ? null : moment.video());
  }

  public Clip withState(State newState) {
    boolean staysPinned = pinned && newState == State.PUBLISHED;
    return new Clip(
        name, title, kind, newState, phoneId, createdAtMs, content, staysPinned, feed, moment);
  }

  public Clip withTitle(String newTitle) {
    return new Clip(
        name, newTitle, kind, state, phoneId, createdAtMs, content, pinned, feed, moment);
  }

  public Clip withPhoneId(int newPhoneId) {
    return new Clip(
        name, title, kind, state, newPhoneId, createdAtMs, content, pinned, feed, moment);
  }

  public Clip withContent(Content newContent) {
    return new Clip(
        name, title, kind, state, phoneId, createdAtMs, newContent, pinned, feed, moment);
  }

  public Clip withPinned(boolean newPinned) {
    return new Clip(
        name, title, kind, state, phoneId, createdAtMs, content, newPinned, feed, moment);
  }

  public Clip withFeed(Feed newFeed) {
    return new Clip(
        name, title, kind, state, phoneId, createdAtMs, content, pinned, newFeed, moment);
  }

  private Clip withMoment(@Nullable MomentCut newMoment) {
    return new Clip(
        name, title, kind, state, phoneId, createdAtMs, content, pinned, feed, newMoment);
  }

  static Clip readFrom(WireReader in) {
    Clip clip = readVersion2(in);
    int inMs = in.readInt32("in point", 0, clip.content.durationMs);
    int outMs = in.readInt32("out point", inMs, clip.content.durationMs);
    return clip.withContent(clip.content.withPoints(inMs, outMs))
        .withPinned(in.readBoolean())
        .withFeed(Feed.readFrom(in))
        .withMoment(clip.kind == Kind.MOMENT ? MomentCut.readFrom(in) : null);
  }

  /** Reads the fields that log entries of version 2 have. */
  static Clip readVersion2(WireReader in) {
    return readFrom(
        in,
        content ->
            new Content(
                content.readInt32(),
                StreamFormats.readFormat(content),
                content.readList(ClipEntry.MAX_RUN_COUNT, ClipEntry.Run::readFrom),
                content.readInt32()));
  }

  static Clip readFrom(WireReader in, Function<WireReader, Content> contentReader) {
    return new Clip(
        in.readString(),
        in.readString(),
        Kind.valueOf(in.readString()),
        State.valueOf(in.readString()),
        in.readInt32(),
        in.readInt64(),
        contentReader.apply(in));
  }

  void writeTo(WireWriter writer) {
    writer.writeString(name).writeString(title).writeString(kind.name()).writeString(state.name());
    writer.writeInt32(phoneId).writeInt64(createdAtMs).writeInt32(content.streamId);
    StreamFormats.writeFormat(writer, content.format)
        .writeList(content.runs, ClipEntry.Run::writeRun)
        .writeInt32(content.durationMs);
    feed.writeTo(writer.writeInt32(content.inMs).writeInt32(content.outMs).writeBoolean(pinned));
    if (moment != null) {
      moment.writeTo(writer);
    }
  }
}

package org.gareplay.server.message;

import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.edge.FeedSelection;
import org.gareplay.protocol.edge.session.CutService;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A message between an origin replica and a publisher or an edge: version, type code, fields. */
@SuppressWarnings("ArrayRecordComponent") // Buffers are passed without copying and never compared.
public sealed interface OriginMessage {
  int VERSION = 6;

  /** A publisher has at most this many segments on their way to the log. */
  int MAX_WINDOW_SEGMENT_COUNT = 32;

  /** Each of those starts within this size, which sustains 25 Mbit/s with commits of 0.6 s. */
  int WINDOW_BYTES = 2 << 20;

  /** Writes the type code and the fields. */
  void writeTo(WireWriter writer);

  default byte[] toBytes() {
    WireWriter writer = new WireWriter().writeInt8(VERSION);
    writeTo(writer);
    return writer.toByteArray();
  }

  static OriginMessage parseMessage(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    WireReader.checkRange("origin protocol version", in.readUint8(), VERSION, VERSION);
    int typeCode = in.readUint8();
    return switch (typeCode) {
      case 1 ->
          new Probe(
              Heartbeat.readFrom(in),
              in.readString(),
              in.readInt64(),
              StreamFormats.readFormat(in),
              PublisherState.readFrom(in),
              readTime(in),
              Capture.readFrom(in),
              in.readInt64(),
              in.readInt64(),
              in.readInt32(),
              new Title(in.readString(), in.readBoolean()),
              PublisherReport.readFrom(in));
      case 2 -> new ProbeReply(in.readInt32(), in.readInt64(), in.readInt64());
      case 3 ->
          new Chunk(
              in.readString(),
              in.readInt64(),
              in.readInt64(),
              StreamFormats.readFormat(in),
              Capture.readFrom(in),
              PictureTiming.readFrom(in),
              in.readBoolean(),
              readChunk(in));
      case 4 ->
          new Acknowledgement(
              in.readInt64(), readRecord(in, Manifest.class), CommitReceipt.readFrom(in));
      case 5 -> new Refusal(in.readInt64(), Refusal.Action.readFrom(in), in.readString());
      case 6 ->
          new Subscription(
              Heartbeat.readFrom(in),
              in.readInt32(),
              in.readInt64(),
              in.readInt32(),
              in.readInt32("clip sequence", 0, 1 << 24),
              in.readInt32("outdated sequence", 0, 1 << 24),
              in.readInt8(),
              in.readBoolean(),
              FeedSelection.readFrom(in));
      case 7 ->
          new Records(
              in.readInt64(),
              in.readInt32(),
              in.readInt32(),
              in.readList(0xffff, element -> readRecord(element, RecordBody.class)),
              in.readBoolean() ? AccessUpdate.readFrom(in) : null);
      case 8 -> new Generation(readRecord(in, GenerationAnnouncement.class), in.readBlob());
      case 9 -> new Fetch(SegmentId.readFrom(in));
      case 10 ->
          new StoredSegment(
              in.readInt64(),
              readRecord(in, Manifest.class),
              in.readList(Manifest.MAX_GENERATION_COUNT, WireReader::readBlob));
      case 11 -> new EdgeMessage(in.readInt32(), in.readBlob());
      case 12 ->
          new LeaderReply(
              in.readUint8(),
              in.readInt64(),
              readTime(in),
              in.readInt64(),
              CommitReceipt.readFrom(in));
      case 13 -> new ChunkProgress();
      case 14 -> new StandbyNotice();
      case 15 -> new ReportConfirmation(in.readInt32());
      case 20 ->
          new ClipPage(
              in.readInt64(),
              in.readList(ClipPage.MAX_COUNT, element -> readRecord(element, ClipEntry.class)));
      case 21 -> new StaleReply(in.readInt64(), readTime(in));
      case 30 -> new PeakRequest(readSector(in));
      case 31 -> SectorPeak.readFrom(in);
      case 70 ->
          new CutBatch(in.readInt64(), in.readList(CutService.MAX_BATCH_SIZE, FanCut::readFrom));
      case 71 -> new CutAnswer(in.readInt64(), FanCut.readFrom(in), CutResult.readFrom(in));
      default -> throw new UnknownTypeException("origin message", typeCode);
    };
  }

  private static SignedRecord readRecord(
      WireReader reader, Class<? extends RecordBody> expectedType) {
    SignedRecord record = SignedRecord.parseRecord(reader.readBlob());
    if (!expectedType.isInstance(record.getBody())) {
      throw new MalformedMessageException("record is not a " + expectedType.getSimpleName());
    }
    return record;
  }

  private static int readSector(WireReader reader) {
    return reader.readInt32("sector", 0, VenueMap.MAX_BLOCK_COUNT - 1);
  }

  /** Reads a match time, in either unit, or {@link MatchClock#UNKNOWN}. */
  static long readTime(WireReader reader) {
    long time = reader.readInt64();
    // The limit is 2,283 years in microseconds, which records can still express in milliseconds.
    if (time < MatchClock.UNKNOWN || time >= 1L << 56) {
      throw new MalformedMessageException("match time is " + time + ", expected -1 to 2^56");
    }
    return time;
  }

  static CaptureChunk readChunk(WireReader reader) {
    boolean keyFrame = reader.readBoolean();
    List<LayerChunk> renditions =
        reader.readList(StreamFormat.MAX_RENDITION_COUNT, OriginMessage::readLayers);
    try {
      return new CaptureChunk(renditions, keyFrame);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException(String.valueOf(e.getMessage()));
    }
  }

  private static int readDuration(WireReader reader) {
    return reader.readInt32("chunk duration", 0, 1 << 24);
  }

  static LayerChunk readLayers(WireReader reader) {
    int durationMs = readDuration(reader);
    boolean endOfSegment = reader.readBoolean();
    return new LayerChunk(reader.readBlob(), reader.readBlob(), durationMs, endOfSegment);
  }

  static WireWriter writeChunk(WireWriter writer, CaptureChunk chunk) {
    return writer
        .writeBoolean(chunk.keyFrame())
        .writeList(
            chunk.renditions(),
            (out, layers) ->
                out.writeInt32(layers.durationMs())
                    .writeBoolean(layers.endOfSegment())
                    .writeBlob(layers.keyBytes())
                    .writeBlob(layers.dependentBytes()));
  }

  /**
   * The part of a client's periodic message that a {@link LeaderReply} answers.
   *
   * @param sentUs the client's monotonic time
   * @param witnessUs the client's reading of match time, or {@link MatchClock#UNKNOWN}
   * @param relayRequested whether a follower should pass the message to the leader
   * @param receipt the latest that a leader has given the client
   */
  record Heartbeat(long sentUs, long witnessUs, boolean relayRequested, CommitReceipt receipt) {
    static Heartbeat readFrom(WireReader in) {
      return new Heartbeat(
          in.readInt64(), readTime(in), in.readBoolean(), CommitReceipt.readFrom(in));
    }

    WireWriter writeTo(WireWriter writer) {
      return receipt.writeTo(
          writer.writeInt64(sentUs).writeInt64(witnessUs).writeBoolean(relayRequested));
    }
  }

  /**
   * The statement of the leader of {@code term} that the log is committed up to {@code index}.
   *
   * @param checksum covers all entries up to {@code index}
   * @param mac authenticates the other fields with the signing key
   */
  record CommitReceipt(long matchId, int term, int index, int checksum, long mac) {
    public static final CommitReceipt NONE = new CommitReceipt(0, 0, 0, 0, 0);

    public static CommitReceipt readFrom(WireReader in) {
      return new CommitReceipt(
          in.readInt64(),
          in.readInt32(),
          in.readInt32("receipt index", 0, Integer.MAX_VALUE),
          in.readInt32(),
          in.readInt64());
    }

    public WireWriter writeTo(WireWriter writer) {
      writer.writeInt64(matchId).writeInt32(term).writeInt32(index);
      return writer.writeInt32(checksum).writeInt64(mac);
    }

    public boolean supersedes(CommitReceipt other) {
      return index > (matchId == other.matchId ? other.index : 0);
    }
  }

  /**
   * Shows a client its path to the leader, and the match time.
   *
   * @param echoedUs the heartbeat's {@code sentUs}, or {@link MatchClock#UNKNOWN} after a chunk
   * @param wallOffsetMs the median replica's wall-clock time minus match time
   */
  record LeaderReply(
      int leaderId, long echoedUs, long matchUs, long wallOffsetMs, CommitReceipt receipt)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeInt8(12)
          .writeInt8(leaderId)
          .writeInt64(echoedUs)
          .writeInt64(matchUs)
          .writeInt64(wallOffsetMs);
      receipt.writeTo(writer);
    }
  }

  /**
   * A publisher's heartbeat to every replica. Only the leader answers.
   *
   * @param publisherId random for each run of a publisher
   * @param format the format of the oldest unacknowledged segment, or else of the next one
   * @param sampledMs the match time in the publisher's latest clock sample, or {@link
   *     MatchClock#UNKNOWN}
   * @param oldest that segment's first chunk, or {@link Capture#NONE} if the publisher is idle
   * @param oldestSequence sequence number of that chunk
   * @param sentSequence sequence number of the next chunk that the publisher sends
   */
  record Probe(
      Heartbeat heartbeat,
      String stream,
      long publisherId,
      StreamFormat format,
      PublisherState state,
      long sampledMs,
      Capture oldest,
      long oldestSequence,
      long sentSequence,
      int attempt,
      Title title,
      PublisherReport report)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      heartbeat.writeTo(writer.writeInt8(1)).writeString(stream).writeInt64(publisherId);
      StreamFormats.writeFormat(writer, format).writeInt8(PublisherState.ALL.indexOf(state));
      oldest.writeTo(writer.writeInt64(sampledMs)).writeInt64(oldestSequence);
      writer.writeInt64(sentSequence).writeInt32(attempt);
      report.writeTo(writer.writeString(title.text()).writeBoolean(title.replacing()));
    }
  }

  /**
   * Locates a chunk in its camera's output.
   *
   * @param token random idempotency key of its segment
   * @param recordedMs the publisher's reading of match time at the end of capture, or {@link
   *     MatchClock#UNKNOWN}
   * @param convertedMs its local time then, converted with its current offset, or {@link
   *     MatchClock#UNKNOWN}
   */
  record Capture(
      long token,
      long previousToken,
      long recordedMs,
      long convertedMs,
      int durationMs,
      CaptureContext context) {
    public static final Capture NONE =
        new Capture(0, 0, MatchClock.UNKNOWN, MatchClock.UNKNOWN, 0, CaptureContext.NONE);

    static Capture readFrom(WireReader in) {
      return new Capture(
          in.readInt64(),
          in.readInt64(),
          readTime(in),
          readTime(in),
          readDuration(in),
          CaptureContext.readFrom(in));
    }

    WireWriter writeTo(WireWriter writer) {
      writer.writeInt64(token).writeInt64(previousToken);
      return context.writeTo(
          writer.writeInt64(recordedMs).writeInt64(convertedMs).writeInt32(durationMs));
    }
  }

  /** What a publisher has learned from leaders. The code is the index in {@link #ALL}. */
  enum PublisherState {
    /** It has no video and expects none, so it only reports and does not claim the stream. */
    IDLE,
    READY,
    /** A leader last answered that the stream has another publisher. */
    STANDBY;

    private static final List<PublisherState> ALL = List.of(values());

    static PublisherState readFrom(WireReader in) {
      return ALL.get(WireReader.checkRange("publisher state", in.readUint8(), 0, ALL.size() - 1));
    }
  }

  /** Tells a publisher that the log holds its spool's number of withheld segments. */
  record ReportConfirmation(int withheldCount) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(15).writeInt32(withheldCount);
    }
  }

  /** Tells a publisher that another one has its stream. */
  record StandbyNotice() implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(14);
    }
  }

  /**
   * A publisher's title for its stream, or "". It replaces another title only until the publisher's
   * first answer, so that a later change of leader does not undo an operator's change.
   */
  record Title(String text, boolean replacing) {
    public static final Title NONE = new Title("", false);
  }

  /** Names the chunk that the leader expects, or -1 if it accepts none until a later probe. */
  record ProbeReply(int attempt, long sentSequence, long nextSequence) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(2).writeInt32(attempt).writeInt64(sentSequence).writeInt64(nextSequence);
    }
  }

  /** A part of a segment's video. */
  record Chunk(
      String stream,
      long publisherId,
      long sequence,
      StreamFormat format,
      Capture capture,
      PictureTiming timing,
      boolean endOfFeed,
      CaptureChunk chunk)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(3).writeString(stream).writeInt64(publisherId).writeInt64(sequence);
      timing.writeTo(capture.writeTo(StreamFormats.writeFormat(writer, format)));
      writeChunk(writer.writeBoolean(endOfFeed), chunk);
    }
  }

  /** Stands for a publisher's incomplete message. The replica that is receiving it creates this. */
  record ChunkProgress() implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(13);
    }
  }

  /** Confirms that a segment is durable on a majority. */
  record Acknowledgement(long segmentToken, SignedRecord manifest, CommitReceipt receipt)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      receipt.writeTo(writer.writeInt8(4).writeInt64(segmentToken).writeBlob(manifest.getBytes()));
    }
  }

  /** Refuses a segment. */
  record Refusal(long segmentToken, Action action, String reason) implements OriginMessage {
    /** What the publisher does with the segment. The code is the index in {@link #ALL}. */
    public enum Action {
      RETRY,
      DISCARD,
      /** Keeps it on disk until an operator publishes or discards it. */
      WITHHOLD;

      private static final List<Action> ALL = List.of(values());

      static Action readFrom(WireReader in) {
        return ALL.get(WireReader.checkRange("refusal action", in.readUint8(), 0, ALL.size() - 1));
      }
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(5).writeInt64(segmentToken).writeInt8(Action.ALL.indexOf(action));
      writer.writeString(reason);
    }
  }

  /**
   * An edge's heartbeat to every replica. The leader answers with what the edge lacks.
   *
   * @param outdatedSequence the edge's clip entries up to this one may have a retired signing key
   * @param relayId the follower through which the edge wants generations, or -1 for none
   * @param replayRequested whether pushes had a gap or have stopped; otherwise they are only
   *     delayed
   */
  record Subscription(
      Heartbeat heartbeat,
      int edgeId,
      long matchId,
      int position,
      int clipSequence,
      int outdatedSequence,
      int relayId,
      boolean replayRequested,
      FeedSelection selection)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      heartbeat
          .writeTo(writer.writeInt8(6))
          .writeInt32(edgeId)
          .writeInt64(matchId)
          .writeInt32(position)
          .writeInt32(clipSequence)
          .writeInt32(outdatedSequence)
          .writeInt8(relayId)
          .writeBoolean(replayRequested);
      selection.writeTo(writer);
    }
  }

  /**
   * Brings an edge that has reached {@code requiredPosition} to {@code position}. A position is a
   * log index.
   */
  record Records(
      long matchId,
      int requiredPosition,
      int position,
      List<SignedRecord> records,
      @Nullable AccessUpdate access)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(7).writeInt64(matchId).writeInt32(requiredPosition).writeInt32(position);
      writer.writeList(records, (out, record) -> out.writeBlob(record.getBytes()));
      writer.writeBoolean(access != null);
      if (access != null) {
        access.writeTo(writer);
      }
    }
  }

  /** A live generation, sent before its segment is durable. */
  record Generation(SignedRecord announcement, byte[] content) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(8).writeBlob(announcement.getBytes()).writeBlob(content);
    }
  }

  /** An opaque message that the leader passes from an edge to {@code edgeId} or to all edges. */
  record EdgeMessage(int edgeId, byte[] payload) implements OriginMessage {
    public EdgeMessage {
      WireReader.checkRange("edge message size", payload.length, 0, 1 << 16);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(11).writeInt32(edgeId).writeBlob(payload);
    }
  }

  /** A new edge's request for each {@link SectorPeak} of its sector that a replica holds. */
  record PeakRequest(int sector) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(30).writeInt32(sector);
    }
  }

  /** An edge's {@code PhonePeak} at the match time {@code timeUs}. */
  record SectorPeak(
      int sector, int edgeId, long matchId, long timeUs, int phoneCount, long timedOutCount)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writeFields(writer.writeInt8(31));
    }

    public void writeFields(WireWriter writer) {
      writer.writeInt32(sector).writeInt32(edgeId).writeInt64(matchId).writeInt64(timeUs);
      writer.writeInt32(phoneCount).writeInt64(timedOutCount);
    }

    public static SectorPeak readFrom(WireReader in) {
      return new SectorPeak(
          readSector(in),
          in.readInt32(),
          in.readInt64(),
          readTime(in),
          in.readInt32(),
          in.readInt64());
    }

    public boolean equalsExceptForTime(SectorPeak other) {
      return other.equals(
          new SectorPeak(sector, edgeId, matchId, other.timeUs, phoneCount, timedOutCount));
    }
  }

  /** An edge's request for a saved segment. */
  record Fetch(SegmentId segment) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      segment.writeTo(writer.writeInt8(9));
    }
  }

  /** A saved segment: the content of each of the manifest's generations. */
  record StoredSegment(long matchId, SignedRecord manifest, List<byte[]> contents)
      implements OriginMessage {
    public StoredSegment {
      int count = ((Manifest) manifest.getBody()).generations().size();
      WireReader.checkRange("content count", contents.size(), count, count);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeInt8(10)
          .writeInt64(matchId)
          .writeBlob(manifest.getBytes())
          .writeList(contents, WireWriter::writeBlob);
    }
  }

  /**
   * Clip entries: in ascending order those that precede a replay, or in descending order those that
   * the edge has under a retired signing key.
   */
  record ClipPage(long matchId, List<SignedRecord> entries) implements OriginMessage {
    public static final int MAX_COUNT = 500;

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(20).writeInt64(matchId);
      writer.writeList(entries, (out, record) -> out.writeBlob(record.getBytes()));
    }
  }

  /** The match time of a replica without a majority, for an edge that has reached no leader. */
  record StaleReply(long echoedUs, long matchUs) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(21).writeInt64(echoedUs).writeInt64(matchUs);
    }
  }

  /** An edge's request for fans' cuts. Each gets a {@link CutAnswer}. */
  record CutBatch(long batchId, List<FanCut> cuts) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(70).writeInt64(batchId).writeList(cuts, FanCut::writeCut);
    }
  }

  record CutAnswer(long batchId, FanCut cut, CutResult result) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      result.writeTo(FanCut.writeCut(writer.writeInt8(71).writeInt64(batchId), cut));
    }
  }
}

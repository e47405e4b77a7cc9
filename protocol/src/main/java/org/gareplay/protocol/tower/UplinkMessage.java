package org.gareplay.protocol.tower;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.FrameTags;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The messages that a phone sends to an edge: a type byte, then the fields in order. */
public sealed interface UplinkMessage {
  byte[] toBytes();

  /**
   * Parses a message. Bytes after the known fields are ignored, so later versions can add fields.
   */
  static UplinkMessage parseMessage(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int typeCode = reader.readUint8();
    return switch (typeCode) {
      case Ping.TYPE_CODE -> new Ping(reader.readInt64(), reader.readBoolean());
      case Status.TYPE_CODE -> {
        int version = reader.readUint8();
        yield version == Frame.VERSION ? Status.readFrom(reader) : new ForeignStatus(version);
      }
      case Heartbeat.TYPE_CODE -> Heartbeat.readFrom(reader);
      case RecordRequest.TYPE_CODE -> new RecordRequest(RecordKey.readFrom(reader));
      case SymbolRequest.TYPE_CODE ->
          new SymbolRequest(
              SegmentId.readFrom(reader),
              reader.readList(Manifest.MAX_GENERATION_COUNT, Deficit::readFrom),
              reader.readList(Manifest.MAX_GENERATION_COUNT, Deficit::readFrom),
              reader.readBoolean(),
              reader.readBoolean());
      case StripeRequest.TYPE_CODE ->
          new StripeRequest(FrameBody.ReplayRequest.Part.readFrom(reader), reader.readInt64());
      case RelayReport.TYPE_CODE ->
          new RelayReport(
              reader.readInt32(),
              reader.readUint16(),
              reader.readInt32("queuedByteCount", 0, Integer.MAX_VALUE),
              reader.readUint16(),
              reader.readUint8(),
              reader.readUint16());
      case DeliveryReport.TYPE_CODE -> DeliveryReport.readFrom(reader);
      case HearingReport.TYPE_CODE -> HearingReport.readFrom(reader);
      case LatePlayback.TYPE_CODE -> LatePlayback.readFrom(reader);
      case ClipInterest.TYPE_CODE ->
          new ClipInterest(
              reader.readInt32(), reader.readUint16(), reader.readUint16(), reader.readBoolean());
      case Leave.TYPE_CODE -> new Leave(reader.readInt8());
      case ChecksumRequest.TYPE_CODE ->
          new ChecksumRequest(SegmentId.readFrom(reader), reader.readInt64(), reader.readBoolean());
      case TimeProofRequest.TYPE_CODE ->
          new TimeProofRequest(reader.readInt32(), reader.readUint16(), reader.readInt64());
      case CutRequest.TYPE_CODE -> new CutRequest(reader.readInt64(), FanCut.readFrom(reader));
      default -> throw new UnknownTypeException("uplink message", typeCode);
    };
  }

  /** Reads a time, and rejects one whose difference from a match time could overflow. */
  private static long readTimeUs(WireReader reader, String field) {
    long timeUs = reader.readInt64();
    if (timeUs < -Times.MAX_US || timeUs > Times.MAX_US) {
      throw new MalformedMessageException(
          field + " is " + timeUs + ", expected a magnitude of at most " + Times.MAX_US);
    }
    return timeUs;
  }

  /**
   * Asks for the edge's time without enrolling; phones use it to find a working edge.
   *
   * @param selected whether the phone accepts duty from this edge
   */
  record Ping(long sentAtUs, boolean selected) implements UplinkMessage {
    static final int TYPE_CODE = 1;

    public Ping(long sentAtUs) {
      this(sentAtUs, false);
    }

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeInt64(sentAtUs)
          .writeBoolean(selected)
          .toByteArray();
    }
  }

  /** Asks for the edge's time on behalf of a neighbour that reaches no edge. */
  record TimeProofRequest(int phoneId, int ticketBlock, long nonce) implements UplinkMessage {
    static final int TYPE_CODE = 12;

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeInt32(phoneId)
          .writeInt16(ticketBlock)
          .writeInt64(nonce)
          .toByteArray();
    }
  }

  /** The newest signed state that a phone holds; the edge answers with what is newer. */
  record RecordVersions(
      int rotationCount,
      long directoryVersion,
      int clipSequence,
      int latestSegment,
      long timelineMs,
      long matchId,
      int keyEpoch) {
    private static final RecordVersions NONE = new RecordVersions(0, -1, 0, -1, 0, 0, 0);

    /** Returns what the phone holds of match {@code currentMatchId}. */
    public RecordVersions selectMatch(long currentMatchId) {
      return matchId == currentMatchId ? this : NONE;
    }
  }

  /**
   * The senders that a phone heard in one epoch of match time, whose number wraps.
   *
   * @param rssi whether its radio measures signal strengths, which a probe needs
   */
  record Reach(int epoch, int senderCount, boolean rssi) {
    public static final Reach UNKNOWN = new Reach(0, 0, false);

    /** Each head has at least two turns in this time. */
    public static final long EPOCH_US = 1_000_000;

    public static final int EPOCH_MASK = 0xff;
  }

  /**
   * What a phone has measured on its links.
   *
   * @param downlinkKbps the rate at which symbols have arrived from the edge, or 0 if unknown
   */
  record RadioReport(Reach reach, Placement placement, int downlinkKbps) {}

  /**
   * A phone's statement that it acts as a head, from which a new edge continues without a gap.
   *
   * @param stripedAtUs edge time of the newest tower symbols that it relays, or 0 if it got none
   * @param position its turn among {@code headCount}
   * @param standIn whether it transmits at the position of another head
   */
  record HeadClaim(
      long stripedAtUs, int watchedMask, int position, int headCount, boolean standIn) {
    static @Nullable HeadClaim readFrom(WireReader reader) {
      int maxCount = DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
      return reader.readBoolean()
          ? new HeadClaim(
              readTimeUs(reader, "stripedAtUs"),
              reader.readUint16(),
              reader.readUint8(),
              WireReader.checkRange("head count", reader.readUint8(), 1, maxCount),
              reader.readBoolean())
          : null;
    }

    static WireWriter writeTo(WireWriter writer, @Nullable HeadClaim claim) {
      writer.writeBoolean(claim != null);
      if (claim != null) {
        writer.writeInt64(claim.stripedAtUs).writeInt16(claim.watchedMask);
        writer.writeInt8(claim.position).writeInt8(claim.headCount).writeBoolean(claim.standIn);
      }
      return writer;
    }
  }

  /**
   * Enrols a phone or refreshes its soft state.
   *
   * @param requestedAtUs edge time of the newest status request received, which confirms all
   *     earlier downloads
   * @param streamId the watched stream, or 0
   */
  record Status(
      long sentAtUs,
      long requestedAtUs,
      Ticket ticket,
      int block,
      int streamId,
      int batteryPercent,
      boolean headDutyAllowed,
      RecordVersions versions,
      RadioReport radio,
      PlaybackReport playback,
      @Nullable HeadClaim claim)
      implements UplinkMessage {
    /** Below this charge a phone does not relay, unless no other phone can replace a head. */
    public static final int LOW_BATTERY_PERCENT = 15;

    static final int TYPE_CODE = 2;

    static Status readFrom(WireReader reader) {
      long sentAtUs = reader.readInt64();
      long requestedAtUs = reader.readInt64();
      Ticket ticket = new Ticket(reader.readInt32(), reader.readUint16(), reader.readString());
      int block = reader.readUint16();
      int streamId = reader.readInt32();
      int batteryPercent = reader.readUint8();
      boolean headDutyAllowed = reader.readBoolean();
      RecordVersions versions =
          new RecordVersions(
              reader.readUint8(),
              reader.readInt64(),
              reader.readInt32(),
              reader.readInt32(),
              reader.readInt48(),
              reader.readInt64(),
              reader.readUint16());
      Reach reach = new Reach(reader.readUint8(), reader.readUint16(), reader.readBoolean());
      int downlinkKbps = reader.readUint16();
      PlaybackReport playback = PlaybackReport.readFrom(reader);
      HeadClaim claim = HeadClaim.readFrom(reader);
      Placement placement = Placement.fromCode(reader.readUint8());
      return new Status(
          sentAtUs,
          requestedAtUs,
          ticket,
          block,
          streamId,
          batteryPercent,
          headDutyAllowed,
          versions,
          new RadioReport(reach, placement, downlinkKbps),
          playback,
          claim);
    }

    @Override
    public byte[] toBytes() {
      WireWriter writer = new WireWriter(128).writeInt8(TYPE_CODE).writeInt8(Frame.VERSION);
      writer.writeInt64(sentAtUs).writeInt64(requestedAtUs);
      writer
          .writeInt32(ticket.phoneId())
          .writeInt16(ticket.block())
          .writeString(ticket.authenticator());
      writer
          .writeInt16(block)
          .writeInt32(streamId)
          .writeInt8(batteryPercent)
          .writeBoolean(headDutyAllowed);
      writer.writeInt8(versions.rotationCount).writeInt64(versions.directoryVersion);
      writer.writeInt32(versions.clipSequence).writeInt32(versions.latestSegment);
      writer
          .writeInt48(versions.timelineMs)
          .writeInt64(versions.matchId)
          .writeInt16(versions.keyEpoch);
      writer
          .writeInt8(radio.reach.epoch)
          .writeInt16(radio.reach.senderCount)
          .writeBoolean(radio.reach.rssi)
          .writeInt16(radio.downlinkKbps);

      playback.writeTo(writer);
      return HeadClaim.writeTo(writer, claim).writeInt8(radio.placement.code).toByteArray();
    }
  }

  /** Repeats playback reports that no edge has confirmed, oldest first. */
  record LatePlayback(long sentAtUs, List<Entry> entries) implements UplinkMessage {
    public static final int MAX_ENTRY_COUNT = 16;

    static final int TYPE_CODE = 50;

    /**
     * One report.
     *
     * @param reportedAtUs the {@code sentAtUs} of its status, by which an edge detects a duplicate
     * @param sentBefore whether any edge may have counted it
     */
    public record Entry(
        long reportedAtUs, long matchId, boolean sentBefore, PlaybackReport report) {}

    static LatePlayback readFrom(WireReader reader) {
      return new LatePlayback(
          readTimeUs(reader, "sentAtUs"),
          reader.readList(
              MAX_ENTRY_COUNT,
              in ->
                  new Entry(
                      readTimeUs(in, "reportedAtUs"),
                      in.readInt64(),
                      in.readBoolean(),
                      PlaybackReport.readFrom(in))));
    }

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeInt64(sentAtUs)
          .writeList(
              entries,
              (out, entry) ->
                  entry.report.writeTo(
                      out.writeInt64(entry.reportedAtUs)
                          .writeInt64(entry.matchId)
                          .writeBoolean(entry.sentBefore)))
          .toByteArray();
    }
  }

  /** A status of another protocol version. Version 1 began it with a byte of 0 or 255. */
  record ForeignStatus(int version) implements UplinkMessage {
    @Override
    public byte[] toBytes() {
      return new byte[] {Status.TYPE_CODE, (byte) version};
    }
  }

  /**
   * A head of the own cluster that a phone has heard, and its video frames since the last report.
   *
   * @param tagSample of one of its frames since then; see {@link FrameTags}
   */
  record PeerReport(int phoneId, int ageMs, int frameCount, int tagSample) {
    private static final int FRAME_COUNT_BITS = 11;
    private static final int MAX_FRAME_COUNT = (1 << FRAME_COUNT_BITS) - 1;
    private static final int AGE_SHIFT = FRAME_COUNT_BITS + FrameTags.SAMPLE_BITS;
    private static final int MAX_AGE_MS = -1 >>> AGE_SHIFT;

    static PeerReport readFrom(WireReader reader) {
      int phoneId = reader.readInt32();
      int fields = reader.readInt32();
      return new PeerReport(
          phoneId,
          fields >>> AGE_SHIFT,
          (fields >> FrameTags.SAMPLE_BITS) & MAX_FRAME_COUNT,
          fields & ((1 << FrameTags.SAMPLE_BITS) - 1));
    }

    /** Writes the report. The age and the count saturate. */
    void writeTo(WireWriter writer) {
      writer
          .writeInt32(phoneId)
          .writeInt32(
              (Math.min(ageMs, MAX_AGE_MS) << AGE_SHIFT)
                  | (Math.min(frameCount, MAX_FRAME_COUNT) << FrameTags.SAMPLE_BITS)
                  | tagSample);
    }
  }

  /** By how much a phone's probe was stronger than the reporting head. */
  record Comparison(int phoneId, int advantageDb) {}

  /**
   * The periodic report of a head or a standby.
   *
   * @param clockUs the turn clock at {@code sentAtUs}
   * @param receivedUpToUs edge time of the newest time reply, received {@code holdMs} ago
   * @param backlogMs age of the oldest stripe that is not completely transmitted
   * @param polluterId a head whose symbols were repeatedly wrong, or -1
   * @param silenceMs for how long the radio has received nothing
   * @param peers a head also lists itself, with the video frames that it has sent
   * @param claim null for a standby
   */
  record Heartbeat(
      long sentAtUs,
      long clockUs,
      long receivedUpToUs,
      int holdMs,
      int backlogMs,
      int polluterId,
      int silenceMs,
      List<PeerReport> peers,
      List<Comparison> comparisons,
      @Nullable HeadClaim claim)
      implements UplinkMessage {
    /** A head's pace: three intervals and a fast round trip leave the median failover at 250 ms. */
    public static final long INTERVAL_US = 50_000;

    /** All standbys together send less than half as often as the heads. */
    public static final long STANDBY_INTERVAL_US = 5 * INTERVAL_US;

    public static final int MAX_PEER_COUNT = 3 * DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
    static final int TYPE_CODE = 3;

    /** Returns the video frames that {@code peers} lists for {@code phoneId}, or 0. */
    public int getFrameCount(int phoneId) {
      for (PeerReport peer : peers) {
        if (peer.phoneId == phoneId) {
          return peer.frameCount;
        }
      }
      return 0;
    }

    static Heartbeat readFrom(WireReader reader) {
      return new Heartbeat(
          reader.readInt64(),
          readTimeUs(reader, "clockUs"),
          readTimeUs(reader, "receivedUpToUs"),
          reader.readUint16(),
          reader.readUint16(),
          reader.readInt32(),
          reader.readUint16(),
          reader.readList(MAX_PEER_COUNT, PeerReport::readFrom),
          reader.readList(MAX_PEER_COUNT, in -> new Comparison(in.readInt32(), in.readInt8())),
          HeadClaim.readFrom(reader));
    }

    @Override
    public byte[] toBytes() {
      WireWriter writer =
          new WireWriter(128).writeInt8(TYPE_CODE).writeInt64(sentAtUs).writeInt64(clockUs);
      writer
          .writeInt64(receivedUpToUs)
          .writeInt16(holdMs)
          .writeInt16(backlogMs)
          .writeInt32(polluterId)
          .writeInt16(silenceMs);
      writer.writeList(peers, (out, peer) -> peer.writeTo(out));
      writer.writeList(
          comparisons, (out, peer) -> out.writeInt32(peer.phoneId).writeInt8(peer.advantageDb));
      return HeadClaim.writeTo(writer, claim).toByteArray();
    }
  }

  /**
   * A head's measurements for the scheduler.
   *
   * @param sentFrameCount the proactive frames that the head transmitted in {@code epoch}
   * @param queuedByteCount the payload of the quota that the head has not transmitted yet
   * @param downlinkKbps the rate at which stripes arrive, or 0 if it is unknown
   * @param usablePercent the share of its turns that control frames and other senders leave
   * @param overheardMask the streams that phones without a tower link have asked for
   */
  record RelayReport(
      int epoch,
      int sentFrameCount,
      int queuedByteCount,
      int downlinkKbps,
      int usablePercent,
      int overheardMask)
      implements UplinkMessage {
    static final int TYPE_CODE = 20;

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeInt32(epoch)
          .writeInt16(sentFrameCount)
          .writeInt32(queuedByteCount)
          .writeInt16(downlinkKbps)
          .writeInt8(usablePercent)
          .writeInt16(overheardMask)
          .toByteArray();
    }
  }

  /**
   * What a phone has received of the heads' live quotas.
   *
   * @param frameCounts for each epoch up to {@code lastEpoch}
   * @param probeCounts by {@link Probe}, since the previous report
   * @param missed whether a live segment since the previous report did not play whole
   * @param fetching whether the phone waits for saved segments
   */
  record DeliveryReport(
      int lastEpoch,
      List<Integer> frameCounts,
      List<Integer> probeCounts,
      boolean missed,
      boolean fetching)
      implements UplinkMessage {
    /** Two groups of pictures: the time from the start of a segment's capture to its deadline. */
    public static final int EPOCH_COUNT = 16;

    public static final long EPOCH_US = 250_000;

    /** The epochs between two reports: about the span over which the code averages the loss. */
    public static final int RECENT_EPOCH_COUNT = 4;

    static final int TYPE_CODE = 21;

    /**
     * Returns the epoch of a match time. Epoch numbers wrap, so only differences are meaningful.
     */
    public static int getEpoch(long timeUs) {
      return (int) Math.floorDiv(timeUs, EPOCH_US);
    }

    static DeliveryReport readFrom(WireReader reader) {
      return new DeliveryReport(
          reader.readInt32(),
          reader.readList(EPOCH_COUNT, WireReader::readUint16),
          Arrays.asList(reader.readUint16(), reader.readUint16(), reader.readUint16()),
          reader.readBoolean(),
          reader.readBoolean());
    }

    @Override
    public byte[] toBytes() {
      WireWriter writer =
          new WireWriter()
              .writeInt8(TYPE_CODE)
              .writeInt32(lastEpoch)
              .writeList(frameCounts, WireWriter::writeInt16);
      probeCounts.forEach(writer::writeInt16);
      return writer.writeBoolean(missed).writeBoolean(fetching).toByteArray();
    }
  }

  /** The frames per second that a head receives from the heads of {@code block}. */
  record HeardBlock(int block, int frameRate) {
    public static HeardBlock readFrom(WireReader reader) {
      return new HeardBlock(reader.readUint16(), reader.readUint16());
    }

    public static void writeTo(WireWriter writer, HeardBlock heard) {
      writer.writeInt16(heard.block).writeInt16(heard.frameRate);
    }
  }

  /**
   * The frames per second that a head sends, how many blocks it hears at all, and the best of them.
   */
  record HearingReport(int sentFrameRate, int heardBlockCount, List<HeardBlock> blocks)
      implements UplinkMessage {
    /**
     * A block's neighbours on all sides, and a few more: enough to connect all that share the air.
     */
    public static final int MAX_BLOCK_COUNT = 16;

    static final int TYPE_CODE = 22;

    /**
     * Creates a report of the highest of {@code countsByBlock}, which {@code factor} turns into
     * rates.
     */
    public static HearingReport createReport(
        double sentFrameRate,
        int heardBlockCount,
        Map<Integer, Integer> countsByBlock,
        double factor) {
      return new HearingReport(
          (int) Math.min(0xffff, Math.round(sentFrameRate)),
          heardBlockCount,
          countsByBlock.entrySet().stream()
              .sorted(Map.Entry.<Integer, Integer>comparingByValue().reversed())
              .limit(MAX_BLOCK_COUNT)
              .map(
                  entry ->
                      new HeardBlock(
                          entry.getKey(),
                          (int) Math.min(0xffff, Math.round(factor * entry.getValue()))))
              .collect(Collectors.toList()));
    }

    public static HearingReport readFrom(WireReader reader) {
      return new HearingReport(
          reader.readUint16(),
          reader.readUint16(),
          reader.readList(MAX_BLOCK_COUNT, HeardBlock::readFrom));
    }

    public WireWriter writeTo(WireWriter writer) {
      return writer
          .writeInt16(sentFrameRate)
          .writeInt16(heardBlockCount)
          .writeList(blocks, HeardBlock::writeTo);
    }

    @Override
    public byte[] toBytes() {
      return writeTo(new WireWriter().writeInt8(TYPE_CODE)).toByteArray();
    }
  }

  /** Asks for a record that the radio did not deliver. */
  record RecordRequest(RecordKey key) implements UplinkMessage {
    /** A request for a timeline subscribes to the live records; the phone renews it this often. */
    public static final long RENEWAL_INTERVAL_US = 1_000_000;

    static final int TYPE_CODE = 4;

    @Override
    public byte[] toBytes() {
      WireWriter writer = new WireWriter().writeInt8(TYPE_CODE);
      key.writeTo(writer);
      return writer.toByteArray();
    }
  }

  /**
   * Asks for a direct download, which the edge admits from its budget or ignores.
   *
   * @param segment the newest one; a top-up may also name generations of earlier segments
   * @param deficits what decodes together with the window symbols that the phone holds
   * @param ownDeficits what each lacks by itself, for an edge that cannot send all of {@code
   *     deficits}
   * @param early whether it only shortens the wait, so that a later request would still be in time
   * @param forClip whether a camera's saved segment is for a cut, and so has no claim to the
   *     permits and bytes of recovery
   */
  record SymbolRequest(
      SegmentId segment,
      List<Deficit> deficits,
      List<Deficit> ownDeficits,
      boolean early,
      boolean forClip)
      implements UplinkMessage {
    /** The most that an edge sends of a dependent layer: one generation of the largest size. */
    public static final int MAX_LAYER_BYTES =
        GenerationInfo.MAX_SYMBOL_COUNT * RadioProfile.MAX_FRAME_BYTES;

    static final int TYPE_CODE = 5;

    public SymbolRequest(SegmentId segment, List<Deficit> deficits) {
      this(segment, deficits, false);
    }

    public SymbolRequest(SegmentId segment, List<Deficit> deficits, boolean early) {
      this(segment, deficits, Collections.emptyList(), early, false);
    }

    @Override
    public byte[] toBytes() {
      return segment
          .writeTo(new WireWriter().writeInt8(TYPE_CODE))
          .writeList(deficits, (out, deficit) -> deficit.writeTo(out))
          .writeList(ownDeficits, (out, deficit) -> deficit.writeTo(out))
          .writeBoolean(early)
          .writeBoolean(forClip)
          .toByteArray();
    }
  }

  /**
   * Asks for the checksums of a polluted generation.
   *
   * @param personal whether to use a seed that no other phone receives
   */
  record ChecksumRequest(SegmentId segment, long generationId, boolean personal)
      implements UplinkMessage {
    static final int TYPE_CODE = 10;

    @Override
    public byte[] toBytes() {
      return segment
          .writeTo(new WireWriter().writeInt8(TYPE_CODE))
          .writeInt64(generationId)
          .writeBoolean(personal)
          .toByteArray();
    }
  }

  /**
   * The phone lacks most of a clip from {@code firstIndex} to before {@code endIndex}. An empty
   * range ends the interest.
   *
   * @param clipId see {@link org.gareplay.protocol.record.ClipEntry#getAngleId}
   * @param waiting false if it has requested another angle of the same moment
   */
  record ClipInterest(int clipId, int firstIndex, int endIndex, boolean waiting)
      implements UplinkMessage {
    /** A waiting phone repeats its interest this often. */
    public static final long RENEWAL_INTERVAL_US = 1_000_000;

    static final int TYPE_CODE = 60;

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeInt32(clipId)
          .writeInt16(firstIndex)
          .writeInt16(endIndex)
          .writeBoolean(waiting)
          .toByteArray();
    }
  }

  /** A head forwards a replay request, and says which generations it can send from its cache. */
  record StripeRequest(FrameBody.ReplayRequest.Part part, long cachedMask)
      implements UplinkMessage {
    static final int TYPE_CODE = 6;

    @Override
    public byte[] toBytes() {
      return part.writeTo(new WireWriter().writeInt8(TYPE_CODE))
          .writeInt64(cachedMask)
          .toByteArray();
    }
  }

  /**
   * Ends a phone's enrolment at this edge.
   *
   * @param choice the next edge among its block's choices, from 0, or {@link #OTHER_BLOCK}
   */
  record Leave(int choice) implements UplinkMessage {
    public static final int OTHER_BLOCK = -1;
    static final int TYPE_CODE = 7;

    @Override
    public byte[] toBytes() {
      return new WireWriter().writeInt8(TYPE_CODE).writeInt8(choice).toByteArray();
    }
  }

  /** Asks the origin to publish a replay. A repetition has the same {@code requestId}. */
  record CutRequest(long requestId, FanCut cut) implements UplinkMessage {
    static final int TYPE_CODE = 70;

    @Override
    public byte[] toBytes() {
      return FanCut.writeCut(new WireWriter().writeInt8(TYPE_CODE).writeInt64(requestId), cut)
          .toByteArray();
    }
  }
}

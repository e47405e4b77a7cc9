package org.gareplay.protocol.tower;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The messages that an edge sends to a phone: a type byte, then the fields in order. */
public sealed interface DownlinkMessage {
  byte[] toBytes();

  /**
   * Parses a message. Bytes after the known fields are ignored, so later versions can add fields.
   */
  static DownlinkMessage parseMessage(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int typeCode = reader.readUint8();
    return switch (typeCode) {
      case TimeReply.TYPE_CODE -> TimeReply.readFrom(reader);
      case TicketRejected.TYPE_CODE -> TicketRejected.readFrom(reader);
      case KeyDelivery.TYPE_CODE -> new KeyDelivery(KeyGrant.Sealed.readFrom(reader));
      case Dismissal.TYPE_CODE -> new Dismissal();
      case HeadAssignment.TYPE_CODE -> HeadAssignment.readFrom(reader);
      case ProbeRequest.TYPE_CODE -> new ProbeRequest(reader.readInt32());
      case ServiceEvidence.TYPE_CODE -> ServiceEvidence.readFrom(reader);
      case RecordDelivery.TYPE_CODE ->
          new RecordDelivery(
              SignedRecord.parseRecord(reader.readBlob()),
              reader.readUint16() / RecordDelivery.COUNT_SCALE);
      case Stripe.TYPE_CODE -> Stripe.readFrom(reader);
      case StatusRequest.TYPE_CODE -> new StatusRequest(reader.readInt64());
      case PushNotice.TYPE_CODE ->
          new PushNotice(
              reader.readInt32(), reader.readList(PushBatch.MAX_COUNT, PushBatch::readFrom));
      case Redirect.TYPE_CODE -> new Redirect(reader.readUint8());
      case Checksums.TYPE_CODE ->
          new Checksums(reader.readInt64(), reader.readInt64(), reader.readBlob());
      case TimeProofDelivery.TYPE_CODE ->
          new TimeProofDelivery(FrameBody.TimeProof.readFrom(reader));
      case LookupResult.TYPE_CODE -> new LookupResult(reader.readInt32(), reader.readInt32());
      case PlaybackConfirmation.TYPE_CODE -> new PlaybackConfirmation(reader.readInt64());
      case CutReply.TYPE_CODE -> new CutReply(reader.readInt64(), CutResult.readFrom(reader));
      default -> throw new UnknownTypeException("downlink message", typeCode);
    };
  }

  /** Returns whether an encoded message carries video, without parsing it. */
  static boolean isVideo(byte[] bytes) {
    return bytes.length > Stripe.HEADER_BYTES && bytes[0] == Stripe.TYPE_CODE;
  }

  /**
   * Answers a request that the phone sent at {@code requestSentAtUs}.
   *
   * @param playbackCounted whether the edge has counted the request's playback reports
   * @param confirmationPending whether the counted reports still need a {@link
   *     PlaybackConfirmation}
   */
  record TimeReply(
      long requestSentAtUs,
      long edgeTimeUs,
      FeedState feed,
      boolean playbackCounted,
      boolean confirmationPending)
      implements DownlinkMessage {
    static final int TYPE_CODE = 1;
    private static final List<FeedState> STATES = Arrays.asList(FeedState.values());
    private static final int PLAYBACK_COUNTED_FLAG = 0x80;

    public TimeReply(long requestSentAtUs, long edgeTimeUs) {
      this(requestSentAtUs, edgeTimeUs, FeedState.FRESH);
    }

    public TimeReply(long requestSentAtUs, long edgeTimeUs, FeedState feed) {
      this(requestSentAtUs, edgeTimeUs, feed, false, false);
    }

    static TimeReply readFrom(WireReader reader) {
      long requestSentAtUs = reader.readInt64();
      // The phone's clock follows it, and must stay valid in a Heartbeat.
      long edgeTimeUs = reader.readInt64();
      if (edgeTimeUs < -Times.MAX_US / 2 || edgeTimeUs > Times.MAX_US / 2) {
        throw new MalformedMessageException(
            "edgeTimeUs is "
                + edgeTimeUs
                + ", expected a magnitude of at most "
                + Times.MAX_US / 2);
      }
      int flags = reader.readUint8();
      boolean counted = (flags & PLAYBACK_COUNTED_FLAG) != 0;
      return new TimeReply(
          requestSentAtUs,
          edgeTimeUs,
          STATES.get(
              WireReader.checkRange(
                  "feed state", flags & ~PLAYBACK_COUNTED_FLAG, 0, STATES.size() - 1)),
          counted,
          counted && reader.getRemaining() > 0 && reader.readBoolean());
    }

    @Override
    public byte[] toBytes() {
      WireWriter writer =
          new WireWriter(19)
              .writeInt8(TYPE_CODE)
              .writeInt64(requestSentAtUs)
              .writeInt64(edgeTimeUs)
              .writeInt8(STATES.indexOf(feed) | (playbackCounted ? PLAYBACK_COUNTED_FLAG : 0));
      return (confirmationPending ? writer.writeInt8(1) : writer).toByteArray();
    }
  }

  /** The phone's protocol version is not the edge's {@code version}, or its ticket is invalid. */
  record TicketRejected(int version, boolean revoked) implements DownlinkMessage {
    static final int TYPE_CODE = 2;

    public TicketRejected(int version) {
      this(version, false);
    }

    /** Any phone must read any edge's version, so only its own version has further fields. */
    static TicketRejected readFrom(WireReader reader) {
      int version = reader.readUint8();
      return new TicketRejected(version, version == Frame.VERSION && reader.readBoolean());
    }

    @Override
    public byte[] toBytes() {
      return new byte[] {TYPE_CODE, (byte) version, (byte) (revoked ? 1 : 0)};
    }
  }

  /** Answers the status of a phone that lacks the newest content key. */
  record KeyDelivery(KeyGrant.Sealed grant) implements DownlinkMessage {
    /** The connection already shows that the grant is fresh. */
    public static final long NONCE = 0;

    static final int TYPE_CODE = 40;

    @Override
    public byte[] toBytes() {
      return grant.writeTo(new WireWriter().writeInt8(TYPE_CODE)).toByteArray();
    }
  }

  /** Ends the phone's duty as a head or a standby. */
  record Dismissal() implements DownlinkMessage {
    static final int TYPE_CODE = 3;

    @Override
    public byte[] toBytes() {
      return new byte[] {TYPE_CODE};
    }
  }

  /**
   * Makes the phone a head or a standby, or updates its parameters.
   *
   * @param headIds the cluster's heads, or {@link #VACANT}, in the order of their turns
   * @param standbyIds the cluster's standbys, in the order in which they take over; a phone that is
   *     in neither list is a standby that follows them
   * @param standInPosition where the receiver transmits as a stand-in, or {@link #NO_POSITION}
   * @param urgent whether the receiver starts for a loss, and so waits for no turn or stripe
   */
  record HeadAssignment(
      ClusterSchedule schedule,
      List<Integer> headIds,
      List<Integer> standbyIds,
      int standInPosition,
      boolean urgent)
      implements DownlinkMessage {
    public static final int MAX_HEAD_COUNT = 5;

    /** Enough to replace all heads after a fault that also disables half of the other phones. */
    public static final int MAX_STANDBY_COUNT = 2 * MAX_HEAD_COUNT;

    public static final int VACANT = -1;
    public static final int NO_POSITION = -1;
    static final int TYPE_CODE = 4;

    public HeadAssignment(
        ClusterSchedule schedule, List<Integer> headIds, List<Integer> standbyIds) {
      this(schedule, headIds, standbyIds, NO_POSITION, false);
    }

    static HeadAssignment readFrom(WireReader reader) {
      ClusterSchedule schedule = ClusterSchedule.readFrom(reader);
      List<Integer> headIds = reader.readList(MAX_HEAD_COUNT, WireReader::readInt32);
      return new HeadAssignment(
          schedule,
          headIds,
          reader.readList(MAX_STANDBY_COUNT, WireReader::readInt32),
          WireReader.checkRange(
              "standInPosition", reader.readInt8(), NO_POSITION, headIds.size() - 1),
          reader.readBoolean());
    }

    /** Returns where the receiver {@code phoneId} transmits, or {@link #NO_POSITION}. */
    public int getPosition(int phoneId) {
      return standInPosition == NO_POSITION ? headIds.indexOf(phoneId) : standInPosition;
    }

    public HeadAssignment withTerm(int nextStandInPosition, boolean nextUrgent) {
      return new HeadAssignment(schedule, headIds, standbyIds, nextStandInPosition, nextUrgent);
    }

    @Override
    public byte[] toBytes() {
      return schedule
          .writeTo(new WireWriter().writeInt8(TYPE_CODE))
          .writeList(headIds, WireWriter::writeInt32)
          .writeList(standbyIds, WireWriter::writeInt32)
          .writeInt8(standInPosition)
          .writeBoolean(urgent)
          .toByteArray();
    }
  }

  /** Asks a phone to answer the next frame of the head {@code headId} with a probe. */
  record ProbeRequest(int headId) implements DownlinkMessage {
    static final int TYPE_CODE = 31;

    @Override
    public byte[] toBytes() {
      return new WireWriter().writeInt8(TYPE_CODE).writeInt32(headId).toByteArray();
    }
  }

  /** Tells a standby which senders to watch, and what the edge knows of each. */
  record ServiceEvidence(List<Entry> entries) implements DownlinkMessage {
    public static final int MAX_ENTRY_COUNT = 3 * HeadAssignment.MAX_HEAD_COUNT;
    static final int TYPE_CODE = 30;

    /**
     * The evidence about one sender.
     *
     * @param servedAtUs when, on the turn clock, its transmitter, receiver and tower link were all
     *     last known to work, or 0 if never
     * @param suspect whether its receiver or its tower link has been silent since
     * @param successorId the standby that starts as soon as the sender misses a turn, or {@link
     *     HeadAssignment#VACANT}
     */
    public record Entry(
        int phoneId, int position, long servedAtUs, boolean suspect, int successorId) {}

    static ServiceEvidence readFrom(WireReader reader) {
      return new ServiceEvidence(
          reader.readList(
              MAX_ENTRY_COUNT,
              in ->
                  new Entry(
                      in.readInt32(),
                      in.readUint8(),
                      1000 * in.readInt48(),
                      in.readBoolean(),
                      in.readInt32())));
    }

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeList(
              entries,
              (out, entry) ->
                  out.writeInt32(entry.phoneId)
                      .writeInt8(entry.position)
                      .writeInt48(entry.servedAtUs / 1000)
                      .writeBoolean(entry.suspect)
                      .writeInt32(entry.successorId))
          .toByteArray();
    }
  }

  /** Delivers a signed record; a head broadcasts it {@code broadcastCount} times on average. */
  record RecordDelivery(SignedRecord record, double broadcastCount) implements DownlinkMessage {
    static final int TYPE_CODE = 5;
    static final double COUNT_SCALE = 256;

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeBlob(record.getBytes())
          .writeInt16((int) Math.min(0xffff, Math.round(COUNT_SCALE * broadcastCount)))
          .toByteArray();
    }
  }

  /**
   * Answers a new {@link UplinkMessage.ClipInterest}, and follows with each further batch.
   *
   * @param batches the recent and the planned ones, in order; empty if the clip is not pushed
   */
  record PushNotice(int clipId, List<PushBatch> batches) implements DownlinkMessage {
    static final int TYPE_CODE = 60;

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeInt32(clipId)
          .writeList(batches, PushBatch::writeTo)
          .toByteArray();
    }
  }

  /** Answers a {@link UplinkMessage.TimeProofRequest}; the phone broadcasts {@code proof}. */
  record TimeProofDelivery(FrameBody.TimeProof proof) implements DownlinkMessage {
    static final int TYPE_CODE = 13;

    @Override
    public byte[] toBytes() {
      WireWriter writer = new WireWriter().writeInt8(TYPE_CODE);
      proof.writeTo(writer);
      return writer.toByteArray();
    }
  }

  /**
   * Encoded symbols of one generation.
   *
   * @param pushed whether a {@code live} stripe belongs to a pushed clip, and so has no deadline
   * @param optional whether the frames only fill turns that nothing else needs
   * @param quota how many frames a head transmits for it: these symbols, then recoded ones; 0 for a
   *     direct download
   */
  record Stripe(
      long generationId,
      long edgeTimeUs,
      boolean live,
      boolean pushed,
      boolean optional,
      int quota,
      List<byte[]> symbols)
      implements DownlinkMessage {
    static final int TYPE_CODE = 7;
    static final int HEADER_BYTES = 23;
    private static final int PUSHED_KIND = 2;

    public Stripe(
        long generationId, long edgeTimeUs, boolean live, int quota, List<byte[]> symbols) {
      this(generationId, edgeTimeUs, live, false, quota, symbols);
    }

    public Stripe(
        long generationId,
        long edgeTimeUs,
        boolean live,
        boolean optional,
        int quota,
        List<byte[]> symbols) {
      this(generationId, edgeTimeUs, live, false, optional, quota, symbols);
    }

    static Stripe readFrom(WireReader reader) {
      long generationId = reader.readInt64();
      long edgeTimeUs = reader.readInt64();
      int kind = WireReader.checkRange("stripe kind", reader.readUint8(), 0, PUSHED_KIND);
      return new Stripe(
          generationId,
          edgeTimeUs,
          kind > 0,
          kind == PUSHED_KIND,
          reader.readBoolean(),
          reader.readUint16(),
          reader.readList(GenerationInfo.MAX_SYMBOL_COUNT, in -> in.readBytes(in.readUint16())));
    }

    /** Returns the length of the encoded message. */
    public int getSizeBytes() {
      return HEADER_BYTES + Short.BYTES * symbols.size() + DeferredSymbols.countBytes(symbols);
    }

    /** Appends the encoded message to the big-endian {@code output}, and returns it. */
    public ByteBuffer writeTo(ByteBuffer output) {
      output.put((byte) TYPE_CODE).putLong(generationId).putLong(edgeTimeUs);
      output.put((byte) (pushed ? PUSHED_KIND : live ? 1 : 0)).put((byte) (optional ? 1 : 0));
      output.putShort((short) quota).putShort((short) symbols.size());
      for (byte[] symbol : symbols) {
        output.putShort((short) symbol.length).put(symbol);
      }
      return output;
    }

    @Override
    public byte[] toBytes() {
      return writeTo(ByteBuffer.allocate(getSizeBytes())).array();
    }
  }

  /** The projection of each source symbol of a generation under the secret {@code seed}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Checksums(long generationId, long seed, byte[] values) implements DownlinkMessage {
    public static final int HEADER_BYTES = 21;
    static final int TYPE_CODE = 11;

    @Override
    public byte[] toBytes() {
      return new WireWriter(HEADER_BYTES + values.length)
          .writeInt8(TYPE_CODE)
          .writeInt64(generationId)
          .writeInt64(seed)
          .writeBlob(values)
          .toByteArray();
    }
  }

  /** Asks for a status now: the edge does not know the phone, or needs proof that it is alive. */
  record StatusRequest(long edgeTimeUs) implements DownlinkMessage {
    static final int TYPE_CODE = 8;

    @Override
    public byte[] toBytes() {
      return new WireWriter().writeInt8(TYPE_CODE).writeInt64(edgeTimeUs).toByteArray();
    }
  }

  /** The cluster's heads have moved to the edge that is the block's {@code choice}, from 0. */
  record Redirect(int choice) implements DownlinkMessage {
    static final int TYPE_CODE = 9;

    @Override
    public byte[] toBytes() {
      return new byte[] {TYPE_CODE, (byte) choice};
    }
  }

  /**
   * Precedes the record that answers a lookup by name: entry {@code entrySequence} is its clip's
   * newest among the entries up to {@code catalogueSequence}.
   */
  record LookupResult(int entrySequence, int catalogueSequence) implements DownlinkMessage {
    static final int TYPE_CODE = 71;

    @Override
    public byte[] toBytes() {
      return new WireWriter()
          .writeInt8(TYPE_CODE)
          .writeInt32(entrySequence)
          .writeInt32(catalogueSequence)
          .toByteArray();
    }
  }

  /** The edge has stored the playback reports that the phone sent at {@code requestSentAtUs}. */
  record PlaybackConfirmation(long requestSentAtUs) implements DownlinkMessage {
    static final int TYPE_CODE = 72;

    @Override
    public byte[] toBytes() {
      return new WireWriter().writeInt8(TYPE_CODE).writeInt64(requestSentAtUs).toByteArray();
    }
  }

  /** Answers the cut request with the same {@code requestId}. */
  record CutReply(long requestId, CutResult result) implements DownlinkMessage {
    static final int TYPE_CODE = 70;

    @Override
    public byte[] toBytes() {
      return result
          .writeTo(new WireWriter().writeInt8(TYPE_CODE).writeInt64(requestId))
          .toByteArray();
    }
  }
}

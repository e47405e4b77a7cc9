package org.gareplay.protocol.radio;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The messages that phones broadcast. */
public sealed interface FrameBody {
  int getTypeCode();

  void writeTo(WireWriter writer);

  /** Parses the body of {@code frame} at the position of {@code reader}. */
  static FrameBody readFrom(int typeCode, WireReader reader, byte[] frame) {
    return switch (typeCode) {
      case Data.TYPE_CODE,
          Data.PROBE_TYPE_CODE,
          Data.PROBE_TYPE_CODE + 1,
          Data.PROBE_TYPE_CODE + 2 ->
          new Data(
              reader.readInt64(),
              frame,
              reader.getPosition(),
              reader.getRemaining(),
              typeCode == Data.TYPE_CODE
                  ? null
                  : RateStep.VALUES.get(typeCode - Data.PROBE_TYPE_CODE));
      case RecordCopy.TYPE_CODE -> RecordCopy.readFrom(reader);
      case Feedback.TYPE_CODE ->
          new Feedback(
              reader.readInt32(),
              reader.readUint8(),
              reader.readList(Feedback.MAX_ENTRY_COUNT, Deficit::readFrom),
              reader.readList(Feedback.MAX_ENTRY_COUNT, RecordKey::readFrom));
      case Beacon.TYPE_CODE ->
          new Beacon(
              reader.readBoolean(),
              reader.readInt64(),
              reader.readInt32(),
              SpareAirtime.readFrom(reader));

      case Offer.TYPE_CODE ->
          new Offer(reader.readList(Feedback.MAX_ENTRY_COUNT, WireReader::readInt64));
      case ReplayRequest.TYPE_CODE ->
          new ReplayRequest(
              reader.readList(ReplayRequest.MAX_PART_COUNT, ReplayRequest.Part::readFrom));
      case TimeRequest.TYPE_CODE ->
          new TimeRequest(reader.readInt32(), reader.readUint16(), reader.readInt64());
      case ForwardedTimeRequest.TYPE_CODE ->
          new ForwardedTimeRequest(
              reader.readInt32(),
              reader.readInt32(),
              reader.readUint16(),
              reader.readInt64(),
              reader.readUint8());
      case TimeProof.TYPE_CODE -> TimeProof.readFrom(reader);
      case ServiceReport.TYPE_CODE ->
          new ServiceReport(
              reader.readInt8(),
              reader.readBoolean(),
              reader.readList(
                  Feedback.MAX_ENTRY_COUNT,
                  in -> new ServiceReport.Age(in.readInt32(), in.readUint16())));
      case Probe.TYPE_CODE -> new Probe(reader.readInt32(), (short) reader.readUint16() / 100.0);
      default -> throw new UnknownTypeException("frame", typeCode);
    };
  }

  /**
   * One encoded symbol (see {@link org.gareplay.protocol.content.ContentEngine}) in a byte range.
   *
   * @param probe null unless the frame is part of a head's quota of a live generation
   */
  @SuppressWarnings("ArrayRecordComponent") // A view of the frame; never compared.
  record Data(long generationId, byte[] bytes, int offset, int length, @Nullable RateStep probe)
      implements FrameBody {
    static final int TYPE_CODE = 1;
    static final int PROBE_TYPE_CODE = 64;

    public Data(long generationId, byte[] bytes, int offset, int length) {
      this(generationId, bytes, offset, length, null);
    }

    @Override
    public int getTypeCode() {
      return probe == null ? TYPE_CODE : PROBE_TYPE_CODE + RateStep.VALUES.indexOf(probe);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt64(generationId).writeBytes(bytes, offset, length);
    }
  }

  /** Records that the origin signed, each after its length. */
  record RecordCopy(List<SignedRecord> records) implements FrameBody {
    static final int TYPE_CODE = 2;

    public RecordCopy(SignedRecord record) {
      this(Collections.singletonList(record));
    }

    private static RecordCopy readFrom(WireReader reader) {
      List<SignedRecord> records = new ArrayList<>();
      do {
        records.add(SignedRecord.parseRecord(reader.readBytes(reader.readUint16())));
      } while (reader.getRemaining() > 0);
      return new RecordCopy(records);
    }

    /** Returns the bytes that {@code record} takes in a frame. */
    public static int getEncodedLength(SignedRecord record) {
      return Short.BYTES + record.getBytes().length;
    }

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      records.forEach(
          record -> writer.writeInt16(record.getBytes().length).writeBytes(record.getBytes()));
    }
  }

  /**
   * What a phone lacks.
   *
   * @param relayId {@link #HEADS_ONLY}, {@link #ANY_MEMBER}, or the member that should answer first
   * @param stallCount the requests before this one that brought little
   */
  record Feedback(int relayId, int stallCount, List<Deficit> deficits, List<RecordKey> records)
      implements FrameBody {
    public static final int HEADS_ONLY = -1;
    public static final int ANY_MEMBER = -2;
    public static final int MAX_ENTRY_COUNT = 12;
    static final int TYPE_CODE = 3;

    public Feedback(int relayId, List<Deficit> deficits, List<RecordKey> records) {
      this(relayId, 0, deficits, records);
    }

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt32(relayId).writeInt8(Math.min(0xff, stallCount));
      writer.writeList(deficits, (out, deficit) -> deficit.writeTo(out));
      writer.writeList(records, (out, key) -> key.writeTo(out));
    }
  }

  /**
   * Shows that the sender's radio works, whether it has video to send, and which directory and
   * catalogue it holds.
   *
   * @param spare counts only in a head's frame
   */
  record Beacon(boolean idle, long directoryVersion, int clipSequence, SpareAirtime spare)
      implements FrameBody {
    static final int TYPE_CODE = 4;

    public Beacon(boolean idle, long directoryVersion, int clipSequence) {
      this(idle, directoryVersion, clipSequence, SpareAirtime.UNLIMITED);
    }

    public Beacon withSpareAirtime(SpareAirtime granted) {
      return new Beacon(idle, directoryVersion, clipSequence, granted);
    }

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      spare.writeTo(
          writer.writeBoolean(idle).writeInt64(directoryVersion).writeInt32(clipSequence));
    }
  }

  /**
   * How long ago senders of the reporter's cluster last served. An overdue age is a query.
   *
   * @param position where the reporter transmits, or -1
   * @param answerRequested whether a sender needs any frame, to test its receiver
   * @param ages the reporter's own is how long it has received nothing from the radio or the tower
   */
  record ServiceReport(int position, boolean answerRequested, List<Age> ages) implements FrameBody {
    static final int TYPE_CODE = 16;

    public record Age(int phoneId, int ageMs) {}

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeInt8(position)
          .writeBoolean(answerRequested)
          .writeList(ages, (out, age) -> out.writeInt32(age.phoneId).writeInt16(age.ageMs));
    }
  }

  /**
   * Lets the head {@code headId} measure a phone's transmitter against its own.
   *
   * @param levelDb how much stronger than its mean sender the phone heard that head's latest frame
   */
  record Probe(int headId, double levelDb) implements FrameBody {
    static final int TYPE_CODE = 17;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt32(headId).writeInt16((int) Math.round(100 * levelDb) & 0xffff);
    }
  }

  /** A member holds these generations, and sends their symbols if feedback names it. */
  record Offer(List<Long> generationIds) implements FrameBody {
    static final int TYPE_CODE = 7;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeList(generationIds, WireWriter::writeInt64);
    }
  }

  /**
   * Asks phone {@code relayId} to get a {@link TimeProof} for the sender's ticket from its edge.
   */
  record TimeRequest(int relayId, int ticketBlock, long nonce) implements FrameBody {
    static final int TYPE_CODE = 8;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt32(relayId).writeInt16(ticketBlock).writeInt64(nonce);
    }
  }

  /** The {@link TimeRequest} of {@code phoneId}, from a relay that has no tower link itself. */
  record ForwardedTimeRequest(int relayId, int phoneId, int ticketBlock, long nonce, int hopCount)
      implements FrameBody {
    static final int TYPE_CODE = 40;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeInt32(relayId)
          .writeInt32(phoneId)
          .writeInt16(ticketBlock)
          .writeInt64(nonce)
          .writeInt8(hopCount);
    }
  }

  /** An edge's time and key for a {@link TimeRequest}, which only the requester's ticket opens. */
  record TimeProof(long nonce, long edgeTimeUs, long mac, KeyGrant.@Nullable Sealed grant)
      implements FrameBody {
    static final int TYPE_CODE = 9;

    public static TimeProof readFrom(WireReader reader) {
      return new TimeProof(
          reader.readInt64(),
          reader.readInt64(),
          reader.readInt64(),
          reader.readBoolean() ? KeyGrant.Sealed.readFrom(reader) : null);
    }

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt64(nonce).writeInt64(edgeTimeUs).writeInt64(mac).writeBoolean(grant != null);
      if (grant != null) {
        grant.writeTo(writer);
      }
    }
  }

  /** Asks all heads in range for saved segments. */
  record ReplayRequest(List<Part> parts) implements FrameBody {
    /** A phone repeats its request at this interval, for as long as it needs the segments. */
    public static final long RENEWAL_INTERVAL_US = 1_200_000;

    public static final int MAX_PART_COUNT = 40;
    static final int TYPE_CODE = 5;

    /** The generations of all parts together, with which the request fits a frame. */
    public static final int MAX_GENERATION_COUNT = 400;

    /** The symbols that each generation of a segment lacks, in the order of its manifest. */
    public record Part(SegmentId segment, List<Integer> deficits) {
      /** The largest deficit, which stands for the whole generation. */
      public static final int WHOLE = 255;

      /** Returns the part that asks for all of {@code segment}. */
      public static Part ofSegment(SegmentId segment) {
        return new Part(segment, Collections.nCopies(Manifest.MAX_GENERATION_COUNT, WHOLE));
      }

      public static Part readFrom(WireReader reader) {
        return new Part(
            SegmentId.readFrom(reader),
            reader.readList(Manifest.MAX_GENERATION_COUNT, WireReader::readUint8));
      }

      public WireWriter writeTo(WireWriter writer) {
        return segment.writeTo(writer).writeList(deficits, WireWriter::writeInt8);
      }

      public int getDeficit(int generationIndex) {
        return generationIndex < deficits.size() ? deficits.get(generationIndex) : 0;
      }

      public int countGenerations() {
        return (int) deficits.stream().filter(deficit -> deficit > 0).count();
      }

      /** Returns the part that satisfies both this and {@code other}. */
      public Part mergeWith(Part other) {
        List<Integer> merged = new ArrayList<>();
        while (merged.size() < Math.max(deficits.size(), other.deficits.size())) {
          merged.add(Math.max(getDeficit(merged.size()), other.getDeficit(merged.size())));
        }
        return new Part(segment, merged);
      }

      /** Returns this part with only the generations whose index {@code isKept} accepts. */
      public Part filterGenerations(IntPredicate isKept) {
        List<Integer> kept = new ArrayList<>();
        deficits.forEach(deficit -> kept.add(isKept.test(kept.size()) ? deficit : 0));
        return new Part(segment, kept);
      }
    }

    public ReplayRequest(Part part) {
      this(Collections.singletonList(part));
    }

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeList(parts, (out, part) -> part.writeTo(out));
    }
  }
}

package org.gareplay.protocol.radio;

import java.util.List;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** The messages that phones broadcast. */
public sealed interface FrameBody {
  int getTypeCode();

  void writeTo(WireWriter writer);

  /** Parses the body of {@code frame} at the position of {@code reader}. */
  static FrameBody readFrom(int typeCode, WireReader reader, byte[] frame) {
    return switch (typeCode) {
      case Data.TYPE_CODE ->
          new Data(reader.readInt64(), frame, reader.getPosition(), reader.getRemaining());
      case RecordCopy.TYPE_CODE ->
          new RecordCopy(SignedRecord.parseRecord(reader.readBytes(reader.getRemaining())));
      case Feedback.TYPE_CODE ->
          new Feedback(
              reader.readInt32(),
              reader.readList(Feedback.MAX_ENTRY_COUNT, Deficit::readFrom),
              reader.readList(Feedback.MAX_ENTRY_COUNT, RecordKey::readFrom));
      case Beacon.TYPE_CODE ->
          new Beacon(reader.readBoolean(), reader.readInt64(), reader.readInt32());
      case ClusterNotice.TYPE_CODE ->
          new ClusterNotice(reader.readUint16(), reader.readUint16(), reader.readOptionalUint16());
      case Offer.TYPE_CODE ->
          new Offer(reader.readList(Feedback.MAX_ENTRY_COUNT, WireReader::readInt64));
      case ReplayRequest.TYPE_CODE ->
          new ReplayRequest(SegmentId.readFrom(reader), reader.readInt64());
      case TimeRequest.TYPE_CODE ->
          new TimeRequest(reader.readInt32(), reader.readUint16(), reader.readInt64());
      case TimeProof.TYPE_CODE -> TimeProof.readFrom(reader);
      default -> throw new UnknownTypeException("frame", typeCode);
    };
  }

  /**
   * One encoded symbol (see {@link org.gareplay.protocol.content.ContentEngine}) in a byte range.
   */
  @SuppressWarnings("ArrayRecordComponent") // A view of the frame; never compared.
  record Data(long generationId, byte[] bytes, int offset, int length) implements FrameBody {
    static final int TYPE_CODE = 1;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt64(generationId).writeBytes(bytes, offset, length);
    }
  }

  /** A record that the origin signed. */
  record RecordCopy(SignedRecord record) implements FrameBody {
    static final int TYPE_CODE = 2;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeBytes(record.getBytes());
    }
  }

  /**
   * What a phone lacks.
   *
   * @param relayId {@link #HEADS_ONLY}, {@link #ANY_MEMBER}, or the member that should answer first
   */
  record Feedback(int relayId, List<Deficit> deficits, List<RecordKey> records)
      implements FrameBody {
    public static final int HEADS_ONLY = -1;
    public static final int ANY_MEMBER = -2;
    public static final int MAX_ENTRY_COUNT = 12;
    static final int TYPE_CODE = 3;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt32(relayId).writeList(deficits, (out, deficit) -> deficit.writeTo(out));
      writer.writeList(records, (out, key) -> key.writeTo(out));
    }
  }

  /**
   * Shows that the sender's radio works, whether it has video to send, and which directory and
   * catalogue it holds.
   */
  record Beacon(boolean idle, long directoryVersion, int clipSequence) implements FrameBody {
    static final int TYPE_CODE = 4;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeBoolean(idle).writeInt64(directoryVersion).writeInt32(clipSequence);
    }
  }

  /** A head names its cluster's slot and watched streams; bit {@code i} is rank {@code i}. */
  record ClusterNotice(int slot, int watchedMask, int slotCount) implements FrameBody {
    static final int TYPE_CODE = 6;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt16(slot).writeInt16(watchedMask).writeInt16(slotCount);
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

  /** An edge's answer to a {@link TimeRequest}, authenticated with the requester's ticket. */
  record TimeProof(long nonce, long edgeTimeUs, long mac) implements FrameBody {
    static final int TYPE_CODE = 9;

    public static TimeProof readFrom(WireReader reader) {
      return new TimeProof(reader.readInt64(), reader.readInt64(), reader.readInt64());
    }

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt64(nonce).writeInt64(edgeTimeUs).writeInt64(mac);
    }
  }

  /** Asks all heads in range for a saved segment; bit {@code i} selects generation {@code i}. */
  record ReplayRequest(SegmentId segment, long generationMask) implements FrameBody {
    static final int TYPE_CODE = 5;

    @Override
    public int getTypeCode() {
      return TYPE_CODE;
    }

    @Override
    public void writeTo(WireWriter writer) {
      segment.writeTo(writer).writeInt64(generationMask);
    }
  }
}

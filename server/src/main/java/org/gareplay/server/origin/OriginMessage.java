package org.gareplay.server.origin;

import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** A message between an origin replica and a publisher or an edge: version, type code, fields. */
@SuppressWarnings("ArrayRecordComponent") // Buffers are passed without copying and never compared.
public sealed interface OriginMessage {
  int VERSION = 1;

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
      case 1 -> new Probe(IngestPosition.readFrom(in), in.readInt32());
      case 2 -> new ProbeReply(in.readInt32(), in.readUint16(), in.readUint16());
      case 3 ->
          new Chunk(
              IngestPosition.readFrom(in),
              in.readInt32("chunk age", 0, Integer.MAX_VALUE),
              in.readBoolean(),
              readChunk(in));
      case 4 -> new Acknowledgement(in.readInt64(), readRecord(in, Manifest.class));
      case 5 -> new Refusal(in.readInt64(), in.readBoolean(), in.readString());
      case 6 ->
          new Subscription(
              in.readInt32(),
              in.readInt64(),
              in.readInt32(),
              in.readInt32("clip sequence", 0, 1 << 24));
      case 7 ->
          new Records(
              in.readInt64(),
              in.readInt32(),
              in.readInt32(),
              in.readList(4096, element -> readRecord(element, RecordBody.class)));
      case 8 -> new Generation(readRecord(in, GenerationAnnouncement.class), in.readBlob());
      case 9 -> new Fetch(SegmentId.readFrom(in));
      case 10 ->
          new StoredSegment(
              readRecord(in, Manifest.class),
              in.readList(Manifest.MAX_GENERATION_COUNT, WireReader::readBlob));
      case 11 -> new EdgeMessage(in.readInt32(), in.readBlob());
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

  static LayerChunk readChunk(WireReader reader) {
    int durationMs = reader.readInt32("chunk duration", 0, 1 << 24);
    boolean endOfSegment = reader.readBoolean();
    return new LayerChunk(reader.readBlob(), reader.readBlob(), durationMs, endOfSegment);
  }

  static WireWriter writeChunk(WireWriter writer, LayerChunk chunk) {
    return writer
        .writeInt32(chunk.durationMs())
        .writeBoolean(chunk.endOfSegment())
        .writeBlob(chunk.keyBytes())
        .writeBlob(chunk.dependentBytes());
  }

  /**
   * A publisher's progress in its oldest unacknowledged segment.
   *
   * @param publisherId random for each run of a publisher
   * @param segmentToken random idempotency key of the segment, or 0 if the publisher is idle
   * @param chunkIndex index of the next chunk that the publisher sends to this replica
   */
  record IngestPosition(String stream, long publisherId, long segmentToken, int chunkIndex) {
    static IngestPosition readFrom(WireReader in) {
      return new IngestPosition(in.readString(), in.readInt64(), in.readInt64(), in.readUint16());
    }

    WireWriter writeTo(WireWriter writer) {
      return writer
          .writeString(stream)
          .writeInt64(publisherId)
          .writeInt64(segmentToken)
          .writeInt16(chunkIndex);
    }
  }

  /** A publisher's heartbeat to every replica. Only the leader answers. */
  record Probe(IngestPosition position, int attempt) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      position.writeTo(writer.writeInt8(1)).writeInt32(attempt);
    }
  }

  /** Says how many of the {@code sentCount} chunks that preceded a probe the leader holds. */
  record ProbeReply(int attempt, int sentCount, int receivedCount) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(2).writeInt32(attempt).writeInt16(sentCount).writeInt16(receivedCount);
    }
  }

  /** Video that was captured {@code ageMs} ago. The publisher's clock need not be synchronised. */
  record Chunk(IngestPosition position, int ageMs, boolean endOfFeed, LayerChunk chunk)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writeChunk(
          position.writeTo(writer.writeInt8(3)).writeInt32(ageMs).writeBoolean(endOfFeed), chunk);
    }
  }

  /** Confirms that a segment is durable on a majority. */
  record Acknowledgement(long segmentToken, SignedRecord manifest) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(4).writeInt64(segmentToken).writeBlob(manifest.getBytes());
    }
  }

  /** Refuses a segment. The publisher retries unless the refusal is {@code permanent}. */
  record Refusal(long segmentToken, boolean permanent, String reason) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(5).writeInt64(segmentToken).writeBoolean(permanent).writeString(reason);
    }
  }

  /** An edge's heartbeat to every replica. The leader answers with what the edge lacks. */
  record Subscription(int edgeId, long matchId, int position, int clipSequence)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeInt8(6)
          .writeInt32(edgeId)
          .writeInt64(matchId)
          .writeInt32(position)
          .writeInt32(clipSequence);
    }
  }

  /**
   * Brings an edge that has reached {@code requiredPosition} to {@code position}. A position counts
   * the committed records of the match.
   */
  record Records(long matchId, int requiredPosition, int position, List<SignedRecord> records)
      implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(7).writeInt64(matchId).writeInt32(requiredPosition).writeInt32(position);
      writer.writeList(records, (out, record) -> out.writeBlob(record.getBytes()));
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

  /** An edge's request for a saved segment. */
  record Fetch(SegmentId segment) implements OriginMessage {
    @Override
    public void writeTo(WireWriter writer) {
      segment.writeTo(writer.writeInt8(9));
    }
  }

  /** A saved segment: the content of each of the manifest's generations. */
  record StoredSegment(SignedRecord manifest, List<byte[]> contents) implements OriginMessage {
    public StoredSegment {
      int count = ((Manifest) manifest.getBody()).generations().size();
      WireReader.checkRange("content count", contents.size(), count, count);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeInt8(10)
          .writeBlob(manifest.getBytes())
          .writeList(contents, WireWriter::writeBlob);
    }

    /** Returns the bytes that the camera produced. */
    public byte[] joinLayers() {
      List<GenerationInfo> generations = ((Manifest) manifest.getBody()).generations();
      return Layers.joinLayers(
          SegmentBuilder.concatenateLayer(generations, contents, true),
          SegmentBuilder.concatenateLayer(generations, contents, false));
    }
  }
}

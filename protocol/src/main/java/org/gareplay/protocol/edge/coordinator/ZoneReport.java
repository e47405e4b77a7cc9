package org.gareplay.protocol.edge.coordinator;

import java.util.List;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What one edge has measured in its part of a zone.
 *
 * @param measuredFromUs that of the schedule which the edge holds
 * @param recovering whether several phones ask the edge for missed segments
 * @param successPercents for each rate, the share of frames that are strong enough at the edge's
 *     weaker phones; empty if unknown
 * @param usablePercent the share of the heads' turns that control frames and other senders leave
 * @param towerKbps the bandwidth at which the edge can supply its heads
 */
public record ZoneReport(
    int zoneId,
    long measuredFromUs,
    List<Block> blocks,
    boolean replaying,
    boolean recovering,
    Deliveries deliveries,
    List<Integer> successPercents,
    int usablePercent,
    int towerKbps) {
  /** Below this share of the median, heads do not reach a phone; members and the tower serve it. */
  public static final double REACHED_SHARE = 0.5;

  private static final int MAX_PHONE_COUNT = 0xffff;

  /**
   * A served block, by its position in the zone. Bit {@code i} of the mask is stream rank {@code
   * i}.
   */
  public record Block(int index, int headCount, int watchedMask) {}

  /**
   * What the edge's phones receive of the zone's proactive frames.
   *
   * @param permilles each phone's share over the last seconds
   * @param recentCount the frames that {@code recentPhoneCount} phones received in the last second
   * @param expectedCount the frames that their shares predict for that second
   * @param missedCount how many of those phones have just missed a segment
   * @param reachedMissedCount how many of these the heads reach
   */
  public record Deliveries(
      List<Integer> permilles,
      int recentPhoneCount,
      int recentCount,
      int expectedCount,
      int missedCount,
      int reachedMissedCount) {}

  static ZoneReport readFrom(WireReader reader) {
    return new ZoneReport(
        reader.readUint16(),
        reader.readInt64(),
        reader.readList(
            VenueMap.MAX_BLOCK_COUNT,
            in -> new Block(in.readUint16(), in.readUint8(), in.readUint16())),
        reader.readBoolean(),
        reader.readBoolean(),
        new Deliveries(
            reader.readList(MAX_PHONE_COUNT, WireReader::readUint16),
            reader.readUint16(),
            reader.readInt32(),
            reader.readInt32(),
            reader.readUint16(),
            reader.readUint16()),
        reader.readList(Rate.values().length, WireReader::readUint8),
        reader.readUint8(),
        reader.readInt32());
  }

  void writeTo(WireWriter writer) {
    writer
        .writeInt16(zoneId)
        .writeInt64(measuredFromUs)
        .writeList(
            blocks,
            (out, block) ->
                out.writeInt16(block.index)
                    .writeInt8(block.headCount)
                    .writeInt16(block.watchedMask))
        .writeBoolean(replaying)
        .writeBoolean(recovering)
        .writeList(deliveries.permilles, WireWriter::writeInt16)
        .writeInt16(deliveries.recentPhoneCount)
        .writeInt32(deliveries.recentCount)
        .writeInt32(deliveries.expectedCount)
        .writeInt16(deliveries.missedCount)
        .writeInt16(deliveries.reachedMissedCount)
        .writeList(successPercents, WireWriter::writeInt8)
        .writeInt8(usablePercent)
        .writeInt32(towerKbps);
  }
}

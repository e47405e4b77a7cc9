package org.gareplay.protocol.edge.coordinator;

import java.util.List;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The coordinator's decisions for one zone, which all edges apply alike.
 *
 * @param measuredFromUs when the plan or the channel last changed; earlier measurements do not
 *     count
 * @param blocks in the order of the zone
 * @param replayKbps the replay bitrate that fits beside live video
 */
public record ZoneSchedule(
    AirtimePlan plan,
    long measuredFromUs,
    List<Block> blocks,
    Capacity capacity,
    Protection protection,
    List<Allocation> allocations,
    int replayKbps) {
  /**
   * One block's part of the schedule.
   *
   * @param slots its home slot, then those that it inherits from empty blocks
   * @param relayedMask the streams that are watched in range; bit {@code i} is rank {@code i}
   */
  public record Block(int headCount, List<Integer> slots, int relayedMask) {}

  /**
   * What the zone delivers.
   *
   * @param kbps the bitrate that nearly every phone can receive
   * @param airtimeKbps the bitrate of frames that the heads can transmit in all slots together
   * @param deliveryShare the share of those frames that a poorly placed phone receives
   * @param liveKbps the bitrate of the live video that is relayed
   * @param demand the bitrate of the top renditions of the watched streams over what the radio
   *     carries
   * @param towerDemand the same bitrate over what the tower can supply to the heads
   */
  public record Capacity(
      double kbps,
      double airtimeKbps,
      double deliveryShare,
      double liveKbps,
      double demand,
      double towerDemand) {}

  /**
   * Returns the allocation of a stream. One that the coordinator does not know yet is sent whole.
   */
  public Allocation getAllocation(int streamId) {
    return allocations.stream()
        .filter(allocation -> allocation.streamId() == streamId)
        .findFirst()
        .orElse(new Allocation(streamId, 0, Allocation.UNLIMITED_RUN));
  }

  static ZoneSchedule readFrom(WireReader reader) {
    return new ZoneSchedule(
        AirtimePlan.readFrom(reader),
        reader.readInt64(),
        reader.readList(
            VenueMap.MAX_BLOCK_COUNT,
            in ->
                new Block(
                    in.readUint8(),
                    in.readList(VenueMap.MAX_BLOCK_COUNT, WireReader::readUint16),
                    in.readUint16())),
        new Capacity(
            reader.readFloat64(),
            reader.readFloat64(),
            reader.readFloat64(),
            reader.readFloat64(),
            reader.readFloat64(),
            reader.readFloat64()),
        new Protection(
            reader.readFloat64(), reader.readFloat64(), reader.readFloat64(), reader.readFloat64()),
        reader.readList(
            Directory.MAX_STREAM_COUNT,
            in -> new Allocation(in.readInt32(), in.readUint8(), in.readUint8())),
        reader.readUint16());
  }

  void writeTo(WireWriter writer) {
    plan.writeTo(writer)
        .writeInt64(measuredFromUs)
        .writeList(
            blocks,
            (out, block) ->
                out.writeInt8(block.headCount)
                    .writeList(block.slots, WireWriter::writeInt16)
                    .writeInt16(block.relayedMask))
        .writeFloat64(capacity.kbps)
        .writeFloat64(capacity.airtimeKbps)
        .writeFloat64(capacity.deliveryShare)
        .writeFloat64(capacity.liveKbps)
        .writeFloat64(capacity.demand)
        .writeFloat64(capacity.towerDemand)
        .writeFloat64(protection.redundancy())
        .writeFloat64(protection.marginFactor())
        .writeFloat64(protection.closingRedundancy())
        .writeFloat64(protection.supplyRatio())
        .writeList(
            allocations,
            (out, allocation) ->
                out.writeInt32(allocation.streamId())
                    .writeInt8(allocation.rendition())
                    .writeInt8(allocation.runLength()))
        .writeInt16(replayKbps);
  }
}

package org.gareplay.protocol.edge.coordinator;

import java.util.List;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a zone's cameras and pushed clips take, and what follows for its heads.
 *
 * @param capacityKbps the bitrate that the radio and the tower allow all video together
 * @param savedKbps the part of that which is reserved for saved video that phones request
 * @param headroomKbps what would fit beyond the capacity and the load if needed frames filled every
 *     turn
 * @param airtimeDemand the bitrate of the top renditions over what the channel carries
 * @param towerDemand the same bitrate over what the tower can supply
 * @param redundancy the frames that all slots together need to carry per source symbol
 * @param supplyRatio how many of them the tower supplies; heads recode the rest
 * @param supplyFactor a rendition below the top leaves the tower room for this many times that
 *     supply
 * @param optionalShare further frames per needed one, for turns that would stay empty
 */
public record Load(
    List<Allocation> allocations,
    List<Grant> clipGrants,
    double kbps,
    double capacityKbps,
    double savedKbps,
    double headroomKbps,
    double airtimeDemand,
    double towerDemand,
    double redundancy,
    double supplyRatio,
    double supplyFactor,
    double optionalShare,
    SpareAirtime spare) {
  /**
   * Returns the allocation of a stream. One that the coordinator does not know yet is sent whole.
   */
  public Allocation getAllocation(int streamId) {
    for (Allocation allocation : allocations) {
      if (allocation.streamId() == streamId) {
        return allocation;
      }
    }
    return new Allocation(streamId, 0, Allocation.UNLIMITED_RUN);
  }

  /**
   * Returns the rendition to relay. The streams that the coordinator has not allocated yet divide
   * the spare capacity equally, and each takes the best rendition that fits, or else the lowest.
   */
  public int selectRendition(Directory directory, Directory.Entry stream) {
    long unallocatedCount =
        directory.streams().stream()
            .filter(other -> !other.stopped())
            .filter(
                other ->
                    allocations.stream().noneMatch(held -> held.streamId() == other.streamId()))
            .count();
    double availableKbps = getSpareKbps() / Math.max(1, unallocatedCount);
    List<Integer> ladderKbps = stream.format().renditionKbps();
    int fitting = (int) ladderKbps.stream().filter(other -> other > availableKbps).count();
    return Math.min(
        ladderKbps.size() - 1,
        allocations.stream()
            .filter(allocation -> allocation.streamId() == stream.streamId())
            .mapToInt(Allocation::rendition)
            .findAny()
            .orElse(fitting));
  }

  /** Returns the capacity that nothing is allocated or reserved for. */
  public double getSpareKbps() {
    return Math.max(0, capacityKbps - savedKbps - kbps);
  }

  /** Returns the grant of a pushed clip, or null if the zone does not carry it. */
  public @Nullable Grant findClipGrant(int id) {
    return clipGrants.stream().filter(grant -> grant.id() == id).findAny().orElse(null);
  }

  static Load readFrom(WireReader reader) {
    return new Load(
        reader.readList(
            Directory.MAX_STREAM_COUNT,
            in -> new Allocation(in.readInt32(), in.readUint8(), in.readUint8())),
        reader.readList(Demand.MAX_CLIP_COUNT, Grant::readFrom),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        reader.readFloat32(),
        SpareAirtime.readFrom(reader));
  }

  WireWriter writeTo(WireWriter writer) {
    writer.writeList(
        allocations,
        (out, allocation) ->
            out.writeInt32(allocation.streamId())
                .writeInt8(allocation.rendition())
                .writeInt8(allocation.runLength()));
    return spare.writeTo(
        writer
            .writeList(clipGrants, Grant::writeTo)
            .writeFloat32(kbps)
            .writeFloat32(capacityKbps)
            .writeFloat32(savedKbps)
            .writeFloat32(headroomKbps)
            .writeFloat32(airtimeDemand)
            .writeFloat32(towerDemand)
            .writeFloat32(redundancy)
            .writeFloat32(supplyRatio)
            .writeFloat32(supplyFactor)
            .writeFloat32(optionalShare));
  }
}

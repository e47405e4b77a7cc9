package org.gareplay.protocol.edge.coordinator;

import java.util.List;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * The schedules of all zones. Each block is in exactly one.
 *
 * @param version counts decisions, so that an edge that was cut off or restarted cannot displace
 *     them
 * @param radioHash identifies the radio settings for which the schedule was made
 */
public record VenueSchedule(
    long version, int coordinatorId, long decidedAtUs, int radioHash, List<ZoneSchedule> zones) {
  static VenueSchedule readFrom(WireReader reader) {
    return new VenueSchedule(
        reader.readInt64(),
        reader.readInt32(),
        reader.readInt64(),
        reader.readInt32(),
        reader.readList(VenueMap.MAX_BLOCK_COUNT, ZoneSchedule::readFrom));
  }

  WireWriter writeTo(WireWriter writer) {
    return writer
        .writeInt64(version)
        .writeInt32(coordinatorId)
        .writeInt64(decidedAtUs)
        .writeInt32(radioHash)
        .writeList(zones, (out, zone) -> zone.writeTo(out));
  }

  VenueSchedule withZones(List<ZoneSchedule> newZones) {
    return new VenueSchedule(version, coordinatorId, decidedAtUs, radioHash, newZones);
  }

  boolean supersedes(VenueSchedule other) {
    return version > other.version
        || (version == other.version && coordinatorId <= other.coordinatorId);
  }

  /** Returns the zone of {@code block}. */
  public ZoneSchedule getZone(int block) {
    for (ZoneSchedule zone : zones) {
      for (ZoneSchedule.Block member : zone.blocks()) {
        if (member.id() == block) {
          return zone;
        }
      }
    }
    throw new IllegalArgumentException("block " + block + " is in no zone");
  }
}

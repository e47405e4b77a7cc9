package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A schedule without the blocks that are as in its predecessor, the base. Every edge gets every
 * schedule, so with all blocks the origin's load would grow with the square of the venue.
 *
 * @param changes the schedule, whose zones list only the changed blocks
 */
record ScheduleUpdate(
    long baseVersion, int baseCoordinatorId, long baseDecidedAtUs, VenueSchedule changes) {
  /** Returns the update from {@code base} to {@code next}, or null if their zones differ. */
  static @Nullable ScheduleUpdate createUpdate(VenueSchedule base, VenueSchedule next) {
    if (!listBlockIds(base).equals(listBlockIds(next))) {
      return null;
    }
    List<ZoneSchedule> zones = new ArrayList<>();
    for (ZoneSchedule zone : next.zones()) {
      List<ZoneSchedule.Block> previous = base.zones().get(zones.size()).blocks();
      List<ZoneSchedule.Block> changed = new ArrayList<>();
      for (int index = 0; index < previous.size(); index++) {
        if (!zone.blocks().get(index).equals(previous.get(index))) {
          changed.add(zone.blocks().get(index));
        }
      }
      zones.add(zone.withBlocks(changed));
    }
    return new ScheduleUpdate(
        base.version(), base.coordinatorId(), base.decidedAtUs(), next.withZones(zones));
  }

  private static List<List<Integer>> listBlockIds(VenueSchedule schedule) {
    return schedule.zones().stream()
        .map(
            zone -> zone.blocks().stream().map(ZoneSchedule.Block::id).collect(Collectors.toList()))
        .collect(Collectors.toList());
  }

  /** Returns the whole schedule, or null unless {@code held} is the base. */
  @Nullable VenueSchedule applyTo(@Nullable VenueSchedule held) {
    if (held == null
        || held.version() != baseVersion
        || held.coordinatorId() != baseCoordinatorId
        || held.decidedAtUs() != baseDecidedAtUs
        || held.zones().size() != changes.zones().size()) {
      return null;
    }
    List<ZoneSchedule> zones = new ArrayList<>();
    for (ZoneSchedule zone : changes.zones()) {
      Map<Integer, ZoneSchedule.Block> changedById = new HashMap<>();
      zone.blocks().forEach(block -> changedById.put(block.id(), block));
      List<ZoneSchedule.Block> blocks = new ArrayList<>(held.zones().get(zones.size()).blocks());
      blocks.replaceAll(block -> changedById.getOrDefault(block.id(), block));
      zones.add(zone.withBlocks(blocks));
    }
    return changes.withZones(zones);
  }

  static ScheduleUpdate readFrom(WireReader reader) {
    return new ScheduleUpdate(
        reader.readInt64(), reader.readInt32(), reader.readInt64(), VenueSchedule.readFrom(reader));
  }

  WireWriter writeTo(WireWriter writer) {
    return changes.writeTo(
        writer.writeInt64(baseVersion).writeInt32(baseCoordinatorId).writeInt64(baseDecidedAtUs));
  }
}

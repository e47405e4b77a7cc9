package org.gareplay.protocol.edge.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.gareplay.protocol.edge.coordinator.Allocation;
import org.gareplay.protocol.edge.coordinator.VenueSchedule;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;

/**
 * The schedule that all edges held when each group of pictures began, which fixes its renditions.
 */
final class RenditionChoices {
  /** Phones ask about no live segment that is older than this many groups. */
  private static final int MAX_GROUP_COUNT = 64;

  /** A rendition, and whether its dependent layers are relayed too. */
  record Choice(int rendition, boolean whole) {}

  /** By stream and first number of the group, the choice of each block of the sector. */
  private final Map<Integer, NavigableMap<Integer, Map<Integer, Choice>>> choicesByStreamId =
      new HashMap<>();

  /** Takes the choices from {@code agreed} if the segment begins a group. */
  void fixChoices(
      Directory directory,
      Directory.Entry stream,
      int number,
      boolean keyFrame,
      VenueSchedule agreed,
      IntPredicate inSector) {
    NavigableMap<Integer, Map<Integer, Choice>> groups =
        choicesByStreamId.computeIfAbsent(stream.streamId(), unused -> new TreeMap<>());
    if (groups.containsKey(number) || (!keyFrame && groups.floorKey(number) != null)) {
      return;
    }
    Map<Integer, Choice> choices = new HashMap<>();
    for (ZoneSchedule zone : agreed.zones()) {
      Allocation allocation = zone.load().getAllocation(stream.streamId());
      Choice choice =
          new Choice(
              zone.load().selectRendition(directory, stream),
              allocation.isWhole(number / stream.format().getSegmentsPerGop()));
      zone.blocks().stream()
          .filter(block -> inSector.test(block.id()))
          .forEach(block -> choices.put(block.id(), choice));
    }
    groups.put(number, choices);
    if (groups.size() > MAX_GROUP_COUNT) {
      groups.pollFirstEntry();
    }
  }

  /** Returns the choice for a segment's number; the whole top rendition if none is known. */
  Choice getChoice(int block, SegmentId segment) {
    NavigableMap<Integer, Map<Integer, Choice>> groups = choicesByStreamId.get(segment.streamId());
    Map.Entry<Integer, Map<Integer, Choice>> group =
        groups == null ? null : groups.floorEntry(segment.number());
    Choice choice = group == null ? null : group.getValue().get(block);
    return choice == null ? new Choice(0, true) : choice;
  }

  void retainStreams(Directory directory) {
    choicesByStreamId.keySet().removeIf(streamId -> directory.getRank(streamId) < 0);
  }
}

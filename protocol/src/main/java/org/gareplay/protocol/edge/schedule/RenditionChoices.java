package org.gareplay.protocol.edge.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.coordinator.Allocation;
import org.gareplay.protocol.record.Directory;
import org.jspecify.annotations.Nullable;

/** The rendition that a zone relays of each group of pictures, fixed when the group begins. */
final class RenditionChoices {
  /** Phones ask about no live segment that is older than this many groups. */
  private static final int MAX_GROUP_COUNT = 64;

  /** A rendition, and whether its dependent layers are relayed too. */
  record Choice(int rendition, boolean whole) {}

  private final Map<Integer, NavigableMap<Integer, Choice>> choicesByStreamId = new HashMap<>();

  /**
   * Returns the choice for a segment. One that has a key frame takes it from {@code allocation}.
   */
  Choice fixChoice(Directory.Entry stream, int number, boolean keyFrame, Allocation allocation) {
    NavigableMap<Integer, Choice> choices =
        choicesByStreamId.computeIfAbsent(stream.streamId(), unused -> new TreeMap<>());
    Map.Entry<Integer, Choice> earlier = choices.floorEntry(number);
    if (earlier != null && (!keyFrame || earlier.getKey() == number)) {
      return earlier.getValue();
    }
    StreamFormat format = stream.format();
    Choice choice =
        new Choice(
            Math.min(allocation.rendition(), format.renditionKbps().size() - 1),
            allocation.isWhole(number / (format.gopMs() / format.segmentMs())));
    choices.put(number, choice);
    if (choices.size() > MAX_GROUP_COUNT) {
      choices.pollFirstEntry();
    }
    return choice;
  }

  @Nullable Choice findChoice(int streamId, int number) {
    NavigableMap<Integer, Choice> choices = choicesByStreamId.get(streamId);
    Map.Entry<Integer, Choice> earlier = choices == null ? null : choices.floorEntry(number);
    return earlier == null ? null : earlier.getValue();
  }

  void retainStreams(Directory directory) {
    choicesByStreamId.keySet().removeIf(streamId -> directory.getRank(streamId) < 0);
  }
}

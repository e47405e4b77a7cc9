package org.gareplay.server.origin;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.record.Directory;
import org.jspecify.annotations.Nullable;

/** What the sequence of directories says about each stream, including those that have left them. */
final class StreamHistory {
  /** The last entry of each name that has left the directory. An operator removed a stopped one. */
  private final Map<String, Directory.Entry> formerStreamsByName = new LinkedHashMap<>();

  private final Map<Integer, Long> endedAtMsByStreamId = new HashMap<>();
  private final Set<Integer> titledStreamIds = new HashSet<>();

  void applyDirectory(Directory previous, Directory next, long timeMs) {
    previous
        .streams()
        .forEach(entry -> formerStreamsByName.put(entry.name(), entry.withEnded(true)));
    for (Directory.Entry entry : next.streams()) {
      formerStreamsByName.remove(entry.name());
      if (entry.ended()) {
        endedAtMsByStreamId.putIfAbsent(entry.streamId(), timeMs);
      } else {
        endedAtMsByStreamId.remove(entry.streamId());
      }
      if (!entry.title().equals(entry.name())) {
        titledStreamIds.add(entry.streamId());
      }
    }
  }

  Directory.@Nullable Entry findFormerStream(String name) {
    return formerStreamsByName.get(name);
  }

  Collection<Directory.Entry> listFormerStreams() {
    return formerStreamsByName.values();
  }

  /** Returns for how long the stream's camera has been ended, or -1 if it is not. */
  long getEndedMs(int streamId, long nowMs) {
    Long endedAtMs = endedAtMsByStreamId.get(streamId);
    return endedAtMs == null ? -1 : nowMs - endedAtMs;
  }

  /** Returns whether the stream has ever had a title other than its name. */
  boolean wasTitled(int streamId) {
    return titledStreamIds.contains(streamId);
  }
}

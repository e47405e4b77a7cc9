package org.gareplay.protocol.phone.playout;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.tower.PlaybackReport;

/** Counts the outcomes of live segments between two reports to the edge. */
public final class PlaybackCounter {
  /** A count is one byte on the wire. */
  private static final int MAX_COUNT = 255;

  private static final class Counts {
    final Integer[] byOutcome = {0, 0, 0, 0};
    int playedBytes;
  }

  /** In the order of each stream's first unreported outcome. */
  private final Map<Integer, Counts> countsByStreamId = new LinkedHashMap<>(2);

  @SuppressWarnings("EnumOrdinal") // The report lists the counts in that order.
  public void addOutcome(int streamId, Outcome outcome, int byteCount) {
    Counts counts = countsByStreamId.computeIfAbsent(streamId, id -> new Counts());
    if (counts.byOutcome[outcome.ordinal()] < MAX_COUNT) {
      counts.byOutcome[outcome.ordinal()]++;
      counts.playedBytes += outcome.isWhole() ? byteCount : 0;
    }
  }

  /** Returns whether a report has left outcomes of a stream other than {@code streamId}. */
  public boolean hasOtherStream(int streamId) {
    return countsByStreamId.size() > (countsByStreamId.containsKey(streamId) ? 1 : 0);
  }

  /**
   * Returns and removes the counts of one stream, oldest first. The phone watches {@code streamId}.
   */
  public PlaybackReport takeReport(int streamId) {
    int playedStreamId =
        countsByStreamId.isEmpty() ? streamId : countsByStreamId.keySet().iterator().next();
    Counts removed = countsByStreamId.remove(playedStreamId);
    Counts counts = removed == null ? new Counts() : removed;
    return new PlaybackReport(
        streamId, playedStreamId, Arrays.asList(counts.byOutcome), counts.playedBytes);
  }
}

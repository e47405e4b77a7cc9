package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.tower.PlaybackReport;

/** Counts the outcomes of live segments between two reports to the edge. */
public final class PlaybackCounter {
  /** A count is one byte on the wire. */
  private static final int MAX_COUNT = 255;

  private final Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);
  private int playedBytes;
  private int previousStreamId;

  public void addOutcome(Outcome outcome, int byteCount) {
    if (outcomeCounts.getOrDefault(outcome, 0) < MAX_COUNT) {
      outcomeCounts.merge(outcome, 1, Integer::sum);
      playedBytes += outcome.isWhole() ? byteCount : 0;
    }
  }

  /** Returns the counts, and resets them. */
  public PlaybackReport takeReport(int streamId) {
    List<Integer> counts = new ArrayList<>();
    for (Outcome outcome : Outcome.values()) {
      counts.add(outcomeCounts.getOrDefault(outcome, 0));
    }
    // A phone reports as soon as it switches streams, so the outcomes precede the switch.
    int playedStreamId =
        previousStreamId == 0 || outcomeCounts.isEmpty() ? streamId : previousStreamId;
    PlaybackReport report = new PlaybackReport(streamId, playedStreamId, counts, playedBytes);
    previousStreamId = streamId;
    outcomeCounts.clear();
    playedBytes = 0;
    return report;
  }
}

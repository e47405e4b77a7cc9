package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.tower.PlaybackReport;

/** Counts the outcomes of live segments, and the replays, between two reports to the edge. */
public final class PlaybackCounter {
  /** A count is one byte on the wire. */
  private static final int MAX_COUNT = 255;

  private static final class Counts {
    final Integer[] byOutcome = {0, 0, 0, 0};
    int playedBytes;
    int pictureCount;
    long delaySumMs;
  }

  /** In the order of each stream's first unreported outcome. */
  private final Map<Integer, Counts> countsByStreamId = new LinkedHashMap<>(2);

  private final List<Integer> clipSequences = new ArrayList<>(0);

  @SuppressWarnings("EnumOrdinal") // The report lists the counts in that order.
  public void addOutcome(int streamId, Outcome outcome, int byteCount, long delayMs) {
    Counts counts = countsByStreamId.computeIfAbsent(streamId, id -> new Counts());
    if (counts.byOutcome[outcome.ordinal()] < MAX_COUNT) {
      counts.byOutcome[outcome.ordinal()]++;
      counts.playedBytes += outcome.isWhole() ? byteCount : 0;
      if (outcome != Outcome.SKIPPED) {
        counts.pictureCount++;
        counts.delaySumMs += Math.max(0, Math.min(PlaybackReport.MAX_DELAY_MS, delayMs));
      }
    }
  }

  public void addClipPlay(int sequence) {
    clipSequences.add(sequence);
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
    List<Integer> oldest =
        clipSequences.subList(0, Math.min(clipSequences.size(), PlaybackReport.MAX_CLIP_COUNT));
    List<Integer> reportedSequences = new ArrayList<>(oldest);
    oldest.clear();
    return new PlaybackReport(
        streamId,
        playedStreamId,
        Arrays.asList(counts.byOutcome),
        counts.playedBytes,
        (int) (counts.delaySumMs / Math.max(1, counts.pictureCount)),
        reportedSequences,
        /* earlierUnconfirmed= */ false);
  }
}

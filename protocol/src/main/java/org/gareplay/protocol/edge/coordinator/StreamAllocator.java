package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.record.Directory;

/**
 * Divides a zone's capacity among its watched streams. Every stream gets its key layers, then its
 * lowest rendition, then a higher one; each step goes by rank.
 */
final class StreamAllocator {
  /** Whole groups of pictures may build a backlog of this share of the playout delay. */
  private static final double MAX_BACKLOG_SHARE = 0.35;

  /** A lower rank that does not fit leaves this free, because its backlog delays the top rank. */
  private static final double LOWER_RANK_HEADROOM_SHARE = 0.15;

  /** The allocations, and the mean bitrate that they relay. */
  record Result(List<Allocation> allocations, double kbps) {}

  private StreamAllocator() {}

  /**
   * Allocates {@code streams}, which are in rank order.
   *
   * @param capacityKbps the limit for renditions above the lowest
   * @param sheddingKbps the limit for the lowest renditions; higher, because the alternative is a
   *     still picture for everybody
   */
  static Result allocateStreams(
      List<Directory.Entry> streams,
      RenditionRates rates,
      double capacityKbps,
      double sheddingKbps,
      int playoutDelayMs) {
    int[] runLengths = new int[streams.size()];
    double usedKbps =
        streams.stream().mapToDouble(stream -> rates.getKeyKbps(stream, getLowest(stream))).sum();
    boolean shedding = false;
    for (int index = 0; index < streams.size(); index++) {
      Directory.Entry stream = streams.get(index);
      double lowestKbps = rates.getKbps(stream, getLowest(stream));
      double keyKbps = rates.getKeyKbps(stream, getLowest(stream));
      double availableKbps = sheddingKbps - usedKbps + keyKbps;
      if (index > 0 && lowestKbps > availableKbps) {
        availableKbps -= LOWER_RANK_HEADROOM_SHARE * sheddingKbps;
      }
      double backlogMs = (lowestKbps / Math.max(1, availableKbps) - 1) * stream.format().gopMs();
      runLengths[index] =
          (int)
              Math.min(
                  Allocation.UNLIMITED_RUN,
                  MAX_BACKLOG_SHARE * playoutDelayMs / Math.max(0, backlogMs));
      shedding |= runLengths[index] < Allocation.UNLIMITED_RUN;
      usedKbps += getWholeShare(runLengths[index]) * (lowestKbps - keyKbps);
    }
    List<Allocation> allocations = new ArrayList<>();
    for (int index = 0; index < streams.size(); index++) {
      Directory.Entry stream = streams.get(index);
      int rendition = shedding ? getLowest(stream) : 0;
      usedKbps -= rates.getKbps(stream, getLowest(stream));
      while (rendition < getLowest(stream)
          && usedKbps + rates.getKbps(stream, rendition) > capacityKbps) {
        rendition++;
      }
      usedKbps += rates.getKbps(stream, rendition);
      allocations.add(new Allocation(stream.streamId(), rendition, runLengths[index]));
    }
    return new Result(allocations, Math.round(usedKbps));
  }

  private static int getLowest(Directory.Entry stream) {
    return stream.format().renditionKbps().size() - 1;
  }

  private static double getWholeShare(int runLength) {
    return runLength == Allocation.UNLIMITED_RUN ? 1 : runLength / (runLength + 1.0);
  }
}

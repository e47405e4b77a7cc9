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

  /**
   * The allocations and their bitrates.
   *
   * @param rates the mean bitrates that are relayed
   * @param shedding whether any stream lacks dependent layers
   */
  record Result(List<Allocation> allocations, Bitrates rates, boolean shedding) {}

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
        streams.stream()
            .mapToDouble(stream -> rates.getRates(stream, getLowest(stream)).keyKbps())
            .sum();
    boolean shedding = false;
    for (int index = 0; index < streams.size(); index++) {
      Directory.Entry stream = streams.get(index);
      Bitrates lowest = rates.getRates(stream, getLowest(stream));
      double availableKbps = sheddingKbps - usedKbps + lowest.keyKbps();
      if (index > 0 && lowest.kbps() > availableKbps) {
        availableKbps -= LOWER_RANK_HEADROOM_SHARE * sheddingKbps;
      }
      double backlogMs = (lowest.kbps() / Math.max(1, availableKbps) - 1) * stream.format().gopMs();
      runLengths[index] =
          (int)
              Math.min(
                  Allocation.UNLIMITED_RUN,
                  MAX_BACKLOG_SHARE * playoutDelayMs / Math.max(0, backlogMs));
      shedding |= runLengths[index] < Allocation.UNLIMITED_RUN;
      usedKbps += getWholeShare(runLengths[index]) * (lowest.kbps() - lowest.keyKbps());
    }
    List<Allocation> allocations = new ArrayList<>();
    Bitrates total = Bitrates.ZERO;
    for (int index = 0; index < streams.size(); index++) {
      Directory.Entry stream = streams.get(index);
      int rendition = shedding ? getLowest(stream) : 0;
      usedKbps -= rates.getRates(stream, getLowest(stream)).kbps();
      while (rendition < getLowest(stream)
          && usedKbps + rates.getRates(stream, rendition).kbps() > capacityKbps) {
        rendition++;
      }
      Bitrates selected = rates.getRates(stream, rendition);
      usedKbps += selected.kbps();
      double wholeShare = getWholeShare(runLengths[index]);
      total =
          total
              .addWeighted(selected, wholeShare)
              .addWeighted(
                  new Bitrates(
                      selected.keyKbps(), selected.keyKbps(), selected.marginKbps() / 2, 0),
                  1 - wholeShare);
      allocations.add(new Allocation(stream.streamId(), rendition, runLengths[index]));
    }
    return new Result(allocations, total, shedding);
  }

  private static int getLowest(Directory.Entry stream) {
    return stream.format().renditionKbps().size() - 1;
  }

  private static double getWholeShare(int runLength) {
    return runLength == Allocation.UNLIMITED_RUN ? 1 : runLength / (runLength + 1.0);
  }
}

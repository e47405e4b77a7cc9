package org.gareplay.protocol.edge.schedule;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.gareplay.protocol.edge.FeedSelection;
import org.gareplay.protocol.edge.catalogue.RenditionSelector;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SignedRecord;

/**
 * Selects the live video that any block of the sector relays or is about to, so that an edge also
 * has that of the blocks that it may take over. A schedule takes effect at a later key frame, which
 * leaves time to subscribe. See journal/origin-fan-out.md.
 */
final class FeedSelector {
  private final RenditionSelector choices;

  /** By stream, when it was selected. The main stream is absent if it always has been. */
  private final Map<Integer, Long> selectedTimesUs = new HashMap<>();

  /** The previous schedule still applies to a key frame that was signed before this one arrived. */
  private Map<Integer, Integer> previousMasks = Collections.emptyMap();

  private FeedSelection selection = FeedSelection.MAIN_STREAM;

  FeedSelector(RenditionSelector choices) {
    this.choices = choices;
  }

  FeedSelection getSelection() {
    return selection;
  }

  /**
   * {@code getWatchedMask} returns the streams that a block's phones at this edge watch, by rank.
   */
  void updateSelection(
      long nowUs,
      Directory directory,
      Collection<ClusterPart> parts,
      IntUnaryOperator getWatchedMask) {
    int[] masksByRank = new int[directory.streams().size()];
    for (ClusterPart part : parts) {
      int block = part.block().id();
      int streamMask = 1 | part.block().relayedMask() | getWatchedMask.applyAsInt(block);
      for (int rank = 0; rank < masksByRank.length; rank++) {
        if ((streamMask >> rank & 1) != 0) {
          Directory.Entry stream = directory.streams().get(rank);
          // A phone that misses the relayed rendition asks for the lowest, close to its deadline.
          int lowest = stream.format().getRenditionCount() - 1;
          int planned = part.zone().load().selectRendition(directory, stream);
          int current = choices.getRendition(block, stream.streamId(), Integer.MAX_VALUE);
          masksByRank[rank] |= 1 << lowest | 1 << planned | 1 << current;
        }
      }
    }
    Map<Integer, Integer> masks = new HashMap<>();
    Map<Integer, Integer> selectedMasks = new TreeMap<>();
    for (int rank = 0; rank < masksByRank.length; rank++) {
      int streamId = directory.streams().get(rank).streamId();
      if (masksByRank[rank] != 0) {
        masks.put(streamId, masksByRank[rank]);
        selectedMasks.put(streamId, masksByRank[rank] | previousMasks.getOrDefault(streamId, 0));
        if (!selection.containsStream(directory, streamId)) {
          selectedTimesUs.put(streamId, nowUs);
        }
      }
    }
    selectedTimesUs.keySet().retainAll(masks.keySet());
    previousMasks = masks;
    selection = new FeedSelection(false, selectedMasks);
  }

  /**
   * Returns when {@code record} of a stream would have arrived if that had always been selected.
   */
  long getArrivalUs(long nowUs, int streamId, SignedRecord record) {
    long signedAtUs = 1000 * record.getSignedAtMs();
    return signedAtUs < selectedTimesUs.getOrDefault(streamId, 0L) ? signedAtUs : nowUs;
  }
}

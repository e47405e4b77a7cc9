package org.gareplay.protocol.content;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Proposes sets of symbols that may cover linearly dependent errors, which parity checks alone
 * cannot locate. Sender identifiers are only hints: a wrong hypothesis costs time, not integrity.
 */
final class ExclusionHypotheses {
  private static final int MAX_SINGLE_SENDER_COUNT = 24;

  /** Each subset of this many senders, those with the most symbols, is a hypothesis. */
  private static final int MAX_COMBINED_SENDER_COUNT = 5;

  private ExclusionHypotheses() {}

  /**
   * Returns distinct subsets of the {@code untrusted} symbol indices, the empty set first.
   *
   * @param senderIds the sender of each held symbol, oldest first
   * @param recoded the untrusted symbols with explicit vectors, which may inherit errors
   * @param surplusCount held symbols beyond the generation's symbol count
   */
  static Set<BitSet> listHypotheses(
      int[] senderIds, BitSet untrusted, BitSet recoded, int surplusCount) {
    List<BitSet> senders = groupBySender(senderIds, untrusted);
    senders.removeIf(symbols -> symbols.cardinality() > surplusCount);
    List<BitSet> groups = new ArrayList<>();
    groups.add(new BitSet());
    for (int rank = 0; rank < Math.min(senders.size(), MAX_SINGLE_SENDER_COUNT); rank++) {
      int combinationCount = rank < MAX_COMBINED_SENDER_COUNT ? groups.size() : 1;
      for (int index = 0; index < combinationCount; index++) {
        groups.add(computeUnion(groups.get(index), senders.get(rank)));
      }
    }
    Set<BitSet> hypotheses = new LinkedHashSet<>();
    for (BitSet group : groups) {
      hypotheses.add(group);
      hypotheses.add(computeUnion(group, recoded));
    }
    hypotheses.add(selectOldest(untrusted, surplusCount - 2));
    return hypotheses;
  }

  /** Partitions {@code symbols} by sender, the largest set first. */
  static List<BitSet> groupBySender(int[] senderIds, BitSet symbols) {
    Map<Integer, BitSet> symbolsBySender = new LinkedHashMap<>();
    for (int index = symbols.nextSetBit(0); index >= 0; index = symbols.nextSetBit(index + 1)) {
      symbolsBySender.computeIfAbsent(senderIds[index], senderId -> new BitSet()).set(index);
    }
    List<BitSet> groups = new ArrayList<>(symbolsBySender.values());
    groups.sort(Comparator.comparingInt(BitSet::cardinality).reversed());
    return groups;
  }

  /** Covers any pollution that has since stopped, whatever its senders. */
  private static BitSet selectOldest(BitSet symbols, int count) {
    BitSet oldest = new BitSet();
    symbols.stream().limit(Math.max(0, count)).forEach(oldest::set);
    return oldest;
  }

  private static BitSet computeUnion(BitSet left, BitSet right) {
    BitSet union = (BitSet) left.clone();
    union.or(right);
    return union;
  }
}

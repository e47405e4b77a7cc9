package org.gareplay.protocol.edge.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;

/**
 * Divides a sector's downloader slots among its blocks: one head for each that has phones, and the
 * rest in proportion to the other phones. All edges compute this from the same schedules. A share
 * falls at once and rises late, so that no two edges count on the same slot.
 */
public final class DownloaderShares {
  /** Another edge learns of a schedule, and its downloads end, within this time. */
  private static final long HANDOVER_US = 3 * FailoverBudget.LIMIT_US;

  /** The declared downloader limit may be 1.3 times the true one. */
  public static final double USABLE_DOWNLOADER_SHARE = 0.75;

  private static final class Census {
    final Map<Integer, Integer> phoneCounts;
    final double totalCount;
    long replacedAtUs = Times.FOREVER_US;

    Census(Map<Integer, Integer> phoneCounts) {
      this.phoneCounts = phoneCounts;
      totalCount = phoneCounts.values().stream().mapToInt(count -> count).sum();
    }

    double divideSlots(int block, double slotCount) {
      Integer ownCount = phoneCounts.get(block);
      double headCount =
          Math.min(slotCount, phoneCounts.size() / DownloaderBudget.getOptionalLimit(1));
      return ownCount == null
          ? 0
          : headCount / phoneCounts.size() + (slotCount - headCount) * ownCount / totalCount;
    }
  }

  /** The censuses that other edges may still follow, oldest first. */
  private final Deque<Census> censuses = new ArrayDeque<>();

  private final int blockCount;
  private long countedAtUs = Times.FOREVER_US;

  /** Whether another edge may still follow no census. */
  private boolean uncounted = true;

  public DownloaderShares(int blockCount) {
    this.blockCount = blockCount;
  }

  /** Sets the phone counts of the sector's blocks that have any. */
  public void setPhoneCounts(long nowUs, Map<Integer, Integer> phoneCounts) {
    uncounted = nowUs - countedAtUs <= HANDOVER_US;
    censuses.removeIf(census -> nowUs - census.replacedAtUs > HANDOVER_US);
    Census latest = censuses.peekLast();
    // A new plan has no counts for its first seconds, and the phones have not left.
    if (phoneCounts.isEmpty() || (latest != null && latest.phoneCounts.equals(phoneCounts))) {
      return;
    }
    if (latest == null) {
      countedAtUs = nowUs;
    } else {
      latest.replacedAtUs = nowUs;
    }
    censuses.addLast(new Census(phoneCounts));
  }

  /**
   * Returns the part of {@code slotCount} that a block with phones may use.
   *
   * @param uncountedFactor without a census, the block has this many equal shares
   */
  public double getSlotCount(int block, double slotCount, double uncountedFactor) {
    double equalCount = slotCount / blockCount;
    double minCount = uncounted ? uncountedFactor * equalCount : slotCount;
    for (Census census : censuses) {
      minCount = Math.min(minCount, census.divideSlots(block, slotCount));
    }
    // The first head of a block that was empty comes out of the others' reserve.
    return Math.max(minCount, Math.min(1, equalCount));
  }
}

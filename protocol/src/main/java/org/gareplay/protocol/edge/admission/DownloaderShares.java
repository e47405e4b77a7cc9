package org.gareplay.protocol.edge.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;

/**
 * Divides a sector's downloader permits among its blocks: one head for each that has phones, and
 * the rest in proportion to the other phones. All edges compute this from the same schedules. A
 * share falls at once and rises late, so that no two edges count on the same permit.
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

    double dividePermits(int block, double permitCount) {
      Integer ownCount = phoneCounts.get(block);
      double headCount =
          Math.min(permitCount, phoneCounts.size() / DownloaderBudget.getOptionalLimit(1));
      return ownCount == null
          ? 0
          : headCount / phoneCounts.size() + (permitCount - headCount) * ownCount / totalCount;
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
   * Returns the part of {@code permitCount} that a block with phones may use.
   *
   * @param uncountedFactor without a census, the block has this many equal shares
   */
  public double getPermitCount(int block, double permitCount, double uncountedFactor) {
    double equalCount = permitCount / blockCount;
    double minCount = uncounted ? uncountedFactor * equalCount : permitCount;
    for (Census census : censuses) {
      minCount = Math.min(minCount, census.dividePermits(block, permitCount));
    }
    // The first head of a block that was empty comes out of the others' reserve.
    return Math.max(minCount, Math.min(1, equalCount));
  }
}

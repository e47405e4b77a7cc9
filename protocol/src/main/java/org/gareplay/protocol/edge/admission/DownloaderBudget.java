package org.gareplay.protocol.edge.admission;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;

/**
 * Keeps the number of phones that download video within this edge's share of the sector's limit. A
 * phone holds a permit from its first video until the carrier has stopped counting it.
 */
public final class DownloaderBudget {
  /** The carrier counts the phones that received video within this time. */
  private static final long WINDOW_US = 1_000_000;

  /** The longest unconfirmed download: a stall, then 500 kB on a link of 1 Mbit/s. */
  private static final long TRANSFER_TIMEOUT_US = FailoverBudget.LIMIT_US + 4_000_000;

  /** The share of the limit that downloads that can wait leave to heads. */
  private static final double RESERVED_SHARE = 1.0 / 6;

  /** A longer round trip is a queue, which the next download may not meet. */
  private static final long MAX_CREDIT_US = 400_000;

  /** For this long after a link has returned from a long stall, silent links count as stalled. */
  private static final long LONG_STALL_RETENTION_US = 10_000_000;

  /** The reasons to download, from the one that may fill the most permits. */
  public enum Priority {
    /**
     * For a cluster without other supply. After an outage, unconfirmed downloads can fill the
     * reduced limit.
     */
    FIRST_HEAD,

    /** Continues a download that began at another edge. */
    ADOPTED_HEAD,

    /** A further head that has reported. */
    HEAD,

    /** A further head that has not. It leaves the reserve, because it may be dead. */
    APPOINTEE,

    /** A supplier, or the successor of a displaced head. */
    RELAY,

    /** A direct download that heads would otherwise starve. It may take half of the reserve. */
    OVERDUE,

    /** A direct download, or the successor in a planned handover. */
    OPTIONAL,

    /** Leaves a third of the free permits, because a live top-up cannot wait for one. */
    CLIP,

    /** An early top-up, which leaves half of them. */
    EARLY
  }

  private static final class Permit {
    /** The continuous downloads in progress: a phone can be a supplier and a head at once. */
    int referenceCount;

    /** When the last video was queued, until the phone confirms it. */
    long endedAtUs = Times.FOREVER_US;

    long expiresAtUs = Times.FOREVER_US;

    /** For a silent phone, when it must have answered if it is alive and the tower works. */
    long answerDueUs = Times.FOREVER_US;

    /** For a silent phone, when its last message arrived. */
    long heardAtUs = Times.FOREVER_US;

    /** For a silent phone, whether it is known to run, so that only its link can have failed. */
    BooleanSupplier isRunning = () -> false;

    /** Whether its silent holder is assumed to be cut off, so that a head may use the permit. */
    boolean assumedCut;

    /** Whether it was the permit of a head that has failed. */
    boolean failed;
  }

  private final Map<Integer, Permit> permitsByPhoneId = new HashMap<>();

  /** The shortest time from a message to its confirmation, by any phone. */
  private long minRoundTripUs = MAX_CREDIT_US;

  private double limit;
  private double settledLimit;
  private double totalLimit;
  private double sectorLimit = Double.POSITIVE_INFINITY;

  /** The holders of the other edges' permits, and the heads that have just left for those. */
  private Set<Integer> peerPhoneIds = new HashSet<>();

  /** By head that has left for another edge, until when this edge's video counts for it. */
  private final Map<Integer, Long> transferExpiryTimesUs = new HashMap<>();

  private boolean borrowingAllowed;
  private boolean recoveryPending;
  private int unsuppliedClusterCount;

  /** The edge time of the newest message that any phone confirmed within a stall's duration. */
  private long responsiveAtUs = Times.NEVER_US;

  /** When a silent phone last answered after more than {@link FailoverBudget#LIMIT_US}. */
  private long longStallEndedAtUs = Times.NEVER_US;

  /** Sets the limit, and the part of it that no other edge may be using or about to need. */
  public void setLimits(double limit, double settledLimit) {
    this.limit = limit;
    this.settledLimit = settledLimit;
  }

  /** Sets the limit of all the sector's edges together, and the holders of the others' permits. */
  public void setSectorLimit(double sectorLimit, Set<Integer> peerPhoneIds) {
    this.sectorLimit = sectorLimit;
    this.peerPhoneIds = new HashSet<>(peerPhoneIds);
    this.peerPhoneIds.addAll(transferExpiryTimesUs.keySet());
  }

  /** Returns the phones that the carrier may count because of this edge's video. */
  public Set<Integer> getPhoneIds() {
    Set<Integer> phoneIds = new HashSet<>(permitsByPhoneId.keySet());
    phoneIds.removeIf(phoneId -> getPermit(phoneId).assumedCut);
    phoneIds.addAll(transferExpiryTimesUs.keySet());
    return phoneIds;
  }

  /** Frees the permits of all ended downloads, once a pause has outlasted them. */
  public void expireEndedDownloads() {
    permitsByPhoneId.values().removeIf(permit -> permit.referenceCount == 0);
  }

  public void expireDownloaders(long nowUs) {
    transferExpiryTimesUs.values().removeIf(expiryUs -> expiryUs <= nowUs);
    permitsByPhoneId
        .values()
        .removeIf(
            permit ->
                permit.expiresAtUs <= nowUs
                    || (isAnswerOverdue(nowUs, permit) && !permit.isRunning.getAsBoolean()));
    // A cut and a long stall look the same until the link returns, so recent returns decide.
    boolean cutAssumed = longStallEndedAtUs < nowUs - LONG_STALL_RETENTION_US;
    for (Permit permit : permitsByPhoneId.values()) {
      permit.assumedCut = cutAssumed && isAnswerOverdue(nowUs, permit);
    }
  }

  private boolean isAnswerOverdue(long nowUs, Permit permit) {
    return permit.answerDueUs <= nowUs && responsiveAtUs >= permit.endedAtUs;
  }

  /** Returns how many permits count against a download at {@code priority}. */
  private long countPermits(Priority priority) {
    return priority.compareTo(Priority.RELAY) < 0
        ? permitsByPhoneId.values().stream().filter(permit -> !permit.assumedCut).count()
        : permitsByPhoneId.size();
  }

  public boolean holdsPermit(int phoneId) {
    return permitsByPhoneId.containsKey(phoneId);
  }

  /** Sets the limit that applies once all clusters have settled at this edge. */
  public void setTotalLimit(double totalLimit) {
    this.totalLimit = totalLimit;
  }

  /** Returns whether the phone may download at {@code priority}. */
  public boolean canAdmit(int phoneId, Priority priority) {
    return canAdmit(phoneId, priority, 0);
  }

  /**
   * Like {@link #canAdmit(int, Priority)}, but leaves {@code awaitedCount} optional permits to
   * others.
   */
  boolean canAdmit(int phoneId, Priority priority, double awaitedCount) {
    boolean held = holdsPermit(phoneId);
    // A relay keeps its permit. A direct download pauses while the permits in use exceed its limit.
    return (held && priority.compareTo(Priority.RELAY) <= 0)
        || ((countPermits(priority) + (held ? 0 : 1) <= getPermitLimit(priority, awaitedCount)
                || (priority == Priority.OVERDUE && canBorrow(held)))
            && fitsSectorLimit(phoneId, priority));
  }

  /**
   * Returns whether a download may take a permit that the other edges leave. Heads can fill a small
   * edge's whole share. One loan per edge bounds what edges admit between two reports.
   */
  private boolean canBorrow(boolean held) {
    return borrowingAllowed && unsuppliedClusterCount == 0 && countBurstPermits() == (held ? 1 : 0);
  }

  /** Sets whether the other edges' permits are known, and all clusters have settled here. */
  public void setBorrowingAllowed(boolean borrowingAllowed) {
    this.borrowingAllowed = borrowingAllowed;
  }

  /** Returns whether all the sector's downloaders, with {@code phoneId}, are few enough. */
  private boolean fitsSectorLimit(int phoneId, Priority priority) {
    long peerCount = peerPhoneIds.stream().filter(peerId -> !holdsPermit(peerId)).count();
    boolean counted = holdsPermit(phoneId) || peerPhoneIds.contains(phoneId);
    long count = countPermits(priority) + peerCount + (counted ? 0 : 1);
    return priority.compareTo(Priority.RELAY) < 0
        ? counted || count <= sectorLimit
        : count <= sectorLimit * (1 - RESERVED_SHARE / 2);
  }

  private double getPermitLimit(Priority priority, double awaitedCount) {
    double urgentCount = limit - settledLimit * RESERVED_SHARE / 2;
    double optionalCount = getOptionalLimit(settledLimit) - awaitedCount;
    return switch (priority) {
      case FIRST_HEAD -> Math.max(limit, totalLimit);
      case ADOPTED_HEAD -> limit;
      case HEAD -> Math.max(leaveFirstHeads(urgentCount), getReplacementLimit(RESERVED_SHARE / 2));
      case APPOINTEE ->
          Math.max(leaveFirstHeads(getOptionalLimit(limit)), getReplacementLimit(RESERVED_SHARE));
      case RELAY, OVERDUE -> leaveFirstHeads(urgentCount);
      case OPTIONAL -> leaveFirstHeads(optionalCount);
      case CLIP -> leaveFirstHeads(optionalCount - Math.floorDiv(countBurstPermits(), 2));
      case EARLY -> leaveFirstHeads(optionalCount - countBurstPermits());
    };
  }

  /**
   * Returns the limit for a head in place of a failed one, or 0 if none has failed. The reduced
   * limit allows for downloads that continue beside another edge's, which a failed head's do not.
   */
  private double getReplacementLimit(double reservedShare) {
    long abandonedCount =
        permitsByPhoneId.values().stream()
            .filter(permit -> !permit.assumedCut)
            .filter(permit -> permit.failed || permit.answerDueUs != Times.FOREVER_US)
            .count();
    return abandonedCount == 0
        ? 0
        : Math.min(limit + abandonedCount, totalLimit * (1 - reservedShare));
  }

  private double leaveFirstHeads(double permitCount) {
    return unsuppliedClusterCount == 0
        ? permitCount
        : Math.min(permitCount, totalLimit - unsuppliedClusterCount);
  }

  /**
   * Sets how many clusters wait for the permit of a first head. Other downloads leave those free.
   */
  public void setUnsuppliedClusterCount(int unsuppliedClusterCount) {
    this.unsuppliedClusterCount = unsuppliedClusterCount;
  }

  /**
   * Returns how many of {@code permitCount} permits may be in use when a download that can wait
   * begins.
   */
  public static double getOptionalLimit(double permitCount) {
    return permitCount * (1 - RESERVED_SHARE);
  }

  /**
   * Returns how many further continuous downloads leave one optional permit for direct downloads,
   * which would otherwise starve. The count is negative if there are too many already.
   */
  int countFreeContinuousPermits() {
    return (int) getOptionalLimit(totalLimit) - 1 - (permitsByPhoneId.size() - countBurstPermits());
  }

  /** Returns how many permits are held for video that has already been queued. */
  int countBurstPermits() {
    return (int)
        permitsByPhoneId.values().stream().filter(permit -> permit.referenceCount == 0).count();
  }

  /** Sets whether a phone that relays nothing is asking for missed segments. */
  void setRecoveryPending(boolean recoveryPending) {
    this.recoveryPending = recoveryPending;
  }

  boolean isRecoveryPending() {
    return recoveryPending;
  }

  /** Returns how many of {@code phoneIds} lack a permit, as far as half of the limit holds them. */
  double countAwaitedPermits(Set<Integer> phoneIds) {
    long heldCount = phoneIds.stream().filter(permitsByPhoneId::containsKey).count();
    return Math.max(0, Math.min(phoneIds.size(), settledLimit / 2) - heldCount);
  }

  /** Returns whether the phone is between {@link #beginDownload} and {@link #endDownload}. */
  public boolean isDownloading(int phoneId) {
    Permit permit = permitsByPhoneId.get(phoneId);
    return permit != null && permit.referenceCount > 0;
  }

  /** Counts the phone until the matching {@link #endDownload}. */
  public void beginDownload(int phoneId) {
    if (!isDownloading(phoneId)) {
      permitsByPhoneId.put(phoneId, new Permit());
    }
    getPermit(phoneId).referenceCount++;
  }

  private Permit getPermit(int phoneId) {
    return Objects.requireNonNull(permitsByPhoneId.get(phoneId));
  }

  /** Records that the last video of a continuous download has been queued. */
  public void endDownload(long nowUs, int phoneId) {
    assert isDownloading(phoneId) : "phone " + phoneId + " has no continuous download";
    getPermit(phoneId).referenceCount--;
    recordBurst(nowUs, phoneId);
  }

  /** Counts the phone at least until it has confirmed the video that is queued now. */
  void recordBurst(long nowUs, int phoneId) {
    if (!isDownloading(phoneId)) {
      Permit permit = new Permit();
      permit.endedAtUs = nowUs;
      permit.expiresAtUs = nowUs + TRANSFER_TIMEOUT_US + WINDOW_US;
      permitsByPhoneId.put(phoneId, permit);
    }
  }

  /**
   * Shortens the wait for the ended download of a silent phone. If other phones answer, and this
   * one does not although a stall would be over, it has stopped and receives nothing.
   *
   * @param heardAtUs when its last message arrived
   * @param queueUs how long its messages may wait in the tower
   * @param isRunning whether it is known to run. Its link may then be in a longer stall, which
   *     delivers its video later, so the wait stays as long as for any download. Heads may use its
   *     permit meanwhile, unless a long stall has ended within {@link #LONG_STALL_RETENTION_US}.
   */
  public void abandonDownload(
      long nowUs, int phoneId, long heardAtUs, long queueUs, BooleanSupplier isRunning) {
    Permit permit = getPermit(phoneId);
    permit.answerDueUs = nowUs + WINDOW_US + queueUs;
    permit.heardAtUs = heardAtUs;
    permit.isRunning = isRunning;
  }

  /** Notes that the ended download of {@code phoneId} was that of a head which has failed. */
  public void markFailed(int phoneId) {
    getPermit(phoneId).failed = !isDownloading(phoneId);
  }

  /**
   * Frees the permit of a head that leaves for another edge with its share. That edge may not
   * supply it, so it counts against the sector's limit for a stall and the carrier's window.
   */
  public void transferDownload(long nowUs, int phoneId) {
    if (permitsByPhoneId.remove(phoneId) != null) {
      transferExpiryTimesUs.put(phoneId, nowUs + FailoverBudget.LIMIT_US + WINDOW_US);
      peerPhoneIds.add(phoneId);
    }
  }

  /**
   * Notes a message from a phone that has received everything up to {@code reportedAtUs}. Returns
   * whether its download has ended and may still be queued. A time at which this edge cannot have
   * sent a message confirms nothing.
   */
  public boolean recordContact(long nowUs, int phoneId, long reportedAtUs) {
    long confirmedAtUs = reportedAtUs > 0 && reportedAtUs <= nowUs ? reportedAtUs : Times.NEVER_US;
    if (nowUs - confirmedAtUs < FailoverBudget.LIMIT_US) {
      responsiveAtUs = Math.max(responsiveAtUs, confirmedAtUs);
    }
    minRoundTripUs = Math.min(minRoundTripUs, nowUs - confirmedAtUs);
    Permit permit = permitsByPhoneId.get(phoneId);
    if (permit == null || permit.endedAtUs == Times.FOREVER_US) {
      return false;
    }
    if (permit.heardAtUs < nowUs - FailoverBudget.LIMIT_US) {
      longStallEndedAtUs = nowUs;
    }
    boolean pending = confirmedAtUs < permit.endedAtUs;
    permit.endedAtUs = pending ? permit.endedAtUs : Times.FOREVER_US;
    // The confirmation's way here and the next download's way out fall within the window.
    permit.expiresAtUs = nowUs + WINDOW_US + (pending ? TRANSFER_TIMEOUT_US : -minRoundTripUs);
    permit.answerDueUs = Times.FOREVER_US;
    permit.heardAtUs = Times.FOREVER_US;
    permit.assumedCut = false;
    return pending;
  }
}

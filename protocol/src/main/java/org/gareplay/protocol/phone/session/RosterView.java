package org.gareplay.protocol.phone.session;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.DownlinkMessage.ServiceEvidence;
import org.jspecify.annotations.Nullable;

/**
 * What a phone on duty knows of its cluster's senders, in local time. Each time only advances, so
 * evidence from the radio and from the edge can arrive in any order.
 */
final class RosterView {
  /** The edge has had the time to act on an older loss, and standbys leave it to the edge. */
  private static final long MAX_LOSS_AGE_US = 2 * LIMIT_US;

  /** A sender that has not served since {@code servedAtUs}, and for which no other has started. */
  record Loss(int phoneId, int position, long servedAtUs, boolean suspect) {}

  private static final class Sender {
    /** Whether the edge lists it. Another one has started by itself. */
    boolean listed;

    /** Whether the edge has listed it in its term. Without that listing, its term has ended. */
    boolean wasListed;

    /** Whether a standby has announced its own start, and no edge has sent evidence since. */
    boolean announced;

    int position = HeadAssignment.NO_POSITION;
    int successorId = HeadAssignment.VACANT;

    /** When it was first heard, until the edge has credited its start to a loss. */
    long startedAtUs = Times.NEVER_US;

    long heardAtUs = Times.NEVER_US;

    /** When it last received from radio and tower, by its own report or by the edge's. */
    long confirmedAtUs = Times.NEVER_US;

    /** The newest {@link #confirmedAtUs} that was reported as the start of a silence. */
    long suspectSinceUs = Times.NEVER_US;

    boolean suspectAtEdge;
    boolean receiverLost;

    boolean isWatched() {
      return listed || announced;
    }

    /** A sender without a tower link is no worse than an observer that is not {@code linked}. */
    boolean isSuspect(boolean linked) {
      boolean reported =
          suspectSinceUs != Times.NEVER_US && confirmedAtUs < suspectSinceUs + SILENCE_US;
      return linked ? reported || suspectAtEdge : reported && receiverLost;
    }

    /** Frames alone prove service, unless the sender is suspect. */
    long getServedAtUs(boolean linked) {
      return isSuspect(linked) ? confirmedAtUs : Math.max(heardAtUs, confirmedAtUs);
    }
  }

  private final Map<Integer, Sender> sendersById = new LinkedHashMap<>();
  private List<Integer> headIds = new ArrayList<>();
  private List<ServiceEvidence.Entry> entries = new ArrayList<>();

  /** Sets the heads. Vacant positions keep the unlisted ones, which may serve at another edge. */
  void setHeadIds(List<Integer> assignedIds) {
    List<Integer> nextIds = new ArrayList<>(assignedIds);
    for (int position = 0; position < headIds.size(); position++) {
      boolean vacant = position < nextIds.size() && nextIds.get(position) == HeadAssignment.VACANT;
      int nextPosition = vacant ? position : nextIds.lastIndexOf(HeadAssignment.VACANT);
      if (nextPosition >= 0 && !nextIds.contains(headIds.get(position))) {
        nextIds.set(nextPosition, headIds.get(position));
      }
    }
    headIds = nextIds;
    updateListedSenders();
  }

  /** Merges the edge's evidence, whose times are {@code offsetUs} ahead of the local clock. */
  void onEvidence(long nowUs, ServiceEvidence evidence, long offsetUs) {
    entries = evidence.entries();
    updateListedSenders();
    // An edge that has outlived a start watches that sender, and lists it unless it dismisses it.
    sendersById
        .values()
        .forEach(sender -> sender.announced &= nowUs - sender.heardAtUs > SILENCE_US);
    for (ServiceEvidence.Entry entry : entries) {
      if (entry.servedAtUs() > 0) {
        Sender sender = openSender(entry.phoneId());
        sender.startedAtUs = Times.NEVER_US;
        sender.confirmedAtUs =
            Math.max(sender.confirmedAtUs, Math.min(nowUs, entry.servedAtUs() - offsetUs));
      }
    }
  }

  /** Watches only the heads from now on, until new evidence or announcements arrive. */
  void forgetEvidence() {
    entries = new ArrayList<>();
    updateListedSenders();
    sendersById.values().forEach(sender -> sender.announced = false);
  }

  private void updateListedSenders() {
    for (Sender sender : sendersById.values()) {
      sender.wasListed |= sender.listed;
      sender.listed = false;
      sender.suspectAtEdge = false;
      sender.successorId = HeadAssignment.VACANT;
    }
    for (ServiceEvidence.Entry entry : entries) {
      Sender sender = listSender(entry.phoneId(), Math.min(entry.position(), headIds.size() - 1));
      sender.suspectAtEdge = entry.suspect();
      sender.successorId = entry.successorId();
    }
    for (int position = 0; position < headIds.size(); position++) {
      if (headIds.get(position) != HeadAssignment.VACANT) {
        listSender(headIds.get(position), position);
      }
    }
  }

  private Sender listSender(int phoneId, int position) {
    Sender sender = openSender(phoneId);
    sender.listed = position >= 0;
    sender.announced = false;
    sender.position = position;
    return sender;
  }

  private Sender openSender(int phoneId) {
    return sendersById.computeIfAbsent(phoneId, unused -> new Sender());
  }

  /** Forgets the unlisted senders that have stopped, so that their next term counts as a start. */
  void removeStoppedSenders(long nowUs) {
    sendersById
        .values()
        .removeIf(
            sender ->
                !sender.listed
                    && nowUs - sender.getServedAtUs(false)
                        > (sender.announced ? MAX_LOSS_AGE_US : OVERDUE_US));
  }

  /** Notes that this phone, or a peer that reports it, heard {@code phoneId} as a sender. */
  void onTransmission(int phoneId, long timeUs) {
    // Forged addresses must not grow the table without a limit.
    Sender sender =
        sendersById.size() < 2 * ServiceEvidence.MAX_ENTRY_COUNT
            ? openSender(phoneId)
            : sendersById.get(phoneId);
    if (sender != null) {
      boolean known = Math.max(sender.heardAtUs, sender.confirmedAtUs) != Times.NEVER_US;
      sender.startedAtUs = known ? sender.startedAtUs : timeUs;
      sender.heardAtUs = Math.max(sender.heardAtUs, timeUs);
    }
  }

  /** Notes a sender's own report that it last received from both links at {@code servedAtUs}. */
  void onOwnReport(
      int phoneId, int position, long servedAtUs, boolean suspect, boolean receiverLost) {
    Sender sender = sendersById.get(phoneId);
    if (sender != null) {
      if (!sender.listed && position >= 0) {
        sender.startedAtUs = sender.wasListed ? sender.heardAtUs : sender.startedAtUs;
        sender.wasListed = false;
        sender.position = position;
      }
      sender.confirmedAtUs = Math.max(sender.confirmedAtUs, servedAtUs);
      sender.suspectSinceUs =
          suspect ? Math.max(sender.suspectSinceUs, servedAtUs) : sender.suspectSinceUs;
      sender.receiverLost = suspect && receiverLost;
    }
  }

  /** Watches a standby that has started by itself, in case no edge learns of that. */
  void onAnnouncement(int phoneId) {
    Sender sender = sendersById.get(phoneId);
    if (sender != null && !sender.listed) {
      sender.announced = true;
    }
  }

  /** Returns when {@code phoneId} was last heard, or {@link Times#NEVER_US} if it is suspect. */
  long getUnsuspectedAtUs(int phoneId, boolean linked) {
    Sender sender = sendersById.get(phoneId);
    return sender == null || sender.isSuspect(linked)
        ? Times.NEVER_US
        : sender.getServedAtUs(linked);
  }

  /** Returns how many listed senders are suspect or overdue. */
  long countSuspectedSenders(long nowUs) {
    return sendersById.values().stream()
        .filter(
            sender ->
                sender.listed
                    && (sender.isSuspect(true) || nowUs - sender.getServedAtUs(true) >= OVERDUE_US))
        .count();
  }

  /** Returns when the next listed sender becomes overdue, if none serves meanwhile. */
  long getNextOverdueUs(long nowUs, boolean linked) {
    long nextUs = Times.FOREVER_US;
    for (Sender sender : sendersById.values()) {
      long overdueUs = sender.getServedAtUs(linked) + OVERDUE_US;
      nextUs = sender.isWatched() && overdueUs > nowUs ? Math.min(nextUs, overdueUs) : nextUs;
    }
    return nextUs;
  }

  /**
   * Returns the suspect sender that the edge has named {@code successorId} for, with the time at
   * which it was last heard, or null.
   */
  @Nullable Loss findPredecessor(int successorId) {
    for (Map.Entry<Integer, Sender> entry : sendersById.entrySet()) {
      Sender sender = entry.getValue();
      if (sender.listed && sender.successorId == successorId) {
        return new Loss(
            entry.getKey(),
            sender.position,
            Math.max(sender.heardAtUs, sender.confirmedAtUs),
            true);
      }
    }
    return null;
  }

  /**
   * Returns the overdue senders by position, without those for which another has started. Each
   * start accounts for one earlier loss, if possible at its own position.
   */
  List<Loss> listLosses(long nowUs, boolean linked) {
    List<Loss> losses = new ArrayList<>();
    sendersById.forEach(
        (phoneId, sender) -> {
          long servedAtUs = sender.getServedAtUs(linked);
          if (sender.isWatched()
              && nowUs - servedAtUs >= OVERDUE_US
              && nowUs - servedAtUs < MAX_LOSS_AGE_US) {
            losses.add(new Loss(phoneId, sender.position, servedAtUs, sender.isSuspect(linked)));
          }
        });
    if (losses.isEmpty()) {
      return losses;
    }
    losses.sort(Comparator.comparingInt(Loss::position).thenComparingInt(Loss::phoneId));
    List<Sender> starters = new ArrayList<>(sendersById.values());
    starters.removeIf(
        sender ->
            (sender.wasListed && !sender.listed)
                || sender.isSuspect(linked)
                || nowUs - sender.getServedAtUs(linked) >= OVERDUE_US);
    starters.removeIf(starter -> removeEarlierLoss(losses, starter, true));
    for (Sender starter : starters) {
      removeEarlierLoss(losses, starter, false);
    }
    return losses;
  }

  private static boolean removeEarlierLoss(
      List<Loss> losses, Sender starter, boolean atOwnPosition) {
    for (Loss loss : losses) {
      if (loss.servedAtUs() < starter.startedAtUs
          && (atOwnPosition ? loss.position() == starter.position : !starter.listed)) {
        return losses.remove(loss);
      }
    }
    return false;
  }
}

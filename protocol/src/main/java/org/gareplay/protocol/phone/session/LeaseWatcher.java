package org.gareplay.protocol.phone.session;

import static org.gareplay.protocol.time.FailoverBudget.EXPIRY_US;
import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.QUERY_INTERVAL_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody.LeaseReport;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.DownlinkMessage.LeaseRenewals;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/**
 * The radio's failure detector. It sends nothing while heads' frames or the edge renew each lease.
 * Standbys query an overdue lease and take it over; a head queries when it receives nothing.
 */
final class LeaseWatcher {
  /** More than 10 ms of send jitter. All ranks, and a second round at twice the pace, fit. */
  private static final long RANK_STEP_US = 11_000;

  /** A head that has received nothing for this long asks for a deputy. */
  private static final long IMPAIRED_US = OVERDUE_US - QUERY_INTERVAL_US;

  /** Most stalls of the tower end before this, so a silent link gets only the last query. */
  private static final long LAST_QUERY_US = EXPIRY_US - QUERY_INTERVAL_US;

  /** A phone sends this many reports in a row, and then one per two seconds, whatever happens. */
  private static final int MAX_REPORT_COUNT = 12;

  /** A takeover that did not renew its lease is repeated about twice per minute. */
  private static final long RETRY_BACKOFF_US = 32 * LIMIT_US;

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final FrameSender sender;
  private final EdgeSelector edge;
  private final List<LeaseView> leases = new ArrayList<>();

  /** The position at which this phone transmits, or -1. */
  private int position = -1;

  /** The index among the standbys; from their maximum count on, that of a recruited member. */
  private int rank;

  /** By listed standby, when it was last heard as a deputy. One that is impaired has no entry. */
  private final Map<Integer, Long> deputyHeardAtUsById = new HashMap<>();

  private int standbyCount;
  private long receivedAtUs = Times.NEVER_US;

  /** When this phone last received from both radio and tower. */
  private long servingAtUs = Times.NEVER_US;

  private long headHeardAtUs = Times.NEVER_US;
  private long resignedAtUs = Times.NEVER_US;
  private long takenOverAtUs = Times.NEVER_US;
  private int takenOverHolderId = HeadAssignment.VACANT;
  private boolean holderUnheard;

  /** Whether the latest takeover was for several leases, or for a loss before the holder's term. */
  private boolean anonymous;

  private long coveredAtUs = Times.NEVER_US;
  private long copiedAtUs = Times.NEVER_US;
  private long sentAtUs = Times.NEVER_US;
  private long queryHeardAtUs = Times.NEVER_US;
  private long answerDueUs = Times.FOREVER_US;
  private int queriedPosition = Integer.MAX_VALUE;
  private int repeatCount;
  private boolean answeringLoneHead;

  /** When the reports sent so far are paid for. */
  private long budgetEndUs = Times.NEVER_US;

  LeaseWatcher(LocalTimer timer, SplittableRandom random, FrameSender sender, EdgeSelector edge) {
    this.timer = timer;
    this.random = random;
    this.sender = sender;
    this.edge = edge;
  }

  void onAssignment(HeadAssignment assignment) {
    int index = assignment.standbyIds().indexOf(sender.getPhoneId());
    int count = HeadAssignment.MAX_STANDBY_COUNT;
    rank = index >= 0 ? index : count + random.nextInt(count);
    standbyCount = assignment.standbyIds().size();
    if (leases.isEmpty()) {
      assignment.standbyIds().forEach(id -> deputyHeardAtUsById.put(id, Times.NEVER_US));
    }
    deputyHeardAtUsById.keySet().retainAll(assignment.standbyIds());
    receivedAtUs = receivedAtUs == Times.NEVER_US ? timer.getNowUs() : receivedAtUs;
    List<LeaseView> previous = new ArrayList<>(leases);
    leases.clear();
    for (int holderId : assignment.headIds()) {
      LeaseView lease = leases.size() < previous.size() ? previous.get(leases.size()) : null;
      for (LeaseView other : previous) {
        lease = holderId >= 0 && other.getHolderId() == holderId ? other : lease;
      }
      leases.add(lease == null || leases.contains(lease) ? new LeaseView(holderId) : lease);
    }
    for (int other = 0; other < leases.size(); other++) {
      LeaseView lease = leases.get(other);
      boolean handedOver = assignment.standbyIds().contains(lease.getHolderId());
      lease.setHolderId(timer.getNowUs(), assignment.headIds().get(other), handedOver);
    }
  }

  void setPosition(int position) {
    resignedAtUs = this.position >= 0 && position < 0 ? timer.getNowUs() : resignedAtUs;
    this.position = position;
  }

  void clear() {
    leases.clear();
    answerDueUs = Times.FOREVER_US;
    repeatCount = 0;
  }

  /** Merges the edge's evidence, whose times are {@code offsetUs} ahead of the local clock. */
  void onRenewals(LeaseRenewals message, long offsetUs) {
    for (int index = 0; index < Math.min(leases.size(), message.renewals().size()); index++) {
      LeaseRenewals.Renewal renewal = message.renewals().get(index);
      long nowUs = timer.getNowUs();
      leases.get(index).onTransmission(Math.min(nowUs, renewal.witnessedAtUs() - offsetUs));
      leases
          .get(index)
          .onReception(Math.min(nowUs, renewal.receivingAtUs() - offsetUs), renewal.impaired());
    }
  }

  /** Returns for how long the radio has received nothing. */
  long getSilenceUs() {
    return timer.getNowUs() - receivedAtUs;
  }

  /** Notes a frame of any cluster. */
  void onFrame(Frame frame, long frameAtUs) {
    receivedAtUs = frameAtUs;
    updateService();
    headHeardAtUs = frame.fromHead() ? frameAtUs : headHeardAtUs;
  }

  /** A link that returns after the other one has failed does not shorten the impairment. */
  private void updateService() {
    long timeUs = Math.min(receivedAtUs, edge.getHeardAtUs());
    if (position < 0 || timer.getNowUs() - timeUs < Heartbeat.STANDBY_INTERVAL_US) {
      servingAtUs = timeUs;
    }
  }

  /** Notes a current frame of the own cluster. */
  void onPeerFrame(Frame frame, long frameAtUs) {
    if (frame.fromHead()) {
      if (rank >= HeadAssignment.MAX_STANDBY_COUNT) {
        deputyHeardAtUsById.replace(frame.senderId(), frameAtUs);
      }
      for (LeaseView lease : leases) {
        lease.onHeadFrame(frame.senderId(), frameAtUs);
      }
    }
    if (frame.body() instanceof LeaseReport report
        && !leases.isEmpty()
        && report.agesMs().size() == leases.size()) {
      onReport(frame.senderId(), report, frameAtUs);
      timer.scheduleTimer(timer.getNowUs());
    }
  }

  /** Merges a report, and answers it if this phone knows better. An overheard answer will do. */
  private void onReport(int senderId, LeaseReport report, long frameAtUs) {
    long delayUs =
        report.answerRequested() && position < 0 ? rank * RANK_STEP_US / 2 : Times.FOREVER_US;
    answeringLoneHead = report.answerRequested() && leases.size() == 1;
    for (int index = 0; index < leases.size(); index++) {
      long ageUs = 1000L * report.agesMs().get(index);
      if (index == report.position()) {
        leases.get(index).onReport(senderId, frameAtUs, ageUs, ageUs >= IMPAIRED_US);
        leases.get(index).setReceiverLost(report.answerRequested() && ageUs >= IMPAIRED_US);
        queryHeardAtUs = ageUs >= IMPAIRED_US ? frameAtUs : queryHeardAtUs;
        if (report.answerRequested() || ageUs >= IMPAIRED_US) {
          deputyHeardAtUsById.remove(senderId);
        }
        coveredAtUs = index == position ? frameAtUs : coveredAtUs;
      } else if (ageUs < OVERDUE_US) {
        leases.get(index).onTransmission(frameAtUs - ageUs);
      } else if (report.position() < 0) {
        queryHeardAtUs = frameAtUs;
        queriedPosition = index;
        // The holder answers first, and its peers only if that has not reached the standby.
        if (index == position) {
          delayUs = 0;
        } else if (ageUs >= OVERDUE_US + QUERY_INTERVAL_US
            && ageUs < 2 * LIMIT_US
            && getAgeUs(index) < IMPAIRED_US) {
          delayUs = Math.min(delayUs, Times.drawDelayUs(random, QUERY_INTERVAL_US / 2));
        }
      }
    }
    if (delayUs != Times.FOREVER_US) {
      long dueUs = Math.max(timer.getNowUs() + delayUs, sentAtUs + QUERY_INTERVAL_US / 2);
      answerDueUs = Math.min(answerDueUs, dueUs);
    } else if (repeatCount == 0
        && report.position() != queriedPosition
        && position != queriedPosition) {
      answerDueUs = Times.FOREVER_US;
    }
  }

  /** Returns whether the edge has answered the latest heartbeat but one. */
  private boolean isLinked() {
    return timer.getNowUs() - edge.getHeardAtUs()
        < Heartbeat.STANDBY_INTERVAL_US + edge.getRoundTrip().getMarginUs();
  }

  private long getServedAtUs(int index) {
    return index == position ? servingAtUs : leases.get(index).getServedAtUs(isLinked());
  }

  private boolean isImpaired(int index) {
    return getServedAtUs(index) < leases.get(index).getHeardAtUs();
  }

  private long getAgeUs(int index) {
    return timer.getNowUs() - getServedAtUs(index);
  }

  /** Sends the answer or the head's own report that is due. */
  void sendReports() {
    updateService();
    long dueUs = answerDueUs;
    if (position >= 0 && standbyCount > 0) {
      long servedAtUs = getServedAtUs(position);
      long startUs =
          Math.min(
              coveredAtUs > servedAtUs
                  ? Times.FOREVER_US
                  : Math.min(receivedAtUs + IMPAIRED_US, servedAtUs + LAST_QUERY_US),
              isAlone() ? receivedAtUs + SILENCE_US : Times.FOREVER_US);
      long intervalUs = sentAtUs - servedAtUs < LIMIT_US ? QUERY_INTERVAL_US : LIMIT_US / 2;
      dueUs = Math.min(dueUs, Math.max(startUs, sentAtUs + intervalUs));
    }
    if (timer.pollDeadline(dueUs)) {
      sendReport();
    }
  }

  /** Returns whether this phone hears no head, so that only answers can prove its receiver. */
  private boolean isAlone() {
    return receivedAtUs - headHeardAtUs > LIMIT_US;
  }

  private void sendReport() {
    List<Integer> agesMs = new ArrayList<>();
    for (int index = 0; index < leases.size(); index++) {
      // Peers cannot answer for an impaired head, which an age beyond every limit tells them.
      boolean impaired = index != position && isImpaired(index) && getAgeUs(index) >= OVERDUE_US;
      agesMs.add(Times.toUint16Ms(impaired ? Times.FOREVER_US : getAgeUs(index)));
    }
    boolean silent = getSilenceUs() >= (isAlone() ? SILENCE_US : IMPAIRED_US);
    sentAtUs = timer.getNowUs();
    // The answers that prove a lone head's receiver are free, because its channel is empty.
    boolean free = answeringLoneHead || (position >= 0 && leases.size() == 1 && isAlone());
    if (free || budgetEndUs - sentAtUs < MAX_REPORT_COUNT * 2 * LIMIT_US) {
      budgetEndUs = Math.max(budgetEndUs, sentAtUs) + (free ? 0 : 2 * LIMIT_US);
      sender.sendFrame(
          new LeaseReport(position, position >= 0 && silent, agesMs),
          position >= 0,
          sender.getControlRate(),
          sender.getProfile().maxPowerDbm());
    }
    answeringLoneHead = false;
    answerDueUs = repeatCount > 0 ? sentAtUs + RANK_STEP_US : Times.FOREVER_US;
    repeatCount = Math.max(0, repeatCount - 1);
    timer.scheduleTimer(Math.min(answerDueUs, sentAtUs + QUERY_INTERVAL_US));
  }

  /** Notes a copy of a head's stripe. The edge sends those only while it suspects every head. */
  void onStripeCopy() {
    copiedAtUs = timer.getNowUs();
  }

  /** Queries the overdue leases, and returns the position that this standby takes over, or -1. */
  int pollTakeover() {
    long nowUs = timer.getNowUs();
    // A standby that may be impaired itself acts in the second round, and once per silence. Its
    // term as a head counts as that attempt, unless it ranks first.
    boolean receiving = getSilenceUs() < SILENCE_US;
    int count = HeadAssignment.MAX_STANDBY_COUNT;
    boolean listed = rank < count;
    boolean tried =
        receivedAtUs <= Math.max(takenOverAtUs, rank > 0 ? resignedAtUs : takenOverAtUs);
    if (!receiving && (!listed || tried)) {
      return -1;
    }
    long delayUs =
        listed && receiving && isLinked()
            ? rank * RANK_STEP_US
            : (2 * count - 1 + rank % count) * RANK_STEP_US / 2;
    List<Integer> overdue = new ArrayList<>();
    long queryDueUs = Times.FOREVER_US;
    boolean expired = false;
    for (int index = 0; index < leases.size(); index++) {
      LeaseView lease = leases.get(index);
      long servedAtUs = getServedAtUs(index);
      boolean watched = lease.isKnown() && !isBackingOff(lease);
      long sinceUs =
          lease.updateQuery(nowUs, watched && timer.pollDeadline(servedAtUs + OVERDUE_US));
      if (sinceUs <= nowUs) {
        overdue.add(index);
        long lastQueryUs = Math.max(sentAtUs, queryHeardAtUs);
        long startUs = isImpaired(index) || !isLinked() ? servedAtUs + LAST_QUERY_US : sinceUs;
        queryDueUs = Math.min(queryDueUs, Math.max(startUs, lastQueryUs + QUERY_INTERVAL_US));
        long expiryUs = Math.max(servedAtUs + EXPIRY_US, sinceUs + QUERY_INTERVAL_US);
        // The standbys' evidence differs, so the rank alone would often let one without video win.
        expiryUs = copiedAtUs > servedAtUs ? sinceUs + QUERY_INTERVAL_US : expiryUs;
        expired |= timer.pollDeadline(expiryUs + delayUs);
      }
    }
    // Of a hundred recruited members, several miss every announcement of a takeover.
    if (expired && (listed || countAudibleDeputies() < overdue.size())) {
      // Ranks choose different leases, in case they miss each other's announcements.
      int index = overdue.get(rank % overdue.size());
      holderUnheard = !isImpaired(index);
      takenOverAtUs = nowUs;
      takenOverHolderId = leases.get(index).getHolderId();
      anonymous = overdue.size() > standbyCount || getAgeUs(index) > 2 * LIMIT_US;
      position = index;
      repeatCount = 2;
      sendReport();
      return position;
    }
    if (listed && timer.pollDeadline(queryDueUs + delayUs / 2)) {
      sendReport();
    }
    return -1;
  }

  private long countAudibleDeputies() {
    return deputyHeardAtUsById.values().stream()
        .filter(heardAtUs -> timer.getNowUs() - heardAtUs < SILENCE_US)
        .count();
  }

  /** Returns whether this phone has recently covered {@code lease}, and no peer has heard it. */
  private boolean isBackingOff(LeaseView lease) {
    return takenOverHolderId != HeadAssignment.VACANT
        && lease.getHolderId() == takenOverHolderId
        && lease.getHeardAtUs() < takenOverAtUs
        && timer.getNowUs() - takenOverAtUs < RETRY_BACKOFF_US;
  }

  /** Returns whether the latest takeover was from a head that nobody heard. */
  boolean wasHolderUnheard() {
    return holderUnheard;
  }

  /** Returns the head that a deputy at {@code index} replaces, or {@code VACANT}. */
  int getPredecessorId(int index) {
    return anonymous ? HeadAssignment.VACANT : leases.get(index).getReplacedId();
  }
}

package org.gareplay.protocol.phone.session;

import static org.gareplay.protocol.time.FailoverBudget.CLOSING_US;
import static org.gareplay.protocol.time.FailoverBudget.EXPIRY_US;
import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.QUERY_INTERVAL_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;
import static org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment.MAX_STANDBY_COUNT;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.session.RosterView.Loss;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.FrameBody.ServiceReport;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.DownlinkMessage.ServiceEvidence;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/**
 * The radio's failure detector, for the losses that the edge cannot answer in time. It sends
 * nothing while frames or the edge show that each sender serves. Standbys query an overdue sender
 * and then start by rank; a sender reports when it receives nothing.
 */
final class SenderMonitor {
  /** More than 10 ms of send jitter. All ranks, and a second round at twice the pace, fit. */
  private static final long RANK_STEP_US = 11_000;

  /** A sender that has received nothing for this long reports it. */
  private static final long IMPAIRED_US = OVERDUE_US - QUERY_INTERVAL_US;

  /** Most stalls of the tower end before this, so a silent link gets only the last query. */
  private static final long LAST_QUERY_US = EXPIRY_US - QUERY_INTERVAL_US;

  /** The longest silence of a sender in a short cycle: 110 ms between beacons and a 150 ms scan. */
  private static final long MIN_TURN_TIMEOUT_US = 260_000;

  /** The jitter of a sender's frames, and twice the error of a turn clock. */
  private static final long TURN_MARGIN_US = 20_000;

  /** A phone sends this many reports in a row, and then one per {@link #REPORT_COST_US}. */
  private static final int MAX_REPORT_COUNT = 12;

  private static final long REPORT_COST_US = 2 * LIMIT_US;

  /** A start is announced this often, so that the next ranks do not start too. */
  private static final int ANNOUNCEMENT_COUNT = 3;

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final FrameSender sender;
  private final EdgeSelector edge;

  /** Null for a member that has no term to close. */
  private @Nullable RosterView view;

  /** The senders that the next report answers for. */
  private final Set<Integer> queriedIds = new LinkedHashSet<>();

  private int position = HeadAssignment.NO_POSITION;

  /** The index among the standbys; from their maximum count on, that of a recruited member. */
  private int rank;

  private List<Integer> standbyIds = new ArrayList<>();
  private int headCount;

  /** Until then standbys may listen. A new edge lists them later than the heads. */
  private long standbysUntilUs = Times.NEVER_US;

  private long turnTimeoutUs;
  private long receivedAtUs = Times.NEVER_US;
  private long headHeardAtUs = Times.NEVER_US;

  /** When this phone last received from both radio and tower. */
  private long servingAtUs = Times.NEVER_US;

  /** When this phone's latest term began. It starts by itself only for later losses. */
  private long termStartUs = Times.NEVER_US;

  private long termEndUs = Times.NEVER_US;

  private long standInHeardAtUs = Times.NEVER_US;
  private long lossFoundAtUs = Times.FOREVER_US;
  private long queriedAtUs = Times.NEVER_US;
  private long sentAtUs = Times.NEVER_US;
  private long answerDueUs = Times.FOREVER_US;
  private int announcementCount;
  private boolean answeringLoneHead;

  /** When the reports sent so far are paid for. */
  private long budgetEndUs = Times.NEVER_US;

  SenderMonitor(LocalTimer timer, SplittableRandom random, FrameSender sender, EdgeSelector edge) {
    this.timer = timer;
    this.random = random;
    this.sender = sender;
    this.edge = edge;
  }

  void onAssignment(HeadAssignment assignment) {
    int index = assignment.standbyIds().indexOf(sender.getPhoneId());
    rank = index >= 0 ? index : MAX_STANDBY_COUNT + random.nextInt(MAX_STANDBY_COUNT);
    standbyIds = assignment.standbyIds();
    standbysUntilUs =
        !standbyIds.isEmpty()
            ? Times.FOREVER_US
            : Math.min(standbysUntilUs, timer.getNowUs() + 2 * LIMIT_US);
    headCount = assignment.headIds().size();
    turnTimeoutUs =
        Math.max(MIN_TURN_TIMEOUT_US, assignment.schedule().getCycleUs() + TURN_MARGIN_US);
    receivedAtUs = receivedAtUs == Times.NEVER_US ? timer.getNowUs() : receivedAtUs;
    view = view == null ? new RosterView() : view;
    view.setHeadIds(assignment.headIds());
  }

  void onEvidence(ServiceEvidence evidence, long offsetUs) {
    if (view != null) {
      view.onEvidence(timer.getNowUs(), evidence, offsetUs);
    }
  }

  void setPosition(int nextPosition) {
    if (view != null && position < 0 && nextPosition >= 0) {
      // A sender gets no evidence, so the last one would be outdated at the end of its term.
      view.forgetEvidence();
    }
    termStartUs = position < 0 && nextPosition >= 0 ? timer.getNowUs() : termStartUs;
    termEndUs = position >= 0 ? timer.getNowUs() : termEndUs;
    position = nextPosition;
  }

  /** Ends the duty. A former sender keeps its evidence for the duty as a standby that follows. */
  void clear() {
    view = position >= 0 ? view : null;
    answerDueUs = Times.FOREVER_US;
    announcementCount = 0;
  }

  /** Returns whether peers watch this phone: in its term, and while it closes that. */
  boolean isWatched() {
    return position >= 0 || timer.getNowUs() - termEndUs < CLOSING_US;
  }

  /** Returns whether each loss can get a standby. Otherwise a start is for no particular one. */
  boolean hasEnoughStandbys() {
    return view == null || view.countSuspectedSenders(timer.getNowUs()) <= standbyIds.size();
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
    if (!isWatched() || timer.getNowUs() - timeUs < Heartbeat.STANDBY_INTERVAL_US) {
      servingAtUs = timeUs;
    }
  }

  /** Forgets the evidence of a member, which has no work per frame. */
  void clearIfClosed() {
    view = isWatched() ? view : null;
  }

  /** Notes a current frame of the own cluster. */
  void onPeerFrame(Frame frame, long frameAtUs) {
    if (view != null && frame.fromHead()) {
      view.onTransmission(frame.senderId(), frameAtUs);
    }
    if (view != null && frame.body() instanceof ServiceReport report) {
      onReport(view, frame.senderId(), report, frameAtUs);
      timer.scheduleTimer(timer.getNowUs());
    }
  }

  /** Merges a report, and answers it if this phone knows better. An overheard answer will do. */
  private void onReport(RosterView roster, int reporterId, ServiceReport report, long frameAtUs) {
    long delayUs =
        report.answerRequested() && position < 0 ? rank * RANK_STEP_US / 2 : Times.FOREVER_US;
    answeringLoneHead = report.answerRequested() && headCount == 1;
    for (ServiceReport.Age age : report.ages()) {
      long ageUs = 1000L * age.ageMs();
      if (age.phoneId() == reporterId) {
        boolean impaired = ageUs >= IMPAIRED_US;
        roster.onOwnReport(
            reporterId, report.position(), frameAtUs - ageUs, impaired, report.answerRequested());
        if (position < 0 && report.position() >= 0 && standbyIds.contains(reporterId)) {
          roster.onAnnouncement(reporterId);
        }
        queriedAtUs = impaired ? frameAtUs : queriedAtUs;
        standInHeardAtUs =
            position >= 0 && report.position() == position ? frameAtUs : standInHeardAtUs;

      } else if (ageUs < OVERDUE_US) {
        roster.onTransmission(age.phoneId(), frameAtUs - ageUs);
        queriedIds.remove(age.phoneId());
      } else {
        queriedAtUs = frameAtUs;
        // The sender answers first, and its peers only if that has not reached the standby.
        if (age.phoneId() == sender.getPhoneId() && isWatched()) {
          delayUs = 0;
          announcementCount = Math.max(1, announcementCount);
        } else if (ageUs >= OVERDUE_US + QUERY_INTERVAL_US
            && ageUs < 2 * LIMIT_US
            && frameAtUs - roster.getUnsuspectedAtUs(age.phoneId(), isLinked()) < IMPAIRED_US) {
          delayUs = Math.min(delayUs, Times.drawDelayUs(random, QUERY_INTERVAL_US / 2));
          queriedIds.add(age.phoneId());
        }
      }
    }
    if (delayUs != Times.FOREVER_US) {
      answerDueUs =
          Math.min(
              answerDueUs, Math.max(timer.getNowUs() + delayUs, sentAtUs + QUERY_INTERVAL_US / 2));
    } else if (announcementCount == 0 && queriedIds.isEmpty()) {
      answerDueUs = Times.FOREVER_US;
    }
  }

  /** Returns whether the edge has answered the latest heartbeat but one. */
  private boolean isLinked() {
    return timer.getNowUs() - edge.getHeardAtUs()
        < Heartbeat.STANDBY_INTERVAL_US + edge.getRoundTrip().getMarginUs();
  }

  /** Returns whether this phone hears no head, so that only answers can prove its receiver. */
  private boolean isAlone() {
    return receivedAtUs - headHeardAtUs > LIMIT_US;
  }

  /** Sends the answer or the sender's own report that is due. */
  void sendReports() {
    updateService();
    long dueUs = answerDueUs;
    if (isWatched() && timer.getNowUs() < standbysUntilUs) {
      long impairedUs =
          standInHeardAtUs > servingAtUs
              ? Times.FOREVER_US
              : Math.min(receivedAtUs + IMPAIRED_US, servingAtUs + LAST_QUERY_US);
      long startUs = isAlone() ? Math.min(impairedUs, receivedAtUs + SILENCE_US) : impairedUs;
      long intervalUs = sentAtUs - servingAtUs < LIMIT_US ? QUERY_INTERVAL_US : LIMIT_US / 2;
      dueUs = Math.min(dueUs, Math.max(startUs, sentAtUs + intervalUs));
    }
    if (view != null) {
      view.removeStoppedSenders(timer.getNowUs());
      if (timer.pollDeadline(dueUs)) {
        sendReport(view, new ArrayList<>());
      }
    }
  }

  /** Sends this phone's own age if it is a sender, its answers, and queries for {@code losses}. */
  private void sendReport(RosterView roster, List<Loss> losses) {
    sentAtUs = timer.getNowUs();
    List<ServiceReport.Age> ages = new ArrayList<>();
    if (isWatched()) {
      ages.add(createAge(sender.getPhoneId(), servingAtUs));
    }
    // Only a suspect sender can answer for itself, which an age beyond every limit tells its peers.
    losses.forEach(
        loss ->
            ages.add(
                createAge(loss.phoneId(), loss.suspect() ? Times.NEVER_US : loss.servedAtUs())));
    queriedIds.forEach(id -> ages.add(createAge(id, roster.getUnsuspectedAtUs(id, isLinked()))));
    queriedIds.clear();
    boolean silent = getSilenceUs() >= (isAlone() ? SILENCE_US : IMPAIRED_US);
    // The answers that prove a lone head's receiver are free, because its channel is empty.
    boolean free = answeringLoneHead || (position >= 0 && headCount == 1 && isAlone());
    if (free || budgetEndUs - sentAtUs < MAX_REPORT_COUNT * REPORT_COST_US) {
      budgetEndUs = Math.max(budgetEndUs, sentAtUs) + (free ? 0 : REPORT_COST_US);
      sender.sendFrame(
          new ServiceReport(
              position,
              isWatched() && silent,
              ages.subList(0, Math.min(ages.size(), FrameBody.Feedback.MAX_ENTRY_COUNT))),
          isWatched(),
          sender.getControlRate(),
          sender.getProfile().maxPowerDbm());
    }
    answeringLoneHead = false;
    announcementCount = Math.max(0, announcementCount - 1);
    answerDueUs = announcementCount > 0 ? sentAtUs + RANK_STEP_US : Times.FOREVER_US;
    timer.scheduleTimer(Math.min(answerDueUs, sentAtUs + QUERY_INTERVAL_US));
  }

  private ServiceReport.Age createAge(int phoneId, long servedAtUs) {
    return new ServiceReport.Age(phoneId, Times.toUint16Ms(timer.getNowUs() - servedAtUs));
  }

  /**
   * Queries the overdue senders, and returns the loss for which this standby starts now, if any.
   */
  @Nullable Loss pollTakeover() {
    if (view == null) {
      return null;
    }
    // An overdue heartbeat alone is a stall, and a missed turn alone is loss on the radio.
    Loss predecessor = view.findPredecessor(sender.getPhoneId());
    predecessor = isWatched() ? null : predecessor;
    Loss loss =
        predecessor != null && timer.pollDeadline(predecessor.servedAtUs() + turnTimeoutUs)
            ? predecessor
            : pollExpiredLoss(view);
    // The edge counts on a named successor, and finds another standby for any other loss.
    loss = predecessor != null && loss != null ? predecessor : loss;
    if (loss != null) {
      setPosition(loss.position());
      announcementCount = ANNOUNCEMENT_COUNT;
      sendReport(view, new ArrayList<>());
    }
    return loss;
  }

  private @Nullable Loss pollExpiredLoss(RosterView roster) {
    long nowUs = timer.getNowUs();
    boolean linked = isLinked();
    timer.scheduleTimer(roster.getNextOverdueUs(nowUs, linked));
    List<Loss> losses = roster.listLosses(nowUs, linked);
    losses.removeIf(loss -> loss.phoneId() == sender.getPhoneId() && isWatched());
    lossFoundAtUs = losses.isEmpty() ? Times.FOREVER_US : Math.min(lossFoundAtUs, nowUs);
    boolean listed = rank < MAX_STANDBY_COUNT;
    boolean receiving = getSilenceUs() < SILENCE_US;
    // A phone that has received nothing since its last term may have lost its receiver.
    if (losses.isEmpty() || (!receiving && (!listed || receivedAtUs <= termEndUs))) {
      return null;
    }
    // The second round is for a standby that may have missed the answers, or still sends its queue.
    long delayUs =
        listed && getSilenceUs() < turnTimeoutUs / 2 && linked && !isWatched()
            ? rank * RANK_STEP_US
            : (2 * MAX_STANDBY_COUNT - 1 + rank % MAX_STANDBY_COUNT) * RANK_STEP_US / 2;
    long queryDueUs = Times.FOREVER_US;
    // Ranks choose different losses, in case they miss each other's announcements.
    for (int index = 0; index < losses.size(); index++) {
      Loss loss = losses.get((rank + index) % losses.size());
      long expiryUs = Math.max(loss.servedAtUs() + EXPIRY_US, lossFoundAtUs + QUERY_INTERVAL_US);
      if (termStartUs < loss.servedAtUs() && timer.pollDeadline(expiryUs + delayUs)) {
        return loss;
      }
      queryDueUs =
          Math.min(
              queryDueUs,
              loss.suspect() || !linked ? loss.servedAtUs() + LAST_QUERY_US : lossFoundAtUs);
    }
    queryDueUs = Math.max(queryDueUs, Math.max(sentAtUs, queriedAtUs) + QUERY_INTERVAL_US);
    if (listed && timer.pollDeadline(queryDueUs + delayUs / 2)) {
      sendReport(roster, losses);
    }
    return null;
  }
}

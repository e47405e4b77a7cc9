package org.gareplay.protocol.phone.session;

import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.acquire.HeadActivity;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.DutyBudget;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.phone.link.RadioSurvey;
import org.gareplay.protocol.phone.playout.LivePlayout;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage;

/** Enrols the phone and keeps its soft state at the edge fresh. */
public final class StatusReporter {
  /** Phones that start together enrol over this time; one of them may have to replace a head. */
  private static final long START_JITTER_US = FailoverBudget.LIMIT_US / 10;

  /** Reports begin this far apart while the radio estimates converge, and then slow down. */
  private static final long FIRST_INTERVAL_US = 1_500_000;

  /** A third of the edge's session timeout. */
  private static final long MAX_INTERVAL_US = 10_000_000;

  private final PhoneConfig config;
  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Locality locality;
  private final DutyBudget duty;
  private final EdgeSelector edge;
  private final RecordStore records;
  private final RadioSurvey survey;
  private final HeadActivity heads;
  private final LivePlayout playout;
  private final HeadRole head;
  private final IntSupplier downlinkKbps;
  private final PlaybackBacklog backlog = new PlaybackBacklog();
  private long dueUs = Times.FOREVER_US;
  private long sentAtUs = Times.FOREVER_US;
  private long intervalUs = FIRST_INTERVAL_US;
  private long requestedAtEdgeUs;
  private boolean reportedDutyAllowed;
  private boolean reportedSpareBattery;
  private boolean reportedClaim;
  private boolean reportedReach;
  private Placement reportedPlacement = Placement.EXPECTED;
  private int reportedStreamId;

  public StatusReporter(
      PhoneConfig config,
      LocalTimer timer,
      SplittableRandom random,
      Locality locality,
      DutyBudget duty,
      EdgeSelector edge,
      RecordStore records,
      RadioSurvey survey,
      HeadActivity heads,
      LivePlayout playout,
      HeadRole head,
      IntSupplier downlinkKbps) {
    this.downlinkKbps = downlinkKbps;
    this.config = config;
    this.timer = timer;
    this.random = random;
    this.locality = locality;
    this.duty = duty;
    this.edge = edge;
    this.records = records;
    this.survey = survey;
    this.heads = heads;
    this.playout = playout;
    this.head = head;
  }

  public void start() {
    dueUs = timer.getNowUs() + Times.drawDelayUs(random, START_JITTER_US);
  }

  public void onStatusRequest(DownlinkMessage.StatusRequest request) {
    requestedAtEdgeUs = request.edgeTimeUs();
    requestStatus();
  }

  /**
   * Takes the answer of any edge, because one that the phone has left may have counted a report.
   */
  public void onReportsConfirmed(long requestSentAtUs) {
    backlog.confirmReports(requestSentAtUs);
    sendOverdueReports(/* includeCounted= */ true);
  }

  /** An edge that cannot store its counts confirms nothing, so it gets each report only once. */
  public void onReportsCounted(long requestSentAtUs) {
    backlog.markCounted(requestSentAtUs);
    sendOverdueReports(/* includeCounted= */ false);
  }

  private void sendOverdueReports(boolean includeCounted) {
    UplinkMessage.LatePlayback overdue =
        backlog.takeOverdueReports(timer.getNowUs(), includeCounted);
    if (overdue != null) {
      edge.sendMessage(overdue);
    }
  }

  /** Sends a status at the next timer. */
  public void requestStatus() {
    dueUs = timer.getNowUs();
    timer.scheduleTimer(dueUs);
  }

  public void onTimer() {
    boolean dutyAllowed = duty.isHeadDutyAllowed();
    boolean spareBattery = duty.hasSpareBattery();
    // While video runs, weak heads cost top-ups, so the first reach does not wait for its turn.
    boolean reachKnown = survey.hasHeardVideo() && head.getReach().senderCount() > 0;
    boolean changed =
        edge.isConnected()
            && (dutyAllowed != reportedDutyAllowed
                || spareBattery != reportedSpareBattery
                || playout.getStreamId() != reportedStreamId
                || reachKnown != reportedReach
                || survey.getPlacement() != reportedPlacement
                || (reportedClaim && !head.isActive()));
    if (timer.pollDeadline(Math.min(dueUs, sentAtUs + getRoleIntervalUs())) || changed) {
      reportedDutyAllowed = dutyAllowed;
      reportedSpareBattery = spareBattery;
      reportedReach = reachKnown;
      reportedClaim = head.isActive();
      reportedPlacement = survey.getPlacement();
      reportedStreamId = playout.getStreamId();
      PlaybackReport playback = backlog.markUnconfirmed(playout.takePlaybackReport());
      backlog.addReport(
          timer.getNowUs(), records.getDirectory().matchId(), !edge.isSearching(), playback);
      edge.sendRequest(
          new UplinkMessage.Status(
              timer.getNowUs(),
              requestedAtEdgeUs,
              config.ticket(),
              locality.getBlock(),
              reportedStreamId,
              duty.getBatteryPercent(),
              dutyAllowed,
              records.getVersions(reportedStreamId),
              survey.createReport(head.getReach(), downlinkKbps.getAsInt()),
              playback,
              head.createClaim()));

      sentAtUs = timer.getNowUs();
      // A report covers one stream, and several switches can precede it.
      long nextIntervalUs = playout.hasEarlierOutcomes() ? FIRST_INTERVAL_US : intervalUs;
      dueUs = sentAtUs + nextIntervalUs - Times.drawDelayUs(random, nextIntervalUs / 4);
      intervalUs = changed ? intervalUs : Math.min(MAX_INTERVAL_US, 4 * intervalUs / 3);
      timer.scheduleTimer(Math.min(dueUs, sentAtUs + getRoleIntervalUs()));
    }
  }

  private long getRoleIntervalUs() {
    if (playout.isAwaitingFeed() && !heads.isAudible()) {
      // Only the answer can tell this phone that a stream has started, and it must do so in time.
      return Math.max(400_000, 600L * records.getDirectory().playoutDelayMs());
    }
    // Behind a queue, a head would learn too late that its edge has restarted and forgotten it.
    return head.isActive() && edge.getRoundTrip().getSmoothedUs() > FailoverBudget.LIMIT_US
        ? FailoverBudget.LIMIT_US
        : MAX_INTERVAL_US;
  }
}

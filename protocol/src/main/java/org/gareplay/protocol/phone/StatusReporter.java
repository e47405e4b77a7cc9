package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.UplinkMessage;

/** Enrols the phone and keeps its soft state at the edge fresh. */
final class StatusReporter {
  /** Phones that open the app together enrol spread over this time. */
  private static final long START_JITTER_US = 1_000_000;

  private static final long START_JITTER_PER_BLOCK_US = 40_000;
  private static final long WITNESS_INTERVAL_US = 100_000;
  private static final long FIRST_INTERVAL_US = 1_500_000;
  private static final long MAX_INTERVAL_US = 10_000_000;

  private final PhoneContext context;
  private final EdgeSelector edge;
  private final RecordStore records;
  private final RadioSurvey survey;
  private final HeadActivity heads;
  private final LivePlayout playout;
  private final HeadRole head;
  private long dueUs = PhoneContext.FOREVER_US;
  private long sentAtUs = PhoneContext.FOREVER_US;
  private long intervalUs = FIRST_INTERVAL_US;
  private long beaconDueUs = PhoneContext.FOREVER_US;
  private long requestedAtEdgeUs;
  private boolean standby;
  private int witnessedHeadId = -1;
  private long witnessDueUs;
  private boolean reportedDutyAllowed;
  private boolean reportedSpareBattery;
  private boolean reportedClaim;
  private Placement reportedPlacement = Placement.EXPECTED;
  private int reportedStreamId;

  StatusReporter(
      PhoneContext context,
      EdgeSelector edge,
      RecordStore records,
      RadioSurvey survey,
      HeadActivity heads,
      LivePlayout playout,
      HeadRole head) {
    this.context = context;
    this.edge = edge;
    this.records = records;
    this.survey = survey;
    this.heads = heads;
    this.playout = playout;
    this.head = head;
  }

  void start() {
    dueUs =
        context.nowUs
            + context.drawDelayUs(
                context.isDense()
                    ? START_JITTER_US
                    : Math.min(
                        START_JITTER_US / 3,
                        START_JITTER_PER_BLOCK_US * context.config.venue().blocks().size()));
    beaconDueUs = context.nowUs + context.drawDelayUs(START_JITTER_US);
  }

  /** Lets a standby vouch for a head that has no other head to do so. */
  void onHeadFrame(Frame frame) {
    if (!standby || frame.block() != context.getBlock()) {
      return;
    }
    if (frame.senderId() != witnessedHeadId) {
      witnessedHeadId = frame.senderId();
      witnessDueUs = context.nowUs + WITNESS_INTERVAL_US;
    } else if (context.nowUs >= witnessDueUs) {
      witnessDueUs = context.nowUs + WITNESS_INTERVAL_US;
      edge.sendMessage(new UplinkMessage.Witness(witnessedHeadId));
    }
  }

  boolean isStandby() {
    return standby;
  }

  void setStandby(boolean standby) {
    this.standby = standby;
  }

  void onStatusRequest(DownlinkMessage.StatusRequest request) {
    requestedAtEdgeUs = request.edgeTimeUs();
    requestStatus();
  }

  /** Sends a status at the next timer. */
  void requestStatus() {
    dueUs = context.nowUs;
    context.scheduleTimer(dueUs);
  }

  void onTimer() {
    boolean dutyAllowed =
        context.limits.headDutyAllowed()
            && context.host.getBatteryLevel() >= context.limits.minBatteryLevel()
            && context.hasMobileData();
    boolean spareBattery = context.hasSpareBattery();
    boolean changed =
        edge.isConnected()
            && (dutyAllowed != reportedDutyAllowed
                || spareBattery != reportedSpareBattery
                || playout.getStreamId() != reportedStreamId
                || survey.getPlacement() != reportedPlacement
                || (reportedClaim && !head.isActive()));
    if (context.isDue(Math.min(dueUs, sentAtUs + getRoleIntervalUs())) || changed) {
      reportedDutyAllowed = dutyAllowed;
      reportedSpareBattery = spareBattery;
      reportedClaim = head.isActive();
      reportedPlacement = survey.getPlacement();
      reportedStreamId = playout.getStreamId();
      edge.sendRequest(
          new UplinkMessage.Status(
              context.nowUs,
              requestedAtEdgeUs,
              context.config.ticket(),
              context.getBlock(),
              reportedStreamId,
              (int) (100 * context.host.getBatteryLevel()),
              dutyAllowed,
              records.getVersions(reportedStreamId),
              survey.createReport(heads.isCovering()),
              playout.takeOutcomeCounts(),
              head.createClaim()));

      sentAtUs = context.nowUs;
      dueUs = sentAtUs + intervalUs - context.drawDelayUs(intervalUs / 4);
      intervalUs = changed ? intervalUs : Math.min(MAX_INTERVAL_US, 4 * intervalUs / 3);
      context.scheduleTimer(Math.min(dueUs, sentAtUs + getRoleIntervalUs()));
    }
    if (context.isDue(beaconDueUs)) {
      // Neighbours estimate their centrality from these beacons: about 100 per interval in range.
      if (!context.isDense() && context.random.nextInt(context.getNearbyBlockCount()) == 0) {
        context.sendControlFrame(records.createBeacon(true), context.getLocalPowerDbm());
      }
      beaconDueUs = context.nowUs + MAX_INTERVAL_US + context.drawDelayUs(MAX_INTERVAL_US);
    }
  }

  private long getRoleIntervalUs() {
    if (standby) {
      return DownlinkMessage.MemberAssignment.STANDBY_STATUS_INTERVAL_US;
    }
    if (playout.isAwaitingFeed() && !heads.isAudible()) {
      // Only the answer can tell this phone that a feed has started, and it must do so in time.
      return Math.max(400_000, 600L * records.getDirectory().playoutDelayMs());
    }
    return MAX_INTERVAL_US;
  }
}

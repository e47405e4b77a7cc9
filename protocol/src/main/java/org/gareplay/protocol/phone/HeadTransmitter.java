package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Fills a head's turns with records, video and beacons. */
final class HeadTransmitter {
  /**
   * A head that has sent nothing for this long sends a beacon, so that its peers can vouch for it.
   */
  private static final long IDLE_BEACON_INTERVAL_US = 110_000;

  /** Busy heads send beacons at this interval times the number of blocks in range. */
  private static final long BEACON_INTERVAL_US = 500_000;

  private final PhoneContext context;
  private final RecordStore records;
  private final SendQueue symbols;
  private final RecordQueue recordQueue;
  private final TurnScheduler scheduler;
  private long idleBeaconDueUs = PhoneContext.NEVER_US;
  private long beaconSentAtUs = PhoneContext.NEVER_US;
  private long recordsSentAtUs = PhoneContext.NEVER_US;
  private long noticeDueUs = PhoneContext.NEVER_US;
  private int announcedMask;
  private boolean firstFramePending;

  HeadTransmitter(
      PhoneContext context,
      RecordStore records,
      SendQueue symbols,
      RecordQueue recordQueue,
      TurnScheduler scheduler) {
    this.context = context;
    this.records = records;
    this.symbols = symbols;
    this.recordQueue = recordQueue;
    this.scheduler = scheduler;
  }

  /** Lets the next video frame go out of turn: a failover cannot wait for a long cycle. */
  void onAppointed() {
    firstFramePending = true;
  }

  void transmitFrames(DownlinkMessage.HeadAssignment assignment, boolean beaconsEnabled) {
    RadioProfile radio = context.host.getRadioProfile();
    int intervalUs = radio.getTransmissionIntervalUs(assignment.rate());
    if (firstFramePending && symbols.hasWork()) {
      firstFramePending = false;
      sendAggregate(assignment);
    }
    // Copies of one record go in different turns, because losses come in bursts.
    if (recordQueue.getSize() > 0
        && context.isDue(recordsSentAtUs + assignment.turn().cycleUs() / 2)) {
      int limit = 1 + assignment.turn().lengthUs() / 1500;
      for (int count = Math.min(limit, recordQueue.getSize());
          count > 0 && scheduler.requestAirtime(0);
          count--) {
        recordsSentAtUs = context.nowUs;
        sendControlFrame(assignment, recordQueue.removeFrame());
        context.scheduleTimer(recordsSentAtUs + assignment.turn().cycleUs() / 2);
      }
    }
    boolean noticeChanged = assignment.watchedMask() != announcedMask;
    if (beaconsEnabled
        && assignment.slotCount() > 1
        && (noticeChanged || context.isDue(noticeDueUs))
        && scheduler.requestAirtime(0)) {
      announcedMask = assignment.watchedMask();
      noticeDueUs =
          context.nowUs
              + NeighbourClusters.NOTICE_INTERVAL_US
                  * assignment.headIds().size()
                  / DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
      sendControlFrame(
          assignment,
          new FrameBody.ClusterNotice(assignment.slot(), announcedMask, assignment.slotCount()));
    }
    long beaconDueUs =
        Math.min(
            beaconSentAtUs + BEACON_INTERVAL_US * context.getNearbyBlockCount(),
            symbols.hasWork() ? PhoneContext.FOREVER_US : idleBeaconDueUs);
    if (beaconsEnabled && context.isDue(beaconDueUs) && scheduler.requestAirtime(0)) {
      beaconSentAtUs = context.nowUs;
      idleBeaconDueUs =
          context.nowUs
              + Math.min(
                  IDLE_BEACON_INTERVAL_US,
                  3L * assignment.turn().cycleUs() - assignment.turn().lengthUs());
      context.scheduleTimer(idleBeaconDueUs);
      sendControlFrame(assignment, records.createBeacon(!symbols.hasWork()));
    }
    while (symbols.hasWork() && scheduler.requestAirtime(intervalUs)) {
      sendAggregate(assignment);
    }
  }

  private void sendControlFrame(DownlinkMessage.HeadAssignment assignment, FrameBody body) {
    Rate rate = context.getControlRate();
    int bodyBytes = body instanceof FrameBody.RecordCopy copy ? copy.record().getBytes().length : 0;
    int airtimeUs =
        context.host.getRadioProfile().getAirtimeUs(rate, bodyBytes + Frame.OVERHEAD_BYTES);
    context.sendFrame(
        body, true, rate, assignment.powerDbm(), scheduler.getQueueingDelayUs() + airtimeUs);
    scheduler.consumeAirtime(airtimeUs + RadioProfile.MEAN_ACCESS_DELAY_US);
  }

  private void sendAggregate(DownlinkMessage.HeadAssignment assignment) {
    scheduler.consumeAirtime(
        symbols.sendAggregate(
            assignment.rate(), assignment.powerDbm(), scheduler.getQueueingDelayUs()));
    // About five heads in range say in their next turn that they have finished, which starts
    // feedback.
    boolean announcing = context.random.nextInt(context.getNearbyBlockCount()) == 0;
    idleBeaconDueUs =
        context.nowUs
            + Math.min(
                IDLE_BEACON_INTERVAL_US,
                announcing ? assignment.turn().cycleUs() / 2 : IDLE_BEACON_INTERVAL_US);
    context.scheduleTimer(idleBeaconDueUs);
  }
}

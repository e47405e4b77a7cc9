package org.gareplay.protocol.phone.relay;

import java.util.SplittableRandom;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Fills a head's turns with records, video and beacons. */
final class HeadTransmitter {
  /** A head that has sent nothing for this long sends a beacon, so that its peers observe it. */
  private static final long IDLE_BEACON_INTERVAL_US = 110_000;

  /** Busy heads send beacons at this interval times the number of blocks in range. */
  private static final long BEACON_INTERVAL_US = 500_000;

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final Locality locality;
  private final FrameSender sender;
  private final RecordStore records;
  private final SendQueue symbols;
  private final RecordQueue recordQueue;
  private final TurnScheduler scheduler;
  private long idleBeaconDueUs = Times.NEVER_US;
  private long beaconSentAtUs = Times.NEVER_US;
  private long recordsSentAtUs = Times.NEVER_US;

  private boolean firstFramePending;

  HeadTransmitter(
      LocalTimer timer,
      SplittableRandom random,
      Locality locality,
      FrameSender sender,
      RecordStore records,
      SendQueue symbols,
      RecordQueue recordQueue,
      TurnScheduler scheduler) {
    this.timer = timer;
    this.random = random;
    this.locality = locality;
    this.sender = sender;
    this.records = records;
    this.symbols = symbols;
    this.recordQueue = recordQueue;
    this.scheduler = scheduler;
  }

  /** Lets half a turn of video go out at once: a failover cannot wait for a long cycle. */
  void onAppointed() {
    firstFramePending = true;
  }

  void transmitFrames(DownlinkMessage.HeadAssignment assignment, boolean beaconsEnabled) {
    RadioProfile radio = sender.getProfile();
    int intervalUs = radio.getTransmissionIntervalUs(assignment.schedule().rate());
    if (firstFramePending && symbols.hasWork()) {
      firstFramePending = false;
      ClusterSchedule schedule = assignment.schedule();
      int turnUs = schedule.slotUs() / Math.max(1, assignment.headIds().size());
      for (int sentUs = 0;
          sentUs <= Math.max(intervalUs / radio.getAggregation(), turnUs / 2) && symbols.hasWork();
          sentUs += intervalUs) {
        sendAggregate(assignment);
      }
    }
    // Copies of one record go in different turns, because losses come in bursts.
    if (recordQueue.getSize() > 0
        && timer.pollDeadline(recordsSentAtUs + assignment.schedule().getCycleUs() / 2)) {
      int limit =
          1 + (assignment.schedule().slotUs() / Math.max(1, assignment.headIds().size())) / 1500;
      for (int count = Math.min(limit, recordQueue.getSize());
          count > 0 && scheduler.requestAirtime(0);
          count--) {
        recordsSentAtUs = timer.getNowUs();
        sendControlFrame(assignment, recordQueue.removeFrame());
        timer.scheduleTimer(recordsSentAtUs + assignment.schedule().getCycleUs() / 2);
      }
    }

    long beaconDueUs =
        Math.min(
            beaconSentAtUs + BEACON_INTERVAL_US * locality.getNearbyBlockCount(),
            symbols.hasWork() ? Times.FOREVER_US : idleBeaconDueUs);
    if (beaconsEnabled && timer.pollDeadline(beaconDueUs) && scheduler.requestAirtime(0)) {
      beaconSentAtUs = timer.getNowUs();
      idleBeaconDueUs =
          timer.getNowUs()
              + Math.min(
                  IDLE_BEACON_INTERVAL_US,
                  3L * assignment.schedule().getCycleUs()
                      - (assignment.schedule().slotUs()
                          / Math.max(1, assignment.headIds().size())));
      timer.scheduleTimer(idleBeaconDueUs);
      sendControlFrame(
          assignment,
          records
              .createBeacon(!symbols.hasWork())
              .withReplayKbps(assignment.schedule().replayKbps()));
    }
    while (symbols.hasWork() && scheduler.requestAirtime(intervalUs)) {
      sendAggregate(assignment);
    }
  }

  private void sendControlFrame(DownlinkMessage.HeadAssignment assignment, FrameBody body) {
    Rate rate = sender.getControlRate();
    int bodyBytes = body instanceof FrameBody.RecordCopy copy ? copy.record().getBytes().length : 0;
    int airtimeUs = sender.getProfile().getAirtimeUs(rate, bodyBytes + Frame.OVERHEAD_BYTES);
    sender.sendFrame(body, true, rate, assignment.schedule().powerDbm());
    scheduler.consumeAirtime(
        airtimeUs + RadioProfile.MEAN_ACCESS_DELAY_US,
        !(body instanceof FrameBody.Beacon beacon && beacon.idle()));
  }

  private void sendAggregate(DownlinkMessage.HeadAssignment assignment) {
    scheduler.consumeAirtime(
        symbols.sendAggregate(assignment.schedule().rate(), assignment.schedule().powerDbm()),
        false);
    // About five heads in range say in their next turn that they have finished, which starts
    // feedback.
    boolean announcing = random.nextInt(locality.getNearbyBlockCount()) == 0;
    idleBeaconDueUs =
        timer.getNowUs()
            + Math.min(
                IDLE_BEACON_INTERVAL_US,
                announcing ? assignment.schedule().getCycleUs() / 2 : IDLE_BEACON_INTERVAL_US);
    timer.scheduleTimer(idleBeaconDueUs);
  }
}

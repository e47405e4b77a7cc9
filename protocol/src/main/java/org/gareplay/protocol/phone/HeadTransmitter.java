package org.gareplay.protocol.phone;

import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Fills a head's turns with records, video and beacons. */
final class HeadTransmitter {
  /** A head that has sent nothing for this long sends a beacon, so that its peers can vouch for it. */
  private static final long IDLE_BEACON_INTERVAL_US = 80_000;

  private static final long BEACON_INTERVAL_US = 2_000_000;

  private final PhoneContext context;
  private final RecordStore records;
  private final SendQueue symbols;
  private final RecordQueue recordQueue;
  private final TurnScheduler scheduler;
  private long sentAtUs = PhoneContext.NEVER_US;
  private long beaconSentAtUs = PhoneContext.NEVER_US;
  private long recordsSentAtUs = PhoneContext.NEVER_US;
  private boolean firstFramePending;

  HeadTransmitter(PhoneContext context, RecordStore records, SendQueue symbols, RecordQueue recordQueue, TurnScheduler scheduler) {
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
    // A radio that has not sent the previous turns' frames is blocked; priorities must apply here.
    if (context.host.getQueuedFrameCount() > radio.getAggregation() * (2 + assignment.turn().lengthUs() / intervalUs)) {
      context.scheduleTimer(context.nowUs + assignment.turn().lengthUs());
      return;
    }
    // Copies of one record go in different turns, because losses come in bursts.
    if (recordQueue.getSize() > 0 && context.isDue(recordsSentAtUs + assignment.turn().cycleUs() / 2)) {
      int limit = 1 + assignment.turn().lengthUs() / 1500;
      for (int count = Math.min(limit, recordQueue.getSize()); count > 0 && scheduler.requestAirtime(0); count--) {
        recordsSentAtUs = context.nowUs;
        sendControlFrame(assignment, recordQueue.removeFrame());
        context.scheduleTimer(recordsSentAtUs + assignment.turn().cycleUs() / 2);
      }
    }
    long beaconDueUs = Math.min(beaconSentAtUs + BEACON_INTERVAL_US, symbols.hasWork() ? PhoneContext.FOREVER_US : sentAtUs + IDLE_BEACON_INTERVAL_US);
    if (beaconsEnabled && context.isDue(beaconDueUs) && scheduler.requestAirtime(0)) {
      beaconSentAtUs = context.nowUs;
      sendControlFrame(assignment, records.createBeacon());
    }
    while (symbols.hasWork() && scheduler.requestAirtime(intervalUs)) {
      sendAggregate(assignment);
    }
  }

  private void sendControlFrame(DownlinkMessage.HeadAssignment assignment, FrameBody body) {
    Rate rate = context.getControlRate();
    int bodyBytes = body instanceof FrameBody.RecordCopy copy ? copy.record().getBytes().length : 0;
    int airtimeUs = context.host.getRadioProfile().getAirtimeUs(rate, bodyBytes + Frame.OVERHEAD_BYTES);
    context.sendFrame(body, true, rate, assignment.powerDbm(), scheduler.getQueueingDelayUs() + airtimeUs);
    scheduler.consumeAirtime(airtimeUs + RadioProfile.MEAN_ACCESS_DELAY_US);
    sentAtUs = context.nowUs;
  }

  private void sendAggregate(DownlinkMessage.HeadAssignment assignment) {
    scheduler.consumeAirtime(symbols.sendAggregate( assignment.rate(), assignment.powerDbm(), scheduler.getQueueingDelayUs()));
    sentAtUs = context.nowUs;
  }
}

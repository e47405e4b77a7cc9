package org.gareplay.protocol.phone.relay;

import java.util.SplittableRandom;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.phone.link.Locality;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;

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
  private long recordsDueUs = Times.NEVER_US;
  private double probeCredit;
  private RateStep lastProbe;

  /** The least size of the pending burst, or 0 if there is none. */
  private int burstFrameCount;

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
    probeCredit = random.nextDouble();
    lastProbe = random.nextBoolean() ? RateStep.SLOWER : RateStep.FASTER;
  }

  /** Lets half a turn of video go out at once: a failover cannot wait for a long cycle. */
  void startBurst(int minFrameCount) {
    burstFrameCount = Math.max(burstFrameCount, minFrameCount);
  }

  /** Transmits what is due. Only a sender that its peers still watch is {@code beaconing}. */
  void transmitFrames(ClusterSchedule schedule, boolean active, boolean beaconing) {
    int intervalUs =
        AirtimePlan.getTransmissionUs(
            sender.getProfile(), schedule.rate(), AirtimePlan.SYMBOL_BYTES);
    if (burstFrameCount > 0 && symbols.hasWork()) {
      int frameUs = intervalUs / sender.getProfile().getAggregation();
      int lastStartUs = Math.max((burstFrameCount - 1) * frameUs, schedule.getTurnUs() / 2);
      burstFrameCount = 0;
      for (int sentUs = 0; sentUs <= lastStartUs && symbols.hasWork(); sentUs += intervalUs) {
        sendAggregate(schedule, active);
      }
    }
    // Copies of one record go in different turns, because losses come in bursts.
    if (recordQueue.getSize() > 0 && timer.pollDeadline(recordsDueUs)) {
      for (int count = recordQueue.getSize(); count > 0 && scheduler.requestAirtime(0); count--) {
        recordsDueUs = timer.getNowUs() + schedule.getTurnUs() * (long) schedule.slotCount();
        sendControlFrame(schedule, recordQueue.removeFrame());
        timer.scheduleTimer(recordsDueUs);
      }
    }
    long beaconDueUs =
        Math.min(
            beaconSentAtUs + BEACON_INTERVAL_US * locality.getNearbyBlockCount(),
            symbols.hasWork() ? Times.FOREVER_US : idleBeaconDueUs);
    if (beaconing && timer.pollDeadline(beaconDueUs) && scheduler.requestAirtime(0)) {
      beaconSentAtUs = timer.getNowUs();
      idleBeaconDueUs =
          timer.getNowUs()
              + Math.min(
                  IDLE_BEACON_INTERVAL_US, 3L * schedule.getCycleUs() - schedule.getTurnUs());
      timer.scheduleTimer(idleBeaconDueUs);
      sendControlFrame(
          schedule, records.createBeacon(!symbols.hasWork()).withSpareAirtime(schedule.spare()));
    }
    while (symbols.hasWork() && scheduler.requestAirtime(intervalUs)) {
      sendAggregate(schedule, active);
    }
  }

  private void sendControlFrame(ClusterSchedule schedule, FrameBody body) {
    Rate rate = sender.getControlRate();
    int bodyBytes = body instanceof FrameBody.RecordCopy copy ? copy.record().getBytes().length : 0;
    int airtimeUs = sender.getProfile().getAirtimeUs(rate, bodyBytes + Frame.OVERHEAD_BYTES);
    sender.sendFrame(body, true, rate, schedule.powerDbm());
    scheduler.consumeAirtime(
        airtimeUs + RadioProfile.MEAN_ACCESS_DELAY_US,
        !(body instanceof FrameBody.Beacon beacon && beacon.idle()));
  }

  private void sendAggregate(ClusterSchedule schedule, boolean active) {
    // Slower and faster probes alternate, at random distances so that no turn favours either.
    RateStep probe = RateStep.PLANNED;
    probeCredit += 4 * random.nextDouble() / schedule.probeInterval();
    if (probeCredit >= 1) {
      probeCredit--;
      lastProbe = lastProbe == RateStep.SLOWER ? RateStep.FASTER : RateStep.SLOWER;
      probe = lastProbe;
    }
    scheduler.consumeAirtime(
        symbols.sendAggregate(
            probe.selectRate(schedule.rate(), sender.getProfile()),
            schedule.powerDbm(),
            active ? probe : null),
        false);
    // About five heads in range say in their next turn that they have finished, which starts
    // feedback.
    boolean announcing = random.nextInt(locality.getNearbyBlockCount()) == 0;
    idleBeaconDueUs =
        timer.getNowUs()
            + Math.min(
                IDLE_BEACON_INTERVAL_US,
                announcing ? schedule.getCycleUs() / 2 : IDLE_BEACON_INTERVAL_US);
    timer.scheduleTimer(idleBeaconDueUs);
  }
}

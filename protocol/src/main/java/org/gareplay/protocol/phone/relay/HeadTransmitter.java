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
    // Without video to share a transmission with, records take one of their own.
    if (areRecordsDue()
        && (sender.getProfile().getAggregation() == 1
            || !symbols.hasWork()
            || recordQueue.hasAnswer())) {
      while (areRecordsDue() && scheduler.requestAirtime(0)) {
        int durationUs = getControlTimeUs(sendRecords(schedule, sender.getControlRate()));
        scheduler.consumeAirtime(durationUs, durationUs);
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
      boolean idle = !symbols.hasWork();
      sender.sendFrame(
          records.createBeacon(idle).withSpareAirtime(schedule.spare()),
          true,
          sender.getControlRate(),
          schedule.powerDbm());
      int durationUs = getControlTimeUs(Frame.OVERHEAD_BYTES);
      scheduler.consumeAirtime(durationUs, idle ? 0 : durationUs);
    }
    while (symbols.hasWork() && scheduler.requestAirtime(intervalUs)) {
      sendAggregate(schedule, active);
    }
  }

  private boolean areRecordsDue() {
    return timer.pollDeadline(recordQueue.getDueUs());
  }

  /** Queues a frame of records, and returns its bytes on the air. */
  private int sendRecords(ClusterSchedule schedule, Rate rate) {
    // Copies of one record go in different turns, because losses come in bursts.
    FrameBody.RecordCopy copy = recordQueue.removeFrame(timer.getNowUs(), schedule.getRoundUs());
    sender.sendFrame(copy, true, rate, schedule.powerDbm());
    timer.scheduleTimer(timer.getNowUs() + schedule.getRoundUs());
    return Frame.OVERHEAD_BYTES
        + copy.records().stream().mapToInt(FrameBody.RecordCopy::getEncodedLength).sum();
  }

  private int getControlTimeUs(int psduBytes) {
    return sender.getProfile().getChannelTimeUs(sender.getControlRate(), psduBytes);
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
    RadioProfile radio = sender.getProfile();
    Rate rate = probe.selectRate(schedule.rate(), radio);
    // Even a short transmission destroys a whole long one of a hidden head, so records take the
    // position of a video frame.
    int frameCount = radio.getAggregation();
    int recordBytes = frameCount > 1 && areRecordsDue() ? sendRecords(schedule, rate) : 0;
    int videoFrameCount = frameCount - (recordBytes > 0 ? 1 : 0);
    int videoBytes =
        symbols.sendFrames(videoFrameCount, rate, schedule.powerDbm(), active ? probe : null);
    scheduler.consumeAirtime(
        radio.getChannelTimeUs(rate, recordBytes + videoBytes),
        recordBytes == 0 ? 0 : radio.getChannelTimeUs(rate, frameCount * recordBytes) / frameCount);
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

package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.EpochCounter;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** Tells the edge how many frames of the heads' live quotas this phone receives. */
public final class DeliveryMeter {
  private static final long INTERVAL_US =
      UplinkMessage.DeliveryReport.RECENT_EPOCH_COUNT * UplinkMessage.DeliveryReport.EPOCH_US;

  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final EdgeSelector edge;
  private final HeadActivity heads;
  private final EpochCounter received = new EpochCounter();
  private final int[] probeCounts = new int[RateStep.VALUES.size()];

  /** Spreads the phones' reports evenly over the interval. */
  private final long phaseUs;

  private int reportedMissedCount;
  private long heardAtUs = Times.NEVER_US;
  private long sentAtUs = Times.NEVER_US;
  private long reportDueUs = Times.FOREVER_US;

  public DeliveryMeter(
      LocalTimer timer,
      ProtocolClock clock,
      SplittableRandom random,
      EdgeSelector edge,
      HeadActivity heads) {
    this.heads = heads;
    this.timer = timer;
    this.clock = clock;
    this.edge = edge;
    phaseUs = Times.drawDelayUs(random, INTERVAL_US);
  }

  /** Counts a head's own frame, unless it hears no other: an outage is no measure of capacity. */
  public void countSentFrame() {
    sentAtUs = timer.getNowUs();
    if (timer.getNowUs() - heardAtUs < INTERVAL_US) {
      received.countFrame(clock.getTimeUs(timer.getNowUs()));
    }
  }

  public void countReceivedFrame(long receivedAtUs, RateStep probe) {
    heardAtUs = receivedAtUs;
    received.countFrame(clock.getTimeUs(receivedAtUs));
    probeCounts[RateStep.VALUES.indexOf(probe)]++;
    scheduleReport(receivedAtUs);
  }

  private void scheduleReport(long timeUs) {
    if (reportDueUs == Times.FOREVER_US) {
      reportDueUs = timeUs + INTERVAL_US - Math.floorMod(timeUs - phaseUs, INTERVAL_US);
    }
  }

  /**
   * Sends a report if one is due. A phone that has received nothing from heads since the last sends
   * one only if members' relaying has failed it, or if it is a head whose recovery competes with
   * its stripes.
   *
   * @param missedCount the live segments so far that did not play whole
   */
  public void onTimer(int missedCount, boolean fetching) {
    if ((missedCount != reportedMissedCount && heads.isRelayed())
        || (fetching && timer.getNowUs() - sentAtUs < INTERVAL_US)) {
      scheduleReport(timer.getNowUs());
    }
    if (timer.pollDeadline(reportDueUs)) {
      reportDueUs = Times.FOREVER_US;
      int lastEpoch = UplinkMessage.DeliveryReport.getEpoch(clock.getTimeUs(timer.getNowUs())) - 1;
      List<Integer> frameCounts = new ArrayList<>();
      for (int age = UplinkMessage.DeliveryReport.EPOCH_COUNT - 1; age >= 0; age--) {
        frameCounts.add(received.getCount(lastEpoch - age));
      }
      edge.sendMessage(
          new UplinkMessage.DeliveryReport(
              lastEpoch,
              frameCounts,
              Arrays.stream(probeCounts).boxed().collect(Collectors.toList()),
              missedCount != reportedMissedCount,
              fetching));
      Arrays.fill(probeCounts, 0);
      reportedMissedCount = missedCount;
    }
  }
}

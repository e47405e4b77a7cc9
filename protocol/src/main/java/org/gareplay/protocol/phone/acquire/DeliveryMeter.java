package org.gareplay.protocol.phone.acquire;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.EpochCounter;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/** Tells the edge how many of the heads' proactive frames this phone receives. */
public final class DeliveryMeter {
  /** Shorter than a report's span. Phones report at different times, so some always have news. */
  private static final long MAX_INTERVAL_US = 3_000_000;

  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final SplittableRandom random;
  private final EdgeSelector edge;
  private final EpochCounter received = new EpochCounter();
  private int reportedMissedCount;
  private long heardAtUs = Times.NEVER_US;
  private long reportDueUs = Times.FOREVER_US;

  public DeliveryMeter(
      LocalTimer timer, ProtocolClock clock, SplittableRandom random, EdgeSelector edge) {
    this.timer = timer;
    this.clock = clock;
    this.random = random;
    this.edge = edge;
  }

  /** Counts a head's own frame, unless it hears no other: an outage is no measure of capacity. */
  public void countSentFrame() {
    if (timer.getNowUs() - heardAtUs < MAX_INTERVAL_US / 3) {
      countFrame(timer.getNowUs());
    }
  }

  public void countReceivedFrame(long receivedAtUs) {
    heardAtUs = receivedAtUs;
    countFrame(receivedAtUs);
  }

  private void countFrame(long receivedAtUs) {
    received.countFrame(clock.getTimeUs(receivedAtUs));
    if (reportDueUs == Times.FOREVER_US) {
      reportDueUs =
          receivedAtUs + MAX_INTERVAL_US - Times.drawDelayUs(random, 2 * MAX_INTERVAL_US / 3);
    }
  }

  /**
   * Sends a report if one is due. A phone that has received nothing since the last sends none.
   *
   * @param missedCount the live segments so far that did not play whole
   */
  public void onTimer(int missedCount) {
    if (timer.pollDeadline(reportDueUs)) {
      reportDueUs = Times.FOREVER_US;
      int lastEpoch = UplinkMessage.DeliveryReport.getEpoch(clock.getTimeUs(timer.getNowUs())) - 1;
      List<Integer> frameCounts = new ArrayList<>();
      for (int age = UplinkMessage.DeliveryReport.EPOCH_COUNT - 1; age >= 0; age--) {
        frameCounts.add(received.getCount(lastEpoch - age));
      }
      edge.sendMessage(
          new UplinkMessage.DeliveryReport(
              lastEpoch, frameCounts, missedCount != reportedMissedCount));
      reportedMissedCount = missedCount;
    }
  }
}

package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.coordinator.ZoneReport;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * Compares the proactive frames that phones have received with those that heads have transmitted in
 * the same epochs. Both are counted on the air, so queues and a slow tower do not look like loss.
 */
final class DeliveryLedger {
  private static final int EPOCH_COUNT = UplinkMessage.DeliveryReport.EPOCH_COUNT;

  /**
   * One second: longer than any burst of loss, so a silence this long is an outage and no measure
   * of capacity.
   */
  private static final int RECENT_EPOCH_COUNT = 4;

  /** With fewer frames, rounding and single bursts of loss dominate a share. */
  private static final int MIN_FRAME_COUNT = 60;

  /** The frames of the heads that have reported an epoch, and their share of the cycle. */
  private static final class Transmissions {
    double frameCount;
    double cycleShare;
  }

  private final Map<Integer, Transmissions> transmissionsByEpoch = new HashMap<>();
  private final Map<Integer, UplinkMessage.DeliveryReport> reportsByPhoneId = new HashMap<>();
  private int newestEpoch;
  private long validFromUs = Times.NEVER_US;

  void discardBefore(long timeUs) {
    validFromUs = timeUs;
    int lastEpoch = UplinkMessage.DeliveryReport.getEpoch(timeUs);
    transmissionsByEpoch.keySet().removeIf(epoch -> epoch - lastEpoch <= 0);
  }

  void addTransmissions(long nowUs, int epoch, int frameCount, double cycleShare) {
    int age = UplinkMessage.DeliveryReport.getEpoch(nowUs) - epoch;
    if (age >= 0
        && age < EPOCH_COUNT
        && nowUs - (age + 1) * UplinkMessage.DeliveryReport.EPOCH_US > validFromUs) {
      newestEpoch = transmissionsByEpoch.isEmpty() || epoch - newestEpoch > 0 ? epoch : newestEpoch;
      Transmissions transmissions =
          transmissionsByEpoch.computeIfAbsent(epoch, unused -> new Transmissions());
      transmissions.frameCount += frameCount;
      transmissions.cycleShare += cycleShare;
    }
  }

  void addReport(int phoneId, UplinkMessage.DeliveryReport report) {
    reportsByPhoneId.put(phoneId, report);
  }

  void expireReports(long nowUs) {
    int epoch = UplinkMessage.DeliveryReport.getEpoch(nowUs);
    reportsByPhoneId
        .values()
        .removeIf(report -> Math.abs((long) (epoch - report.lastEpoch())) > EPOCH_COUNT);
    transmissionsByEpoch.keySet().removeIf(other -> epoch - other > 2 * EPOCH_COUNT);
  }

  ZoneReport.Deliveries measureDeliveries() {
    int recentEpoch = newestEpoch - RECENT_EPOCH_COUNT + 1;
    List<Integer> permilles = new ArrayList<>();
    List<Integer> missedPermilles = new ArrayList<>();
    int recentPhoneCount = 0;
    double recentCount = 0;
    double expectedCount = 0;
    for (UplinkMessage.DeliveryReport report : reportsByPhoneId.values()) {
      Counts whole = countFrames(report, report.lastEpoch() - EPOCH_COUNT);
      if (whole.sent >= MIN_FRAME_COUNT && whole.busyEpochCount >= RECENT_EPOCH_COUNT) {
        double share = Math.min(1, whole.received / whole.sent);
        permilles.add((int) Math.round(1000 * share));

        Counts recent = countFrames(report, recentEpoch);
        // Where a burst begins or ends, the slots that a phone hears differ from this edge's.
        if (recent.sent * whole.epochCount > whole.sent * recent.epochCount / 2) {
          recentPhoneCount++;
          if (report.missed()) {
            missedPermilles.add((int) Math.round(1000 * share));
          }
          recentCount += Math.min(recent.sent, recent.received);
          expectedCount += share * recent.sent;
        }
      }
    }
    double reachedPermille =
        ZoneReport.REACHED_SHARE
            * Quantiles.getMedian(permilles.stream().mapToDouble(Integer::doubleValue), 0);

    return new ZoneReport.Deliveries(
        permilles,
        recentPhoneCount,
        (int) recentCount,
        (int) expectedCount,
        missedPermilles.size(),
        (int) missedPermilles.stream().filter(permille -> permille >= reachedPermille).count());
  }

  /** The frames that one phone has received, and that the whole zone has sent. */
  private record Counts(double received, double sent, int epochCount, int busyEpochCount) {}

  private Counts countFrames(UplinkMessage.DeliveryReport report, int firstEpoch) {
    List<Integer> counts = report.frameCounts();
    double received = 0;
    double sent = 0;
    int epochCount = 0;
    int busyEpochCount = 0;
    for (int index = 0; index < counts.size(); index++) {
      int epoch = report.lastEpoch() - (counts.size() - 1 - index);
      Transmissions transmissions = transmissionsByEpoch.get(epoch);
      if (epoch - firstEpoch >= 0
          && transmissions != null
          && (transmissions.frameCount == 0 || !isOutage(counts, index))) {
        received += counts.get(index);
        sent += transmissions.frameCount / transmissions.cycleShare;
        epochCount++;
        busyEpochCount += transmissions.frameCount > 0 ? 1 : 0;
      }
    }
    return new Counts(received, sent, epochCount, busyEpochCount);
  }

  private static boolean isOutage(List<Integer> counts, int index) {
    int start = index;
    int end = index;
    while (start > 0 && counts.get(start - 1) == 0) {
      start--;
    }
    while (end < counts.size() && counts.get(end) == 0) {
      end++;
    }
    return end > index && end - start >= RECENT_EPOCH_COUNT;
  }
}

package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.coordinator.BlockReport;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/**
 * Compares the frames that a cluster's phones have received with those that heads have transmitted
 * in the same epochs. Both are counted on the air, so queues and a slow tower do not look like
 * loss.
 */
final class DeliveryLedger {
  private static final int EPOCH_COUNT = UplinkMessage.DeliveryReport.EPOCH_COUNT;
  private static final int RECENT_EPOCH_COUNT = UplinkMessage.DeliveryReport.RECENT_EPOCH_COUNT;
  private static final long INTERVAL_US =
      RECENT_EPOCH_COUNT * UplinkMessage.DeliveryReport.EPOCH_US;

  /** With fewer frames, rounding and single bursts of loss dominate a share. */
  private static final int MIN_FRAME_COUNT = 60;

  private static final class Listener {
    UplinkMessage.@Nullable DeliveryReport report;
    long toppedUpAtUs = Times.NEVER_US;
    double slowerCount;
    double fasterCount;

    /** The probes of one rate that it would have received at the planned rate. */
    double expectedCount;
  }

  /** By epoch, the frames of the heads that have reported it, and their share of the round. */
  private final Map<Integer, double[]> transmissionsByEpoch = new HashMap<>();

  private final Map<Integer, Listener> listenersByPhoneId = new HashMap<>();
  private long measuredFromUs = Times.NEVER_US;
  private long probedFromUs = Times.NEVER_US;
  private int probeInterval;

  void setSchedule(long nowUs, ZoneSchedule zone) {
    if (zone.measuredFromUs() != measuredFromUs) {
      measuredFromUs = zone.measuredFromUs();
      probedFromUs = measuredFromUs;
      transmissionsByEpoch.clear();
      listenersByPhoneId.values().forEach(listener -> scaleProbeCounts(listener, 0));
    } else if (zone.probeInterval() != probeInterval) {
      probedFromUs = nowUs;
    }
    probeInterval = zone.probeInterval();
  }

  void addTransmissions(long nowUs, int epoch, int frameCount, double roundShare) {
    int age = UplinkMessage.DeliveryReport.getEpoch(nowUs) - epoch;
    if (age >= 0
        && age < EPOCH_COUNT
        && nowUs - age * UplinkMessage.DeliveryReport.EPOCH_US > measuredFromUs) {
      double[] transmissions = transmissionsByEpoch.computeIfAbsent(epoch, unused -> new double[2]);
      transmissions[0] += frameCount;
      transmissions[1] += roundShare;
    }
  }

  void addReport(long nowUs, int phoneId, UplinkMessage.DeliveryReport report) {
    Listener listener = listenersByPhoneId.computeIfAbsent(phoneId, unused -> new Listener());
    listener.report = report;
    if (nowUs - INTERVAL_US > probedFromUs) {
      scaleProbeCounts(listener, Math.min(1, 5 * MIN_FRAME_COUNT / listener.expectedCount));
      listener.slowerCount += report.probeCounts().get(0);
      listener.expectedCount += report.probeCounts().get(1) / (probeInterval - 2.0);
      listener.fasterCount += report.probeCounts().get(2);
    }
  }

  private static void scaleProbeCounts(Listener listener, double factor) {
    listener.slowerCount *= factor;
    listener.fasterCount *= factor;
    listener.expectedCount *= factor;
  }

  void addTopUp(long nowUs, int phoneId) {
    listenersByPhoneId.computeIfAbsent(phoneId, unused -> new Listener()).toppedUpAtUs = nowUs;
  }

  /** Forgets phones that have missed two reports, and the epochs that no report can cover. */
  void expireReports(long nowUs) {
    int epoch = UplinkMessage.DeliveryReport.getEpoch(nowUs);
    listenersByPhoneId
        .values()
        .removeIf(
            listener ->
                listener.report == null
                    || Math.abs((long) (epoch - listener.report.lastEpoch()))
                        > 3 * RECENT_EPOCH_COUNT);
    transmissionsByEpoch.keySet().removeIf(other -> epoch - other > 2 * EPOCH_COUNT);
  }

  /** Returns by epoch the frames of a whole zone, as the heads of its {@code ledgers} show them. */
  static Map<Integer, Double> estimateSentCounts(List<DeliveryLedger> ledgers) {
    Map<Integer, double[]> sums = new HashMap<>();
    ledgers.forEach(
        ledger ->
            ledger.transmissionsByEpoch.forEach(
                (epoch, counts) ->
                    sums.merge(
                        epoch,
                        counts,
                        (first, second) ->
                            new double[] {first[0] + second[0], first[1] + second[1]})));
    double fullShare = sums.values().stream().mapToDouble(counts -> counts[1]).max().orElse(0);
    Map<Integer, Double> sentCounts = new HashMap<>();
    sums.forEach(
        (epoch, counts) -> {
          if (2 * counts[1] > fullShare) {
            sentCounts.put(epoch, counts[0] / counts[1]);
          }
        });
    return sentCounts;
  }

  /** Returns one sample per phone. That of a phone with too little to go by shows no delivery. */
  List<BlockReport.Sample> listSamples(long nowUs, Map<Integer, Double> sentCounts) {
    List<BlockReport.Sample> samples = new ArrayList<>();
    for (Listener listener : listenersByPhoneId.values()) {
      if (listener.report != null) {
        samples.add(createSample(nowUs, listener, listener.report, sentCounts));
      }
    }
    return samples;
  }

  private static BlockReport.Sample createSample(
      long nowUs,
      Listener listener,
      UplinkMessage.DeliveryReport report,
      Map<Integer, Double> sentCounts) {
    double received = 0;
    double sent = 0;
    double recent = 0;
    double mean = 0;
    int epochCount = 0;
    int silentCount = 0;
    // A silence that outlasts any burst of loss is an outage, and ends the measurement.
    for (int age = 0;
        age < report.frameCounts().size() && silentCount < RECENT_EPOCH_COUNT;
        age++) {
      Double sentCount = sentCounts.get(report.lastEpoch() - age);
      if (sentCount != null) {
        int count = report.frameCounts().get(report.frameCounts().size() - 1 - age);
        silentCount = count > 0 ? 0 : silentCount + (sentCount > 0 ? 1 : 0);
        received += count;
        sent += sentCount;
        if (++epochCount >= RECENT_EPOCH_COUNT && sent >= MIN_FRAME_COUNT && silentCount == 0) {
          mean = received / sent;
          recent = recent == 0 ? mean : recent;
        }
      }
    }
    boolean probed = 3 * listener.expectedCount >= MIN_FRAME_COUNT && mean > 0;
    return new BlockReport.Sample(
        scaleShare(recent),
        scaleShare(mean),
        probed
            ? scaleShare(mean * listener.slowerCount / listener.expectedCount)
            : BlockReport.Sample.UNKNOWN,
        probed
            ? scaleShare(mean * listener.fasterCount / listener.expectedCount)
            : BlockReport.Sample.UNKNOWN,
        nowUs - listener.toppedUpAtUs < INTERVAL_US,
        report.missed(),
        report.fetching());
  }

  private static int scaleShare(double share) {
    return (int) Math.round(Math.min(1, share) * BlockReport.Sample.SCALE);
  }
}

package org.gareplay.protocol.edge.roster;

import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/** Measures the share of one head's video frames that the standbys receive. */
final class AudienceMeter {
  /** With fewer frames in a sample, single bursts of loss dominate it. */
  private static final int MIN_FRAME_COUNT = 30;

  /** With fewer standbys in a sample, one that walks or lies would decide it. */
  private static final int MIN_STANDBY_COUNT = 3;

  private static final int MEAN_SAMPLE_COUNT = 4;

  private static final long MIN_SAMPLE_US = 3 * Heartbeat.STANDBY_INTERVAL_US;

  /**
   * A sample ends this long after it has enough frames. Earlier, it would hold only the standbys
   * that reported during a burst, whose counts include frames that the head has not reported yet.
   */
  private static final long REPORT_DELAY_US = 2 * Heartbeat.STANDBY_INTERVAL_US;

  /** What one standby has received while the head's total rose from one count to the other. */
  private static final class Reception {
    long startSentCount;
    long endSentCount;
    int receivedCount;
    long reportedAtUs;
  }

  private final Map<Integer, Reception> receptionsByPhoneId = new LinkedHashMap<>();
  private long sentCount;
  private long sampledSentCount;
  private long sampledAtUs;

  /** When the current sample last had too few frames. */
  private long incompleteAtUs;

  private double previousShare = Double.NaN;
  private double latestShare = Double.NaN;

  /** The highest ratio of its lower share to the best head's upper share. */
  double peakRelativeShare;

  private int sampleCount;
  private double meanShare;

  AudienceMeter(long nowUs) {
    sampledAtUs = nowUs;
  }

  void addSentFrames(int frameCount) {
    sentCount += frameCount;
  }

  /** Adds the frames that a standby has received since its previous report. */
  void addReport(long nowUs, int phoneId, int frameCount) {
    Reception reception = receptionsByPhoneId.get(phoneId);
    if (reception == null || nowUs - reception.reportedAtUs > MIN_SAMPLE_US) {
      reception = new Reception();
      reception.startSentCount = sentCount;
      receptionsByPhoneId.put(phoneId, reception);
    } else {
      reception.receivedCount += frameCount;
    }
    reception.endSentCount = sentCount;
    reception.reportedAtUs = nowUs;
  }

  /** Ends the current sample if it is long enough, and returns whether that gave a new share. */
  boolean takeSample(long nowUs) {
    incompleteAtUs = sentCount - sampledSentCount < MIN_FRAME_COUNT ? nowUs : incompleteAtUs;
    if (nowUs - sampledAtUs < MIN_SAMPLE_US || nowUs - incompleteAtUs < REPORT_DELAY_US) {
      return false;
    }
    receptionsByPhoneId
        .values()
        .removeIf(reception -> nowUs - reception.reportedAtUs > MIN_SAMPLE_US);
    DoubleSummaryStatistics shares = new DoubleSummaryStatistics();
    for (Reception reception : receptionsByPhoneId.values()) {
      long frameCount = reception.endSentCount - reception.startSentCount;
      if (2 * frameCount >= MIN_FRAME_COUNT) {
        shares.accept(Math.min(1, (double) reception.receivedCount / frameCount));
        reception.startSentCount = reception.endSentCount;
        reception.receivedCount = 0;
      }
    }
    sampledAtUs = nowUs;
    sampledSentCount = sentCount;
    if (shares.getCount() < MIN_STANDBY_COUNT) {
      return false;
    }
    previousShare = latestShare;
    latestShare = shares.getAverage();
    meanShare += (latestShare - meanShare) / Math.min(++sampleCount, 2 * MEAN_SAMPLE_COUNT);
    return isMeasured();
  }

  /** Returns whether there are two samples. A stalled report moves frames from one to the next. */
  boolean isMeasured() {
    return !Double.isNaN(previousShare);
  }

  /** Returns the mean of the recent samples, or NaN while there are too few. */
  double getMeanShare() {
    return sampleCount < MEAN_SAMPLE_COUNT ? Double.NaN : meanShare;
  }

  double getLowerShare() {
    return Math.min(previousShare, latestShare);
  }

  double getUpperShare() {
    return Math.max(previousShare, latestShare);
  }
}

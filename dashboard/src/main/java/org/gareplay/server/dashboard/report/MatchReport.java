package org.gareplay.server.dashboard.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import org.gareplay.protocol.edge.Viewing;
import org.gareplay.server.edge.audience.AudienceRecord;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code match-report.json}. Times are UTC in ISO 8601.
 *
 * @param missing why the totals are lower than the true ones; empty if every edge recorded it all
 * @param notMeasured the figures that no phone reports
 * @param replays those that were played, the most played first
 * @param details one element for each minute, camera and stand that had viewers
 */
public record MatchReport(
    String match,
    List<String> otherMatches,
    String start,
    String end,
    Group total,
    Tower tower,
    List<String> missing,
    List<String> notMeasured,
    List<Incident> incidents,
    List<Group> cameras,
    List<Group> stands,
    List<Replay> replays,
    List<Minute> minutes,
    List<Detail> details) {
  /** The shares are of the subscribed time. Null stands for a division by zero. */
  public record Figures(
      double minutesWatched,
      @Nullable Double fullShare,
      @Nullable Double motionShare,
      @Nullable Double pictureShare,
      @Nullable Double playedMbps,
      @Nullable Double delayMs) {
    static Figures computeFigures(Viewing viewing) {
      long subscribedMs = viewing.sumSubscribedMs();
      return new Figures(
          toMinutes(viewing.sumWatchedMs()),
          divideRounded(viewing.fullMs(), subscribedMs),
          divideRounded(viewing.fullMs() + viewing.reducedMs(), subscribedMs),
          divideRounded(viewing.sumWatchedMs(), subscribedMs),
          divideRounded(8 * viewing.playedBytes(), 1000 * subscribedMs),
          divideRounded(viewing.weightedDelaySum(), viewing.sumWatchedMs()));
    }
  }

  /** A camera, a stand or the whole match. {@code peakViewers} is the mean of its busiest 10 s. */
  public record Group(
      String name, String title, double peakViewers, @JsonUnwrapped Figures figures) {}

  public record Replay(String name, String title, long plays) {}

  /** {@code viewers} is the mean number of subscribed phones. */
  public record Minute(String minute, double viewers, @JsonUnwrapped Figures figures) {}

  public record Detail(
      String minute, String camera, String stand, double viewers, @JsonUnwrapped Figures figures) {}

  /** {@code savedBytes} is the live video that phones played, less all that the edges sent. */
  public record Tower(long playedBytes, long sentBytes, long savedBytes) {}

  public record Incident(String start, String end, String description) {}

  static double toMinutes(long durationMs) {
    return roundFigure((double) durationMs / AudienceRecord.MINUTE_MS);
  }

  private static @Nullable Double divideRounded(long dividend, long divisor) {
    return divisor == 0 ? null : roundFigure((double) dividend / divisor);
  }

  private static double roundFigure(double value) {
    return Math.round(value * 1e4) / 1e4;
  }
}

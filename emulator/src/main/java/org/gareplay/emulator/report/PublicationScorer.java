package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.gareplay.emulator.history.SegmentKey;

/** Scores the delay between the capture of a segment and its publication. */
final class PublicationScorer implements Scorer {
  private final Map<SegmentKey, Long> pendingCaptureEndsUs = new HashMap<>();
  private final Map<String, Long> lastPublicationUsByStream = new HashMap<>();
  private final Durations lags = new Durations();
  private long warmupUs;
  private long maxGapUs = -1;

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof RunStarted run) {
      warmupUs = run.warmupUs();
    } else if (event instanceof Captured captured && captured.getStartUs() >= warmupUs) {
      pendingCaptureEndsUs.put(
          SegmentKey.ofStream(captured.stream(), captured.segment()), captured.timeUs());
    } else if (event instanceof Published published) {
      Long captureEndUs =
          pendingCaptureEndsUs.remove(SegmentKey.ofStream(published.stream(), published.segment()));
      if (captureEndUs != null) {
        lags.addDuration(published.timeUs() - captureEndUs);
      }
      Long previousUs = lastPublicationUsByStream.put(published.stream(), published.timeUs());
      if (previousUs != null) {
        maxGapUs = Math.max(maxGapUs, published.timeUs() - previousUs);
      }
    }
  }

  @Override
  public void writeScores(long endUs, ObjectNode report) {
    pendingCaptureEndsUs.forEach((key, captureEndUs) -> lags.addInfinite());
    lags.writePercentile(report, "publish_lag_p99_ms", 99);
    lags.writePercentile(report, "publish_lag_max_ms", 100);
    report.put(
        "publication_gap_max_ms",
        pendingCaptureEndsUs.isEmpty() && maxGapUs >= 0 ? Double.valueOf(maxGapUs / 1e3) : null);
    if (pendingCaptureEndsUs.isEmpty() && maxGapUs < 0) {
      Report.markUnsampled(report, "publication_gap_max_ms");
    }
  }
}

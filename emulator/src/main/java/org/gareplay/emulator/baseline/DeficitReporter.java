package org.gareplay.emulator.baseline;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;

/**
 * Reports the deficits of flushed generations: either after a random backoff and only if no other
 * phone reported as much, or unconditionally every 50 ms.
 */
final class DeficitReporter {
  private static final long PERIOD_US = 50_000;

  private final BaselineRadio radio;
  private final GenerationTable table;
  private final boolean periodic;
  private final FeedbackBackoff backoff;

  /** Per flushed generation, the largest deficit that another phone has reported, or -1. */
  private final Map<Long, Integer> overheardDeficits = new LinkedHashMap<>();

  private long reportDueUs = Long.MAX_VALUE;

  DeficitReporter(BaselineRadio radio, GenerationTable table, boolean periodic) {
    this.radio = radio;
    this.table = table;
    this.periodic = periodic;
    backoff = new FeedbackBackoff(radio.random());
  }

  long getReportDueUs() {
    return reportDueUs;
  }

  void onFlush(long nowUs, List<Deficit> entries) {
    int largestDeficit = -1;
    for (Deficit entry : entries) {
      int deficit = getDeficit(entry.generationId());
      if (deficit >= 0) {
        overheardDeficits.put(entry.generationId(), -1);
        largestDeficit = Math.max(largestDeficit, deficit);
      }
    }
    if (reportDueUs != Long.MAX_VALUE) {
      return;
    }
    if (periodic) {
      reportDueUs = nowUs + radio.random().nextLong(PERIOD_US);
    } else if (largestDeficit >= 0) {
      double weight = 1.0 + largestDeficit * largestDeficit;
      reportDueUs = nowUs + backoff.drawDelayUs(nowUs, radio.settings().flushIntervalUs(), weight);
    }
  }

  void onReport(List<Deficit> deficits) {
    if (!periodic) {
      for (Deficit deficit : deficits) {
        overheardDeficits.computeIfPresent(
            deficit.generationId(), (key, largest) -> Math.max(largest, deficit.symbolCount()));
      }
    }
  }

  void sendDueReport(long nowUs) {
    if (nowUs < reportDueUs) {
      return;
    }
    List<Deficit> deficits = new ArrayList<>();
    overheardDeficits.forEach(
        (generationId, overheardDeficit) -> {
          int deficit = getDeficit(generationId);
          if (deficit > overheardDeficit && deficits.size() < FrameBody.Feedback.MAX_ENTRY_COUNT) {
            deficits.add(new Deficit(generationId, deficit));
          }
        });
    overheardDeficits.clear();
    if (periodic || !deficits.isEmpty()) {
      radio.sendDeficits(deficits, false);
    }
    reportDueUs = periodic ? nowUs + PERIOD_US : Long.MAX_VALUE;
  }

  /** Returns the missing symbol count, 0 if the announcement is missing, or -1 if nothing is. */
  private int getDeficit(long generationId) {
    Generation generation = table.findGeneration(generationId);
    if (generation == null) {
      return 0;
    }
    return generation.content == null ? generation.getDeficit() : -1;
  }
}

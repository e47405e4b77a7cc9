package org.gareplay.emulator.harness;

import static org.gareplay.emulator.check.HistoryChecker.MAX_FAILOVER_US;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.gareplay.emulator.harness.Vacancies.Vacancy;

/**
 * Labels each late failover. Its <em>detection time</em> is the part of its clock in which no
 * serviceable phone held the role of a head for that loss. The cause is {@code detection} if that
 * part alone exceeds the limit. Otherwise it is {@code supply}: a successor was ready in time, and
 * did not send a head's share. This class affects neither the history nor a verdict.
 */
final class FailoverCauses {
  /** A boolean as a function of time. */
  private static final class StepFunction {
    final NavigableMap<Long, Boolean> valuesByTimeUs = new TreeMap<>();

    StepFunction(boolean initialValue) {
      valuesByTimeUs.put(Long.MIN_VALUE, initialValue);
    }

    boolean getValue(long timeUs) {
      return valuesByTimeUs.floorEntry(timeUs).getValue();
    }

    void setValue(long timeUs, boolean value) {
      if (getValue(timeUs) != value) {
        valuesByTimeUs.put(timeUs, value);
      }
    }
  }

  private record Timeline(Vacancy vacancy, StepFunction isRunning, StepFunction hasSuccessor) {
    /** Returns for how long the clock ran before {@code runEndUs} while {@code condition} held. */
    long sumClockUs(long runEndUs, LongPredicate condition) {
      long startUs = vacancy.loss.timeUs();
      long endUs = Math.max(startUs, Math.min(runEndUs, vacancy.filledAtUs));
      NavigableSet<Long> timesUs = new TreeSet<>(isRunning.valuesByTimeUs.keySet());
      timesUs.addAll(hasSuccessor.valuesByTimeUs.keySet());
      timesUs.add(endUs);
      long sumUs = 0;
      for (long timeUs : timesUs.subSet(startUs, false, endUs, true)) {
        sumUs += isRunning.getValue(startUs) && condition.test(startUs) ? timeUs - startUs : 0;
        startUs = timeUs;
      }
      return sumUs;
    }
  }

  private final Map<Vacancy, Timeline> timelines = new LinkedHashMap<>();

  void onClockChanged(Vacancy vacancy, long timeUs, boolean isRunning) {
    getTimeline(vacancy).isRunning().setValue(timeUs, isRunning);
  }

  /** Records which of a cluster's {@code vacancies} have a successor from {@code timeUs} on. */
  void addSample(long timeUs, List<Vacancy> vacancies, Set<Vacancy> vacanciesWithSuccessor) {
    for (Vacancy vacancy : vacancies) {
      getTimeline(vacancy)
          .hasSuccessor()
          .setValue(timeUs, vacanciesWithSuccessor.contains(vacancy));
    }
  }

  /** Returns the value of {@code late_failovers} in the report of a run that has ended. */
  Map<String, Object> createReportValue(long runEndUs) {
    List<Map<String, Object>> losses = new ArrayList<>();
    int detectionCount = 0;
    for (Timeline timeline : timelines.values()) {
      long clockUs = timeline.sumClockUs(runEndUs, timeUs -> true);
      if (clockUs <= MAX_FAILOVER_US || timeline.vacancy().loss.withholding()) {
        continue;
      }
      long detectionUs =
          timeline.sumClockUs(runEndUs, timeUs -> !timeline.hasSuccessor().getValue(timeUs));
      boolean isDetectionLate = detectionUs > MAX_FAILOVER_US;
      detectionCount += isDetectionLate ? 1 : 0;
      Map<String, Object> loss = new LinkedHashMap<>();
      loss.put("phone", timeline.vacancy().loss.phone());
      loss.put("cluster", timeline.vacancy().loss.cluster());
      loss.put("lost_ms", timeline.vacancy().loss.timeUs() / 1e3);
      loss.put("clock_ms", clockUs / 1e3);
      loss.put("detection_ms", detectionUs / 1e3);
      loss.put("cause", isDetectionLate ? "detection" : "supply");
      losses.add(loss);
    }
    Map<String, Object> value = new LinkedHashMap<>();
    value.put("detection_count", detectionCount);
    value.put("supply_count", losses.size() - detectionCount);
    value.put("losses", losses);
    return value;
  }

  private Timeline getTimeline(Vacancy vacancy) {
    return timelines.computeIfAbsent(
        vacancy, key -> new Timeline(key, new StepFunction(true), new StepFunction(false)));
  }
}

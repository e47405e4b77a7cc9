package org.gareplay.emulator.harness;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.scenario.OutageSettings;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.tower.Tower;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends each phone's radio scans or tower stalls. Times are whole milliseconds, so that a
 * large venue does not split the channel's windows.
 */
final class RecurringOutages {
  /** Applies the outages to the channel or the tower. */
  interface Listener {
    void onOutageStarted(int phone, long endUs);

    void onOutageEnded(int phone);
  }

  private static final class Sequence {
    final SplittableRandom random;
    OutageSettings.@Nullable Profile profile;
    boolean isInOutage;

    /** Identifies the scheduled start that is still valid. */
    int version;

    Sequence(SplittableRandom random) {
      this.random = random;
    }
  }

  private final Scenario scenario;
  private final String name;
  private final Scheduler scheduler;
  private final Listener listener;
  private final Map<Integer, Sequence> sequences = new HashMap<>();

  private RecurringOutages(Scenario scenario, String name, Scheduler scheduler, Listener listener) {
    this.scenario = scenario;
    this.name = name;
    this.scheduler = scheduler;
    this.listener = listener;
  }

  static RecurringOutages createScans(Scenario scenario, Scheduler scheduler, Channel channel) {
    return new RecurringOutages(
        scenario,
        "scan",
        scheduler,
        new Listener() {
          @Override
          public void onOutageStarted(int phone, long endUs) {
            channel.setScanning(phone, true);
          }

          @Override
          public void onOutageEnded(int phone) {
            channel.setScanning(phone, false);
          }
        });
  }

  static RecurringOutages createStalls(Scenario scenario, Scheduler scheduler, Tower tower) {
    return new RecurringOutages(
        scenario,
        "stall",
        scheduler,
        new Listener() {
          @Override
          public void onOutageStarted(int phone, long endUs) {
            tower.startStall(scheduler.getNowUs(), phone, endUs);
          }

          @Override
          public void onOutageEnded(int phone) {
            tower.endStall(scheduler.getNowUs(), phone);
          }
        });
  }

  /** Sets a phone's outages from now on. An outage in progress keeps its length. */
  void setSettings(int phone, OutageSettings settings) {
    if (settings.gapS() == null && !sequences.containsKey(phone)) {
      return;
    }
    Sequence sequence =
        sequences.computeIfAbsent(
            phone, key -> new Sequence(scenario.createRandom(name + " gaps", phone)));
    OutageSettings.Profile profile =
        settings.drawProfile(scenario.createRandom(name + " profile", phone));
    if (!Objects.equals(profile, sequence.profile)) {
      sequence.profile = profile;
      if (!sequence.isInOutage) {
        scheduleOutage(phone, sequence);
      }
    }
  }

  private void scheduleOutage(int phone, Sequence sequence) {
    int version = ++sequence.version;
    OutageSettings.Profile profile = sequence.profile;
    if (profile == null) {
      return;
    }
    double gapMs = -1000 * profile.meanGapS() * StrictMath.log1p(-sequence.random.nextDouble());
    long startUs = 1000 * (scheduler.getNowUs() / 1000 + 1 + (long) gapMs);
    long endUs = startUs + 1000 * Math.round(profile.durationMs());
    scheduler.scheduleTask(
        startUs,
        () -> {
          if (sequence.version == version) {
            runOutage(phone, sequence, endUs);
          }
        });
  }

  private void runOutage(int phone, Sequence sequence, long endUs) {
    sequence.isInOutage = true;
    listener.onOutageStarted(phone, endUs);
    scheduler.scheduleTask(
        endUs,
        () -> {
          sequence.isInOutage = false;
          listener.onOutageEnded(phone);
          scheduleOutage(phone, sequence);
        });
  }
}

package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.PhoneFaults;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the {@code offline} event of a phone that only loses its links, until it stops or
 * switches streams. If it has given an outcome it knows the schedule, and so owes its skips.
 */
final class IsolatedViewerFilter implements Consumer<HistoryEvent> {
  private final Consumer<HistoryEvent> sink;
  private final PhoneFaults faults = new PhoneFaults();
  private final Set<Integer> phonesWithSchedule = new HashSet<>();
  private final Map<Integer, Offline> deferredEvents = new HashMap<>();
  private final Map<String, Captured> latestCaptures = new HashMap<>();

  IsolatedViewerFilter(Consumer<HistoryEvent> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    faults.accept(event);
    if (event instanceof Offline offline) {
      int phone = offline.phone();
      deferredEvents.put(phone, offline);
      if (faults.isStopped(phone)
          || !faults.isIsolated(phone)
          || !phonesWithSchedule.contains(phone)) {
        endSession(phone, offline.timeUs());
      }
      return;
    }
    if (event instanceof Played played) {
      phonesWithSchedule.add(played.phone());
    } else if (event instanceof Captured captured) {
      if (hasNumberJumped(latestCaptures.put(captured.stream(), captured), captured)) {
        List.copyOf(deferredEvents.keySet()).forEach(phone -> endSession(phone, captured.timeUs()));
      }
    } else if (event instanceof Online online) {
      deferredEvents.remove(online.phone());
    } else if (event instanceof Fault fault) {
      fault.phones().stream()
          .filter(phone -> faults.isStopped(phone) || fault.action().equals("subscribe"))
          .forEach(phone -> endSession(phone, fault.timeUs()));
    }
    sink.accept(event);
  }

  /**
   * Numbers outrun the time after a jump of match time, which an isolated phone cannot learn of.
   */
  private static boolean hasNumberJumped(@Nullable Captured previous, Captured captured) {
    return previous != null
        && 1000L * captured.durationMs() * (captured.segment() - previous.segment() - 1)
            > captured.timeUs() - previous.timeUs();
  }

  private void endSession(int phone, long timeUs) {
    Offline offline = deferredEvents.remove(phone);
    if (offline != null) {
      phonesWithSchedule.remove(phone);
      sink.accept(new Offline(timeUs, phone, offline.cluster(), offline.stream()));
    }
  }
}

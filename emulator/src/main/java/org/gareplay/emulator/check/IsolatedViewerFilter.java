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
      boolean keepsSchedule =
          phonesWithSchedule.contains(phone)
              && (faults.isStopped(phone) || faults.isIsolated(phone));
      if (keepsSchedule) {
        deferredEvents.put(phone, offline);
        updateSession(phone, offline.timeUs());
      } else {
        phonesWithSchedule.remove(phone);
        sink.accept(offline);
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
      for (int phone : fault.phones()) {
        if (fault.action().equals("crash") || fault.action().equals("subscribe")) {
          endSession(phone, fault.timeUs());
        } else {
          updateSession(phone, fault.timeUs());
        }
      }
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

  /** A pause interrupts an isolated phone's session. Repeated events have no effect on the sink. */
  private void updateSession(int phone, long timeUs) {
    Offline offline = deferredEvents.get(phone);
    if (offline != null && faults.isStopped(phone)) {
      sink.accept(new Offline(timeUs, phone, offline.cluster(), offline.stream()));
    } else if (offline != null && faults.isIsolated(phone)) {
      sink.accept(new Online(timeUs, phone, offline.cluster(), offline.stream()));
    }
  }

  private void endSession(int phone, long timeUs) {
    Offline offline = deferredEvents.remove(phone);
    phonesWithSchedule.remove(phone);
    if (offline != null) {
      sink.accept(new Offline(timeUs, phone, offline.cluster(), offline.stream()));
    }
  }
}

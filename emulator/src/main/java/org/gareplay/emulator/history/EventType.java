package org.gareplay.emulator.history;

import java.util.List;
import java.util.Locale;
import org.gareplay.emulator.history.HistoryEvent.Captured;
import org.gareplay.emulator.history.HistoryEvent.ClipPublished;
import org.gareplay.emulator.history.HistoryEvent.FailoverClock;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Fetched;
import org.gareplay.emulator.history.HistoryEvent.HeadLost;
import org.gareplay.emulator.history.HistoryEvent.HeadStarted;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.Requested;
import org.gareplay.emulator.history.HistoryEvent.RunEnded;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;

/** The values of the {@code event} field. */
enum EventType {
  PLAYED(Played.class),
  REQUESTED(Requested.class),
  FETCHED(Fetched.class),
  ONLINE(Online.class),
  OFFLINE(Offline.class),
  CAPTURED(Captured.class),
  PUBLISHED(Published.class),
  CLIP_PUBLISHED(ClipPublished.class),
  FAULT(Fault.class),
  FAULT_ENDED(Fault.class),
  HEAD_STARTED(HeadStarted.class),
  HEAD_LOST(HeadLost.class),
  FAILOVER_CLOCK(FailoverClock.class),
  TOWER_COLLAPSED(HistoryEvent.TowerCollapsed.class),
  RUN_STARTED(RunStarted.class),
  RUN_ENDED(RunEnded.class);

  static final List<EventType> VALUES = List.of(values());

  private final Class<? extends HistoryEvent> eventClass;
  private final String jsonName = name().toLowerCase(Locale.ROOT);

  EventType(Class<? extends HistoryEvent> eventClass) {
    this.eventClass = eventClass;
  }

  static EventType findType(HistoryEvent event) {
    if (event instanceof Fault fault && fault.undo()) {
      return FAULT_ENDED;
    }
    return VALUES.stream()
        .filter(type -> type.eventClass.isInstance(event))
        .findFirst()
        .orElseThrow();
  }

  String getJsonName() {
    return jsonName;
  }
}

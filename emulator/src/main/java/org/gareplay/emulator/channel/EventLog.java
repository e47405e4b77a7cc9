package org.gareplay.emulator.channel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The events of the current window, preceded by the older events that overlap a transmission still
 * on the air. The MAC appends to it, and all partitions read it.
 */
final class EventLog {
  private final List<AirEvent> events = new ArrayList<>();
  private final BitSet signalIndexes = new BitSet();
  private int windowStartIndex;

  /** Starts a window and discards the events before {@code retainFromUs}. */
  void startWindow(long retainFromUs) {
    int count = 0;
    while (count < events.size() && events.get(count).timeUs() < retainFromUs) {
      AirEvent event = events.get(count++);
      if (!event.isStart()) {
        signalIndexes.clear(event.transmission().signalIndex);
      }
    }
    events.subList(0, count).clear();
    windowStartIndex = events.size();
  }

  /** Reserves a signal index until the end of its transmission is discarded. */
  int allocateSignalIndex() {
    int signalIndex = signalIndexes.nextClearBit(0);
    signalIndexes.set(signalIndex);
    return signalIndex;
  }

  /** Returns the first reserved signal index at or after {@code fromIndex}, or -1. */
  int findSignalIndex(int fromIndex) {
    return signalIndexes.nextSetBit(fromIndex);
  }

  /** Returns the index of the appended event. */
  int appendEvent(AirEvent event) {
    events.add(event);
    return events.size() - 1;
  }

  AirEvent getEvent(int eventIndex) {
    return events.get(eventIndex);
  }

  int getWindowStartIndex() {
    return windowStartIndex;
  }

  int getEventCount() {
    return events.size();
  }
}

package org.gareplay.protocol.roster;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs actions in virtual time, and those of equal times in the order of their scheduling. */
final class EventQueue {
  private record Event(long timeUs, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeUs).thenComparingLong(Event::sequence));
  private long nowUs;
  private long nextSequence;

  long getNowUs() {
    return nowUs;
  }

  void scheduleAction(long timeUs, Runnable action) {
    events.add(new Event(Math.max(nowUs, timeUs), nextSequence++, action));
  }

  void scheduleRepeatedAction(long timeUs, long intervalUs, Runnable action) {
    scheduleAction(
        timeUs,
        () -> {
          action.run();
          scheduleRepeatedAction(timeUs + intervalUs, intervalUs, action);
        });
  }

  void runUntil(long endUs) {
    while (!events.isEmpty() && events.element().timeUs() <= endUs) {
      Event event = events.remove();
      nowUs = event.timeUs();
      event.action().run();
    }
    nowUs = endUs;
  }
}

package org.gareplay.emulator.history;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Merges events from several threads or hosts into time order. Events with equal times keep their
 * insertion order. Not thread-safe.
 */
public final class ReorderBuffer implements Consumer<HistoryEvent> {
  private record Entry(long timeUs, long sequence, HistoryEvent event) {}

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::timeUs).thenComparingLong(Entry::sequence));
  private final Consumer<HistoryEvent> sink;
  private long nextSequence;

  public ReorderBuffer(Consumer<HistoryEvent> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    entries.add(new Entry(event.timeUs(), nextSequence++, event));
  }

  /** Passes on all events before {@code timeUs}. No earlier event may be added afterwards. */
  public void flushBefore(long timeUs) {
    while (!entries.isEmpty() && entries.element().timeUs < timeUs) {
      sink.accept(entries.remove().event);
    }
  }
}

package org.gareplay.emulator.history;

import java.util.function.Consumer;

/** Computes a result in one pass over the events of a history. */
public interface HistoryAnalyser extends Consumer<HistoryEvent> {
  /** Signals that the history is complete up to {@code endUs}. */
  void finishHistory(long endUs);
}

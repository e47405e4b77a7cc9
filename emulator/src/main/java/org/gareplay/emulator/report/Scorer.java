package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent;

/** Computes some keys of {@code report.json} in one pass over a history. */
interface Scorer extends Consumer<HistoryEvent> {
  /** Adds the keys to {@code report}. Called once, after the last event. */
  void writeScores(long endUs, ObjectNode report);
}

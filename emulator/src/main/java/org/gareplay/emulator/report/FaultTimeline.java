package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Fault;

/**
 * Counts the nodes under each action over time, and notes lost heads and crashed phones, for the
 * page.
 */
final class FaultTimeline implements Consumer<HistoryEvent> {
  private static final long RESOLUTION_US = 50_000;

  private final Map<String, NavigableMap<Long, Integer>> changesByLabel = new LinkedHashMap<>();

  /** By label and node, the actions in force. */
  private final Map<List<String>, Integer> actionCounts = new HashMap<>();

  private final Map<Long, Integer> lostHeadCounts = new TreeMap<>();
  private final BitSet lostHeads = new BitSet();
  private final BitSet crashedPhones = new BitSet();

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof HistoryEvent.HeadLost loss) {
      lostHeads.set(loss.phone());
      lostHeadCounts.merge(loss.timeUs() - loss.timeUs() % RESOLUTION_US, 1, Integer::sum);
    } else if (event instanceof Fault fault) {
      if (fault.action().equals("crash")) {
        fault.phones().forEach(crashedPhones::set);
      }
      if (fault.phones().isEmpty() && fault.servers().isEmpty()) {
        addChange(fault, fault.action(), "venue");
      }
      fault.phones().forEach(phone -> addChange(fault, fault.action(), phone.toString()));
      fault
          .servers()
          .forEach(
              server ->
                  addChange(fault, fault.action() + " " + server.replaceAll("-\\d+", ""), server));
    }
  }

  /** Returns what the seat map shows on a phone: {@code head}, {@code crash}, both or nothing. */
  String getPhoneMarks(int phone) {
    return ((lostHeads.get(phone) ? "head " : "") + (crashedPhones.get(phone) ? "crash" : ""))
        .strip();
  }

  /** Adds, for each label, rows of a time in seconds and the node count from then on. */
  void writeSeries(ObjectNode series) {
    ArrayNode losses = series.putArray("lost_heads");
    lostHeadCounts.forEach((timeUs, count) -> losses.addArray().add(timeUs / 1e6).add(count));
    ObjectNode faults = series.putObject("faults");
    changesByLabel.forEach(
        (label, changes) -> {
          ArrayNode rows = faults.putArray(label);
          int nodeCount = 0;
          for (Map.Entry<Long, Integer> change : changes.entrySet()) {
            nodeCount += change.getValue();
            rows.addArray().add(change.getKey() / 1e6).add(nodeCount);
          }
        });
  }

  private void addChange(Fault fault, String label, String node) {
    int step = fault.undo() ? -1 : 1;
    int actionCount = actionCounts.merge(List.of(label, node), step, Integer::sum);
    long timeUs = fault.timeUs() - fault.timeUs() % RESOLUTION_US;
    changesByLabel
        .computeIfAbsent(label, key -> new TreeMap<>())
        .merge(timeUs, actionCount == (fault.undo() ? 0 : 1) ? step : 0, Integer::sum);
  }
}

package org.gareplay.emulator.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent.Fault;

/** The faults that are in force on each phone, as of the latest event of a history. */
public final class PhoneFaults implements Consumer<HistoryEvent> {
  /** Each cut link and each other action, once per fault. */
  private final Map<Integer, List<String>> effectsByPhone = new HashMap<>();

  private final Map<Integer, Long> changedAtUsByPhone = new HashMap<>();

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof Fault fault) {
      List<String> changes = fault.links().isEmpty() ? List.of(fault.action()) : fault.links();
      for (int phone : fault.phones()) {
        List<String> effects = effectsByPhone.computeIfAbsent(phone, key -> new ArrayList<>());
        changes.forEach(fault.undo() ? effects::remove : effects::add);
        changedAtUsByPhone.put(phone, fault.timeUs());
      }
    }
  }

  public boolean isStopped(int phone) {
    return getEffects(phone).contains("crash") || getEffects(phone).contains("pause");
  }

  /** Returns whether the phone receives nothing from either the radio or the tower. */
  public boolean isIsolated(int phone) {
    return getEffects(phone).contains("radio_rx") && isCutFromTower(phone);
  }

  public boolean isCutFromTower(int phone) {
    return getEffects(phone).contains("tower");
  }

  public boolean isUnaffectedSince(int phone, long timeUs) {
    return getEffects(phone).isEmpty()
        && changedAtUsByPhone.getOrDefault(phone, Long.MIN_VALUE) < timeUs;
  }

  private List<String> getEffects(int phone) {
    return effectsByPhone.getOrDefault(phone, List.of());
  }
}

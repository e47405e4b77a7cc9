package org.gareplay.emulator.check;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Fault;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.PhoneFaults;

/**
 * Takes all phones offline while none of them has a tower link, and none has ever given an outcome.
 * They cannot know any segment's number, and so are checked like phones that start later.
 */
final class UninformedVenueFilter implements Consumer<HistoryEvent> {
  private final Consumer<HistoryEvent> sink;
  private final PhoneFaults faults = new PhoneFaults();
  private final Map<Integer, Online> viewersByPhone = new HashMap<>();
  private boolean informed;
  private boolean suspended;

  UninformedVenueFilter(Consumer<HistoryEvent> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(HistoryEvent event) {
    if (!(suspended && event instanceof Online)) {
      sink.accept(event);
    }
    if (informed) {
      return;
    }
    faults.accept(event);
    if (event instanceof Online online) {
      viewersByPhone.put(online.phone(), online);
    } else if (event instanceof Offline offline) {
      viewersByPhone.remove(offline.phone());
    } else if (event instanceof Played) {
      informed = true;
    } else if (!(event instanceof Fault)) {
      return;
    }
    updateSuspension(event.timeUs());
  }

  private void updateSuspension(long timeUs) {
    boolean unlinked =
        !informed && viewersByPhone.keySet().stream().allMatch(faults::isCutFromTower);
    if (unlinked != suspended) {
      suspended = unlinked;
      for (Online viewer : viewersByPhone.values()) {
        sink.accept(
            suspended
                ? new Offline(timeUs, viewer.phone(), viewer.cluster(), viewer.stream())
                : new Online(timeUs, viewer.phone(), viewer.cluster(), viewer.stream()));
      }
    }
  }
}

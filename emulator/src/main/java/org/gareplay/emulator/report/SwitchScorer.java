package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Online;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.protocol.phone.Outcome;

/** Scores the time from a switch of stream to the first verified picture of the new stream. */
final class SwitchScorer implements Scorer {
  private final Map<Integer, Offline> lastOfflineByPhone = new HashMap<>();
  private final Map<Integer, Online> pendingSwitches = new HashMap<>();
  private final Durations durations = new Durations();

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof Offline offline) {
      lastOfflineByPhone.put(offline.phone(), offline);
      pendingSwitches.remove(offline.phone());
    } else if (event instanceof Online online) {
      Offline offline = lastOfflineByPhone.remove(online.phone());
      if (offline != null
          && offline.timeUs() == online.timeUs()
          && !offline.stream().equals(online.stream())) {
        pendingSwitches.put(online.phone(), online);
      }
    } else if (event instanceof Played played && played.outcome() != Outcome.SKIPPED) {
      Online online = pendingSwitches.get(played.phone());
      if (online != null && online.stream().equals(played.stream())) {
        pendingSwitches.remove(played.phone());
        durations.addDuration(played.timeUs() - online.timeUs());
      }
    }
  }

  @Override
  public void writeScores(long endUs, ObjectNode report) {
    pendingSwitches.forEach((phone, online) -> durations.addInfinite());
    durations.writePercentile(report, "switch_p95_ms", 95);
    report.put("switch_count", durations.getCount());
  }
}

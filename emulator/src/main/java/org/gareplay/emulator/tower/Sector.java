package org.gareplay.emulator.tower;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.gareplay.emulator.scenario.TowerSettings;

/** One sector of the tower: a downlink, an uplink and the collapse rule. */
final class Sector {
  static final long DOWNLOADER_WINDOW_US = 1_000_000;
  private static final long COLLAPSE_DURATION_US = 10_000_000;

  final SharedLink downlink;
  final SharedLink uplink;
  private final TowerSettings initialSettings;
  private final ObjLongConsumer<Integer> dropListener;
  private final List<Integer> phones = new ArrayList<>();

  /** When each recent downloader last completed a video message, oldest first. */
  private final Map<Integer, Long> lastVideoUs = new LinkedHashMap<>(16, 0.75f, true);

  long collapsedUntilUs;
  int collapseCount;
  int peakDownloaderCount;

  /** {@code dropListener} receives each phone, and the time, when the sector collapses. */
  Sector(
      TowerSettings settings,
      ObjLongConsumer<TowerMessage> completionListener,
      ObjLongConsumer<Integer> dropListener) {
    this.dropListener = dropListener;
    initialSettings = settings;
    double capacityMbps = settings.sectorMbps();
    uplink = new SharedLink(capacityMbps, completionListener);
    downlink =
        new SharedLink(
            capacityMbps,
            (message, nowUs) -> {
              if (message.isVideo) {
                recordDownloader(nowUs, message.phone);
              }
              completionListener.accept(message, nowUs);
            });
  }

  void addPhone(int phone) {
    phones.add(phone);
  }

  long getNextCompletionUs() {
    return Math.min(downlink.getNextCompletionUs(), uplink.getNextCompletionUs());
  }

  /** Completes all transfers that end at or before {@code endUs}. */
  void advanceTo(long endUs) {
    for (long nowUs = getNextCompletionUs(); nowUs <= endUs; nowUs = getNextCompletionUs()) {
      (downlink.getNextCompletionUs() == nowUs ? downlink : uplink).completeMessages();
      if (lastVideoUs.size() > initialSettings.getDownloaderLimit(phones.size())) {
        startCollapse(nowUs);
      }
    }
  }

  private void recordDownloader(long nowUs, int phone) {
    lastVideoUs.put(phone, nowUs);
    Iterator<Long> oldest = lastVideoUs.values().iterator();
    while (oldest.next() <= nowUs - DOWNLOADER_WINDOW_US) {
      oldest.remove();
    }
    peakDownloaderCount = Math.max(peakDownloaderCount, lastVideoUs.size());
  }

  private void startCollapse(long nowUs) {
    collapseCount++;
    collapsedUntilUs = nowUs + COLLAPSE_DURATION_US;
    lastVideoUs.clear();
    phones.forEach(phone -> dropListener.accept(phone, nowUs));
  }
}

package org.gareplay.emulator.tower;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.gareplay.emulator.scenario.TowerSettings;

/**
 * An upper bound of each sector's downloader count that needs no current {@link TransferModel}. A
 * phone counts from when video is sent to it, until the model shows that it no longer downloads.
 */
final class DownloaderBound {
  /** A counted phone, and the earliest time at which it may stop counting. */
  private record Expiry(long timeUs, int phone) {}

  private final int[] phoneSectors;
  private final long[] lastSendUs;
  private final BitSet countedPhones = new BitSet();
  private final PriorityQueue<Expiry> expiries =
      new PriorityQueue<>(Comparator.comparingLong(Expiry::timeUs));

  /** By sector, the downloader limit minus the counted phones. */
  private final int[] freeCounts;

  private int exceededSectorCount;

  DownloaderBound(TowerSettings settings, int[] phoneSectors) {
    this.phoneSectors = phoneSectors;
    lastSendUs = new long[phoneSectors.length];
    int[] phoneCounts = new int[settings.sectorCount()];
    for (int sector : phoneSectors) {
      phoneCounts[sector]++;
    }
    freeCounts = Arrays.stream(phoneCounts).map(settings::getDownloaderLimit).toArray();
  }

  /** Returns false if no sector can collapse through the video that has been sent so far. */
  boolean mayCollapse() {
    return exceededSectorCount > 0;
  }

  void onVideoSent(long nowUs, int phone) {
    lastSendUs[phone] = nowUs;
    if (!countedPhones.get(phone)) {
      countedPhones.set(phone);
      expiries.add(new Expiry(nowUs + Sector.DOWNLOADER_WINDOW_US, phone));
      exceededSectorCount += freeCounts[phoneSectors[phone]]-- == 0 ? 1 : 0;
    }
  }

  /** Stops counting the phones that no longer download. No other thread may run {@code model}. */
  void removeExpired(TransferModel model) {
    while (!expiries.isEmpty() && expiries.element().timeUs() <= model.getTimeUs()) {
      int phone = expiries.remove().phone();
      long expiryUs =
          Math.max(lastSendUs[phone], model.getLastVideoUs(phone)) + Sector.DOWNLOADER_WINDOW_US;
      if (expiryUs > model.getTimeUs()) {
        expiries.add(new Expiry(expiryUs, phone));
      } else {
        countedPhones.clear(phone);
        exceededSectorCount -= ++freeCounts[phoneSectors[phone]] == 0 ? 1 : 0;
      }
    }
  }
}

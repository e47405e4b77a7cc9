package org.gareplay.emulator.scenario;

import org.jspecify.annotations.Nullable;

/**
 * The {@code tower} section of a scenario.
 *
 * @param downloaderLimit every sector's collapse threshold; null to derive it from the phone count
 * @param delayMs the one-way delay, drawn per message
 */
public record TowerSettings(
    int sectorCount,
    int edgesPerSector,
    double sectorMbps,
    @Nullable Integer downloaderLimit,
    Range delayMs,
    OutageSettings stalls) {
  public static int getDefaultDownloaderLimit(int sectorPhoneCount) {
    return Math.max(25, sectorPhoneCount / 5);
  }

  /** Returns how many phones may download video within one second without collapsing a sector. */
  public int getDownloaderLimit(int sectorPhoneCount) {
    return downloaderLimit == null ? getDefaultDownloaderLimit(sectorPhoneCount) : downloaderLimit;
  }

  public int getEdgeCount() {
    return sectorCount * edgesPerSector;
  }
}

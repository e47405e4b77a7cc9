package org.gareplay.emulator.tower;

import java.util.Map;
import java.util.TreeMap;

/**
 * Cumulative counters of the whole tower. Bytes are message bytes, without TCP/IP headers.
 *
 * @param videoBytes the part of {@code downlinkBytes} in messages that carry video
 * @param peakDownloaderCount the most phones of one sector that downloaded video within one second
 */
public record TowerTotals(
    long downlinkBytes,
    long videoBytes,
    long uplinkBytes,
    long downlinkMessageCount,
    long uplinkMessageCount,
    int collapseCount,
    int peakDownloaderCount) {

  /** Returns the counters under their names in report.json. */
  public Map<String, Long> toMap() {
    return new TreeMap<>(
        Map.of(
            "downlink_bytes",
            downlinkBytes,
            "video_bytes",
            videoBytes,
            "uplink_bytes",
            uplinkBytes,
            "downlink_messages",
            downlinkMessageCount,
            "uplink_messages",
            uplinkMessageCount,
            "peak_downloader_count",
            (long) peakDownloaderCount));
  }
}

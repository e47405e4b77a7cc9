package org.gareplay.emulator.tower;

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
    int peakDownloaderCount) {}

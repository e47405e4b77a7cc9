package org.gareplay.protocol.phone.playout;

import java.util.List;
import java.util.Objects;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.phone.store.SegmentState;
import org.gareplay.protocol.record.GenerationInfo;
import org.jspecify.annotations.Nullable;

/** Predicts whether a clip can play without a stall. See journal/replay-start.md. */
final class ClipStartRule {
  /** Each segment must arrive in time even if the rate falls by this factor. */
  static final double SAFETY_FACTOR = 1.35;

  /** On a full channel a replay's own interference lowers the delivery, and so its rate. */
  private static final double FULL_CHANNEL_SAFETY_FACTOR = 1.8;

  /** The time for the repair rounds that complete a segment. */
  private static final long REPAIR_ALLOWANCE_US = 700_000;

  /** Without feedback, a phone waits for silence, for a downloader permit and for the edge. */
  private static final long TOP_UP_ALLOWANCE_US = 1_100_000;

  /** The share of a segment that those rounds supply. */
  private static final double REPAIRED_SHARE = 0.03;

  /** 1 Mbit/s, which the slowest supported downlink carries. */
  private static final double GAP_SYMBOLS_PER_US = 1.0 / (8 * GenerationInfo.CODED_BYTES_PER_FRAME);

  private ClipStartRule() {}

  /**
   * Returns whether playback may start.
   *
   * @param segments the clip's segments in order; null where the manifest is unknown
   * @param channelFull whether only the edge completes what the heads' frames leave missing
   * @param gapsOnly whether the phone holds most of each group of pictures, and can ask the edge
   */
  static boolean canStart(
      long nowUs,
      List<@Nullable SegmentState> segments,
      int segmentMs,
      boolean channelFull,
      boolean gapsOnly) {
    SegmentState first = segments.get(0);
    if (first == null || !first.isComplete(false)) {
      return false;
    }
    long allowanceUs = channelFull ? TOP_UP_ALLOWANCE_US : REPAIR_ALLOWANCE_US;
    double symbolsPerUs =
        Math.max(
            gapsOnly ? GAP_SYMBOLS_PER_US : 0,
            estimateSymbolsPerUs(nowUs, segments, allowanceUs)
                / (channelFull ? FULL_CHANNEL_SAFETY_FACTOR : SAFETY_FACTOR));
    double meanSymbolCount =
        segments.stream()
            .filter(Objects::nonNull)
            .mapToInt(SegmentState::getSymbolCount)
            .average()
            .orElse(0);
    double missingCount = -REPAIRED_SHARE * meanSymbolCount;
    for (int index = 1; index < segments.size(); index++) {
      SegmentState segment = segments.get(index);
      if (segment != null && segment.isComplete(false)) {
        continue;
      }
      missingCount += segment == null ? meanSymbolCount : segment.getDeficit();
      long availableUs = 1000L * segmentMs * index - allowanceUs;
      if (availableUs < 0 || missingCount > symbolsPerUs * availableUs) {
        return false;
      }
    }
    return true;
  }

  /** Includes what the phone overheard before its request, and excludes the request's latency. */
  private static double estimateSymbolsPerUs(
      long nowUs, List<@Nullable SegmentState> segments, long minSampleUs) {
    long symbolCount = 0;
    // Live video interrupts replays, so a shorter sample would overestimate the rate.
    long sampleUs = minSampleUs;
    for (SegmentState segment : segments) {
      if (segment == null) {
        continue;
      }
      for (GenerationState generation : segment.generations) {
        long ageUs = nowUs - generation.firstSymbolAtUs;
        if (ageUs < 1000L * ReplayPlayout.FETCH_WINDOW_MS) {
          symbolCount += generation.symbolCount - generation.getDeficit();
          sampleUs = Math.max(sampleUs, ageUs);
        }
      }
    }
    return (double) symbolCount / sampleUs;
  }
}

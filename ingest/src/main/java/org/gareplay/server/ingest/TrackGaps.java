package org.gareplay.server.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The positions at which a track's timestamps skip at least half a frame. See
 * journal/bugs/bug-absent-mpeg-packets.md.
 */
final class TrackGaps {
  /** Bounds memory. */
  private static final int MAX_ENTRY_COUNT = 100_000;

  /** A muxer collects at most 0.7 s of sound in a packet, so a longer gap is a pause. */
  private static final long MAX_DROPOUT_US = 750_000;

  /** Covers the rounding of a gap's timestamps, and of the duration of each frame in it. */
  private static final long MAX_ROUNDING_US = 12;

  /** A dropout lies between so many regular steps. The parser of another codec gives none. */
  private static final int MIN_REGULAR_COUNT = 8;

  /** A track with gaps after a larger share of its packets has a variable frame rate. */
  private static final double MAX_GAP_SHARE = 0.05;

  /** The tracks of a spliced piece start and end within this time of each other. */
  private static final long MAX_SPLICE_SKEW_US = 500_000;

  /** The timestamp of the packet before each gap or step back. */
  private final NavigableSet<Long> gapsUs = new TreeSet<>();

  private final List<Long> dropoutsUs = new ArrayList<>();
  private final List<Long> counterJumpsUs = new ArrayList<>();
  private long previousUs = DecoderLog.NO_TIMESTAMP;
  private long previousDurationUs;
  private long previousStepUs;
  private long regularCount;
  private long candidateUs = DecoderLog.NO_TIMESTAMP;
  private long packetCount;

  /** {@code durationUs} is 0 if unknown. */
  void addPacket(long timestampUs, long durationUs) {
    if (previousUs != DecoderLog.NO_TIMESTAMP
        && timestampUs != DecoderLog.NO_TIMESTAMP
        && previousDurationUs > 0
        && gapsUs.size() < MAX_ENTRY_COUNT) {
      addStep(timestampUs - previousUs);
    }
    previousUs = timestampUs;
    previousDurationUs = durationUs;
    packetCount++;
  }

  /** Records that the continuity counter jumps after the packet at {@code timestampUs}. */
  synchronized void addCounterJump(long timestampUs) {
    if (counterJumpsUs.size() < MAX_ENTRY_COUNT) {
      counterJumpsUs.add(timestampUs);
    }
  }

  /** Returns whether a track of constant rate has a gap where its continuity counter jumps. */
  synchronized boolean followsCounterJump() {
    return gapsUs.size() <= MAX_GAP_SHARE * packetCount
        && counterJumpsUs.stream().anyMatch(timeUs -> hasGapWithin(timeUs, MAX_ROUNDING_US));
  }

  /** Returns the times of the short gaps that last a whole number of frames. */
  List<Long> listDropoutsUs() {
    return dropoutsUs;
  }

  boolean hasGapNear(long timeUs) {
    return hasGapWithin(timeUs, MAX_SPLICE_SKEW_US);
  }

  private boolean hasGapWithin(long timeUs, long distanceUs) {
    return !gapsUs.subSet(timeUs - distanceUs, timeUs + distanceUs).isEmpty();
  }

  private void addStep(long stepUs) {
    long frameCount = Math.round((double) stepUs / previousDurationUs);
    if (frameCount > 1 || stepUs < 0) {
      gapsUs.add(previousUs);
    }
    if (frameCount != 1) {
      // ffprobe understates the duration of linear PCM in MPEG-PS.
      boolean whole = isMultiple(stepUs, previousDurationUs) || isMultiple(stepUs, previousStepUs);
      candidateUs =
          whole && stepUs <= MAX_DROPOUT_US && regularCount >= MIN_REGULAR_COUNT
              ? previousUs
              : DecoderLog.NO_TIMESTAMP;
      regularCount = 0;
    } else if (++regularCount == MIN_REGULAR_COUNT && candidateUs != DecoderLog.NO_TIMESTAMP) {
      dropoutsUs.add(candidateUs);
    }
    previousStepUs = stepUs;
  }

  private static boolean isMultiple(long stepUs, long frameUs) {
    long frameCount = frameUs > 0 ? Math.round((double) stepUs / frameUs) : 0;
    return frameCount > 1
        && Math.abs(stepUs - frameCount * frameUs) <= frameCount * MAX_ROUNDING_US;
  }
}

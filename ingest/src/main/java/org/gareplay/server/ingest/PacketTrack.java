package org.gareplay.server.ingest;

import java.util.ArrayList;
import java.util.List;

/** A summary of one track's decodable packets, in bounded memory. */
final class PacketTrack {
  /** Longer than the timestamps' jitter, and than the delay of reordered pictures. */
  private static final long MIN_GAP_US = 150_000;

  private static final long MAX_ROUNDING_US = 1000;
  private static final int MAX_INTERVAL_COUNT = 100;

  /** A shorter track of a multiplex can precede all packets of a concurrent one. */
  private static final long MIN_INTERLEAVED_US = 500_000;

  /**
   * x264 declares the length of an intra refresh in pictures, of which a decoder counts only the
   * reference pictures. With three B-frames in a row, it waits a little over four times as long.
   */
  private static final int MAX_REFRESH_PERIOD_COUNT = 5;

  /**
   * One packet.
   *
   * @param index its position among the packets of all tracks
   * @param durationUs 0 if unknown
   * @param placeholder whether it only repeats the previous picture, and so gives no frame
   * @param discarded whether the demuxer hides it, as an edit list can demand
   */
  record Packet(
      long index,
      long decodeUs,
      long presentationUs,
      long durationUs,
      boolean placeholder,
      boolean key,
      boolean discarded) {}

  private record Interval(long startUs, long endUs) {}

  private final TrackCoverage coverage = new TrackCoverage();
  private final TrackGaps gaps = new TrackGaps();
  private final List<Interval> intervals = new ArrayList<>();
  private boolean started;
  private boolean joinedLate;
  private long firstKeyUs;
  private final List<Long> laterKeysUs = new ArrayList<>();
  private boolean leading = true;
  private long firstIndex;
  private long lastIndex;
  private long spanUs;
  private boolean gap;
  private long overlapUs;
  private long latestShownUs = DecoderLog.NO_TIMESTAMP;

  /** Packets before the first key frame, in either order, cannot be decoded. */
  void addPacket(Packet packet) {
    if (!started) {
      started = packet.key();
      firstKeyUs = packet.presentationUs();
      joinedLate |= !started;
      firstIndex = packet.index();
    } else if (packet.key() && laterKeysUs.size() < MAX_REFRESH_PERIOD_COUNT) {
      laterKeysUs.add(packet.presentationUs());
    }
    long timestampUs =
        packet.decodeUs() == DecoderLog.NO_TIMESTAMP ? packet.presentationUs() : packet.decodeUs();
    if (timestampUs != DecoderLog.NO_TIMESTAMP) {
      addInterval(timestampUs, timestampUs + packet.durationUs());
    }
    gaps.addPacket(timestampUs, packet.durationUs());
    lastIndex = packet.index();
    if (!started) {
      return;
    }
    leading &= packet.presentationUs() <= firstKeyUs;
    if (packet.discarded()) {
      overlapUs += timestampUs <= latestShownUs ? packet.durationUs() : 0;
    } else if (!packet.placeholder() && !(leading && packet.presentationUs() < firstKeyUs)) {
      // A parser of another codec makes many packets without timestamps from one.
      coverage.addFrame(timestampUs, /* defaultStepUs= */ 0);
      latestShownUs = Math.max(latestShownUs, timestampUs);
    }
  }

  TrackGaps getGaps() {
    return gaps;
  }

  TrackCoverage getCoverage() {
    return coverage;
  }

  /**
   * Returns the time for which a recording that has joined a stream with intra refresh has no whole
   * picture after its first key frame, if {@code firstPictureUs} can be the end of that. A decoder
   * that starts at a later key frame has instead failed on the groups before it.
   */
  long measureRefreshUs(long firstPictureUs) {
    boolean timed = firstKeyUs != DecoderLog.NO_TIMESTAMP;
    boolean refreshed =
        laterKeysUs.isEmpty()
            || (firstPictureUs <= laterKeysUs.get(laterKeysUs.size() - 1)
                && laterKeysUs.stream()
                    .skip(1)
                    .noneMatch(keyUs -> Math.abs(keyUs - firstPictureUs) < MAX_ROUNDING_US));
    return joinedLate && timed && firstPictureUs > firstKeyUs && refreshed
        ? firstPictureUs - firstKeyUs
        : 0;
  }

  /** Returns the time from the first packet to the end of the last, across restarts. */
  long getSpanUs() {
    return spanUs;
  }

  boolean hasGap() {
    return gap;
  }

  /** Returns the duration of the packets that the demuxer hides, and whose timestamps repeat. */
  long getOverlapUs() {
    return overlapUs;
  }

  /**
   * Returns the share of this track during which {@code other} also runs.
   *
   * @param restartable whether equal timestamps in different parts of the source are unrelated
   */
  double measureConcurrency(PacketTrack other, boolean restartable) {
    if (restartable
        && spanUs > MIN_INTERLEAVED_US
        && (firstIndex > other.lastIndex || lastIndex < other.firstIndex)) {
      return 0;
    }
    double totalUs = 0;
    double sharedUs = 0;
    for (Interval own : intervals) {
      totalUs += own.endUs() - own.startUs();
      for (Interval foreign : other.intervals) {
        sharedUs +=
            Math.max(
                0,
                Math.min(own.endUs(), foreign.endUs())
                    - Math.max(own.startUs(), foreign.startUs()));
      }
    }
    return totalUs == 0 ? 1 : Math.min(1, sharedUs / totalUs);
  }

  private void addInterval(long startUs, long endUs) {
    Interval last = intervals.isEmpty() ? null : intervals.get(intervals.size() - 1);
    long gapUs = last == null ? 0 : startUs - last.endUs();
    if (last == null || gapUs < -Synchroniser.MAX_GAP_US) {
      spanUs += endUs - startUs;
    } else {
      spanUs += Math.max(0, endUs - last.endUs());
      gap |= gapUs > MIN_GAP_US;
    }
    boolean separate = Math.abs(gapUs) > Synchroniser.MAX_GAP_US;
    if (last == null || (separate && intervals.size() < MAX_INTERVAL_COUNT)) {
      intervals.add(new Interval(startUs, endUs));
    } else {
      intervals.set(
          intervals.size() - 1,
          new Interval(
              Math.min(last.startUs(), startUs), separate ? endUs : Math.max(last.endUs(), endUs)));
    }
  }
}

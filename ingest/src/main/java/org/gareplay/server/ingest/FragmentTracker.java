package org.gareplay.server.ingest;

/**
 * Derives from the fragment headers of an MP4 stream how long its sound and its next picture may
 * take. Without seeking, ffmpeg returns all of a fragment's pictures before its sound. It reports
 * one header per track, without naming the track, and up to 16 packets ahead of the frames. All
 * times are video time.
 */
final class FragmentTracker {
  static final long MAX_FRAGMENT_US = 65_000_000;

  /** The duration that a source's next fragment may have, unless its fragments are all alike. */
  static final long MAX_IRREGULAR_FRAGMENT_US = 15_000_000;

  private static final int MIN_REGULAR_FRAGMENT_COUNT = 3;

  /** Covers the packets by which a header is reported early. */
  private static final long MAX_HEADER_LEAD_US = 400_000;

  /** A fragment's tracks may end this far apart. */
  private static final long MAX_TRACK_OFFSET_US = 150_000;

  /** Covers the jitter between tracks that have separate fragments. */
  private static final long MAX_SEPARATE_JITTER_US = 500_000;

  /** Up to this length, the headers of separate fragments can also be reported together. */
  private static final long MAX_SHORT_FRAGMENT_US = 500_000;

  private final int trackCount;
  private long videoEndUs;
  private long headerUs;
  private long audioArrivalUs;
  private long audioIntervalUs;
  private long longestFragmentUs;
  private long shortestFragmentUs = Long.MAX_VALUE;
  private int fragmentCount;
  private boolean frameSinceHeader = true;
  private boolean soundReceived;

  /** The number of the latest headers that have no frame between them. */
  private int adjacentHeaderCount;

  /** Whether a header for each track has ever been reported together. */
  private boolean headersAdjacent;

  /** Whether such headers have preceded both the pictures and the sound of a long fragment. */
  private boolean longFragmentMultiplexed;

  /** Whether the latest fragment is known to have one track. */
  private boolean singleTrack;

  /** {@code firstFragmentUs} is 0 if it is unknown. */
  FragmentTracker(long firstFragmentUs, int trackCount) {
    this.trackCount = Math.max(2, trackCount);
    longestFragmentUs = firstFragmentUs;
  }

  void addHeader() {
    long fragmentUs = videoEndUs - headerUs;
    if (fragmentUs > 0) {
      fragmentCount++;
      shortestFragmentUs = Math.min(shortestFragmentUs, fragmentUs);
    }
    adjacentHeaderCount = frameSinceHeader ? 1 : adjacentHeaderCount + 1;
    headersAdjacent |= adjacentHeaderCount >= trackCount;
    singleTrack = fragmentUs > MAX_HEADER_LEAD_US;
    frameSinceHeader = false;
    headerUs = videoEndUs;
  }

  void addPicture(long endUs) {
    videoEndUs = endUs;
    frameSinceHeader = true;
    recordFragment(endUs - headerUs);
  }

  /** {@code skewUs} is the distance between the block and the latest picture. */
  void addAudio(long skewUs) {
    audioIntervalUs = videoEndUs > audioArrivalUs ? videoEndUs - audioArrivalUs : audioIntervalUs;
    audioArrivalUs = videoEndUs;
    longFragmentMultiplexed |=
        adjacentHeaderCount >= trackCount && videoEndUs - headerUs > MAX_SHORT_FRAGMENT_US;
    frameSinceHeader = true;
    soundReceived = true;
    recordFragment(Math.min(audioIntervalUs, skewUs));
  }

  long getLongestFragmentUs() {
    return longestFragmentUs;
  }

  /** Returns how far before the latest picture's end the sound that is still to come may start. */
  long getSoundDelayUs() {
    long separateDelayUs = longestFragmentUs + MAX_SEPARATE_JITTER_US;
    boolean multiplexed =
        longFragmentMultiplexed || (headersAdjacent && longestFragmentUs <= MAX_SHORT_FRAGMENT_US);
    if (!multiplexed && (soundReceived || videoEndUs <= separateDelayUs)) {
      return separateDelayUs;
    }
    return Math.max(
        MAX_HEADER_LEAD_US, singleTrack ? 0 : videoEndUs - headerUs + MAX_TRACK_OFFSET_US);
  }

  /** Returns how long a healthy source may need to record its next fragment. */
  long getMaxPauseUs() {
    boolean regular =
        fragmentCount >= MIN_REGULAR_FRAGMENT_COUNT
            && longestFragmentUs - shortestFragmentUs <= 2 * MAX_HEADER_LEAD_US;
    return Math.max(longestFragmentUs, regular ? 0 : MAX_IRREGULAR_FRAGMENT_US);
  }

  private void recordFragment(long durationUs) {
    longestFragmentUs = Math.min(MAX_FRAGMENT_US, Math.max(longestFragmentUs, durationUs));
  }
}

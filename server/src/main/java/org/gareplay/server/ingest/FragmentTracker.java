package org.gareplay.server.ingest;

/**
 * Derives from the fragment headers of an MP4 stream how long its sound and its next picture may
 * take. Without seeking, ffmpeg returns all of a fragment's pictures before its sound. It reports
 * one header per track, without naming the track, and up to 16 packets ahead of the frames. Times
 * are video time unless stated otherwise.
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

  /** The real time by which a separate fragment's sound may be later than ever before. */
  private static final long SOUND_TIMEOUT_US = 200_000;

  /** Below {@link #MAX_TRACK_OFFSET_US}, so that a drift between the tracks is seen in time. */
  private static final long MIN_LATE_SOUND_US = 100_000;

  private long videoEndUs;
  private long headerUs;
  private long audioArrivalUs;
  private long audioIntervalUs;
  private long longestFragmentUs;
  private long shortestFragmentUs = Long.MAX_VALUE;
  private int fragmentCount;
  private long headerIntervalUs;

  /** The time across the latest three headers, which is one fragment of each separate track. */
  private long headerPeriodUs;

  /** A period is too long if its first header was reported earlier than its last. */
  private long previousHeaderPeriodUs;

  private boolean headerSinceSound;
  private boolean soundAbsent;
  private long waitedSincePictureUs;
  private long longestSoundWaitUs;

  /** The sound up to this time is overdue. */
  private long overdueEndUs;

  private boolean frameSinceHeader = true;
  private boolean soundReceived;

  /** Whether some fragment has had both tracks. */
  private boolean multiplexed;

  /** Whether the latest fragment is known to have one track. */
  private boolean singleTrack;

  /** {@code firstFragmentUs} is 0 if it is unknown. */
  FragmentTracker(long firstFragmentUs) {
    longestFragmentUs = firstFragmentUs;
  }

  void addHeader() {
    long fragmentUs = videoEndUs - headerUs;
    if (fragmentUs > 0) {
      fragmentCount++;
      shortestFragmentUs = Math.min(shortestFragmentUs, fragmentUs);
    }
    previousHeaderPeriodUs = headerPeriodUs;
    headerPeriodUs = headerIntervalUs + fragmentUs;
    headerIntervalUs = fragmentUs;
    headerSinceSound = true;
    multiplexed |= !frameSinceHeader;
    singleTrack = fragmentUs > MAX_HEADER_LEAD_US;
    frameSinceHeader = false;
    headerUs = videoEndUs;
  }

  void addPicture(long endUs) {
    videoEndUs = endUs;
    waitedSincePictureUs = 0;
    frameSinceHeader = true;
    recordFragment(endUs - headerUs);
  }

  /** Reports the real time for which the next header, picture or sound was awaited. */
  void addWait(long waitedUs) {
    waitedSincePictureUs += waitedUs;
  }

  /** {@code lagUs} is the latest picture's timestamp minus the block's. */
  void addAudio(long lagUs) {
    if (lagUs > MIN_LATE_SOUND_US) {
      longestSoundWaitUs = Math.max(longestSoundWaitUs, waitedSincePictureUs);
    }
    headerSinceSound = false;
    soundAbsent = false;
    audioIntervalUs = videoEndUs > audioArrivalUs ? videoEndUs - audioArrivalUs : audioIntervalUs;
    audioArrivalUs = videoEndUs;
    frameSinceHeader = true;
    soundReceived = true;
    recordFragment(Math.min(audioIntervalUs, Math.abs(lagUs)));
  }

  long getLongestFragmentUs() {
    return longestFragmentUs;
  }

  /** Returns how far before the latest picture's end the sound that is still to come may start. */
  long getSoundDelayUs() {
    long separateDelayUs = longestFragmentUs + MAX_SEPARATE_JITTER_US;
    if (!multiplexed && (soundReceived || videoEndUs <= separateDelayUs)) {
      return Math.min(separateDelayUs, videoEndUs - overdueEndUs);
    }
    return Math.max(
        MAX_HEADER_LEAD_US, singleTrack ? 0 : videoEndUs - headerUs + MAX_TRACK_OFFSET_US);
  }

  /**
   * Returns the real time without any frame after which to call {@link #expireSound}, or 0 for
   * never. Nothing announces the sound of separate fragments, so it is absent if it does not follow
   * a complete fragment of pictures as soon as it used to. Two fragments show how soon that is.
   */
  long getSoundTimeoutUs() {
    long expectedUs =
        soundAbsent ? headerIntervalUs : Math.min(headerPeriodUs, previousHeaderPeriodUs);
    boolean complete = videoEndUs - headerUs >= expectedUs - MAX_TRACK_OFFSET_US;
    return !multiplexed && complete && fragmentCount > 3
        ? longestSoundWaitUs + SOUND_TIMEOUT_US
        : 0;
  }

  void expireSound() {
    soundAbsent = headerSinceSound;
    overdueEndUs = videoEndUs - MAX_TRACK_OFFSET_US;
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

package org.gareplay.server.ingest;

/**
 * Decides how long the video of an MP4 stream waits for audio. Without seeking, ffmpeg returns all
 * of a fragment's pictures before its sound, and a fragment may be longer than any before it. So
 * audio counts as absent only if the source itself has paused since the pictures that lack it.
 */
final class FragmentTracker {
  static final long MAX_FRAGMENT_US = 65_000_000;

  /** Applies until a fragment has been measured. Segments rarely last longer. */
  private static final long DEFAULT_FRAGMENT_US = 10_000_000;

  /** A fragment's tracks may end this far apart. */
  private static final long MAX_TRACK_OFFSET_US = 150_000;

  /** More than the decoding of a fragment delays its encoding. */
  private static final long MAX_DECODING_WAIT_US = 2_000_000;

  private long longestFragmentUs;
  private long latestIntervalUs;
  private long waitedUs;
  private boolean audioAbsent;

  /** {@code firstFragmentUs} is 0 if it is unknown. */
  FragmentTracker(long firstFragmentUs) {
    longestFragmentUs = firstFragmentUs;
  }

  /**
   * Accounts for a block of audio.
   *
   * @param intervalUs the video time since the previous block arrived
   * @param skewUs the distance between the block and the latest picture
   */
  void addAudio(long intervalUs, long skewUs) {
    latestIntervalUs = intervalUs > 0 ? intervalUs : latestIntervalUs;
    longestFragmentUs =
        Math.min(MAX_FRAGMENT_US, Math.max(longestFragmentUs, Math.min(latestIntervalUs, skewUs)));
    waitedUs = 0;
    audioAbsent = false;
  }

  /** Accounts for a wait for the source after {@code videoLeadUs} of video without audio. */
  void addWait(long durationUs, long videoLeadUs) {
    if (videoLeadUs > MAX_TRACK_OFFSET_US) {
      waitedUs += durationUs;
      audioAbsent = waitedUs >= Math.min(MAX_DECODING_WAIT_US, videoLeadUs / 3);
    }
  }

  long getFragmentUs() {
    return longestFragmentUs > 0 ? longestFragmentUs : DEFAULT_FRAGMENT_US;
  }

  boolean isAudioAbsent() {
    return audioAbsent;
  }
}

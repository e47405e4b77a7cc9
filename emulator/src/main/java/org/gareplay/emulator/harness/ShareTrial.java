package org.gareplay.emulator.harness;

/**
 * Tests whether a new head transmits a head's share from one of its video frames onwards. At every
 * moment of the next second, its bytes since that frame must reach a quarter of a reference: what
 * the venue's established heads sent on average, limited to between a quarter of and all that the
 * replaced head would have sent. The lower limit exposes test frames while all heads are silent;
 * the margins allow for a fall to the key layer or a lower rendition. It falls with the source's
 * bitrate below a quarter, because only repeated frames could then reach it. See
 * journal/failover-clock.md.
 */
final class ShareTrial {
  static final long DURATION_US = 1_000_000;
  private static final double MIN_SHARE = 0.25;

  /** Longer than the gap between two frames of one turn, including send jitter. */
  private static final long MAX_BURST_GAP_US = 20_000;

  final int phone;
  final int cluster;
  final long startUs;

  private final boolean followsLoneFrame;
  private long byteCount;
  private int frameCount;
  private double meanPeerBytes;
  private double predecessorBytes;
  private double minReferenceBytes;
  private boolean isAccepted;

  ShareTrial(int phone, int cluster, long startUs, boolean followsLoneFrame) {
    this.followsLoneFrame = followsLoneFrame;
    this.phone = phone;
    this.cluster = cluster;
    this.startUs = startUs;
  }

  /**
   * Returns whether the first frame stayed alone until {@code nowUs}, so that the trial must
   * restart. It restarts only once, because the share of a slow stream consists of lone frames.
   */
  boolean beganWithLoneFrame(long nowUs) {
    return frameCount == 1 && !followsLoneFrame && nowUs - startUs > MAX_BURST_GAP_US;
  }

  void addFrame(int sizeBytes) {
    byteCount += sizeBytes;
    frameCount++;
  }

  /**
   * Adds the reference figures of one interval.
   *
   * @param predecessorIntervalBytes what the replaced head would have sent at its earlier rate
   * @param sourceRatio the source's bitrate relative to that before the fault
   */
  void addInterval(
      double meanPeerIntervalBytes, double predecessorIntervalBytes, double sourceRatio) {
    minReferenceBytes += Math.min(MIN_SHARE, sourceRatio) * predecessorIntervalBytes;
    meanPeerBytes += meanPeerIntervalBytes;
    predecessorBytes += predecessorIntervalBytes;
  }

  boolean isBehind() {
    double referenceBytes = Math.max(minReferenceBytes, Math.min(predecessorBytes, meanPeerBytes));
    return byteCount < MIN_SHARE * referenceBytes;
  }

  boolean isOver(long nowUs) {
    return nowUs - startUs >= DURATION_US;
  }

  /** Judges the transmissions so far. */
  void endTrial() {
    isAccepted = frameCount > 1 && !isBehind();
  }

  /** Returns whether the trial has ended, and the phone started as a head at {@link #startUs}. */
  boolean isAccepted() {
    return isAccepted;
  }

  /** Returns the reference for a head that replaces no lost head, whose load may be light. */
  static double getDefaultReferenceBytes(double meanPeerIntervalBytes) {
    return MIN_SHARE * meanPeerIntervalBytes;
  }
}

package org.gareplay.server.ingest;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Drops the pictures that precede the last published one when a segmented source reconnects, three
 * segments before the playlist's end. Timestamps alone would also match a restarted source.
 */
final class RepeatFilter {
  /** Over two minutes at 60 frames per second. */
  private static final int MAX_FINGERPRINT_COUNT = 8192;

  /** The deinterlacer's first pictures differ from those of an earlier connection. */
  private static final int RESUME_PICTURE_COUNT = 3;

  /** A longer step between two published pictures is an absent or damaged segment. */
  private static final long MIN_GAP_US = 300_000;

  private record Fingerprint(long timestampUs, long checksum) {}

  private final Set<Fingerprint> fingerprints = new LinkedHashSet<>();
  private Fingerprint lastPublished = new Fingerprint(0, 0);

  /** This connection's latest picture that an earlier one had too. */
  private @Nullable Fingerprint lastMatch;

  private boolean onlyStillPictures;
  private int awaitedPictureCount;
  private long intervalUs;
  private long skippedUs;

  synchronized void startConnection() {
    awaitedPictureCount = fingerprints.isEmpty() ? 0 : RESUME_PICTURE_COUNT;
    lastMatch = null;
    onlyStillPictures = true;
  }

  /**
   * Reports a wait for the source's next segment. Repeated segments need none, so a still picture
   * that goes on matching comes from an encoder that has restarted.
   */
  synchronized void onSourceAwaited() {
    if (lastMatch != null && onlyStillPictures) {
      awaitedPictureCount = 0;
    }
  }

  /** Records the source's next picture, and returns whether to encode it. */
  synchronized boolean admitPicture(long timestampUs, byte[] picture) {
    CRC32C checksum = new CRC32C();
    checksum.update(picture);
    Fingerprint fingerprint = new Fingerprint(timestampUs, checksum.getValue());
    if (awaitedPictureCount > 0 && isOld(fingerprint)) {
      return false;
    }
    awaitedPictureCount = 0;
    if (!fingerprints.isEmpty()) {
      recordStep(timestampUs - lastPublished.timestampUs());
    }
    lastPublished = fingerprint;
    fingerprints.add(fingerprint);
    if (fingerprints.size() > MAX_FINGERPRINT_COUNT) {
      fingerprints.remove(fingerprints.iterator().next());
    }
    return true;
  }

  /** Returns the source's time that is missing between the admitted pictures. */
  synchronized long getSkippedUs() {
    return skippedUs;
  }

  /** A step that the frame rate explains, or a jump to unrelated timestamps, skips nothing. */
  private void recordStep(long stepUs) {
    if (intervalUs > 0
        && stepUs > Math.max(MIN_GAP_US, 3 * intervalUs)
        && stepUs < FragmentTracker.MAX_FRAGMENT_US) {
      skippedUs += stepUs - intervalUs;
    }
    intervalUs = stepUs;
  }

  private boolean isOld(Fingerprint picture) {
    Fingerprint previous = lastMatch;
    if (fingerprints.contains(picture)) {
      onlyStillPictures &= previous == null || previous.checksum() == picture.checksum();
      lastMatch = picture;
      awaitedPictureCount = picture.equals(lastPublished) ? 0 : RESUME_PICTURE_COUNT;
      return true;
    }
    long timestampUs = picture.timestampUs();
    boolean afterMatch = previous != null && timestampUs > previous.timestampUs();
    return (timestampUs <= lastPublished.timestampUs() && (afterMatch || isInGap(timestampUs)))
        || --awaitedPictureCount > 0;
  }

  private boolean isInGap(long timestampUs) {
    long previousUs = Long.MAX_VALUE;
    for (Fingerprint published : fingerprints) {
      if (previousUs < timestampUs && timestampUs < published.timestampUs()) {
        long gapUs = published.timestampUs() - previousUs;
        return gapUs > MIN_GAP_US && gapUs < FragmentTracker.MAX_FRAGMENT_US;
      }
      previousUs = published.timestampUs();
    }
    return false;
  }
}

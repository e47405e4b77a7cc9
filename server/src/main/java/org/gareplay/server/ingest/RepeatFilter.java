package org.gareplay.server.ingest;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Recognises the pictures that a segmented source repeats after a reconnection, which starts three
 * segments before the playlist's end. Timestamps alone would also match a restarted source.
 */
final class RepeatFilter {
  /** Over two minutes at 60 frames per second. */
  private static final int MAX_FINGERPRINT_COUNT = 8192;

  /** The deinterlacer's first pictures differ from those of an earlier connection. */
  private static final int RESUME_PICTURE_COUNT = 3;

  private record Fingerprint(long timestampUs, long checksum) {}

  private final Set<Fingerprint> fingerprints = new LinkedHashSet<>();
  private int awaitedPictureCount;

  synchronized void startConnection() {
    awaitedPictureCount = fingerprints.isEmpty() ? 0 : RESUME_PICTURE_COUNT;
  }

  /** Records the source's next picture, and returns whether to encode it. */
  synchronized boolean admitPicture(long timestampUs, byte[] picture) {
    CRC32C checksum = new CRC32C();
    checksum.update(picture);
    boolean unseen = fingerprints.add(new Fingerprint(timestampUs, checksum.getValue()));
    if (fingerprints.size() > MAX_FINGERPRINT_COUNT) {
      fingerprints.remove(fingerprints.iterator().next());
    }
    if (unseen && awaitedPictureCount > 0) {
      awaitedPictureCount--;
    }
    return awaitedPictureCount == 0;
  }
}

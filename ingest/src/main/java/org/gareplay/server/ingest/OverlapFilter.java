package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.PesHeader.subtractUs;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Passes each picture once where two parts overlap; see {@link Part#getCutUs}. The earlier part's
 * pictures after the cut may be truncated or lack their predecessors, so the later part's count.
 */
final class OverlapFilter {
  /** Exceeds the delay between a picture's decoding and its presentation. */
  private static final long MAX_REORDERING_US = 1_000_000;

  private static final int MAX_HELD_PICTURE_COUNT = 32;
  private static final long MAX_ROUNDING_ERROR_US = 1000;

  private final Queue<Decoder.Frame> ready = new ArrayDeque<>();

  /** These follow the cut, unless the timestamps restart before the part ends. */
  private final Queue<Decoder.Frame> held = new ArrayDeque<>();

  private long previousUs = DecoderLog.NO_TIMESTAMP;
  private long latestReadyUs = DecoderLog.NO_TIMESTAMP;
  private long resumeUs = DecoderLog.NO_TIMESTAMP;

  /**
   * {@code cutUs} is that of the picture's part, as far as it is known. Returns false if the
   * previous part has had the picture.
   */
  boolean addPicture(Decoder.Frame picture, long cutUs) {
    long timestampUs = getTimestampUs(picture);
    boolean timed = timestampUs != DecoderLog.NO_TIMESTAMP;
    long stepUs =
        timed && previousUs != DecoderLog.NO_TIMESTAMP ? subtractUs(timestampUs, previousUs) : 0;
    previousUs = timed ? timestampUs : previousUs;
    // In MPEG-PS, the first repeated picture may get the timestamp of a later one.
    if (resumeUs != DecoderLog.NO_TIMESTAMP
        && stepUs > -MAX_REORDERING_US
        && (!timed || subtractUs(timestampUs, resumeUs) < -MAX_ROUNDING_ERROR_US)) {
      return false;
    }
    resumeUs = DecoderLog.NO_TIMESTAMP;
    if (stepUs < 0 || held.size() == MAX_HELD_PICTURE_COUNT) {
      releasePictures();
    }
    held.add(picture);
    if (!followsCut(timestampUs, cutUs)) {
      releasePictures();
    }
    return true;
  }

  void endPart(long cutUs) {
    held.clear();
    previousUs = DecoderLog.NO_TIMESTAMP;
    // The cut is unknown while pictures leave a decoder that has no backlog.
    resumeUs = followsCut(latestReadyUs, cutUs) ? latestReadyUs + 2 * MAX_ROUNDING_ERROR_US : cutUs;
  }

  Decoder.@Nullable Frame pollPicture() {
    return ready.poll();
  }

  private void releasePictures() {
    for (Decoder.Frame picture = held.poll(); picture != null; picture = held.poll()) {
      ready.add(picture);
      latestReadyUs = getTimestampUs(picture);
    }
  }

  private static boolean followsCut(long timestampUs, long cutUs) {
    long distanceUs = subtractUs(timestampUs, cutUs);
    return timestampUs != DecoderLog.NO_TIMESTAMP
        && cutUs != DecoderLog.NO_TIMESTAMP
        && distanceUs >= -MAX_ROUNDING_ERROR_US
        && distanceUs < MAX_REORDERING_US;
  }

  private static long getTimestampUs(Decoder.Frame picture) {
    return ((DecoderLog.Picture) picture.event()).timestampUs();
  }
}

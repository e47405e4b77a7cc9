package org.gareplay.server.ingest;

/**
 * Gives evenly spaced timestamps to the pictures of a live source that has none. It measures the
 * frame rate first, and then keeps each timestamp near its picture's arrival.
 */
final class ArrivalClock {
  /** The pictures that were buffered during ffmpeg's probe arrive at once. */
  private static final long WARM_UP_US = 300_000;

  private static final long MEASUREMENT_US = 1_000_000;
  private static final long MAX_LEAD_US = 100_000;

  /** Pictures that the network delays by less than this keep their spacing. */
  private static final long MAX_LAG_US = 500_000;

  private long firstArrivalUs = DecoderLog.NO_TIMESTAMP;
  private long measurementStartUs;
  private int measuredPictureCount;
  private long framesPerSecond;
  private long timestampUs;

  /** Returns the rate, or 0 until it has been measured. */
  long getFramesPerSecond() {
    return framesPerSecond;
  }

  /** Returns the timestamp of the next picture. */
  long addPicture(long arrivalUs) {
    if (framesPerSecond > 0) {
      long evenUs = timestampUs + 1_000_000 / framesPerSecond;
      timestampUs =
          Math.max(
              timestampUs + 1,
              Math.max(arrivalUs - MAX_LAG_US, Math.min(arrivalUs + MAX_LEAD_US, evenUs)));
      return timestampUs;
    }
    if (firstArrivalUs == DecoderLog.NO_TIMESTAMP) {
      firstArrivalUs = arrivalUs;
    } else if (arrivalUs - firstArrivalUs >= WARM_UP_US) {
      if (measuredPictureCount == 0) {
        measurementStartUs = arrivalUs;
      } else if (arrivalUs - measurementStartUs >= MEASUREMENT_US) {
        framesPerSecond =
            Math.max(1, Math.round(measuredPictureCount * 1e6 / (arrivalUs - measurementStartUs)));
      }
      measuredPictureCount++;
    }
    timestampUs = arrivalUs;
    return timestampUs;
  }
}

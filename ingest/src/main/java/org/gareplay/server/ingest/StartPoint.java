package org.gareplay.server.ingest;

/**
 * The time in an input from which it is transcoded: {@code skippedUs} of output after {@code
 * timestampUs}.
 *
 * @param timestampUs a timestamp of the input, or {@link #FIRST_PICTURE}
 */
public record StartPoint(long timestampUs, long skippedUs) {
  public static final long FIRST_PICTURE = DecoderLog.NO_TIMESTAMP;
}

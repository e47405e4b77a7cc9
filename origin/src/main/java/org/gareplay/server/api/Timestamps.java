package org.gareplay.server.api;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Locale;

/** Wall-clock times in the API, as RFC 3339 text. */
final class Timestamps {
  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private static final int MAX_YEAR = 9999;

  private Timestamps() {}

  static String formatTime(long timeMs) {
    return FORMAT.format(Instant.ofEpochMilli(timeMs));
  }

  static long parseTimeMs(String field, String text) {
    String problem =
        "field \"" + field + "\" must be a time with its zone, such as 2026-05-16T15:04:05.250Z";
    try {
      OffsetDateTime time = OffsetDateTime.parse(text);
      if (Math.abs(time.getYear()) > MAX_YEAR) {
        throw new IllegalArgumentException(problem);
      }
      return time.toInstant().toEpochMilli();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }
}

package org.gareplay.server.ingest;

import java.util.regex.Pattern;

/**
 * Finds a lack of the host's resources anywhere in ffmpeg's log. After a failed allocation, a
 * decoder reports invalid data, or drops frames and exits with 0. Not thread-safe.
 */
final class HostErrorDetector {
  /** Lines of lower levels quote the input's metadata. */
  private static final Pattern PROBLEM_LINE =
      Pattern.compile(FfmpegProcess.LOG_CONTEXT + "\\[(warning|error|fatal|panic)] ");

  private static final Pattern HOST_ERROR =
      Pattern.compile(
          "(Cannot|Could not|Failed to|Unable to) allocate|[Oo]ut of memory"
              + "|Resource temporarily unavailable|Too many open files|No space left on device");

  private static final String BUFFER_ERROR = "get_buffer() failed";

  /** Precedes a {@link #BUFFER_ERROR} that the input's picture size has caused. */
  private static final String SIZE_ERROR = "image parameters invalid";

  private boolean hostErrorLogged;
  private boolean sizeErrorLogged;

  void parseLine(String line) {
    if (PROBLEM_LINE.matcher(line).lookingAt()) {
      sizeErrorLogged |= line.contains(SIZE_ERROR);
      hostErrorLogged |=
          HOST_ERROR.matcher(line).find() || (!sizeErrorLogged && line.contains(BUFFER_ERROR));
    }
  }

  boolean hasHostError() {
    return hostErrorLogged;
  }
}

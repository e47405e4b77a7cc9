package org.gareplay.server.ingest;

import java.io.IOException;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** Reads ffmpeg's log by lines. A demuxer's trace has millions of them. */
final class LogLineReader {
  /** An input's metadata can make a line as large as the input. */
  private static final int MAX_LINE_LENGTH = 1 << 16;

  private final Reader reader;
  private final char[] buffer = new char[8192];
  private int position;
  private int limit;

  LogLineReader(Reader reader) {
    this.reader = reader;
  }

  /** Returns the next line, truncated to {@link #MAX_LINE_LENGTH}, or null at the end. */
  @Nullable String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    while (true) {
      int start = position;
      while (position < limit && buffer[position] != '\n' && buffer[position] != '\r') {
        position++;
      }
      line.append(buffer, start, Math.min(position - start, MAX_LINE_LENGTH - line.length()));
      if (position < limit) {
        position++;
        return line.toString();
      }
      position = 0;
      limit = reader.read(buffer);
      if (limit < 0) {
        return line.isEmpty() ? null : line.toString();
      }
    }
  }
}

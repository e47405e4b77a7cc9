package org.gareplay.media;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins segments into one fragmented MP4 file, holding one segment at a time. The file starts at
 * time 0 and has no gap, also if the segments span a camera restart.
 */
public final class Mp4Writer {
  private final OutputStream output;
  private @Nullable Segment previous;

  public Mp4Writer(OutputStream output) {
    this.output = output;
  }

  /**
   * Appends a source segment. The first one must start with a key frame.
   *
   * @throws MalformedMediaException if {@code sourceBytes} is not a segment
   */
  public void writeSegment(byte[] sourceBytes) throws IOException {
    Segment segment = Segment.parse(sourceBytes, previous);
    if (previous == null) {
      output.write(segment.getInitBytes());
    }
    previous = segment.moveAfter(previous);
    output.write(previous.getMediaBytes());
  }
}

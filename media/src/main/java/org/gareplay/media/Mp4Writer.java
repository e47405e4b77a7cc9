package org.gareplay.media;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins segments into one fragmented MP4 file, holding one segment at a time. The file starts at
 * time 0 and has no gap, also if the segments span a camera restart. If the restart changes the
 * encoder's parameters, such as the picture size, every later key frame carries its own.
 */
public final class Mp4Writer {
  private final OutputStream output;
  private final int maxDurationMs;
  private @Nullable Segment previous;
  private boolean parametersChanged;

  public Mp4Writer(OutputStream output) {
    this(output, Integer.MAX_VALUE);
  }

  /** Omits the frames that start at {@code maxDurationMs} or later. */
  public Mp4Writer(OutputStream output, int maxDurationMs) {
    this.output = output;
    this.maxDurationMs = maxDurationMs;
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
    } else if (!segment.hasSameInit(previous)) {
      checkSameTrack(previous.getInit().video, segment.getInit().video);
      checkSameTrack(previous.getInit().audio, segment.getInit().audio);
      parametersChanged = true;
    }
    previous = segment.moveAfter(previous);
    boolean needsParameters = parametersChanged && previous.startsWithKeyFrame();
    Segment written =
        (needsParameters ? previous.inlineParameterSets() : previous)
            .slice(0, (int) (maxDurationMs - previous.getStartMs()));
    if (written != null) {
      output.write(written.getMediaBytes());
    }
  }

  private static void checkSameTrack(Track expected, Track actual) {
    if (actual.id() != expected.id() || actual.timescale() != expected.timescale()) {
      throw new MalformedMediaException("cannot append " + actual + " to " + expected);
    }
  }
}

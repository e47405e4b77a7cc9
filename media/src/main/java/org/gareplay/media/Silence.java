package org.gareplay.media;

import java.util.ArrayList;
import java.util.List;

/** Silent stereo AAC-LC. */
final class Silence {
  /** Duration of every AAC frame; the audio timescale is the sample rate. */
  static final int AAC_FRAME_TICKS = 1024;

  private static final byte[] FRAME = {0x21, 0x10, 0x04, 0x60, (byte) 0x8c, 0x1c};

  private Silence() {}

  /** Returns consecutive frames from {@code startTime}; the last starts before {@code endTime}. */
  static List<Sample> createSamples(long startTime, long endTime) {
    List<Sample> samples = new ArrayList<>();
    for (long time = startTime; time < endTime; time += AAC_FRAME_TICKS) {
      samples.add(new Sample(FRAME, time, AAC_FRAME_TICKS, Sample.INDEPENDENT_FLAGS));
    }
    return samples;
  }
}

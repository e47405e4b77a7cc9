package org.gareplay.media;

import java.util.List;

/** The frames of one or more fragments, in decode order. */
record Samples(List<Sample> video, List<Sample> audio) {
  long getVideoDuration() {
    long duration = 0;
    for (Sample sample : video) {
      duration += sample.duration();
    }
    return duration;
  }
}

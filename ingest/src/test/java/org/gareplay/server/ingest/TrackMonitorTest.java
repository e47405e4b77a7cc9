package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrackMonitorTest {
  /** A wrong decoder returns a frame now and then, and a damaged track most of them. */
  @ParameterizedTest
  @CsvSource({"90,true", "2,false"})
  void judgesAudioWithErrorsByTheRateOfItsFrames(int picturesPerSound, boolean lost) {
    TrackMonitor monitor = new TrackMonitor(/* audioSelected= */ true);
    ColourSpace colours = ColourSpace.fromTags("yuv420p", true, "bt709", "bt709", "b");
    for (int index = 0; index <= 180; index++) {
      monitor.findProblem(new DecoderLog.Picture(0, colours, 30));
      monitor.findProblem(new DecoderLog.DecodingError(/* audio= */ true));
      if (index % picturesPerSound == 0) {
        monitor.findProblem(new DecoderLog.Sound(0, 1024));
      }
    }

    assertThat(monitor.hasLostTrack()).isEqualTo(lost);
  }
}

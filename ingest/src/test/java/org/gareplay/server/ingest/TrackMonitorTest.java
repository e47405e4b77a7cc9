package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrackMonitorTest {
  /** A wrong decoder returns a frame now and then, and a damaged track most of them. */
  @ParameterizedTest
  @CsvSource({"90,true", "2,false"})
  void judgesAudioWithErrorsByTheRateOfItsFrames(int picturesPerSound, boolean changed) {
    TrackMonitor monitor = new TrackMonitor(/* audioSelected= */ true);
    ColourSpace colours = ColourSpace.fromTags("yuv420p", true, "bt709", "bt709", "b");
    List<String> problems = new ArrayList<>();
    for (int index = 0; index <= 120; index++) {
      problems.add(monitor.findProblem(new DecoderLog.Picture(0, colours, 30)));
      problems.add(monitor.findProblem(new DecoderLog.DecodingError(/* audio= */ true)));
      if (index % picturesPerSound == 0) {
        problems.add(monitor.findProblem(new DecoderLog.Sound(0, 1024)));
      }
    }

    assertThat(problems.stream().anyMatch(problem -> problem != null)).isEqualTo(changed);
  }
}

package org.gareplay.server.fancamera;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.gareplay.server.fancamera.FeedTimeouts.FlushState;
import org.gareplay.server.origin.entry.Clip;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedTimeoutsTest {
  private final FeedTimeouts timeouts = new FeedTimeouts(Duration.ZERO);

  @ParameterizedTest
  @CsvSource({"20,", "21,the camera sent no video for 20 s"})
  void shouldOutlastAnOutageOf15SecondsAndAReconnection(int seconds, String expectedReason) {
    String reason = null;
    for (int second = 0; second < seconds; second++) {
      reason = timeouts.countInputSecond(true, Duration.ZERO, Clip.State.PUBLISHED);
    }
    assertThat(reason).isEqualTo(expectedReason);
  }

  @ParameterizedTest
  @CsvSource({"1000,AHEAD", "100,RUNNING", "0,STALLED"})
  void shouldBlameTheSenderOnlyForVideoThatTheTranscoderHasProduced(
      int outputMsPerSecond, FlushState expectedState) {
    Stream<FlushState> states =
        Stream.generate(
            () -> {
              timeouts.onChunkTranscoded(outputMsPerSecond);
              return timeouts.countFlushSecond();
            });
    assertThat(states.limit(76).toList().subList(74, 76))
        .containsExactly(FlushState.RUNNING, expectedState);
  }
}

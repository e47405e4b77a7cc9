package org.gareplay.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithLength;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever messages they receive, phones and edges must not throw, loop on a timer, or play wrong
 * bytes. JAZZER_FUZZ=1 fuzzes.
 */
class StateMachineFuzzTest {
  private static final int MAX_INPUT_BYTES = 2048;

  static Stream<byte[]> createSeeds() {
    return IntStream.range(0, 8)
        .mapToObj(
            seed -> {
              byte[] bytes = new byte[MAX_INPUT_BYTES];
              new SplittableRandom(seed).nextBytes(bytes);
              return bytes;
            });
  }

  @Test
  void networkWithoutMutationsPlaysEverySegment() {
    assertThat(ShortMatch.runMatch((link, message) -> List.of(message)))
        .isEqualTo(ShortMatch.PHONE_COUNT * ShortMatch.SEGMENT_COUNT);
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "90s")
  void mutateRadioFrames(byte @NotNull @WithLength(max = MAX_INPUT_BYTES) [] instructions) {
    ShortMatch.runMatch(new MessageMutator(TestNetwork.Link.RADIO, instructions));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "90s")
  void mutateUplinkMessages(byte @NotNull @WithLength(max = MAX_INPUT_BYTES) [] instructions) {
    ShortMatch.runMatch(new MessageMutator(TestNetwork.Link.UPLINK, instructions));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "90s")
  void mutateDownlinkMessages(byte @NotNull @WithLength(max = MAX_INPUT_BYTES) [] instructions) {
    ShortMatch.runMatch(new MessageMutator(TestNetwork.Link.DOWNLINK, instructions));
  }
}

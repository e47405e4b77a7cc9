package org.gareplay.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.gareplay.protocol.testing.TestFrames;
import org.gareplay.protocol.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Precedes one message of each type with copies that have an extreme integer at each offset. No
 * node may throw, loop on a timer or deliver wrong bytes.
 */
class ExtremeValueTest {
  /** Covers all fixed fields; symbols and signatures follow. */
  private static final int MAX_OFFSET = 140;

  @ParameterizedTest
  @CsvSource({"UPLINK, 1", "UPLINK, 2", "UPLINK, 3", "RADIO, 1", "RADIO, 2", "RADIO, 3"})
  void shouldSurviveExtremeValuesInEachMessageType(TestNetwork.Link mutatedLink, int seed) {
    boolean radio = mutatedLink == TestNetwork.Link.RADIO;
    Random random = new Random(seed);
    Set<Integer> mutatedTypes = new HashSet<>();

    ShortMatch.runMatch(
        (link, message) -> {
          if (link != mutatedLink
              || random.nextInt(4) != 0
              || !mutatedTypes.add(message[radio ? 1 : 0] & 0x7f)) {
            return List.of(message);
          }
          List<byte[]> copies =
              createCopies(
                  radio ? Arrays.copyOf(message, message.length - Integer.BYTES) : message);
          // The edge's rate limit admits only the first few hundred.
          Collections.shuffle(copies, random);
          if (radio) {
            copies.replaceAll(TestFrames::appendChecksum);
          }
          copies.add(message);
          return copies;
        });

    assertThat(mutatedTypes).hasSizeGreaterThan(5);
  }

  private static List<byte[]> createCopies(byte[] message) {
    List<byte[]> copies = new ArrayList<>();
    for (int width : new int[] {1, 2, 4, 6, 8}) {
      for (int offset = 0; offset <= Math.min(MAX_OFFSET, message.length - width); offset++) {
        for (long value : new long[] {0, -1, Long.MIN_VALUE, Long.MAX_VALUE}) {
          byte[] copy = message.clone();
          System.arraycopy(
              ByteBuffer.allocate(Long.BYTES).putLong(value).array(), 0, copy, offset, width);
          copies.add(copy);
        }
      }
    }
    return copies;
  }
}

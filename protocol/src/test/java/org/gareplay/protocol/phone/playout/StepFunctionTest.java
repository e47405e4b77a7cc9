package org.gareplay.protocol.phone.playout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StepFunctionTest {
  @Test
  void shouldMatchTheFloorEntriesOfTreeMap() {
    SplittableRandom random = new SplittableRandom(1);
    StepFunction function = new StepFunction();
    NavigableMap<Integer, Long> expected = new TreeMap<>();
    for (int step = 0; step < 3000; step++) {
      int number = random.nextInt(30);
      long value = random.nextLong(100);
      if (step % 25 == 0) {
        function.discardBefore(number);
        Integer floor = expected.floorKey(number);
        expected.headMap(floor == null ? 0 : floor).clear();
      } else if (random.nextBoolean()) {
        function.putStep(number, value);
        expected.put(number, value);
      } else {
        function.raiseStep(number, value);
        expected.merge(number, value, Math::max);
      }
      int queriedNumber = random.nextInt(30);
      Map.Entry<Integer, Long> entry = expected.floorEntry(queriedNumber);
      assertThat(function.getValue(queriedNumber, -1))
          .isEqualTo(entry == null ? -1 : entry.getValue());
    }
  }
}

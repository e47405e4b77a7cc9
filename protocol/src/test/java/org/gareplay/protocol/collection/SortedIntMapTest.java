package org.gareplay.protocol.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SortedIntMapTest {
  @Test
  void randomOperations_matchTreeMap() {
    SplittableRandom random = new SplittableRandom(1);
    SortedIntMap<Integer> map = new SortedIntMap<>();
    TreeMap<Integer, Integer> expected = new TreeMap<>();
    for (int step = 0; step < 2000; step++) {
      int key = random.nextInt(-20, 20);
      assertThat(map.get(key)).isEqualTo(expected.get(key));
      if (random.nextBoolean()) {
        map.put(key, step);
        expected.put(key, step);
      } else {
        map.remove(key);
        expected.remove(key);
      }
      assertThat(IntStream.range(0, map.size()).mapToObj(map::getValueAt))
          .containsExactlyElementsOf(expected.values());
    }
  }
}

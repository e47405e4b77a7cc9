package org.gareplay.protocol.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongMapTest {
  private record Value(long key, int step) {}

  @ParameterizedTest
  @CsvSource({"1, true", "5, true", "300, true", "5, false", "300, false"})
  void shouldMatchLinkedHashMapWhileGrowingAndShrinking(int keyCount, boolean storesKeys) {
    LongMap<Value> map = storesKeys ? new LongMap<>() : new LongMap<>(Value::key);
    SplittableRandom random = new SplittableRandom(keyCount);
    long[] keys = random.longs(keyCount).toArray();
    keys[0] = 0;
    Map<Long, Value> expected = new LinkedHashMap<>();
    for (int step = 0; step < 12_000; step++) {
      long key = keys[random.nextInt(keyCount)];
      if (random.nextInt(10) < (step / 2000 % 2 == 0 ? 9 : 1)) {
        map.put(key, new Value(key, step));
        expected.put(key, new Value(key, step));
      } else if (step % 7 == 0) {
        map.removeOldest();
        expected.keySet().stream().findFirst().ifPresent(expected::remove);
      } else {
        assertThat(map.remove(key)).isEqualTo(expected.remove(key));
      }
      long otherKey = keys[random.nextInt(keyCount)];
      assertThat(map.get(otherKey)).isEqualTo(expected.get(otherKey));
      assertThat(map.containsKey(otherKey)).isEqualTo(expected.containsKey(otherKey));
      List<Map.Entry<Long, Value>> entries = new ArrayList<>();
      map.visitEntries((entryKey, value) -> entries.add(Map.entry(entryKey, value)));
      assertThat(entries).isEqualTo(List.copyOf(expected.entrySet()));
    }
  }

  @Test
  void shouldEndIterationWhenTheVisitorReturnsFalse() {
    LongMap<Integer> map = new LongMap<>();
    List.of(7, 3, 5).forEach(value -> map.put(value, value));
    List<Integer> visited = new ArrayList<>();
    map.visitEntries((key, value) -> visited.add(value) && value != 3);

    assertThat(visited).containsExactly(7, 3);
  }
}

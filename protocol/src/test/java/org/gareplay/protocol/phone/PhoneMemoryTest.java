package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.api.Test;

class PhoneMemoryTest {
  /** Ten minutes of 2 s segments, which is more than a phone indexes. */
  private static final int INTERVAL_SEGMENT_COUNT = 300;

  private final TestNetwork network = new TestNetwork();

  @Test
  void shouldStopGrowingOnceTheCacheIsFull() throws IllegalAccessException {
    List<TestPhone> phones = network.enrolViewers(6);
    network.streamSegments(INTERVAL_SEGMENT_COUNT);
    int fullCount = countObjects(phones);
    network.streamSegments(INTERVAL_SEGMENT_COUNT);

    assertThat(phones).allMatch(phone -> phone.playouts.size() == 2 * INTERVAL_SEGMENT_COUNT);
    // One object leaked per segment and phone would be 1,800.
    assertThat(countObjects(phones) - fullCount).isLessThan(600);
    assertThat(fullCount).isGreaterThan(phones.size() * INTERVAL_SEGMENT_COUNT);
  }

  /** Counts the references that the phones' nodes hold, outside of the test's own classes. */
  private static int countObjects(List<TestPhone> phones) throws IllegalAccessException {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pending = new ArrayDeque<>(phones.stream().map(TestPhone::getNode).toList());
    int count = 0;
    for (; !pending.isEmpty(); count++) {
      Object object = pending.remove();
      if (visited.add(object)) {
        listReferences(object).stream().filter(Objects::nonNull).forEach(pending::add);
      }
    }
    return count;
  }

  private static Collection<?> listReferences(Object object) throws IllegalAccessException {
    List<Object> references = new ArrayList<>();
    String className = object.getClass().getName();
    if (object instanceof Collection<?> collection) {
      references.addAll(collection);
    } else if (object instanceof Map<?, ?> map) {
      references.addAll(map.keySet());
      references.addAll(map.values());
    } else if (object instanceof Object[] array) {
      references.addAll(Arrays.asList(array));
    } else if (className.startsWith("org.gareplay.") && !className.contains(".testing.")) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          references.add(field.get(object));
        }
      }
    }
    return references;
  }
}

package org.gareplay.protocol.phone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.gareplay.protocol.record.SegmentId;
import org.junit.jupiter.api.Test;

class SegmentIndexTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void shouldMatchTreeMap() {
    SegmentIndex index = new SegmentIndex();
    NavigableMap<SegmentId, SegmentState> expected = new TreeMap<>();
    for (int step = 0; step < 5000; step++) {
      SegmentState segment = new SegmentState(drawId());
      SegmentState previous = expected.remove(segment.id);
      if (previous != null) {
        index.removeSegment(previous);
      } else if (step < 2500) {
        index.addSegment(segment);
        expected.put(segment.id, segment);
      }
      SegmentId id = drawId();
      int lastNumber = id.number() + random.nextInt(3);
      SegmentId end = new SegmentId(id.streamId(), lastNumber + 1);
      assertThat(index.findSegment(id)).isSameAs(expected.get(id));
      assertThat(index.listSegments(id, lastNumber))
          .isEqualTo(List.copyOf(expected.subMap(id.withRendition(0), end).values()));
    }
    assertThat(index.copySegments()).containsExactlyInAnyOrderElementsOf(expected.values());
  }

  private SegmentId drawId() {
    return new SegmentId(random.nextInt(2), random.nextInt(40), random.nextInt(3));
  }
}

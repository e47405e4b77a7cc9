package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StartFilterTest {
  @Test
  void countsNoTimeForAGapAfterTheCheckpoint() {
    StartFilter filter = new StartFilter(new StartPoint(2_000_000, 2_000_000));

    int firstIndex =
        IntStream.range(0, 300)
            .filter(
                index -> filter.admitPicture(index * 100_000L / 3 + (index < 90 ? 0 : 5_000_000)))
            .findFirst()
            .orElseThrow();

    assertThat(firstIndex).isEqualTo(120);
    assertThat(filter.getTimestampUs()).isBetween(8_999_000L, 9_001_000L);
  }
}

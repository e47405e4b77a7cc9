package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatFilterTest {
  private final RepeatFilter filter = new RepeatFilter();

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 120})
  void neverReturnsToASegmentThatFailed(int firstIndex) {
    admitPictures(IntStream.range(0, 180).filter(index -> index / 60 != 1), 1);
    filter.startConnection();
    assertThat(admitPictures(IntStream.range(firstIndex, 240), 1))
        .isEqualTo(IntStream.range(180, 240).boxed().toList());
  }

  @Test
  void dropsTheSegmentsThatDashRepeatsWithinAConnection() throws IOException {
    RewindFilter rewinds = new RewindFilter("camera");
    List<Integer> admitted = new ArrayList<>();
    for (int second : List.of(0, 1, 2, 1, 2, 3, 1, 2, 3, 4)) {
      if (!rewinds.isRepeated(new DecoderLog.Picture(second * 1_000_000L, ColourSpace.BT709, 1))) {
        admitted.add(second);
      }
    }
    assertThat(admitted).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void admitsARestartedEncoder() {
    admitPictures(IntStream.range(0, 180), 1);
    filter.startConnection();
    assertThat(admitPictures(IntStream.range(1, 60), 7)).startsWith(3).hasSize(57);
  }

  @Test
  void admitsAnEncoderThatRestartsOnAStillPicture() {
    admitPictures(IntStream.range(0, 1800), 0);
    filter.startConnection();
    admitPictures(IntStream.range(0, 60), 0);
    filter.onSourceAwaited();
    assertThat(admitPictures(IntStream.range(60, 120), 0)).hasSize(60);
  }

  private List<Integer> admitPictures(IntStream indexes, int contentFactor) {
    return indexes
        .filter(
            index ->
                filter.admitPicture(
                    index * 33_333L, ByteBuffer.allocate(4).putInt(index * contentFactor).array()))
        .boxed()
        .toList();
  }
}

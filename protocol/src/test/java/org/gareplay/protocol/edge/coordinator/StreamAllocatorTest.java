package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamAllocatorTest {
  private static final StreamFormat LADDER =
      new StreamFormat(200, 2000, List.of(4000, 2400, 800, 400));

  private static List<Allocation> allocate(double capacityKbps, StreamFormat... formats) {
    List<Directory.Entry> streams =
        IntStream.range(0, formats.length)
            .mapToObj(rank -> new Directory.Entry(rank + 1, "camera-" + rank, false, formats[rank]))
            .toList();
    return StreamAllocator.allocateStreams(
            streams, new RenditionRates(), capacityKbps, capacityKbps, 2000)
        .allocations();
  }

  @ParameterizedTest
  @CsvSource({"9000, 0, 0", "6400, 0, 1", "4400, 0, 3", "4399, 1, 2", "800, 3, 3"})
  void shouldGiveEveryStreamMotionAndTheRestByRank(
      int capacityKbps, int expectedFirst, int expectedSecond) {
    assertThat(allocate(capacityKbps, LADDER, LADDER))
        .containsExactly(
            new Allocation(1, expectedFirst, Allocation.UNLIMITED_RUN),
            new Allocation(2, expectedSecond, Allocation.UNLIMITED_RUN));
  }

  @ParameterizedTest
  @CsvSource({"4000, 12", "3600, 9", "3200, 6", "2000, 0", "0, 0"})
  void shouldShedGroupsWhoseBacklogWouldMissTheDeadline(int capacityKbps, int expectedWholeCount) {
    Allocation allocation = allocate(capacityKbps, StreamFormat.BASIC).get(0);

    assertThat(IntStream.range(0, 12).filter(allocation::isWhole)).hasSize(expectedWholeCount);
  }
}

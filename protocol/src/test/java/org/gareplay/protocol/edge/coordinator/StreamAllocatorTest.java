package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.testing.TestMaps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamAllocatorTest {
  private static final StreamFormat LADDER =
      new StreamFormat(200, 2000, List.of(4000, 2400, 800, 400));

  private static List<Directory.Entry> createStreams(StreamFormat... formats) {
    return IntStream.range(0, formats.length)
        .mapToObj(rank -> new Directory.Entry(rank + 1, "camera-" + rank, false, formats[rank]))
        .toList();
  }

  /** The previous load was as high as the capacity, so no hysteresis applies. */
  private static List<Allocation> allocate(
      double capacityKbps, Map<Integer, Integer> audiences, StreamFormat... formats) {
    return StreamAllocator.allocateStreams(
            new ZoneDemands(createStreams(formats), audiences, List.of(), 2000),
            new RenditionRates(),
            new StreamAllocator.Result(List.of(), List.of(), capacityKbps),
            capacityKbps,
            capacityKbps)
        .allocations();
  }

  /** Two distant blocks, whose phones prefer different ones of three cameras. */
  private static SyntheticVenue createVenue() {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(2, 2, 500));
    venue.directory = new Directory(1, 1, 2000, createStreams(LADDER, LADDER, LADDER));
    venue.viewerCounts = block -> block == 0 ? List.of(1, 4, 45) : List.of(45, 4, 1);
    venue.setDelivery(0.65);
    venue.runFor(10 * SECOND_US);
    return venue;
  }

  private static List<Integer> listRenditions(SyntheticVenue venue, int block) {
    return venue.getSchedule().getZone(block).load().allocations().stream()
        .map(Allocation::rendition)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"9000, 0, 0", "6400, 1, 0", "4400, 3, 0", "4399, 2, 1", "800, 3, 3"})
  void shouldGiveEveryStreamMotionAndTheRestByAudience(
      int capacityKbps, int expectedFirst, int expectedSecond) {
    assertThat(allocate(capacityKbps, Map.of(1, 10, 2, 90), LADDER, LADDER))
        .containsExactly(
            new Allocation(1, expectedFirst, Allocation.UNLIMITED_RUN),
            new Allocation(2, expectedSecond, Allocation.UNLIMITED_RUN));
  }

  @ParameterizedTest
  @CsvSource({"3, 6400, 2", "30, 6400, 1", "3, 8000, 1"})
  void shouldSpendSlackOnlyOnALargeAudience(
      int secondAudience, int capacityKbps, int expectedSecond) {
    assertThat(allocate(capacityKbps, Map.of(1, 100, 2, secondAudience), LADDER, LADDER))
        .map(Allocation::rendition)
        .containsExactly(0, expectedSecond);
  }

  @ParameterizedTest
  @CsvSource({"4000, 12", "3600, 9", "3200, 6", "2000, 0", "0, 0"})
  void shouldShedGroupsWhoseBacklogWouldMissTheDeadline(int capacityKbps, int expectedWholeCount) {
    Allocation allocation = allocate(capacityKbps, Map.of(), StreamFormat.BASIC).get(0);

    assertThat(IntStream.range(0, 12).filter(allocation::isWhole)).hasSize(expectedWholeCount);
  }

  @Test
  void shouldShedByRankWhateverTheAudience() {
    assertThat(allocate(500, Map.of(1, 1, 2, 99), LADDER, LADDER))
        .containsExactly(new Allocation(1, 3, Allocation.UNLIMITED_RUN), new Allocation(2, 3, 0));
  }

  @Test
  void shouldFollowAudienceOfEachZone() {
    SyntheticVenue venue = createVenue();

    assertThat(listRenditions(venue, 0)).containsExactly(2, 2, 0);
    assertThat(listRenditions(venue, 1)).containsExactly(0, 2, 2);
  }

  @Test
  void shouldGiveCameraItsFloorWhateverTheAudience() {
    SyntheticVenue venue = createVenue();
    List<Directory.Entry> streams = new ArrayList<>(venue.directory.streams());
    streams.set(0, streams.get(0).withFloor(2000));
    venue.directory = new Directory(2, 1, 2000, streams);
    venue.runFor(SECOND_US / 5);

    assertThat(listRenditions(venue, 0)).startsWith(1);
  }

  @Test
  void shouldYieldToPopularClipAtOnceAndReturnAfterIt() {
    SyntheticVenue venue = createVenue();
    List<Integer> expected = listRenditions(venue, 1);
    venue.clips = List.of(new Demand(7, LADDER.renditionKbps(), 40, 0));
    venue.runFor(SECOND_US / 5);
    assertThat(venue.getSchedule().getZone(1).load().findClipGrant(7))
        .isEqualTo(new Grant(7, 1, 2400));

    venue.clips = List.of();
    venue.runFor(SECOND_US / 5);

    assertThat(listRenditions(venue, 1)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0.5", "0.55", "0.6", "0.65", "0.7"})
  void shouldNotFlapUnderNoisyDeliveryAndAudiences(double share) {
    SyntheticVenue venue = createVenue();
    SplittableRandom random = new SplittableRandom(1);
    Set<List<Integer>> seen = new HashSet<>();
    for (int step = -100; step < 300; step++) {
      List<Integer> counts = random.ints(3, 46, 54).boxed().toList();
      venue.viewerCounts = block -> counts;
      venue.setDelivery(share * random.nextDouble(0.98, 1.02));
      venue.runFor(SECOND_US / 5);
      if (step >= 0) {
        seen.add(listRenditions(venue, 0));
      }
    }

    assertThat(seen).hasSize(1);
  }
}

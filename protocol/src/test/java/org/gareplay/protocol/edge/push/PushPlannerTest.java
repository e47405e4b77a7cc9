package org.gareplay.protocol.edge.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.coordinator.Grant;
import org.gareplay.protocol.edge.coordinator.Load;
import org.gareplay.protocol.edge.coordinator.SyntheticVenue;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.testing.TestMaps;
import org.gareplay.protocol.tower.PushBatch;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clips of 20 s in a zone whose cameras take all of its capacity. */
class PushPlannerTest {
  private static final long TICK_US = 20_000;
  private static final int SEGMENT_COUNT = 100;

  /** With the overhead of their segments, the renditions take about 4,340, 2,740 and 740 kbit/s. */
  private static final StreamFormat FORMAT = new StreamFormat(200, 2000, List.of(4000, 2400, 400));

  private final Map<Integer, ClipAudience> audiences = new TreeMap<>();
  private final Map<Integer, List<PushBatch>> batchesByClipId = new TreeMap<>();
  private ZoneSchedule measured;
  private List<Grant> grants = List.of();
  private double capacityKbps = 10_000;
  private double headroomKbps = 2000;
  private List<Push> pushes = List.of();
  private long nowUs = 1_000_000_000;

  @BeforeEach
  void planZone() {
    SyntheticVenue venue = new SyntheticVenue(List.of(new VenueMap.Block(0, 0, 0)));
    venue.runFor(1_000_000);
    measured = venue.getSchedule().getZone(0);
  }

  @Test
  void shouldStartAtOnceOnLoanAndThenUseItsGrantWithAConstantLead() {
    addViewers(1, 0, 100);
    long startUs = nowUs;
    runFor(200_000);
    grants = List.of(new Grant(1, 1, 3300));
    runFor(18_000_000);

    List<PushBatch> batches = batchesByClipId.get(1);
    assertThat(batches.get(0).startUs()).isEqualTo(startUs);
    assertThat(batches.get(0).intervalUs()).isLessThanOrEqualTo(100_000);
    assertThat(batches).map(PushBatch::rendition).containsExactly(2, 2, 1, 1, 1, 1, 1, 1, 1, 1);
    for (int index = 1; index < batches.size(); index++) {
      assertThat(batches.get(index).startUs()).isEqualTo(batches.get(index - 1).getEndUs());
      assertThat(batches.get(index).firstIndex()).isEqualTo(batches.get(index - 1).endIndex());
    }
    long leadUs = startUs + 20_000_000 - batches.get(9).getEndUs();
    assertThat(leadUs).isBetween(1_600_000L, 1_800_000L);
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "1100, 1", "2100, 2"})
  void shouldLendTheHeadroomToTheLargestAudiencesFirst(int headroom, int expectedCount) {
    headroomKbps = headroom;
    addViewers(3, 0, 100);
    addViewers(2, 0, 50);
    addViewers(1, 0, 20);
    runFor(5_000_000);

    assertThat(batchesByClipId.keySet())
        .containsExactlyInAnyOrderElementsOf(List.of(3, 2).subList(0, expectedCount));
  }

  /** The loan suffices for real time. A row of 100 blocks has spatial reuse. */
  @ParameterizedTest
  @CsvSource({"1, 4000, 100", "100, 4000, 200", "100, 6000, 100"})
  void shouldStartWithBurstOnlyIfLiveVideoCanAbsorbIt(
      int blockCount, int capacity, int expectedIntervalMs) {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(blockCount, 1, 7));
    venue.runFor(1_000_000);
    measured = venue.getSchedule().getZone(0);
    capacityKbps = capacity;
    headroomKbps = 1000;
    addViewers(1, 0, 1000);
    runFor(TICK_US);

    assertThat(measured.hasSpatialReuse()).isEqualTo(blockCount > 1);
    assertThat(batchesByClipId.get(1).get(0).intervalUs() / 1000.0)
        .isCloseTo(expectedIntervalMs, within(5.0));
  }

  @Test
  void shouldLendLessOnceTheCapacityHasFallen() {
    capacityKbps = 2000;
    headroomKbps = 6000;
    addViewers(2, 0, 100);
    addViewers(1, 0, 50);
    runFor(5_000_000);

    assertThat(batchesByClipId).containsOnlyKeys(2);
  }

  @Test
  void shouldBeginWhereEnoughPhonesLackTheClip() {
    addViewers(1, 0, 2);
    addViewers(1, 40, 1);
    addViewers(1, 70, 50);
    runFor(TICK_US);

    assertThat(batchesByClipId.get(1)).map(PushBatch::firstIndex).containsExactly(40);
  }

  @Test
  void shouldEndItsDemandAndItsBatchesWithoutViewers() {
    addViewers(1, 0, 100);
    runFor(TICK_US);
    audiences.put(1, new ClipAudience(audiences.get(1).clip(), List.of()));
    runFor(1_200_000);
    assertThat(pushes).map(Push::audience).containsExactly(0);

    runFor(2_000_000);
    assertThat(pushes).isEmpty();
    assertThat(batchesByClipId.get(1)).hasSize(1);
  }

  private void addViewers(int clipId, int firstIndex, int count) {
    ClipEntry clip =
        new ClipEntry(
            1,
            clipId,
            "clip",
            "",
            false,
            20_000,
            FORMAT,
            clipId,
            List.of(new ClipEntry.Run(0, SEGMENT_COUNT)));
    audiences
        .computeIfAbsent(clipId, unused -> new ClipAudience(clip, new ArrayList<>()))
        .counts()
        .add(new ViewerCount(0, clipId, firstIndex, SEGMENT_COUNT, count, 0, 0));
  }

  private void runFor(long durationUs) {
    Load load =
        new Load(
            List.of(),
            grants,
            capacityKbps,
            capacityKbps,
            0,
            headroomKbps,
            1,
            0.1,
            2,
            1,
            1,
            0,
            SpareAirtime.UNLIMITED);
    ZoneSchedule zone =
        new ZoneSchedule(
            measured.plan(),
            0,
            measured.probeInterval(),
            measured.blocks(),
            measured.delivery(),
            measured.controller(),
            load);
    for (long endUs = nowUs + durationUs; nowUs < endUs; nowUs += TICK_US) {
      pushes = new PushPlanner(nowUs, zone).planPushes(TICK_US, pushes, audiences);
      for (Push push : pushes) {
        PushBatch last = push.findLastBatch();
        if (last != null) {
          List<PushBatch> batches =
              batchesByClipId.computeIfAbsent(push.clipId(), unused -> new ArrayList<>());
          if (!batches.contains(last)) {
            batches.add(last);
          }
        }
      }
    }
  }
}

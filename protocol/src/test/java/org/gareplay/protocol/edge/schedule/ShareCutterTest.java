package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.Delivery;
import org.gareplay.protocol.edge.coordinator.Load;
import org.gareplay.protocol.edge.coordinator.SyntheticVenue;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.testing.TestMaps;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of ten clusters cuts its shares of short segments, with two generations each. */
class ShareCutterTest {
  private static final int SEGMENT_MS = 200;
  private static final int PLAYOUT_DELAY_MS = 2000;

  private final TestNetwork network = new TestNetwork();
  private final ContentCatalogue catalogue =
      new ContentCatalogue(network.edges.get(0), new RlncContentEngine());

  @Test
  void shouldSpanEarlierSegmentsOnlyWithinPlayoutDelay() {
    assertThat(Collections.max(listSpans(10, false, 1)))
        .isBetween(4, 2 * PLAYOUT_DELAY_MS / SEGMENT_MS - 1);
  }

  @Test
  void shouldKeepKeyLayersSelfContained() {
    assertThat(listSpans(10, true, 1)).containsOnly(1);
  }

  @Test
  void shouldSupplyNoWindowSymbolsToHeadsThatMustRecode() {
    assertThat(listSpans(2, false, 1)).containsOnly(1);
  }

  @Test
  void shouldSupplySeveralCopiesOfLowRenditionAfterMisses() {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(1, 1, 7));
    venue.setDelivery(0.4);
    venue.runFor(10 * SECOND_US);
    assertThat(countSuppliedCopies(venue)).isEqualTo(1);

    venue.setMisses(0.4);
    venue.runFor(30 * SECOND_US);

    assertThat(countSuppliedCopies(venue)).isGreaterThan(2);
  }

  private double countSuppliedCopies(SyntheticVenue venue) {
    ZoneSchedule zone = venue.getSchedule().getZone(0);
    TestSegment segment = network.origin.captureSegment(LIVE_ID, 180_000, false);
    GenerationInfo info = segment.getGeneration(1);
    Share share =
        new ShareCutter(new SplittableRandom(1))
            .cutLiveShare(
                0,
                catalogue.addGeneration(0, info, segment.record(), segment.contents().get(1)),
                new ClusterPart(zone, zone.blocks().get(0), venue.radio),
                PLAYOUT_DELAY_MS,
                0,
                false);
    return (double) share.symbols().size() / info.getSymbolCount();
  }

  @Test
  void shouldTrimTheSupplyOfAStandAndKeepItsFrames() {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(4, 2, 7));
    venue.towerKbps = block -> 2000;
    venue.setDelivery(0.5);
    venue.runFor(10 * SECOND_US);
    ZoneSchedule zone = venue.getSchedule().getZone(0);
    ClusterPart part = new ClusterPart(zone, zone.blocks().get(0), venue.radio);
    TestSegment segment = network.origin.captureSegment(LIVE_ID, 180_000, false);
    GenerationInfo info = segment.getGeneration(1);
    ShareCutter cutter = new ShareCutter(new SplittableRandom(1));
    Share share =
        cutter.cutLiveShare(
            0,
            catalogue.addGeneration(0, info, segment.record(), segment.contents().get(1)),
            part,
            PLAYOUT_DELAY_MS,
            0,
            false);

    Share trimmed = cutter.trimSupply(share, part);

    double copySymbolCount = info.getSymbolCount() * part.getSlotShare();
    assertThat(share.symbols().size() / copySymbolCount).isGreaterThan(1.45);
    assertThat(trimmed.symbols().size() / copySymbolCount).isBetween(1.1, 1.3);
    assertThat(trimmed.symbols().size() + trimmed.recodedCount())
        .isEqualTo(share.symbols().size() + share.recodedCount());
  }

  @Test
  void shouldNotSpanSegmentThatWasNotRelayed() {
    assertThat(listSpans(10, false, 2)).containsOnly(1, 2);
  }

  @Test
  void shouldCloseWindowOnlyWhenRenditionChanges() {
    ClusterPart part = createPart(10);
    ShareCutter cutter = new ShareCutter(new SplittableRandom(1));
    TestSegment segment = network.origin.captureSegment(LIVE_ID, 180_000, false);
    for (int index = 0; index < 2; index++) {
      cutter.cutLiveShare(
          0,
          catalogue.addGeneration(
              0, segment.getGeneration(index), segment.record(), segment.contents().get(index)),
          part,
          PLAYOUT_DELAY_MS,
          0,
          false);
    }
    SegmentId id = segment.getGeneration(0).segment();
    SegmentId next = id.withNumber(id.number() + 1);

    assertThat(cutter.cutClosingShare(0, LIVE_ID, next, part)).isNull();
    assertThat(cutter.cutClosingShare(0, LIVE_ID, next.withRendition(1), part).symbols())
        .map(symbol -> getSpan(symbol.get()))
        .hasSizeGreaterThan(10)
        .containsOnly(2);
  }

  /** The generation has about 100 symbols, and so a margin of 22. */
  @ParameterizedTest
  @CsvSource({"50, 0.2, 1.22", "0, 0.6, 1.22", "0, 0.2, 1.77"})
  void shouldAddReplayFramesForIdleTurnsOnlyWithoutFeedback(
      int contentionPercent, double airtimeDemand, double expectedFactor) {
    assertThat(measureReplayFrames(contentionPercent, airtimeDemand, Integer.MAX_VALUE, false))
        .isCloseTo(expectedFactor, within(0.05));
  }

  /** Recovery's first pass suits the weakest quarter; 9 symbols have a margin of 8. */
  @ParameterizedTest
  @CsvSource({"1000, 0.5", "9, 1.89"})
  void shouldSendLeanFirstPassOfRecoveryAndThenOnlyDeficit(int deficit, double expectedFactor) {
    assertThat(measureReplayFrames(50, 0.2, deficit, true)).isCloseTo(expectedFactor, within(0.05));
  }

  /** Ten slots are reused among 20 blocks. Repair and replays would displace deferred frames. */
  @ParameterizedTest
  @CsvSource({
    "20, 0, false, true",
    "20, 0, true, false",
    "20, 50, false, false",
    "10, 0, false, false"
  })
  void shouldDeferWindowFramesOnlyIfTheyGetTheFreeTurns(
      int blockCount, int contentionPercent, boolean replaying, boolean expectedDeferred) {
    ShareCutter cutter = new ShareCutter(new SplittableRandom(1));
    ClusterPart part = createLoadedPart(blockCount, 10, contentionPercent);
    network.origin.format = new StreamFormat(SEGMENT_MS, SEGMENT_MS, List.of(4000));
    double neededCount = 0;
    List<Integer> promptSpans = new ArrayList<>();
    List<Integer> deferredSpans = new ArrayList<>();
    for (int number = 0; number < 20; number++) {
      network.runFor(1000L * SEGMENT_MS);
      long nowUs = network.getNowUs();
      TestSegment segment = network.origin.captureSegment(LIVE_ID, 100_000, false);
      for (int index = 0; index < 2; index++) {
        ContentCatalogue.Entry entry =
            catalogue.addGeneration(
                nowUs,
                segment.getGeneration(index),
                segment.record(),
                segment.contents().get(index));
        if (replaying) {
          cutter.cutReplayShare(nowUs, entry, 1, true, false, part, null);
        }
        neededCount += 2 * entry.info.getSymbolCount() * part.getSlotShare();
        cutter
            .cutLiveShare(nowUs, entry, part, PLAYOUT_DELAY_MS, 0, false)
            .symbols()
            .forEach(symbol -> promptSpans.add(getSpan(symbol.get())));
      }
      cutter
          .cutOptionalShare(nowUs, part)
          .symbols()
          .forEach(symbol -> deferredSpans.add(getSpan(symbol.get())));
    }

    assertThat(promptSpans.size() / neededCount)
        .isCloseTo(expectedDeferred ? 0.6 : 1, within(0.07));
    assertThat(deferredSpans.size() / neededCount)
        .isCloseTo(expectedDeferred ? 0.52 : 0, within(0.05));
    assertThat(Collections.max(expectedDeferred ? deferredSpans : promptSpans)).isEqualTo(14);
    assertThat(Collections.max(promptSpans) <= 2).isEqualTo(expectedDeferred);
  }

  @Test
  void shouldCarryOverOptionalFramesOnlyWhileTheyWaitAtHeads() {
    ClusterPart part = createLoadedPart(1, 1, 50);
    ShareCutter cutter = new ShareCutter(new SplittableRandom(1));
    List<Integer> quotas = new ArrayList<>();
    for (long nowUs : new long[] {0, 1, 10 * SECOND_US}) {
      cutGeneration(cutter, nowUs, network.origin.captureSegment(LIVE_ID, 180_000, false), 1, part);
      quotas.add(cutter.cutOptionalShare(nowUs, part).recodedCount());
    }

    assertThat((double) quotas.get(1) / quotas.get(0)).isCloseTo(1.7, within(0.05));
    assertThat((double) quotas.get(2) / quotas.get(0)).isCloseTo(1, within(0.05));
  }

  @ParameterizedTest
  @CsvSource({"0, false, true", "0, true, false", "50, false, false"})
  void shouldAddLiveFramesOnlyWhileAClipFillsAChannelWithoutRepair(
      int contentionPercent, boolean recovery, boolean expectedAdded) {
    ShareCutter cutter = new ShareCutter(new SplittableRandom(1));
    TestSegment segment = network.origin.captureSegment(LIVE_ID, 20_000, false);
    ContentCatalogue.Entry entry =
        catalogue.addGeneration(
            0, segment.getGeneration(1), segment.record(), segment.contents().get(1));
    ClusterPart part = createLoadedPart(1, 1, contentionPercent);
    cutter.cutReplayShare(0, entry, 1, recovery, false, part, null);

    Share beside = cutter.cutLiveShare(0, entry, part, PLAYOUT_DELAY_MS, 0, false);
    Share later = cutter.cutLiveShare(2 * SECOND_US, entry, part, PLAYOUT_DELAY_MS, 0, false);

    assertThat(beside.recodedCount() > later.recodedCount() + 1).isEqualTo(expectedAdded);
  }

  private void cutGeneration(
      ShareCutter cutter, long nowUs, TestSegment segment, int index, ClusterPart part) {
    ContentCatalogue.Entry entry =
        catalogue.addGeneration(
            nowUs, segment.getGeneration(index), segment.record(), segment.contents().get(index));
    cutter.cutLiveShare(nowUs, entry, part, PLAYOUT_DELAY_MS, 0, false);
  }

  /** Returns one of {@code slotCount} slots, with one optional frame per needed one. */
  private static ClusterPart createLoadedPart(
      int blockCount, int slotCount, int contentionPercent) {
    ClusterPart part = createPart(blockCount);
    ZoneSchedule planned = part.zone();
    ZoneSchedule zone =
        new ZoneSchedule(
            new AirtimePlan(slotCount, planned.plan().rate(), planned.plan().reuseDistanceM()),
            planned.measuredFromUs(),
            planned.probeInterval(),
            planned.blocks(),
            planned.delivery(),
            planned.controller(),
            new Load(
                planned.load().allocations(),
                List.of(),
                4000,
                4000,
                0,
                0,
                0.2,
                0.1,
                2,
                2,
                1,
                1,
                new SpareAirtime(contentionPercent, 1000)));
    return new ClusterPart(zone, part.block(), part.radio());
  }

  /** Returns the frames for a deficit, over the 4 per symbol that the weakest phone needs. */
  private double measureReplayFrames(
      int contentionPercent, double airtimeDemand, int maxDeficit, boolean recovery) {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(10, 5, 7));
    venue.runFor(SECOND_US);
    ZoneSchedule planned = venue.getSchedule().getZone(0);
    double redundancy = 4;
    ZoneSchedule zone =
        new ZoneSchedule(
            planned.plan(),
            planned.measuredFromUs(),
            planned.probeInterval(),
            planned.blocks(),
            new Delivery(0.265, 0.265, 0.53, 0.6, 0.6, 1, 1, true),
            planned.controller(),
            new Load(
                planned.load().allocations(),
                List.of(),
                4000,
                4000,
                0,
                0,
                airtimeDemand,
                0.1,
                2 * redundancy,
                2 * redundancy,
                1,
                1,
                new SpareAirtime(contentionPercent, 1000)));
    ClusterPart part = new ClusterPart(zone, zone.blocks().get(0), venue.radio);
    TestSegment segment = network.origin.captureSegment(LIVE_ID, 180_000, false);
    GenerationInfo info = segment.getGeneration(1);
    ContentCatalogue.Entry entry =
        catalogue.addGeneration(0, info, segment.record(), segment.contents().get(1));
    ShareCutter cutter = new ShareCutter(new SplittableRandom(1));

    int deficit = Math.min(maxDeficit, info.getSymbolCount());
    double frameCount =
        Stream.generate(() -> cutter.cutReplayShare(0, entry, deficit, recovery, false, part, null))
            .limit(100)
            .mapToInt(share -> share.symbols().size() + share.recodedCount())
            .average()
            .orElseThrow();

    return frameCount / (redundancy * deficit * part.getSlotShare());
  }

  /**
   * Returns the span of each symbol of one layer, if every {@code interval}th segment is relayed.
   */
  private List<Integer> listSpans(int blockCount, boolean keyLayer, int interval) {
    ClusterPart part = createPart(blockCount);
    ShareCutter cutter = new ShareCutter(new SplittableRandom(1));
    network.origin.format = new StreamFormat(SEGMENT_MS, SEGMENT_MS, List.of(4000));
    List<Integer> spans = new ArrayList<>();
    for (int number = 0; number < 20; number++) {
      network.runFor(1000L * SEGMENT_MS);
      TestSegment segment = network.origin.captureSegment(LIVE_ID, 40_000, false);
      for (int index = 0; index < 2 && number % interval == 0; index++) {
        GenerationInfo info = segment.getGeneration(index);
        ContentCatalogue.Entry entry =
            catalogue.addGeneration(
                network.getNowUs(), info, segment.record(), segment.contents().get(index));
        Share share =
            cutter.cutLiveShare(network.getNowUs(), entry, part, PLAYOUT_DELAY_MS, 0, false);
        if (info.keyLayer() == keyLayer) {
          share.symbols().forEach(symbol -> spans.add(getSpan(symbol.get())));
        }
      }
    }
    return spans;
  }

  private static ClusterPart createPart(int blockCount) {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(blockCount, 5, 7));
    venue.setDelivery(0.3);
    venue.runFor(10 * SECOND_US);
    ZoneSchedule zone = venue.getSchedule().getZone(0);
    return new ClusterPart(zone, zone.blocks().get(0), venue.radio);
  }

  private static int getSpan(byte[] bytes) {
    WindowSymbol symbol = WindowSymbol.parseSymbol(bytes, 0, bytes.length, 0);
    return symbol == null ? 1 : symbol.span();
  }
}

package org.gareplay.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.roster.Design.Feature.EDGE_SELECTION;
import static org.gareplay.protocol.roster.Design.Feature.OVERDUE_HEARTBEATS;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the roster in a {@link BlockModel}, under the assumptions of journal/roster.md. */
class RosterPropertyTest {
  private static final int SEED_COUNT = 400;
  private static final int SPARE_COUNT = 3;

  @Test
  void overlappingFaults_areReplacedWithinTheBoundAndLeaveFiveSenders() {
    int failoverCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      FaultRun run = new FaultRun(seed, Design.CHOSEN, SPARE_COUNT);
      assertThat(run.listBoundViolations()).as("seed %d", seed).isEmpty();
      assertThat(run.hasConverged()).as("convergence of seed %d", seed).isTrue();
      failoverCount += run.block.meter.listFailovers(0).size();
    }
    assertThat(failoverCount).isGreaterThan(2 * SEED_COUNT);
  }

  static Stream<Named<Design>> listLateDesigns() {
    Design chosen = Design.CHOSEN;
    return Stream.of(
        Named.of("evidence timeout of 1 s", chosen.withEvidenceTimeout(1_000_000)),
        Named.of("rank step of 300 ms", chosen.withRankStep(300_000)),
        Named.of(
            "no overdue heartbeats", chosen.withoutFeatures(OVERDUE_HEARTBEATS, EDGE_SELECTION)),
        Named.of(
            "only three standbys",
            chosen.withSelector(RosterPropertyTest::selectAmongEightPhones)));
  }

  private static Selection selectAmongEightPhones(
      Roster roster, Evidence evidence, Timeouts timeouts, long nowUs) {
    Roster truncated = new Roster(0, 0, roster.phoneIds().subList(0, 8), roster.senderCount());
    return Selection.selectSenders(truncated, evidence, timeouts, nowUs);
  }

  @ParameterizedTest
  @MethodSource("listLateDesigns")
  void plantedDelay_violatesTheBound(Design design) {
    assertThat(streamRuns(design).anyMatch(run -> !run.listBoundViolations().isEmpty())).isTrue();
  }

  @Test
  void plantedStandbysThatNeverYield_doNotConverge() {
    Design design =
        Design.CHOSEN.withSelector(
            (roster, evidence, timeouts, nowUs) -> {
              Selection selection = Selection.selectSenders(roster, evidence, timeouts, nowUs);
              Map<Integer, Integer> positionsById = new HashMap<>(selection.positionsById());
              roster.getStandbyIds().stream()
                  .filter(id -> evidence.getExpiryUs(id, timeouts) > nowUs)
                  .forEach(id -> positionsById.putIfAbsent(id, 0));
              return new Selection(positionsById, selection.validUntilUs());
            });

    assertThat(streamRuns(design).anyMatch(run -> !run.hasConverged())).isTrue();
  }

  @Test
  void crashesOnMatchDay_haveAMedianOfAtMost450Ms() {
    long[] timesMs =
        RosterStudy.measureFailoversMs(
            Conditions.MATCH_DAY, Design.CHOSEN, Fault.CRASH, false, 100);

    assertThat(timesMs).hasSizeGreaterThan(250);
    assertThat(timesMs[timesMs.length / 2]).isLessThanOrEqualTo(450);
    assertThat(timesMs[timesMs.length - 1]).isLessThanOrEqualTo(1000);
  }

  @Test
  void matchDayWithoutFaults_replacesNoHeadAndAddsLittleAirtime() {
    RosterStudy.IdleCost cost = RosterStudy.measureIdleCost(Conditions.MATCH_DAY, Design.CHOSEN, 5);

    assertThat(cost.replacementCount()).isZero();
    assertThat(cost.airtimePercent()).isBetween(0.0, 2.0);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "TRANSMITTER"})
  void forgedFramesUnderEveryAddress_doNotHideALossOnAFastTower(Fault fault) {
    long[] timesMs =
        RosterStudy.measureFailoversMs(Conditions.BURSTY, Design.CHOSEN, fault, true, 5);

    assertThat(timesMs).hasSize(15);
    assertThat(timesMs[timesMs.length - 1]).isLessThanOrEqualTo(1000);
  }

  @Test
  void outageOfBothEdges_leavesTheHeadsAsTheOnlySenders() {
    BlockModel block = new BlockModel(Conditions.MATCH_DAY, Design.CHOSEN, new SplittableRandom(1));
    block.phones.forEach(ModelPhone::disableOutages);
    block.events.runUntil(3_000_000);
    block.edges.forEach(edge -> edge.isCrashed = true);
    block.events.runUntil(10_000_000);

    assertThat(block.meter.startCount).isEqualTo(Conditions.HEAD_COUNT);
    assertThat(block.listWorkingPhones(true)).isEqualTo(block.phones.subList(0, 5));
  }

  private static Stream<FaultRun> streamRuns(Design design) {
    return LongStream.range(0, SEED_COUNT)
        .mapToObj(seed -> new FaultRun(seed, design, SPARE_COUNT));
  }
}

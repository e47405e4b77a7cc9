package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.SplittableRandom;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the controller alone, with a load that always takes its whole capacity. */
class RadioControllerTest {
  private static final long STEP_US = 200_000;
  private static final double GOODPUT_KBPS = 10_000;
  private static final double FAILING_LOSS_LEVEL = 5;

  private RadioController controller = RadioController.INITIAL;
  private long nowUs = 1000 * SECOND_US;
  private boolean provisional;
  private boolean quiet;

  @Test
  void shouldStartAtHalfAndReachGoodputWithinFiveSeconds() {
    provisional = true;
    assertThat(runFor(3, GOODPUT_KBPS, Double.NaN)).isEqualTo(GOODPUT_KBPS / 2);

    provisional = false;
    assertThat(runFor(2, GOODPUT_KBPS, 0)).isBetween(0.6 * GOODPUT_KBPS, 0.8 * GOODPUT_KBPS);
    assertThat(runFor(3, GOODPUT_KBPS, 0)).isCloseTo(GOODPUT_KBPS, within(1.0));
  }

  @Test
  void shouldPauseSlowStartInQuietScene() {
    quiet = true;

    assertThat(runFor(60, GOODPUT_KBPS, 0)).isEqualTo(GOODPUT_KBPS / 2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.5})
  void shouldFallAtOnceAndReturnWithinTenSeconds(double factor) {
    runFor(30, GOODPUT_KBPS, 0);

    assertThat(runFor(0.2, factor * GOODPUT_KBPS, 0)).isEqualTo(factor * GOODPUT_KBPS);
    runFor(4, factor * GOODPUT_KBPS, 0);
    assertThat(runFor(0.2, GOODPUT_KBPS, 0)).isLessThan((factor + 0.1) * GOODPUT_KBPS);
    assertThat(runFor(9.8, GOODPUT_KBPS, 0)).isGreaterThan(0.9 * GOODPUT_KBPS);
  }

  @Test
  void shouldHoldCapacityAfterFall() {
    runFor(30, GOODPUT_KBPS, 0);

    runFor(0.6, GOODPUT_KBPS / 4, 0);

    assertThat(runFor(3, GOODPUT_KBPS, 0)).isEqualTo(GOODPUT_KBPS / 4);
  }

  @Test
  void shouldNotRiseWhileLossesApproachTheLimit() {
    runFor(30, GOODPUT_KBPS / 2, 0.6);

    assertThat(runFor(30, GOODPUT_KBPS, 0.6)).isCloseTo(GOODPUT_KBPS / 2, within(1.0));
  }

  @Test
  void shouldNotBlameLowerLoadForLateReportsOnOneThatExceededTheGoodput() {
    runFor(30, GOODPUT_KBPS, 0);
    runFor(4, GOODPUT_KBPS / 2, 0);

    assertThat(runFor(2, GOODPUT_KBPS / 2, FAILING_LOSS_LEVEL)).isEqualTo(GOODPUT_KBPS / 2);
  }

  @Test
  void shouldIgnoreLossesOfOneLateSegment() {
    runFor(30, GOODPUT_KBPS, 0);

    assertThat(runFor(1.4, GOODPUT_KBPS, FAILING_LOSS_LEVEL)).isCloseTo(GOODPUT_KBPS, within(1.0));
  }

  @Test
  void shouldStepDownOnceForOneDisturbanceAndReturnWithinTenSeconds() {
    runFor(30, GOODPUT_KBPS, 0);

    assertThat(runFor(4, GOODPUT_KBPS, FAILING_LOSS_LEVEL))
        .isBetween(0.8 * GOODPUT_KBPS, 0.9 * GOODPUT_KBPS);
    assertThat(controller.protection()).isGreaterThan(1);
    assertThat(runFor(10, GOODPUT_KBPS, 0)).isGreaterThan(0.95 * GOODPUT_KBPS);
    assertThat(controller.protection()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.6, 0.9})
  void shouldRarelyRetryLoadThatKeepsFailing(double sustainableShare) {
    int failingStepCount = 0;
    double sumKbps = 0;
    int stepCount = 3000;
    for (int step = -stepCount / 10; step < stepCount; step++) {
      boolean failing = controller.capacityKbps() > sustainableShare * GOODPUT_KBPS;
      double kbps = runFor(0.2, GOODPUT_KBPS, failing ? FAILING_LOSS_LEVEL : 0);
      failingStepCount += step >= 0 && failing ? 1 : 0;
      sumKbps += step >= 0 ? kbps : 0;
    }

    assertThat(failingStepCount).isLessThan(stepCount / 10);
    assertThat(sumKbps / stepCount).isGreaterThan(0.85 * sustainableShare * GOODPUT_KBPS);
  }

  @Test
  void shouldKeepCapacityWithinGoodputAndNeededFramesWithinAirtime() {
    SplittableRandom random = new SplittableRandom(1);
    double airtimeKbps = 2 * GOODPUT_KBPS;
    for (int count = 0; count < 2000; count++) {
      double weakShare = random.nextDouble(0.05, 0.9);
      double goodputKbps = weakShare * airtimeKbps;
      double kbps = runFor(random.nextDouble(0.2, 4), goodputKbps, random.nextDouble(1.5));
      double loadKbps = Math.max(400, kbps);

      assertThat(kbps).isBetween(0.0, goodputKbps + 1);
      assertThat(loadKbps * controller.getRedundancy(weakShare, loadKbps, airtimeKbps, 1))
          .isLessThan(0.91 * airtimeKbps);
    }
  }

  /** Returns the capacity afterwards. Each step passes the state through its wire format. */
  private double runFor(double seconds, double goodputKbps, double lossLevel) {
    for (long step = Math.round(seconds * SECOND_US / STEP_US); step > 0; step--) {
      nowUs += STEP_US;
      RadioController next =
          controller.addObservation(
              nowUs,
              STEP_US,
              new RadioController.Observation(
                  goodputKbps, lossLevel, controller.capacityKbps(), provisional, quiet));
      controller =
          RadioController.readFrom(new WireReader(next.writeTo(new WireWriter()).toByteArray()));
    }
    return controller.capacityKbps();
  }
}

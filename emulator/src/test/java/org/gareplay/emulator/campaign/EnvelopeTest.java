package org.gareplay.emulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.simulate.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates a contiguous range of the operating envelope's seeds. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("long-simulation")
class EnvelopeTest {
  @TempDir Path directory;

  /**
   * Up to seed 1,000, 294 to 299 is the range of six with the fewest phones and at least ten in
   * each. It was chosen before any of them ran.
   */
  @ParameterizedTest
  @ValueSource(longs = {294, 295, 296, 297, 298, 299})
  void seedHoldsAndRecovers(long seed) throws IOException {
    SeedResult result = runSeed(seed);

    assertThat(result.failures()).as(result.formatLine()).isEmpty();
  }

  /** Small blocks with slow downlinks recover 18 s of video, at an edge that has few permits. */
  @Test
  void sparseVenueRecoversInTime() throws IOException {
    SeedResult result = runSeed(90817);

    assertThat(result.failures()).as(result.formatLine()).isEmpty();
  }

  /** Half of a block walks away, and the top rendition fails right after a cold start. */
  @Test
  void venueWithScatteredBlockRecovers() throws IOException {
    SeedResult result = runSeed(960305);

    assertThat(result.failures()).as(result.formatLine()).isEmpty();
  }

  private SeedResult runSeed(long seed) throws IOException {
    ScenarioRunner runner = (scenario, output) -> Simulation.runSimulation(scenario, output, 1);
    return new Campaign(runner, directory, ScenarioGenerator.Options.WHOLE_ENVELOPE, false)
        .runSeed(seed);
  }
}

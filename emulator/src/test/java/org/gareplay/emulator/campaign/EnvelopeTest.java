package org.gareplay.emulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.simulate.Simulation;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates contiguous ranges of the operating envelope's seeds. */
@Execution(ExecutionMode.CONCURRENT)
class EnvelopeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void seedHasNoFailure(long seed) throws IOException {
    SeedResult result = runSeed(seed);

    assertThat(result.failures()).as(result.formatLine()).isEmpty();
  }

  /** Up to seed 1,000, this is the range of six with the fewest phones and at least ten in each. */
  @ParameterizedTest
  @ValueSource(longs = {830, 831, 832, 833, 834, 835})
  void seedHolds(long seed) throws IOException {
    SeedResult result = runSeed(seed);

    assertThat(result.failures().keySet()).as(result.formatLine()).isSubsetOf(Failure.UNRECOVERED);
  }

  private SeedResult runSeed(long seed) throws IOException {
    ScenarioRunner runner = (scenario, output) -> Simulation.runSimulation(scenario, output, 1);
    return new Campaign(runner, directory, ScenarioGenerator.Options.WHOLE_ENVELOPE, false)
        .runSeed(seed);
  }
}

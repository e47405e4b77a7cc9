package org.gareplay.emulator.experiment;

import java.io.IOException;
import java.nio.file.Path;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;

/** Runs one scenario to completion. Implementations must allow concurrent calls. */
@FunctionalInterface
public interface ScenarioRunner {
  Report runScenario(Scenario scenario, Path outputDirectory) throws IOException;
}

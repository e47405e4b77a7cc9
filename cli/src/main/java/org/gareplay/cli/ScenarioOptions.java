package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The scenario file and its overrides, as a picocli mixin. */
public final class ScenarioOptions {
  @Parameters(index = "0", paramLabel = "SCENARIO", description = "Scenario file (JSON).")
  private Path file;

  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "Overrides a scenario value, for example streams.0.mbps=8.")
  private List<String> assignments = new ArrayList<>();

  public Scenario readScenario() throws IOException {
    return ScenarioParser.readFile(file, assignments);
  }
}

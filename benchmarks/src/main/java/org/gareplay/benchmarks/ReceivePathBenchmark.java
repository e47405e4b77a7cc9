package org.gareplay.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.emulator.simulate.SimulationOptions;

/**
 * Records one member's inputs in a simulation, and runs {@link ReceivePathReplay} on them in a JVM
 * with a phone's heap. The simulation's own heap of gigabytes would add page faults to the figure;
 * see journal/receive-path.md.
 */
public final class ReceivePathBenchmark {
  private static final Path OUTPUT_DIRECTORY = Path.of("benchmarks/target/receive-path");

  private ReceivePathBenchmark() {}

  /** Each argument is a PATH=VALUE override of scenarios/cluster.json. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Scenario scenario =
        ScenarioParser.readFile(Path.of("scenarios/cluster.json"), List.of(arguments));
    PhoneRecorder recorder = new PhoneRecorder();
    Simulation.runSimulation(
        scenario, SimulationOptions.createDefault(OUTPUT_DIRECTORY, 1), recorder);
    Path file = OUTPUT_DIRECTORY.resolve("member.recording");
    RecordingFile.writeFile(file, recorder.selectMember());
    ProcessBuilder replay =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms32m",
            "-Xmx32m",
            "-XX:+UseSerialGC",
            "-Dslf4j.internal.verbosity=ERROR",
            "-cp",
            System.getProperty("java.class.path"),
            ReceivePathReplay.class.getName(),
            file.toString());
    System.exit(replay.inheritIO().start().waitFor());
  }
}

package org.gareplay.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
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
  private static final String SEGMENT_OVERRIDE = "streams.0.segment_ms=";

  private ReceivePathBenchmark() {}

  /**
   * Each argument is a PATH=VALUE override of scenarios/cluster.json. Unless one sets the segment
   * duration, both 2 s and 200 ms are measured.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<String> overrides = List.of(arguments);
    if (overrides.stream().anyMatch(override -> override.startsWith(SEGMENT_OVERRIDE))) {
      measureScenario(overrides);
      return;
    }
    for (int segmentMs : new int[] {2000, 200}) {
      System.out.println("Segments of " + segmentMs + " ms");
      measureScenario(
          Stream.concat(overrides.stream(), Stream.of(SEGMENT_OVERRIDE + segmentMs)).toList());
    }
  }

  /** Prints the rate of distinct input times, and how long frames waited for their batches. */
  private static void printWakeups(PhoneRecorder.Recording member) {
    List<PhoneRecorder.Call> inputs =
        member.calls().stream().filter(call -> call.method().getName().startsWith("on")).toList();
    LongSummaryStatistics wakeupTimesUs =
        inputs.stream().mapToLong(call -> (long) call.values()[0]).distinct().summaryStatistics();
    LongSummaryStatistics delaysUs =
        inputs.stream()
            .filter(call -> call.method().getName().equals("onRadioFrame"))
            .mapToLong(call -> (long) call.values()[0] - (long) call.values()[1])
            .summaryStatistics();
    double durationS = (wakeupTimesUs.getMax() - wakeupTimesUs.getMin()) / 1e6;
    System.out.printf(
        "Wakeups: %.0f a second, for %.0f frames%n",
        wakeupTimesUs.getCount() / durationS, delaysUs.getCount() / durationS);
    System.out.printf(
        "Delay of a frame: mean %.1f ms, maximum %.1f ms%n",
        delaysUs.getAverage() / 1e3, delaysUs.getMax() / 1e3);
  }

  private static void measureScenario(List<String> overrides)
      throws IOException, InterruptedException {
    Scenario scenario = ScenarioParser.readFile(Path.of("scenarios/cluster.json"), overrides);
    PhoneRecorder recorder = new PhoneRecorder();
    Simulation.runSimulation(
        scenario, SimulationOptions.createDefault(OUTPUT_DIRECTORY, 1), recorder);
    Path file = OUTPUT_DIRECTORY.resolve("member.recording");
    PhoneRecorder.Recording member = recorder.selectMember();
    RecordingFile.writeFile(file, member);
    printWakeups(member);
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
    int exitCode = replay.inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException("the replay ended with exit code " + exitCode);
    }
  }
}

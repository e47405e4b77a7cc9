package org.gareplay.emulator.simulate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import org.gareplay.emulator.channel.TransmitListener;
import org.gareplay.emulator.channel.WindowExecutor;
import org.gareplay.emulator.harness.Harness;
import org.gareplay.emulator.harness.ProtocolPlugins;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.report.CapacityScorer;
import org.gareplay.emulator.report.Measurements;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.report.RunRecorder;
import org.gareplay.emulator.scenario.Scenario;

/**
 * Runs a scenario in virtual time, as a conservative parallel discrete-event simulation. No node
 * affects another sooner than one window later, so all nodes run each window independently.
 */
public final class Simulation {
  /** The lookahead: the time that a frame takes from the application to the radio's MAC. */
  static final int WINDOW_US = 500;

  private static final long PROGRESS_INTERVAL_US = 100_000;

  private final VirtualDriver driver;
  private final Harness harness;
  private final WindowExecutor executor;

  /** The servers, and then the tasks of the radios. */
  private final List<WindowTask> tasks;

  private final int serverTaskCount;
  private final EffectQueue[] effectsByThread;
  private final TransmitListener transmitListener;
  private final PhaseTimer timer = new PhaseTimer();
  private final ParallelPhaseProfile profile;
  private final CapacityScorer capacityScorer;

  private Simulation(
      Scenario scenario, VirtualDriver driver, WindowExecutor executor, int threadCount) {
    capacityScorer = new CapacityScorer(scenario.streams(), scenario.warmupS());
    this.driver = driver;
    this.executor = executor;
    harness = driver.context.harness();
    tasks = new ArrayList<>(driver.listServerTasks());
    serverTaskCount = tasks.size();
    tasks.addAll(driver.listRadioTasks());
    effectsByThread = new EffectQueue[threadCount];
    Arrays.setAll(effectsByThread, index -> new EffectQueue());
    profile =
        new ParallelPhaseProfile(
            threadCount, tasks.stream().map(task -> task.getClass().getSimpleName()).toList());
    transmitListener =
        (sender, startUs, frame) -> {
          harness.onTransmit(sender, startUs, frame);
          driver.context.trace().onTransmit(sender, startUs, frame);
        };
  }

  /** Runs a scenario without diagnostics. Several runs may share a JVM. */
  public static Report runSimulation(Scenario scenario, Path outputDirectory, int threadCount)
      throws IOException {
    return runSimulation(scenario, SimulationOptions.createDefault(outputDirectory, threadCount));
  }

  public static Report runSimulation(Scenario scenario, SimulationOptions options)
      throws IOException {
    return runSimulation(scenario, options, ProtocolPlugins.getPlugin(scenario.protocol()));
  }

  /** Runs {@code plugin}, which must use the wire format of the scenario's protocol. */
  public static Report runSimulation(
      Scenario scenario, SimulationOptions options, ProtocolPlugin plugin) throws IOException {
    long startNs = System.nanoTime();
    try (WindowExecutor executor = new WindowExecutor(options.threadCount());
        VirtualDriver driver = new VirtualDriver(scenario, options, plugin, executor)) {
      Simulation simulation = new Simulation(scenario, driver, executor, options.threadCount());
      try {
        simulation.runWindows(options.progressListener());
      } catch (IllegalArgumentException e) {
        // The scenario is valid at this point, so the caller must not report bad input.
        throw new IllegalStateException("simulation failed", e);
      }
      Harness harness = driver.context.harness();
      if (options.phoneCsv()) {
        harness.writePhoneCsv(
            options.outputDirectory().resolve(RunRecorder.PHONES_FILE_NAME),
            VirtualServer.EPOCH_US);
      }
      if (options.traceRangeS() != null) {
        driver
            .context
            .trace()
            .writeFile(options.outputDirectory().resolve(RunRecorder.TRACE_FILE_NAME));
      }
      double wallS = (System.nanoTime() - startNs) / 1e9;
      Map<String, Object> extras = new TreeMap<>(simulation.capacityScorer.getScores());
      extras.put("wall_s_by_phase", simulation.timer.getSecondsByPhase());
      extras.put("parallel_phase", simulation.profile.createSummary());
      return harness.finishRun(
          new Measurements.Run("simulate", driver.getPayloadPhoneCount(), wallS),
          options.payloadMode() == SimulationOptions.PayloadMode.COUNT
              ? List.of("Payload mode count ignores linear dependence; results are optimistic.")
              : List.of(),
          extras);
    }
  }

  private void runWindows(DoubleConsumer progressListener) {
    long nextProgressUs = PROGRESS_INTERVAL_US;
    long startUs = 0;
    while (startUs < harness.getEndUs()) {
      harness.advanceTo(startUs);
      long endUs =
          Math.min(startUs + WINDOW_US, Math.min(harness.getNextEventUs(), harness.getEndUs()));
      runWindow(startUs, endUs);
      if (endUs / 1_000_000 > startUs / 1_000_000) {
        capacityScorer.addSecond(driver.listEdgeStatuses());
      }
      startUs = endUs;
      if (startUs >= nextProgressUs) {
        progressListener.accept(startUs / 1e6);
        nextProgressUs += PROGRESS_INTERVAL_US;
      }
    }
  }

  private void runWindow(long startUs, long endUs) {
    timer.endPhase(PhaseTimer.Phase.HARNESS);
    harness.getTower().advanceTo(startUs);
    harness.getTower().deliverMessages(endUs, driver);
    timer.endPhase(PhaseTimer.Phase.TOWER);
    // Servers do not use the channel, so they run, and the workers wake, during its medium access.
    startTasks(0, serverTaskCount, startUs, endUs);
    timer.endPhase(PhaseTimer.Phase.NODES);
    harness.getChannel().runMediumAccess(endUs, transmitListener);
    timer.endPhase(PhaseTimer.Phase.MEDIUM_ACCESS);
    long phaseStartNs = System.nanoTime();
    startTasks(serverTaskCount, tasks.size(), startUs, endUs);
    executor.finishTasks();
    timer.endPhase(PhaseTimer.Phase.NODES);
    profile.recordWindow(phaseStartNs);
    timer.endPhase(PhaseTimer.Phase.PROFILE);
    for (int index = 1; index < effectsByThread.length; index++) {
      effectsByThread[index].moveEffects(effectsByThread[0]);
    }
    effectsByThread[0].applyEffects();
    timer.endPhase(PhaseTimer.Phase.EFFECTS);
    harness.flushHistory(endUs);
  }

  private void startTasks(int fromIndex, int toIndex, long startUs, long endUs) {
    executor.startTasks(
        toIndex - fromIndex,
        (threadIndex, offset) -> {
          WindowTask task = tasks.get(fromIndex + offset);
          long taskStartNs = System.nanoTime();
          task.runWindow(startUs, endUs);
          task.moveEffects(effectsByThread[threadIndex]);
          profile.recordTask(fromIndex + offset, taskStartNs, System.nanoTime());
        });
  }
}

package org.gareplay.emulator.realtime.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.MessageCodec;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.server.storage.Directories;

/** Loads and compiles the protocol and the models before time 0, by running a small simulation. */
public final class WarmUp {
  private static final int CODEC_ITERATION_COUNT = 3000;

  private static final String SCENARIO =
      """
      {"duration_s": 6, "warmup_s": 0, "origin": {"replicas": 1},
       "layout": [{"shape": "grid", "columns": 1, "rows": 1,
                   "width_m": 7.5, "height_m": 15, "phones": 6}]}
      """;

  private WarmUp() {}

  /** Warms up a process that serves {@code phoneCount} phones. */
  public static void runWarmUp(int phoneCount, Path parentDirectory) throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "warm-up-");
    try {
      List<String> assignments =
          phoneCount > 1
              ? List.of("duration_s=20", "layout.0.columns=6", "layout.0.phones=12")
              : List.of();
      Simulation.runSimulation(
          ScenarioParser.parseJson(SCENARIO, directory, assignments), directory, 1);
    } finally {
      Directories.deleteRecursively(directory);
    }
    for (int index = 0; index < CODEC_ITERATION_COUNT; index++) {
      MessageCodec.decodeMessage(
          MessageCodec.encodeMessage(new Message.TowerData(index, 0, new byte[index % 1500])));
    }
  }
}

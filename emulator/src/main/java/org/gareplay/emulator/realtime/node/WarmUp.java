package org.gareplay.emulator.realtime.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.MessageCodec;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.simulate.Simulation;

/** Loads and compiles the protocol and the models before time 0, by running a small simulation. */
public final class WarmUp {
  private static final int CODEC_ITERATION_COUNT = 3000;
  
  private static final String SCENARIO =
      """
      {"duration_s": %d, "warmup_s": 0, "origin": {"replicas": 1},
       "layout": [{"shape": "grid", "columns": %d, "rows": 1,
                   "width_m": 7.5, "height_m": 15, "phones": %d}]}
      """;

  private WarmUp() {}

  /** Warms up a process that serves {@code phoneCount} phones. */
  public static void runWarmUp(int phoneCount, Path parentDirectory) throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "warm-up-");
    try {
      String json =
          String.format(
              Locale.ROOT,
              SCENARIO,
              phoneCount > 1 ? 20 : 6,
              phoneCount > 1 ? 6 : 1, phoneCount > 1 ? 12 : 6);
      Simulation.runSimulation(ScenarioParser.parseJson(json, directory, List.of()), directory, 1);
    } finally {
      Directories.deleteRecursively(directory);
    }
    for (int index = 0; index < CODEC_ITERATION_COUNT; index++) {
      MessageCodec.decodeMessage(
          MessageCodec.encodeMessage(new Message.TowerData(index, 0, new byte[index % 1500])));
    }
    System.gc();
  }
}

package org.gareplay.cli;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.realtime.EmulationOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "medium",
    description = "Run the channel, the tower and the history of an emulation across machines.")
final class MediumCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private RealTimeOptions options;
  @Mixin private MediumOptions medium;

  @Option(
      names = "--phone-hosts",
      paramLabel = "COUNT",
      description = "Machines that run 'host --role phone' (default: 0, run them here).")
  private int phoneHostCount;

  @Option(
      names = "--edge-hosts",
      paramLabel = "COUNT",
      description = "Machines that run 'host --role edge' (default: 0, run them here).")
  private int edgeHostCount;

  @Option(
      names = "--origin-hosts",
      paramLabel = "COUNT",
      description = "Machines that run 'host --role origin' (default: 0, run them here).")
  private int originHostCount;

  @Option(
      names = "--delay-us",
      paramLabel = "US",
      description =
          "How far the channel runs behind real time. It must cover the one-way network delay (default: ${DEFAULT-VALUE}).")
  private int delayUs = EmulationOptions.DEFAULT_MEDIUM_DELAY_US;

  @Override
  public Integer call() throws IOException {
    Map<NodeId.Kind, Integer> hostCounts =
        Map.of(
            NodeId.Kind.PHONE,
            phoneHostCount,
            NodeId.Kind.EDGE,
            edgeHostCount,
            NodeId.Kind.ORIGIN,
            originHostCount);
    return options.runScenario(
        spec.commandLine(),
        new EmulationOptions.Network(medium.getAddress(), medium.getKeys(), hostCounts, delayUs));
  }
}

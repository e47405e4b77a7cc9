package org.gareplay.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "emulate",
    description = "Run a scenario in real time, as processes on this machine.")
final class EmulateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private RealTimeOptions options;

  @Override
  public Integer call() throws IOException {
    return options.runScenario(spec.commandLine(), null);
  }
}

package org.gareplay.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code gareplay} command. */
@Command(name = "gareplay", mixinStandardHelpOptions = true, subcommands = {})
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }
}

package org.gareplay.cli;

import org.gareplay.cli.demo.DemoCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The {@code gareplay} command. */
@Command(
    name = "gareplay",
    description = "Shares live video and replays phone-to-phone in an arena.",
    mixinStandardHelpOptions = true,
    versionProvider = VersionProvider.class,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      CampaignCommand.class,
      CheckCommand.class,
      CompareCommand.class,
      SearchCommand.class,
      SweepCommand.class,
      EdgeCommand.class,
      KeygenCommand.class,
      StatusCommand.class,
      DashboardCommand.class,
      SimulateCommand.class,
      PlanCommand.class,
      CalibrateCommand.class,
      OriginCommand.class,
      PublishCommand.class,
      ClipCommand.class,
      StreamCommand.class,
      ExportCommand.class,
      MatchCommand.class,
      TicketCommand.class,
      RotateKeyCommand.class,
      EmulateCommand.class,
      MediumCommand.class,
      HostCommand.class,
      PhoneCommand.class,
      ProfileCommand.class,
      LinkCommand.class,
      HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the command tree with its error handling. Tests can redirect its output. */
  public static CommandLine createCommandLine() {
    ErrorHandler errorHandler = new ErrorHandler();
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errorHandler)
        .setExecutionExceptionHandler(errorHandler);
  }
}

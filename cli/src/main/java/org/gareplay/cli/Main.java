package org.gareplay.cli;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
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
          SpoolCommand.class,
          ClipCommand.class,
          MomentCommand.class,
          StreamCommand.class,
          ExportCommand.class,
          ReportCommand.class,
          MatchCommand.class,
          TicketCommand.class,
          OperatorCommand.class,
          RotateKeyCommand.class,
          EmulateCommand.class,
          MediumCommand.class,
          HostCommand.class,
          PhoneCommand.class,
          LinkCommand.class,
          ProfileCommand.class,
          HelpCommand.class);

  private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();

  private Main() {}

  public static void main(String[] arguments) {
    // picocli builds each command's model by reflection, which would delay a short command.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type != HelpCommand.class
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    int exitCode = createCommandLine(named.isEmpty() ? COMMANDS : named).execute(arguments);
    if (exitCode == 0 && System.out.checkError()) {
      System.err.println("gareplay: cannot write to standard output");
      exitCode = ErrorHandler.EXIT_BAD_INPUT;
    }
    EXIT_CODE.complete(exitCode);
    System.exit(exitCode);
  }

  /** For a shutdown hook: ends the process with the command's exit code, not the signal's. */
  static void haltAfterCommand(Duration timeout) {
    EXIT_CODE.completeOnTimeout(
        ErrorHandler.EXIT_BAD_INPUT, timeout.toMillis(), TimeUnit.MILLISECONDS);
    Runtime.getRuntime().halt(EXIT_CODE.join());
  }

  /** Returns the command tree with its error handling. Tests can redirect its output. */
  public static CommandLine createCommandLine() {
    return createCommandLine(COMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> commands) {
    CommandLine commandLine = new CommandLine(new Main());
    commands.forEach(commandLine::addSubcommand);
    ErrorHandler errorHandler = new ErrorHandler();
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errorHandler)
        .setExecutionExceptionHandler(errorHandler);
  }
}

package org.gareplay.cli.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.gareplay.cli.dashboard.DashboardServer;
import org.gareplay.cli.fan.FanServer;
import org.gareplay.client.GaReplayClient;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.realtime.EmulationOptions;
import org.gareplay.emulator.realtime.ResourceStack;
import org.gareplay.emulator.realtime.node.Directories;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.capture.BuiltInCamera;
import org.gareplay.server.net.Address;
import org.gareplay.server.net.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description = {
      "Run a whole venue on this machine, with built-in video.",
      "Starts three origin replicas, two edges, the radio medium and the phones, and prints the URLs of the fan page and the dashboard."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final String SCENARIO =
      """
      {"duration_s": 1800,
       "layout": [{"shape": "disc", "radius_m": 12.5, "phones": 100}],
       "streams": [{"name": "main", "mbps": 4, "audience": 0.8},
                   {"name": "goal", "mbps": 1.5, "audience": 0.2}]}
      """;

  private static final int FULL_SIZE_CORE_COUNT = 4;
  private static final int REDUCED_PHONE_COUNT = 40;

  @Spec private CommandSpec spec;

  @Option(
      names = "--fan-port",
      paramLabel = "PORT",
      defaultValue = "8080",
      description = "Port of the fan page; 0 picks a free one (default: ${DEFAULT-VALUE}).")
  private int fanPort;

  @Option(
      names = "--dashboard-port",
      paramLabel = "PORT",
      defaultValue = "8090",
      description = "Port of the dashboard; 0 picks a free one (default: ${DEFAULT-VALUE}).")
  private int dashboardPort;

  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "Change the demo's scenario, such as layout.0.phones=60 or duration_s=3600.")
  private List<String> assignments = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = createScenario();
    Address fanAddress = new Address(Address.LOOPBACK_HOST, fanPort);
    Address dashboardAddress = new Address(Address.LOOPBACK_HOST, dashboardPort);
    checkPortIsFree("--fan-port", fanAddress);
    checkPortIsFree("--dashboard-port", dashboardAddress);
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Starting the origin, the edges, the radio medium and %d phones...%n",
        scenario.getPhoneCount());
    try (ResourceStack resources = new ResourceStack()) {
      Path directory = Files.createTempDirectory("gareplay-demo-");
      resources.addResource(() -> Directories.deleteRecursively(directory));
      Emulation emulation =
          resources.addResource(
              Emulation.start(
                  scenario,
                  new EmulationOptions(
                      directory,
                      EmulationOptions.DEFAULT_PHONES_PER_PROCESS,
                      /* warmUp= */ false,
                      /* interactive= */ true,
                      null)));
      BuiltInCamera.View[] views = BuiltInCamera.View.values();
      for (int index = 0; index < scenario.streams().size(); index++) {
        // Streams are ranked in the order of their first segments.
        resources
            .addResource(
                new DemoCamera(
                    emulation,
                    scenario.streams().get(index),
                    views[index % views.length],
                    directory.resolve("spool-" + index)))
            .awaitFirstSegment();
      }
      FanServer fanServer = resources.addResource(startFanServer(emulation, scenario, fanAddress));
      DashboardServer dashboard =
          resources.addResource(
              DashboardServer.start(
                  dashboardAddress,
                  emulation.getVenue(),
                  emulation.getKeys(),
                  new DemoVenue(emulation)));
      output.printf(
          "%nFan page:  %s/%n",
          new Address(Address.LOOPBACK_HOST, fanServer.getPort()).toHttpUri());
      output.printf(
          "Dashboard: %s/#token=%s%n",
          new Address(Address.LOOPBACK_HOST, dashboard.getPort()).toHttpUri(),
          emulation.getKeys().readToken(Role.ADMIN));
      output.printf(
          "%nThe demo stops on Ctrl-C or after %.0f s, and deletes %s.%n",
          scenario.durationS(), directory);
      Thread.sleep(
          (long) Math.max(0, 1000 * (scenario.durationS() - emulation.getSnapshot().timeS())));
    }
    return 0;
  }

  private Scenario createScenario() {
    List<String> allAssignments = new ArrayList<>(assignments);
    if (Runtime.getRuntime().availableProcessors() < FULL_SIZE_CORE_COUNT) {
      allAssignments.add(0, "layout.0.phones=" + REDUCED_PHONE_COUNT);
    }
    return ScenarioParser.parseJson(SCENARIO, Path.of(""), allAssignments);
  }

  /** Reports a busy port before the processes are started. */
  private static void checkPortIsFree(String option, Address address) throws IOException {
    try {
      new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress()).close();
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on " + address + ": " + e.getMessage() + "; choose another " + option, e);
    }
  }

  /** The fan's phone declines head duty, so the page shows what a member decoded from the radio. */
  private static FanServer startFanServer(Emulation emulation, Scenario scenario, Address address)
      throws IOException {
    int phoneId = scenario.getPhoneCount() - 1;
    Ticket ticket =
        Ticket.issueTicket(
            emulation.getKeys().readTicketSecret(),
            phoneId,
            emulation.getSnapshot().seats().get(phoneId).cluster());
    String stream = scenario.streams().isEmpty() ? null : scenario.streams().get(0).name();
    DutyLimits limits =
        new DutyLimits(
            /* headDutyAllowed= */ false,
            DutyLimits.DEFAULT.minBatteryLevel(),
            DutyLimits.DEFAULT.maxMobileBytes());
    GaReplayClient client = emulation.getLocalClient();
    client.setDutyLimits(limits);
    client.subscribeStream(stream);
    URI originApi = emulation.getVenue().origins().get(0).getHttpAddress().toHttpUri();
    return FanServer.start(
        client,
        new FanServer.Options(
            address.host(), address.port(), originApi, ticket.toToken(), stream, limits));
  }
}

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
import java.util.stream.IntStream;
import org.gareplay.client.GaReplayClient;
import org.gareplay.emulator.demo.DemoMatch;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.player.FanServer;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.api.SeasonSeats;
import org.gareplay.server.dashboard.DashboardServer;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.ResourceStack;
import org.gareplay.server.transport.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description = {
      "Run a whole venue on this machine, with built-in video.",
      "Starts three origin replicas, two edges, the radio medium and the phones, and prints the URLs of the fan page and the dashboard."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final int MIN_MATCH_S = 10;
  private static final int MAX_MATCH_S = 86_400;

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

  @Option(
      names = "--match-s",
      paramLabel = "SECONDS",
      defaultValue = "1800",
      description =
          "Delete the stored video and start a new match after this long (default: ${DEFAULT-VALUE}).")
  private int matchDurationS;

  private volatile boolean exiting;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (matchDurationS < MIN_MATCH_S || matchDurationS > MAX_MATCH_S) {
      throw new ParameterException(
          spec.commandLine(),
          "--match-s is " + matchDurationS + ", expected " + MIN_MATCH_S + " to " + MAX_MATCH_S);
    }
    Scenario scenario = DemoMatch.createScenario(matchDurationS, assignments);
    checkPortIsFree("--fan-port", new Address(Address.LOOPBACK_HOST, fanPort));
    checkPortIsFree("--dashboard-port", new Address(Address.LOOPBACK_HOST, dashboardPort));
    try (ResourceStack resources = new ResourceStack()) {
      // All matches share the keys and the ports, so that open pages keep working.
      Path keyDirectory = createTemporaryDirectory(resources).resolve("keys");
      KeyGenerator.generateKeys(keyDirectory, List.of());
      resources.addResource(() -> exiting = true);
      do {
        runMatch(scenario, new KeyDirectory(keyDirectory));
      } while (isEndless() && !exiting);
    }
    return 0;
  }

  private boolean isEndless() {
    return assignments.stream().noneMatch(assignment -> assignment.startsWith("duration_s="));
  }

  /** Runs one match. The origin keeps a whole match, so only its end frees the disk and memory. */
  private void runMatch(Scenario scenario, KeyDirectory keys)
      throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Starting the origin, the edges, the radio medium and %d phones...%n",
        scenario.getPhoneCount());
    // An emulated phone's identifier is its index, which is that seat's of block 0.
    new SeasonSeats(keys)
        .registerSeats(
            IntStream.range(0, Math.min(scenario.getPhoneCount(), Seat.SEATS_PER_ROW))
                .mapToObj(number -> IssuedSeat.createNumberedSeat(0, number))
                .toList());
    try (ResourceStack resources = new ResourceStack()) {
      Path directory = createTemporaryDirectory(resources);
      DemoMatch match = new DemoMatch(scenario, keys, directory, resources);
      startPages(match, scenario, resources);
      output.printf(
          "%nThe demo stops on Ctrl-C. After %.0f s it deletes %s and %s.%n",
          scenario.durationS(), directory, isEndless() ? "starts a new match" : "stops");
      match.awaitEnd(this::reportFailure);
    }
  }

  /** Ctrl-C also ends the child processes, which is no failure. */
  private void reportFailure(String failure) {
    if (!exiting) {
      spec.commandLine().getErr().println("gareplay: " + failure);
    }
  }

  private static Path createTemporaryDirectory(ResourceStack resources) throws IOException {
    Path directory = Files.createTempDirectory("gareplay-demo-");
    resources.addResource(() -> Directories.deleteRecursively(directory));
    return directory;
  }

  /** Starts the fan page and the dashboard, and prints their URLs. */
  private void startPages(DemoMatch match, Scenario scenario, ResourceStack resources)
      throws IOException {
    Emulation emulation = match.getEmulation();
    fanPort =
        resources
            .addResource(
                startFanServer(emulation, scenario, new Address(Address.LOOPBACK_HOST, fanPort)))
            .getPort();
    DashboardServer dashboard =
        DashboardServer.start(
            new Address(Address.LOOPBACK_HOST, dashboardPort),
            emulation.getVenue(),
            emulation.getKeys(),
            match.createDashboardVenue());
    dashboardPort = resources.addResource(dashboard).getPort();
    spec.commandLine()
        .getOut()
        .printf(
            "%nFan page:  %s/%nDashboard: %s/#token=%s%n",
            new Address(Address.LOOPBACK_HOST, fanPort).toHttpUri(),
            new Address(Address.LOOPBACK_HOST, dashboardPort).toHttpUri(),
            emulation.getKeys().readToken(Role.ADMIN));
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
    List<URI> originApis = emulation.getVenue().listOriginApis();
    return FanServer.start(
        client,
        new FanServer.Options(
            address.host(), address.port(), originApis, ticket.toToken(), stream, limits));
  }
}

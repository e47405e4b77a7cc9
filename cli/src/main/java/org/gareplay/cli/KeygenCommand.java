package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.api.SeasonSeats;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "keygen",
    description = {
      "Create the keys, tokens, certificates and tickets of a deployment.",
      "Existing files are kept. If the venue file does not exist, a one-machine example is written."
    })
final class KeygenCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Also issue a certificate for this host, such as the dashboard's. Repeatable.")
  private List<String> extraHosts = new ArrayList<>();

  @Option(
      names = "--tickets",
      paramLabel = "FILE",
      description = "Write season tickets, which are valid in every match, to this new CSV file.")
  private @Nullable Path ticketFile;

  @Option(
      names = "--seats",
      paramLabel = "FILE",
      description =
          "Issue the tickets for this CSV file's seats. Columns: block and seat, and optionally row, stand, tier and section.")
  private @Nullable Path seatFile;

  @Option(
      names = "--tickets-per-block",
      paramLabel = "N",
      defaultValue = "100",
      description = "Tickets for each seat block (default: ${DEFAULT-VALUE}).")
  private int ticketsPerBlock;

  @Override
  public Integer call() throws IOException {
    checkOptions();
    boolean hasVenue = !Files.notExists(deployment.getVenuePath());
    VenueFile venue = hasVenue ? deployment.readVenue() : createExampleVenue();
    // Invalid input is found before any file is created.
    SeatList seats = seatFile == null ? null : SeatList.readFile(seatFile, venue.blocks().size());
    if (ticketFile != null && Files.exists(ticketFile, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(ticketFile.toString());
    }
    PrintWriter output = spec.commandLine().getOut();
    if (!hasVenue) {
      try (StagedPath staged = new StagedPath(deployment.getVenuePath())) {
        venue.writeFile(staged.getPath());
        staged.commitContent();
      }
      output.println("created " + deployment.getVenuePath());
    }
    List<String> tlsHosts =
        Stream.concat(
                Stream.concat(venue.origins().stream(), venue.edges().stream())
                    .map(VenueFile.Node::host),
                extraHosts.stream())
            .filter(host -> new Address(host, 0).usesTls())
            .distinct()
            .toList();
    List<Path> keyFiles = KeyGenerator.generateKeys(deployment.getKeys().path(), tlsHosts);
    keyFiles.forEach(file -> output.println("created " + file));
    if (ticketFile != null) {
      writeTickets(ticketFile, venue.blocks().size(), seats);
      output.println("created " + ticketFile);
      output.println(
          "copy "
              + deployment.getKeys().path().resolve(SeasonSeats.DIRECTORY_NAME)
              + " to each origin, which needs it to revoke these tickets by seat");
    } else if (hasVenue && keyFiles.isEmpty()) {
      output.println(deployment.getKeys().path() + " is complete; nothing created");
    }
    return 0;
  }

  private void checkOptions() {
    if (ticketsPerBlock < 1 || ticketsPerBlock > Seat.SEATS_PER_ROW) {
      throw new IllegalArgumentException(
          "--tickets-per-block must be in [1, " + Seat.SEATS_PER_ROW + "], got " + ticketsPerBlock);
    }
    boolean hasCount = spec.commandLine().getParseResult().hasMatchedOption("--tickets-per-block");
    if (seatFile != null && (ticketFile == null || hasCount)) {
      throw new IllegalArgumentException(
          "--seats needs --tickets, and excludes --tickets-per-block");
    }
  }

  private void writeTickets(Path file, int blockCount, @Nullable SeatList seats)
      throws IOException {
    TicketTable table = new TicketTable(deployment.getKeys(), blockCount);
    try (StagedPath staged = new StagedPath(file)) {
      KeyGenerator.writeSecretFile(
          staged.getPath(),
          seats == null ? table.formatNumberedSeats(ticketsPerBlock) : table.formatSeatList(seats));
      staged.commitContent();
    }
  }

  private static VenueFile createExampleVenue() {
    return new VenueFile(
        VenueFile.VERSION,
        new VenueFile.Radio(20, 54, 15),
        new VenueFile.Tower(2, 100, 25),
        IntStream.range(0, 3)
            .mapToObj(
                id -> new VenueFile.Node(Address.LOOPBACK_HOST, 7100 + id, 8100 + id, 8443 + id))
            .toList(),
        IntStream.range(0, 2)
            .mapToObj(id -> new VenueFile.Node(Address.LOOPBACK_HOST, 7200 + id, 8200 + id))
            .toList(),
        List.of(new VenueFile.Block(0, 0, 0)));
  }
}

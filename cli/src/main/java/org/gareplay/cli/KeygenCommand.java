package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.venue.Ticket;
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
  /** Phone identifiers are {@code block * MAX_TICKETS_PER_BLOCK + seat}, so reissuing is stable. */
  private static final int MAX_TICKETS_PER_BLOCK = 1000;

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
      description = "Write fans' ticket tokens to this new CSV file.")
  private @Nullable Path ticketFile;

  @Option(
      names = "--tickets-per-block",
      paramLabel = "N",
      defaultValue = "100",
      description = "Tickets for each seat block (default: ${DEFAULT-VALUE}).")
  private int ticketsPerBlock;

  @Override
  public Integer call() throws IOException {
    if (ticketsPerBlock < 1 || ticketsPerBlock > MAX_TICKETS_PER_BLOCK) {
      throw new IllegalArgumentException(
          "--tickets-per-block must be in [1, "
              + MAX_TICKETS_PER_BLOCK
              + "], got "
              + ticketsPerBlock);
    }
    List<Path> createdFiles = new ArrayList<>();
    if (Files.notExists(deployment.getVenuePath())) {
      createExampleVenue().writeFile(deployment.getVenuePath());
      createdFiles.add(deployment.getVenuePath());
    }
    VenueFile venue = deployment.readVenue();
    List<String> tlsHosts =
        Stream.concat(
                Stream.concat(venue.origins().stream(), venue.edges().stream())
                    .map(VenueFile.Node::host),
                extraHosts.stream())
            .filter(host -> new Address(host, 0).usesTls())
            .distinct()
            .toList();
    createdFiles.addAll(KeyGenerator.generateKeys(deployment.getKeys().path(), tlsHosts));
    if (ticketFile != null) {
      KeyGenerator.writeSecretFile(ticketFile, formatTickets(venue.blocks().size()));
      createdFiles.add(ticketFile);
    }
    PrintWriter output = spec.commandLine().getOut();
    createdFiles.forEach(file -> output.println("created " + file));
    if (createdFiles.isEmpty()) {
      output.println(deployment.getKeys().path() + " is complete; nothing created");
    }
    return 0;
  }

  private String formatTickets(int blockCount) throws IOException {
    byte[] secret = deployment.getKeys().readTicketSecret();
    StringBuilder csv = new StringBuilder("block,seat,token\n");
    for (int block = 0; block < blockCount; block++) {
      for (int seat = 0; seat < ticketsPerBlock; seat++) {
        Ticket ticket = Ticket.issueTicket(secret, block * MAX_TICKETS_PER_BLOCK + seat, block);
        csv.append(block)
            .append(',')
            .append(seat)
            .append(',')
            .append(ticket.toToken())
            .append('\n');
      }
    }
    return csv.toString();
  }

  private static VenueFile createExampleVenue() {
    return new VenueFile(
        VenueFile.VERSION,
        new VenueFile.Radio(20, 54, 15),
        new VenueFile.Tower(2, 100, 25),
        createLoopbackNodes(3, 7100),
        createLoopbackNodes(2, 7200),
        List.of(new VenueFile.Block(0, 0, 0)));
  }

  private static List<VenueFile.Node> createLoopbackNodes(int nodeCount, int firstPort) {
    return IntStream.range(firstPort, firstPort + nodeCount)
        .mapToObj(port -> new VenueFile.Node(Address.LOOPBACK_HOST, port, port + 1000))
        .toList();
  }
}

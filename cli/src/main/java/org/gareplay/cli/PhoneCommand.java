package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.gareplay.client.ClientBuilder;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.MulticastRadio;
import org.gareplay.client.Radio;
import org.gareplay.client.VenueProfile;
import org.gareplay.player.Branding;
import org.gareplay.player.FanServer;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.radiolinux.InjectionRadio;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.ResourceStack;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "phone",
    description = "Run one phone on Wi-Fi or a LAN, and print the outcome of each live segment.")
final class PhoneCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Option(
      names = "--radio",
      required = true,
      paramLabel = "URI",
      description = "wifi://INTERFACE in monitor mode, or multicast://GROUP:PORT[?interface=NAME].")
  private URI radioUri;

  @Option(
      names = "--ticket",
      required = true,
      paramLabel = "TOKEN",
      defaultValue = "${env:GAREPLAY_TICKET}",
      description = "Ticket token from 'keygen --tickets' (default: GAREPLAY_TICKET).")
  private String ticketToken;

  @Option(
      names = "--cache",
      required = true,
      paramLabel = "DIR",
      description = "Directory for this phone's cache.")
  private Path cacheDirectory;

  @Option(
      names = "--cache-mb",
      paramLabel = "MB",
      description = "Cache size (default: ${DEFAULT-VALUE}).")
  private int cacheMb = 200;

  @Option(
      names = "--stream",
      paramLabel = "NAME",
      description = "Live stream to watch (default: ${DEFAULT-VALUE}).")
  private String stream = "live";

  @Option(names = "--no-head-duty", description = "Never download video for other phones.")
  private boolean headDutyDeclined;

  @Option(
      names = "--fan-port",
      paramLabel = "PORT",
      description = "Serve the fan page and HLS on this loopback port; 0 selects a free one.")
  private @Nullable Integer fanPort;

  @Option(
      names = "--branding",
      paramLabel = "DIR",
      description = "Directory with the branding.json of the fan page.")
  private @Nullable Path brandingDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Branding branding =
        brandingDirectory == null ? Branding.DEFAULT : Branding.loadBranding(brandingDirectory);
    VenueProfile venue = ProfileCommand.readProfile(deployment);
    ClientBuilder builder =
        new ClientBuilder(venue, ticketToken, cacheDirectory).setCacheBytes(1_000_000L * cacheMb);
    DutyLimits limits =
        new DutyLimits(
            !headDutyDeclined,
            DutyLimits.DEFAULT.minBatteryLevel(),
            DutyLimits.DEFAULT.maxMobileBytes());
    OutcomePrinter printer =
        new OutcomePrinter(spec.commandLine().getOut(), new CompletableFuture<>());
    try (ResourceStack resources = new ResourceStack()) {
      builder.setSuspendSwitch(resources.addResource(new SleepMonitor()).suspendSwitch);
      GaReplayClient client =
          resources.addResource(builder.startClient(resources.addResource(openRadio(venue))));
      client.addListener(printer);
      client.setDutyLimits(limits);
      if (fanPort != null) {
        FanServer server =
            resources.addResource(
                FanServer.start(
                    client,
                    new FanServer.Options(
                        Address.LOOPBACK_HOST,
                        fanPort,
                        venue.originApis(),
                        ticketToken,
                        stream,
                        limits,
                        venue.createTlsContext())));
        server.setBranding(branding);
        printer.output.println(
            "Fan page: " + new Address(Address.LOOPBACK_HOST, server.getPort()).toHttpUri() + "/");
      }
      client.subscribeStream(stream);
      String problem =
          switch (printer.failure.join()) {
            case TICKET_REJECTED -> "the edge rejected --ticket, which may be for another match";
            case TICKET_REVOKED -> "the operator revoked --ticket";
            case UNSUPPORTED_VERSION -> "the edge uses another protocol version; upgrade gareplay";
            case WRONG_ORIGIN_KEY -> "signing.pub in --keys is not the key of this venue's origin";
          };
      if (fanPort != null) {
        spec.commandLine().getErr().println(problem + "; the fan page keeps running and says so");
        new CountDownLatch(1).await();
      }
      throw new IllegalArgumentException(problem);
    }
  }

  private Radio openRadio(VenueProfile venue) throws IOException {
    return switch (String.valueOf(radioUri.getScheme())) {
      case "wifi" -> InjectionRadio.openRadio(radioUri, venue.radio());
      case "multicast" -> MulticastRadio.openRadio(radioUri, venue.radio());
      default ->
          throw new IllegalArgumentException(
              "--radio is " + radioUri + ", expected wifi://INTERFACE or multicast://GROUP:PORT");
    };
  }

  private record OutcomePrinter(PrintWriter output, CompletableFuture<Failure> failure)
      implements PhoneListener {
    @Override
    public void onSegmentPlayed(
        String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {
      output.println(
          stream
              + " "
              + segment
              + " "
              + outcome.name().toLowerCase(Locale.ROOT)
              + (outcome == Outcome.SKIPPED ? "" : " " + Sha256.hashBytes(bytes)));
    }

    @Override
    public void onFailure(Failure cause) {
      failure.complete(cause);
    }
  }
}

package org.gareplay.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.concurrent.Callable;
import org.gareplay.client.VenueProfile;
import org.gareplay.server.transport.VenueFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "profile",
    description = "Print the public venue profile that apps ship with the client library.")
final class ProfileCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Override
  public Integer call() throws IOException {
    spec.commandLine().getOut().append(readProfile(deployment).formatProfile()).flush();
    return 0;
  }

  /** Reads only public files: the venue file, {@code signing.pub} and {@code ca.crt}. */
  static VenueProfile readProfile(DeploymentOptions deployment) throws IOException {
    VenueFile venue = deployment.readVenue();
    return new VenueProfile(
        venue.toVenueMap(),
        venue.edges().stream()
            .map(edge -> InetSocketAddress.createUnresolved(edge.host(), edge.port()))
            .toList(),
        deployment.getKeys().readPublicKeyHex(),
        Base64.getEncoder().encodeToString(deployment.getKeys().readAuthorityPem()),
        venue.toCapacity().radio(),
        venue.listOriginApis());
  }
}
